package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.Lane;
import dev.millrace.records.Watermark;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each stream's last stall, and whether its backlog may still be landing. It has nothing from before the seventh edition. */
public final class Recovery {
    public record Saved(List<Stall> stalls, List<SteadyProducers.Saved> producers) {}

    /** When a request was accepted, and its median stamp. */
    public record OnTime(long at, long stamp) {}

    /** Marks that outlast their stall by more than this are explained in the status. */
    private static final long LONG_MARK_MS = 60_000;

    private static final int MOST_NAMED = 10;

    private final ClusterView view;
    private final Watermarks watermarks;
    private final SteadyProducers producers;
    private final Map<Integer, Stall> stalls = new TreeMap<>();

    Recovery(ClusterView view, Watermarks watermarks) {
        this.view = view;
        this.watermarks = watermarks;
        producers = new SteadyProducers(view);
    }

    /**
     * For each sign of a stall, before the tick with this time has been applied.
     *
     * @param endsAt when rows may flow again. It is empty if they wait for a node that is away, whose return is a sign of its own
     */
    void noteStall(int streamId, long from, long time, long until, OptionalLong endsAt) {
        Stall last = stalls.get(streamId);
        Stall stall = Stall.afterSign(last, streamId, from, time, until);
        stalls.put(streamId, endsAt.isPresent() ? stall.withBacklogFrom(endsAt.getAsLong()) : stall);
        if (last == null || Lane.WHOLE_SECONDS.epochEnd(time) > Lane.WHOLE_SECONDS.epochEnd(last.signAt())) {
            producers.awaitAll(streamId, view.time(), time);
        }
    }

    /** The next sign begins another stall, however soon it comes. The marks that this one is due stay. */
    void endStall(int streamId) {
        stalls.computeIfPresent(
                streamId, (id, last) -> new Stall(id, last.from(), last.signAt(), 0, last.backlogUntil()));
    }

    /** For each request that adds rows with stamps. */
    void noteRequest(int streamId, long sender, boolean isAddress, long median, long time) {
        Watermark rule = ruleOf(streamId);
        long unheld = watermarks.unheld(streamId, time - 1);
        if (median < 0
                || (rule.isReplay(unheld, time) && !watermarks.holdsReplay(streamId, time))
                || median > time - 1 + rule.maxAheadMs()) {
            return;
        }
        if (median >= unheld) {
            producers.onTime(streamId, sender, median, time);
        } else {
            producers.late(streamId, sender, isAddress, median, wasDelayed(streamId, median, time), time);
        }
    }

    /** The producer's last request that was on time, if that was lately and it has not fallen behind since. */
    public Optional<OnTime> lastOnTime(int streamId, long sender) {
        return Optional.ofNullable(producers.keepingUp(streamId, sender))
                .map(producer -> new OnTime(producer.onTimeAt(), producer.stamp()));
    }

    /** For a producer that says it has nothing more to send. */
    void noteEnd(int streamId, long sender) {
        producers.forget(streamId, sender);
    }

    /** For each tick: the streams that must go on waiting for a producer. */
    List<StreamInfo> awaitedAt(long time) {
        List<Integer> streamIds =
                producers.awaitedAt(time, this::stalledAt, streamId -> watermarks.unheld(streamId, time));
        return streamIds.isEmpty()
                ? List.of()
                : streamIds.stream().map(view.catalog()::stream).toList();
    }

    boolean awaitsAny(int streamId) {
        return producers.awaitedCount(streamId) > 0;
    }

    /** Once a second: the streams whose marks on {@code accepted_at} would end before their backlogs have landed. */
    List<StreamInfo> stillLanding() {
        return stalls.values().stream()
                .filter(stall ->
                        stall.backlogUntil() > view.spells(stall.streamId()).delayedBefore())
                .map(stall -> view.catalog().stream(stall.streamId()))
                .toList();
    }

    /** Once a second. */
    void forgetLapsed() {
        producers.forgetLapsed(view.time());
    }

    /** The time of the last sign of a stall, or 0. */
    long stalledAt(int streamId) {
        Stall stall = stalls.get(streamId);
        return stall == null ? 0 : stall.signAt();
    }

