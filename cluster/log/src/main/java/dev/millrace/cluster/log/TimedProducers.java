package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.NodeReport.Sighting;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The producers that this node serves. If it falls silent, any of them may know no other node, and wait for this one. */
public final class TimedProducers {
    /** Requests that are further apart are no habit. It allows for a day of 25 hours. */
    private static final long LONGEST_PERIOD_MS = 26 * 3_600_000;

    private static final int MOST_NAMED = 1024;
    private static final int MOST_UNRESOLVED = 64;

    private record Unresolved(String streamName, long producer) {}

    private static final class Habit {
        long heardAtMs;
        long viewTime;

        /** After this it has missed its turn, having paused for twice as long as it did before. */
        long dueByMs;

        /** It is halved once it has not been seen for as long as the node serves. */
        long longestPauseMs;

        long longestAtMs;

        Habit(long nowMs) {
            heardAtMs = dueByMs = nowMs;
        }

        void note(long nowMs) {
            long pauseMs = nowMs - heardAtMs > LONGEST_PERIOD_MS ? 0 : nowMs - heardAtMs;
            if (pauseMs >= longestPauseMs || nowMs - longestAtMs > Patience.SERVES_FOR_MS) {
                longestPauseMs = Math.max(pauseMs, longestPauseMs / 2);
                longestAtMs = nowMs;
            }
            dueByMs = Math.max(dueByMs, nowMs + 2 * pauseMs);
            heardAtMs = nowMs;
        }

        boolean isExpectedAt(long nowMs) {
            return nowMs <= Math.max(dueByMs, heardAtMs + Patience.SERVES_FOR_MS);
        }

        Stream<Sighting> sightingsOf(Sender sender, boolean takesTurns) {
            Sighting last = new Sighting(sender, viewTime, false);
            long dueAt = viewTime + Patience.TURNS_MISSED * Math.max(1, longestPauseMs);
            return takesTurns ? Stream.of(last, new Sighting(sender, dueAt, true)) : Stream.of(last);
        }
    }

    private final Clock clock;
    private final ClusterView view;
    private final Consumer<Sender> onNewcomer;

    /** The least recent first. One that is no longer expected stays while there is room, so that a long period can be learnt. */
    private final Object2ObjectLinkedOpenHashMap<Sender, Habit> habits = new Object2ObjectLinkedOpenHashMap<>();

    private final Turns turns = new Turns(MOST_NAMED);

    /** Those that the view may not list yet. */
    private final Set<Sender> newcomers = new LinkedHashSet<>();
    /** Those whose streams may be newer than the view. */
    private final Map<Unresolved, Long> unresolvedAtMs = new LinkedHashMap<>();

    /** For the producers of this node's last start, which may have yet to find it back. Null until it is admitted. */
    private @Nullable List<Sighting> inherited;

    private long admittedAtMs;
    private OptionalLong drainsSinceMs = OptionalLong.empty();

    TimedProducers(Clock clock, ClusterView view, Consumer<Sender> onNewcomer) {
        this.onNewcomer = onNewcomer;
        this.clock = clock;
        this.view = view;
    }

    /** For each request that comes straight from a client. */
    public void note(String streamName, @Nullable ProducerNumber number) {
        if (number != null && number.bringsNoRows()) {
            if (number.condition() instanceof Condition.Stated stated
                    && stated.through().isEnd()) {
                forget(streamName, ProducerNumber.hashOf(number.producerId()));
            }
            return;
        }
        long producer = Sender.producerOf(number);
        if (number != null && producer != Sender.UNNAMED) {
            turns.note(producer, number.sequence(), clock.steadyMs());
        }
        if (!noteIfKnown(streamName, producer) && unresolvedAtMs.size() < MOST_UNRESOLVED) {
            unresolvedAtMs.put(new Unresolved(streamName, producer), clock.steadyMs());
        }
    }

    /** For a producer that says it chooses among the nodes itself. */
    public void noteChooser(ProducerNumber number) {
        turns.noteChooser(Sender.producerOf(number), number.sequence(), clock.steadyMs());
    }

    private void forget(String streamName, long producer) {
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream != null) {
            Sender sender = new Sender(stream.id(), producer);
            habits.remove(sender);
            newcomers.remove(sender);
        }
    }

    private boolean noteIfKnown(String streamName, long producer) {
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream == null) {
            return false;
        }
        long nowMs = clock.steadyMs();
        Sender sender = new Sender(stream.id(), producer);
        Habit habit = habits.getAndMoveToLast(sender);
        if (habit == null && !makeRoom(nowMs)) {
            sender = Sender.anyOf(stream.id());
            habit = habits.getAndMoveToLast(sender);
        }
        // After a pause, the leader may have taken it to have left.
        if (habit == null || nowMs - habit.heardAtMs > Patience.MOST_MS) {
            newcomers.add(sender);
            onNewcomer.accept(sender);
        }
        if (habit == null) {
            habit = new Habit(nowMs);
            habits.put(sender, habit);
        }
        habit.note(nowMs);
        habit.viewTime = view.time();
        return true;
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
        Set<Sender> listed = view.sendersOf(self);
        newcomers.removeIf(sender -> listed.contains(sender) || !view.catalog().isLive(sender.streamId()));
        return List.copyOf(newcomers);
    }

    /** For each tick, which may bring their streams. */
    void resolveNames() {
        if (hasUnknownStreams()) {
            unresolvedAtMs
                    .entrySet()
                    .removeIf(each -> noteIfKnown(each.getKey().streamName, each.getKey().producer)
                            || clock.steadyMs() - each.getValue() > Ticks.SUBMIT_WITHIN_MS);
        }
    }

    boolean hasUnknownStreams() {
        return !unresolvedAtMs.isEmpty();
    }

    /** For a report. The member is this node, once it is admitted. */
    public List<Sighting> expected(@Nullable Member self) {
        long nowMs = clock.steadyMs();
        if (self != null) {
            follow(self, nowMs);
        }
        resolveNames();
        return Stream.concat(
                        inherited == null
                                ? Stream.empty()
                                : inherited.stream().filter(sighting -> !habits.containsKey(sighting.sender())),
                        habits.entrySet().stream()
                                .filter(each -> each.getValue().isExpectedAt(nowMs))
                                .flatMap(each -> each.getValue()
                                        .sightingsOf(
                                                each.getKey(),
                                                turns.areTakenBy(each.getKey().producer()))))
                .filter(sighting -> view.catalog().isLive(sighting.sender().streamId()))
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
        } else if (nowMs - admittedAtMs > Patience.SERVES_FOR_MS) {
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
