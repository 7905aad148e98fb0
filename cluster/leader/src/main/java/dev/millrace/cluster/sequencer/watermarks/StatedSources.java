package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Watermark;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sources that state their progress with {@link dev.millrace.records.SentThrough}, and how far each has come. A statement that comes
 * with a move is of that position's source, so a connector that starts again under a new id takes over from itself. Any other is its
 * producer's.
 */
public final class StatedSources {
    private static final long SILENCE_MS = 60_000;

    /** A source that has stood still for less is simply between two statements. */
    private static final long STANDS_STILL_MS = 2_000;

    /** No statement can arrive much fresher than this, so a shorter delay would be held for good. */
    private static final long LEAST_AGE_MS = 500;

    /** In place of when a source was heard. */
    private static final long GIVEN_UP = Long.MIN_VALUE;

    /** The same, once the watermark has passed it. Its {@code movedAt} then says when that was. */
    private static final long PASSED = Long.MIN_VALUE + 1;

    /** Of a stream's sources that were given up. The rest are kept as one, with no name. */
    private static final int MOST_GIVEN_UP = 64;

    /** @param text a position's source, or a producer's id */
    record Name(boolean hasPosition, String text) {}

    /**
     * @param producerId who last spoke for it
     * @param heardAt by its stream's {@link SilenceClock}
     * @param movedAt in the log's time
     */
    record Source(Name name, String producerId, long through, long heardAt, long movedAt) {
        private static final Comparator<Source> BY_PROGRESS = Comparator.comparingLong(Source::through)
                .thenComparing(source -> source.name.hasPosition)
                .thenComparing(source -> source.name.text);
    }

    /** The sources are in the order in which they were last heard. From {@link Edition#EIGHTH}, those that were given up follow. */
    public record Saved(int streamId, long silenceClock, List<Source> sources) {}

    private static final class OfStream {
        final SilenceClock clock;

        /** The longest silent first. */
        final Map<Name, Source> byName = new LinkedHashMap<>();

        final NavigableSet<Source> byProgress = new TreeSet<>(Source.BY_PROGRESS);

        /** Those that were given up, until they speak again or {@link #onMoved} forgets them. */
        final Map<Name, Source> givenUp = new LinkedHashMap<>();

        OfStream(long silenceClock) {
            clock = new SilenceClock(silenceClock);
        }
    }

    private final ClusterView view;
    private final Map<Integer, OfStream> streams = new TreeMap<>();
    private int count;

    StatedSources(ClusterView view) {
        this.view = view;
    }

    /** Why a request with this statement cannot be taken, if so. */
    public Outcome.@Nullable Refused refusalOf(int streamId, String producerId, Condition.Stated stated) {
        return count < Limits.STATED_SOURCES
                        || stated.through().isEnd()
                        || ruleOf(streamId) == null
                        || !meantBy(streamId, producerId, stated).isEmpty()
                ? null
                : new Outcome.Refused(
                        ErrorCode.LIMIT_EXCEEDED,
                        "this source is past the limit of " + Limits.STATED_SOURCES + " that send Sent-Through");
    }

    /** For a request that the tick with this time acknowledges. A repeat may be a stray copy from before the end, so it begins nothing. */
    public void note(int streamId, String producerId, Condition.Stated stated, boolean isRepeat, long time) {
        Watermark rule = ruleOf(streamId);
        Collection<Source> known = meantBy(streamId, producerId, stated);
        if (rule == null || (isRepeat && (known.isEmpty() || stated.through().isEnd()))) {
            return;
        }
        OfStream stream = streams.computeIfAbsent(streamId, id -> new OfStream(0));
        known.forEach(source -> remove(stream, source));
        meantAmong(stream.givenUp, producerId, stated).forEach(source -> stream.givenUp.remove(source.name));
        if (stated.through().isEnd()) {
            return;
        }
        // The highest time is kept, so one from a wrong clock must not count for ever.
        long through = Math.min(stated.through().epochMs(), time + rule.maxAheadMs());
        long now = stream.clock.now();
        if (known.isEmpty()) {
            add(stream, new Source(nameIn(producerId, stated), producerId, through, now, time));
        }
        for (Source old : known) {
            Name name = stated.move() == null ? old.name : nameIn(producerId, stated);
            long movedAt = through > old.through ? time : old.movedAt;
            add(stream, new Source(name, producerId, Math.max(through, old.through), now, movedAt));
        }
    }