    /** Whether the retries of its last stall have yet to land. */
    boolean isStalled(int streamId, long time) {
        Stall stall = stalls.get(streamId);
        return stall != null && time < stall.until();
    }

    /** When the stall began whose retries have yet to land, or this time if there is none. */
    public long stalledFrom(int streamId, long time) {
        Stall stall = stalls.get(streamId);
        return stall != null && time < stall.until() ? stall.from() : time;
    }

    /** For a stream whose windows on {@code accepted_at} are being marked: since when. A stall's backlog is part of it. */
    long delayedFrom(int streamId, long time) {
        Stall stall = stalls.get(streamId);
        boolean isOfStall =
                stall != null && (time < Math.max(stall.until(), stall.backlogUntil()) || awaitsAny(streamId));
        return stall != null && isOfStall ? stall.from() : view.spells(streamId).stalledFrom();
    }

    /** Whether it is stalled, and that stall had begun by the earlier time. */
    boolean isStalledSince(int streamId, long from, long time) {
        Stall stall = stalls.get(streamId);
        return stall != null && stall.from() <= from && time < stall.until();
    }

    /** For the cluster's status. */
    List<String> problems(LongFunction<Optional<String>> idOf) {
        return Stream.concat(producersBehind(idOf), longMarks()).toList();
    }

    private Stream<String> longMarks() {
        return stalls.values().stream()
                .filter(stall -> stall.backlogUntil() > Math.max(view.time(), stall.signAt() + LONG_MARK_MS))
                .mapToLong(Stall::backlogUntil)
                .max()
                .stream()
                .mapToObj(until -> "Windows on accepted_at are marked until " + Instant.ofEpochMilli(until)
                        + ", since the backlog of a long stall or shutdown may be landing in them.");
    }

    private Stream<String> producersBehind(LongFunction<Optional<String>> idOf) {
        return stalls.keySet().stream()
                .filter(streamId -> !isStalled(streamId, view.time()) && isInSpell(streamId, view.time()))
                .filter(streamId -> awaitsAny(streamId))
                .map(streamId -> "Producers of "
                        + view.catalog().stream(streamId).name().written() + " that are still behind after a stall: "
                        + producers.awaitedCount(streamId) + ". Its results wait for them, or are marked."
                        + namesOfAwaited(streamId, idOf));
    }

    private String namesOfAwaited(int streamId, LongFunction<Optional<String>> idOf) {
        String names = producers
                .awaitedIds(streamId)
                .mapToObj(idOf)
                .flatMap(Optional::stream)
                .limit(MOST_NAMED)
                .collect(Collectors.joining(", "));
        return names.isEmpty() ? "" : " They include " + names + ".";
    }

    void forget(int streamId) {
        stalls.remove(streamId);
        producers.forget(streamId);
    }

    public Saved snapshot() {
        return new Saved(List.copyOf(stalls.values()), producers.snapshot());
    }

    /** Call after the view has been restored. An earlier release saved nothing. */
    public void restore(@Nullable Saved saved) {
        stalls.clear();
        if (saved != null) {
            saved.stalls.forEach(stall -> stalls.put(stall.streamId(), stall));
        }
        producers.restore(saved == null ? List.of() : saved.producers);
    }

    /** Whether a row with this stamp was on time when the last stall began, and due before it ended. */
    private boolean wasDelayed(int streamId, long stamp, long time) {
        Stall stall = stalls.get(streamId);
        if (stall == null || !isInSpell(streamId, time)) {
            return false;
        }
        Watermark rule = ruleOf(streamId);
        long first = rule.followsData() ? view.watermarks(streamId).at(stall.from()) : rule.behind(stall.from());
        return stamp >= first && stamp <= first + rule.delayMs() + stall.lengthMs();
    }

    private boolean isInSpell(int streamId, long time) {
        Spells spells = view.spells(streamId);
        return time < Math.max(spells.holds().lastUntil(), spells.markedBefore());
    }

    private Watermark ruleOf(int streamId) {
        return Objects.requireNonNull(view.catalog().stream(streamId).schema().watermark());
    }
}
