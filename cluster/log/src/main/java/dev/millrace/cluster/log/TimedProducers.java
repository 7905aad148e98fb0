package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.NodeReport.Sighting;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The producers that are expected to send this node rows. If it dies, any of them may know no other node, and wait for this one to restart. */
public final class TimedProducers {
    private static final long REMEMBERED_MS = 5 * 60_000;

    /** Requests that are further apart are no habit. It allows for a day of 25 hours. */
    private static final long LONGEST_PERIOD_MS = 26 * 3_600_000;

    private static final int MOST_NAMED = 1024;
    private static final int MOST_UNRESOLVED = 64;

    private record Unresolved(String streamName, long producer) {}

    /** @param dueByMs after this it has missed its turn, having paused for twice as long as it did before */
    private record Habit(long heardAtMs, long viewTime, long dueByMs) {
        Habit andAt(long nowMs, long time) {
            long pauseMs = nowMs - heardAtMs;
            return new Habit(nowMs, time, Math.max(dueByMs, nowMs + (pauseMs > LONGEST_PERIOD_MS ? 0 : 2 * pauseMs)));
        }

        boolean isExpectedAt(long nowMs) {
            return nowMs <= Math.max(dueByMs, heardAtMs + REMEMBERED_MS);
        }
    }

    private final Clock clock;
    private final ClusterView view;

    /** The least recent first. One that is no longer expected stays while there is room, so that a long period can be learnt. */
    private final Object2ObjectLinkedOpenHashMap<Sender, Habit> habits = new Object2ObjectLinkedOpenHashMap<>();

    /** Those that the view may not list yet. */
    private final Set<Sender> newcomers = new LinkedHashSet<>();
    /** Those whose streams may be newer than the view. */
    private final Map<Unresolved, Long> unresolvedAtMs = new LinkedHashMap<>();

    /** For the producers of this node's last start, which may have yet to find it back. Null until it is admitted. */
    private @Nullable List<Sighting> inherited;

    private long admittedAtMs;
    private OptionalLong drainsSinceMs = OptionalLong.empty();

    public TimedProducers(Clock clock, ClusterView view) {
        this.clock = clock;
        this.view = view;
    }

    /** For each request that comes straight from a client. */
    public void note(String streamName, @Nullable ProducerNumber number) {
        if (number != null && number.bringsNoRows()) {
            return;
        }
        long producer = Sender.producerOf(number);
        if (!noteIfKnown(streamName, producer) && unresolvedAtMs.size() < MOST_UNRESOLVED) {
            unresolvedAtMs.put(new Unresolved(streamName, producer), clock.steadyMs());
        }
    }

    private boolean noteIfKnown(String streamName, long producer) {
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream != null) {
            long nowMs = clock.steadyMs();
            Sender sender = new Sender(stream.id(), producer);
            Habit habit = habits.get(sender);
            if (habit == null && !makeRoom(nowMs)) {
                sender = new Sender(stream.id(), Sender.UNNAMED);
                habit = habits.get(sender);
            }
            if (habit == null || !habit.isExpectedAt(nowMs)) {
                newcomers.add(sender);
            }
            habits.putAndMoveToLast(
                    sender, habit == null ? new Habit(nowMs, view.time(), nowMs) : habit.andAt(nowMs, view.time()));
        }
        return stream != null;
    }

    private boolean makeRoom(long nowMs) {
        while (habits.size() >= MOST_NAMED && !habits.values().iterator().next().isExpectedAt(nowMs)) {
            newcomers.remove(habits.firstKey());
            habits.removeFirst();
        }
        return habits.size() < MOST_NAMED;
    }

    /** For a vouch: the producers that the view does not yet list for this node. */
    List<Sender> newcomers(Member self) {
        newcomers.removeIf(view.sendersOf(self)::contains);
        return List.copyOf(newcomers);
    }

    LongStream withUnknownStreams() {
        return unresolvedAtMs.keySet().stream().mapToLong(Unresolved::producer);
    }

    /** For a report. The member is this node, once it is admitted. */
    public List<Sighting> expected(@Nullable Member self) {
        long nowMs = clock.steadyMs();
        if (self != null) {
            follow(self, nowMs);
        }
        unresolvedAtMs
                .entrySet()
                .removeIf(each -> noteIfKnown(each.getKey().streamName, each.getKey().producer)
                        || nowMs - each.getValue() > Ticks.SUBMIT_WITHIN_MS);
        return Stream.concat(
                        inherited == null ? Stream.empty() : inherited.stream(),
                        habits.entrySet().stream()
                                .filter(each -> each.getValue().isExpectedAt(nowMs))
                                .map(each -> new Sighting(each.getKey(), each.getValue().viewTime, false)))
                .toList();
    }

    private void follow(Member self, long nowMs) {
        if (inherited == null) {
            Set<Sender> known = view.sendersOf(self);
            inherited = known.stream()
                    .map(sender -> known.size() > 2 * MOST_NAMED ? Sender.anyOf(sender.streamId()) : sender)
                    .distinct()
                    .map(sender -> new Sighting(sender, view.time(), true))
                    .toList();
            admittedAtMs = nowMs;
        } else if (nowMs - admittedAtMs > REMEMBERED_MS) {
            inherited = List.of();
        }
        drainsSinceMs = self.standing() == Member.Standing.DRAINING
                ? OptionalLong.of(drainsSinceMs.orElse(nowMs))
                : OptionalLong.empty();
    }

    /**
     * To stop a drained node is an operator's word that its producers have moved or finished. That is believed of each that has sent nothing
     * since the order, unless it has a name and has yet to miss its turn. Such a one shows up elsewhere if it has moved.
     */
    public void onStopWhenDrained() {
        long nowMs = clock.steadyMs();
        drainsSinceMs.ifPresent(sinceMs -> {
            inherited = List.of();
            habits.entrySet()
                    .removeIf(each -> each.getValue().heardAtMs <= sinceMs
                            && (each.getKey().producer() == Sender.UNNAMED || each.getValue().dueByMs < nowMs));
        });
    }
}