    /** The least time that any of the stream's sources has stated, or {@link Long#MAX_VALUE}. */
    long leastThrough(int streamId) {
        OfStream stream = streams.get(streamId);
        return stream == null || stream.byProgress.isEmpty() ? Long.MAX_VALUE : stream.byProgress.first().through;
    }

    /** By the hash of the producer's id, when each of the stream's sources last stated a later time. */
    public Map<Long, Long> movedAtByProducer(int streamId) {
        OfStream stream = streams.get(streamId);
        Map<Long, Long> movedAt = new HashMap<>();
        if (stream != null) {
            stream.byName
                    .values()
                    .forEach(source ->
                            movedAt.merge(ProducerNumber.hashOf(source.producerId), source.movedAt, Math::min));
        }
        return movedAt;
    }

    /** Null unless the stream's data has gone on from its slowest source. */
    @Nullable
    SourceWait waitOf(int streamId, LongUnaryOperator lagBehindData) {
        OfStream stream = streams.get(streamId);
        if (stream == null || stream.byProgress.isEmpty()) {
            return null;
        }
        Source slowest = stream.byProgress.first();
        long lagMs = lagBehindData.applyAsLong(slowest.through);
        return lagMs > 0 ? new SourceWait(slowest.through, slowest.movedAt, lagMs) : null;
    }

    /** Treats the sources that have stated no more than this as if they had fallen silent. */
    public void giveUpThrough(int streamId, long through) {
        OfStream stream = streams.get(streamId);
        while (stream != null && leastThrough(streamId) <= through) {
            Source slowest = stream.byProgress.first();
            remove(stream, slowest);
            remember(streamId, stream, slowest);
        }
    }

    /** The streams whose watermarks follow the clock, and would by this time have passed a source. */
    List<StreamInfo> awaitedAt(long time) {
        return streams.isEmpty()
                ? List.of()
                : streams.keySet().stream()
                        .filter(streamId -> isBehindClock(streamId, time))
                        .map(view.catalog()::stream)
                        .toList();
    }

    /**
     * For each tick, once its requests are noted.
     *
     * @return by stream, the least time of the sources that were given up, and whose rows are still missed
     */
    Map<Integer, Long> giveUpSilent(long lastTime, long time, IntPredicate isStalled) {
        if (streams.isEmpty()) {
            return Map.of();
        }
        Map<Integer, Long> givenUp = new TreeMap<>();
        streams.forEach((streamId, stream) -> {
            stream.clock.advance(time - lastTime, isStalled.test(streamId));
            while (!stream.byName.isEmpty()) {
                Source source = stream.byName.values().iterator().next();
                if (stream.clock.msSince(source.heardAt) <= SILENCE_MS) {
                    break;
                }
                remove(stream, source);
                givenUp.merge(streamId, source.through, Math::min);
                remember(streamId, stream, source);
            }
            stream.givenUp.values().forEach(source -> givenUp.merge(streamId, source.through, Math::min));
        });
        streams.values().removeIf(stream -> stream.byName.isEmpty() && stream.givenUp.isEmpty());
        return givenUp;
    }

    /**
     * For each move of a watermark that follows the data. The upload that passes a source may hold any stamp until then, and come in any
     * number of requests. So the source is missed until the watermark has reached the time of that first move.
     */
    void onMoved(int streamId, long watermark, long time) {
        OfStream stream = streams.get(streamId);
        if (stream != null) {
            stream.givenUp.replaceAll((name, source) -> source.heardAt == GIVEN_UP && source.through < watermark
                    ? new Source(name, source.producerId, source.through, PASSED, time)
                    : source);
            stream.givenUp.values().removeIf(source -> source.heardAt == PASSED && source.movedAt <= watermark);
        }
    }

    /** @param hasPassed whether a stream's data has gone beyond its slowest source */
    List<String> problems(IntPredicate hasPassed) {
        Stream<String> awaited = streams.entrySet().stream()
                .filter(each -> !each.getValue().byProgress.isEmpty())
                .filter(each -> isBehindClock(each.getKey(), view.time())
                        || (view.time() - each.getValue().byProgress.first().movedAt > STANDS_STILL_MS
                                && hasPassed.test(each.getKey())))
                .map(each -> problemOf(each.getKey(), each.getValue().byProgress.first()));
        Stream<String> missed = streams.entrySet().stream()
                .filter(each -> view.spells(each.getKey()).timersMarkedBefore() > view.time() - SILENCE_MS)
                .flatMap(each -> each.getValue().givenUp.values().stream()
                        .filter(source -> source.heardAt == PASSED)
                        .limit(1)
                        .map(source -> problemOf(each.getKey(), source)));
        return Stream.concat(awaited, missed).toList();
    }

    void forget(int streamId) {
        OfStream stream = streams.remove(streamId);
        count -= stream == null ? 0 : stream.byName.size();
    }

    public List<Saved> snapshot() {
        return streams.entrySet().stream()
                .map(each -> new Saved(
                        each.getKey(),
                        each.getValue().clock.now(),
                        Stream.concat(
                                        each.getValue().byName.values().stream(),
                                        each.getValue().givenUp.values().stream())
                                .toList()))
                .toList();
    }

    public void restore(List<Saved> all) {
        streams.clear();
        count = 0;
        for (Saved saved : all) {
            OfStream stream = new OfStream(saved.silenceClock);
            streams.put(saved.streamId, stream);
            for (Source source : saved.sources) {
                if (source.heardAt == GIVEN_UP || source.heardAt == PASSED) {
                    stream.givenUp.put(source.name, source);
                } else {
                    add(stream, source);
                }
            }
        }
    }

    private void remember(int streamId, OfStream stream, Source silent) {
        if (view.follows(Level8.SILENT_SOURCES_ARE_REMEMBERED)
                && Objects.requireNonNull(ruleOf(streamId)).followsData()) {
            Name name = stream.givenUp.size() < MOST_GIVEN_UP ? silent.name : new Name(false, "");
            long through = Math.min(silent.through, stream.givenUp.getOrDefault(name, silent).through);
            stream.givenUp.put(name, new Source(name, silent.producerId, through, GIVEN_UP, silent.movedAt));
        }
    }

    private String problemOf(int streamId, Source slowest) {
        String who = slowest.name.hasPosition
                ? "the source " + slowest.name.text
                : "the producer " + new ProducerNumber(slowest.producerId, 0).givenId();
        boolean marks = slowest.heardAt == PASSED || view.spells(streamId).markedBefore() > view.time();
        return "Results on the measured time of "
                + view.catalog().stream(streamId).name().written()
                + (marks ? " are marked because of " : " wait for ")
                + who + ", which has sent its rows only through " + Instant.ofEpochMilli(slowest.through) + ".";
    }

    private boolean isBehindClock(int streamId, long time) {
        Watermark rule = Objects.requireNonNull(ruleOf(streamId));
        return !rule.followsData() && leastThrough(streamId) < Math.min(rule.behind(time), time - LEAST_AGE_MS);
    }

    private Collection<Source> meantBy(int streamId, String producerId, Condition.Stated stated) {
        OfStream stream = streams.get(streamId);
        return stream == null ? List.of() : meantAmong(stream.byName, producerId, stated);
    }

    /** A producer speaks for the sources that it last moved, and one that begins to move a source no longer speaks for itself. */
    private static Collection<Source> meantAmong(
            Map<Name, Source> sources, String producerId, Condition.Stated stated) {
        Source named = sources.get(nameIn(producerId, stated));
        if (named != null) {
            return List.of(named);
        }
        return sources.values().stream()
                .filter(source ->
                        source.producerId.equals(producerId) && source.name.hasPosition == (stated.move() == null))
                .toList();
    }

    private static Name nameIn(String producerId, Condition.Stated stated) {
        Condition.Move move = stated.move();
        return move == null ? new Name(false, producerId) : new Name(true, move.source());
    }

    private void add(OfStream stream, Source source) {
        stream.byName.put(source.name, source);
        stream.byProgress.add(source);
        count++;
    }

    private void remove(OfStream stream, Source source) {
        stream.byName.remove(source.name);
        stream.byProgress.remove(source);
        count--;
    }

    private @Nullable Watermark ruleOf(int streamId) {
        return view.catalog().stream(streamId).schema().watermark();
    }
}
