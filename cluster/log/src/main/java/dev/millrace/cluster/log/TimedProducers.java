package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.NodeReport.Sighting;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Expectation;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The producers that this node serves. If it falls silent, any of them may know no other node, and wait for this one. */
public final class TimedProducers {
    private static final int MOST_NAMED = 1024;
    private static final int MOST_UNRESOLVED = 64;
    private static final long REVIEW_GAP_MS = 500;

    private record Unresolved(String streamName, long producer) {}

    /** A stream's two newest ids. */
    private record Runs(@Nullable Habit previous, Habit last) {}

    private final Clock clock;
    private final Ticks ticks;
    private final ClusterView view;
    private final Consumer<Sender> onNewcomer;

    /** The least recent first. One that is no longer expected stays while there is room, so that a long period can be learnt. */
    private final Object2ObjectLinkedOpenHashMap<Sender, Habit> habits = new Object2ObjectLinkedOpenHashMap<>();

    private final Int2ObjectMap<Runs> runsByStream = new Int2ObjectOpenHashMap<>();
    private final Turns turns = new Turns(MOST_NAMED);

    /** Those that the view may not list yet. */
    private final Set<Sender> newcomers = new LinkedHashSet<>();
    /** Those whose streams may be newer than the view. */
    private final Map<Unresolved, Long> unresolvedAtMs = new LinkedHashMap<>();

    private boolean hasInherited;
    private boolean isLogging;
    private long reviewAtMs = Long.MIN_VALUE;
    private long sweepAtMs = Long.MIN_VALUE;
    private OptionalLong drainsSinceMs = OptionalLong.empty();

    TimedProducers(Clock clock, Ticks ticks, Consumer<Sender> onNewcomer) {
        this.onNewcomer = onNewcomer;
        this.clock = clock;
        this.ticks = ticks;
        view = ticks.view();
    }

    /**
     * For each request that comes straight from a client.
     *
     * @param staleMs for how long it may have lain unread, if it may be a copy of one that has since got through elsewhere. Otherwise it is 0
     */
    void note(String streamName, @Nullable ProducerNumber number, long staleMs) {
        if (number != null && number.bringsNoRows()) {
            StreamInfo stream = number.statesEnd() ? view.catalog().findStream(streamName) : null;
            if (stream != null) {
                onFinished(new Sender(stream.id(), ProducerNumber.hashOf(number.producerId())));
            }
            return;
        }
        long producer = Sender.producerOf(number);
        if (number != null && producer != Sender.UNNAMED) {
            turns.note(producer, number.sequence(), clock.steadyMs());
        }
        if (!noteIfKnown(streamName, producer, staleMs) && unresolvedAtMs.size() < MOST_UNRESOLVED) {
            unresolvedAtMs.put(new Unresolved(streamName, producer), clock.steadyMs());
        }
    }

    /** For a request that has entered the log from here long after it was sent. Otherwise it would seem to have gone elsewhere. */
    void noteAsNew(String streamName, ProducerNumber number) {
        noteIfKnown(streamName, Sender.producerOf(number), 0);
    }

    /** For a producer that says it chooses among the nodes itself. */
    public void noteChooser(ProducerNumber number) {
        turns.noteChooser(Sender.producerOf(number), number.sequence(), clock.steadyMs());
    }

    /** That ends only its own wait. If it was one run of a job, the next is still expected. */
    private void onFinished(Sender sender) {
        Habit finished = habits.remove(sender);
        newcomers.remove(sender);
        if (finished != null && finished.isRun()) {
            Sender next = Sender.anyOf(sender.streamId());
            habits.computeIfAbsent(next, unused -> new Habit(finished.heardAtMs()))
                    .expectRunAfter(finished);
            newcomers.add(next);
        }
    }

    private boolean noteIfKnown(String streamName, long producer, long staleMs) {
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream == null) {
            return false;
        }
        inherit();
        long nowMs = clock.steadyMs();
        Sender sender = new Sender(stream.id(), producer);
        Habit habit = habits.getAndMoveToLast(sender);
        if (habit == null && !makeRoom(nowMs)) {
            sender = Sender.anyOf(stream.id());
            habit = habits.getAndMoveToLast(sender);
        }
        // After a pause, the leader may have taken it to have left.
        if (staleMs == 0 && (habit == null || habit.mayHaveLeftBy(nowMs))) {
            newcomers.add(sender);
            onNewcomer.accept(sender);
            reviewAtMs = nowMs;
        }
        Runs runs = runsByStream.get(stream.id());
        if (habit == null) {
            habit = begin(sender, runs, nowMs);
        } else if (runs != null && runs.previous == habit) {
            runs.last.followNobody();
        }
        habit.note(nowMs, staleMs);
        return true;
    }

    /** A node that gets no ticks goes on by its own clock. */
    private long logTime() {
        return view.time() + (ticks.silenceMs() > Patience.STALL_MS ? ticks.silenceMs() : 0);
    }

    private Habit begin(Sender sender, @Nullable Runs runs, long nowMs) {
        Habit habit = new Habit(nowMs);
        habits.put(sender, habit);
        if (sender.producer() != Sender.UNNAMED) {
            if (runs != null) {
                habit.follow(runs.last);
            }
            runsByStream.put(sender.streamId(), new Runs(runs == null ? null : runs.last, habit));
        }
        return habit;
    }

    private boolean makeRoom(long nowMs) {
        while (habits.size() >= MOST_NAMED && !habits.values().iterator().next().isExpectedAt(nowMs)) {
            newcomers.remove(habits.firstKey());
            habits.removeFirst();
        }
        if (habits.size() >= MOST_NAMED && nowMs >= sweepAtMs) {
            // The least recent may be a rare one.
            sweepAtMs = nowMs + REVIEW_GAP_MS;
            habits.values().removeIf(habit -> !habit.isExpectedAt(nowMs));
            newcomers.retainAll(habits.keySet());
        }
        return habits.size() < MOST_NAMED;
    }

    /** For a vouch: the producers that the view does not yet list for this node. */
    List<Sender> newcomers(Member self) {
        Set<Sender> listed = view.sendersOf(self);
        newcomers.removeIf(sender -> listed.contains(sender) || !view.catalog().isLive(sender.streamId()));
        return List.copyOf(newcomers);
    }

    void onTick(Tick tick) {
        resolveNames();
        for (Change change : tick.changes()) {
            if (change instanceof Change.SenderFinished finished) {
                onFinished(finished.sender());
            }
        }
    }

    private void resolveNames() {
        if (hasUnknownStreams()) {
            unresolvedAtMs
                    .entrySet()
                    .removeIf(each -> noteIfKnown(each.getKey().streamName, each.getKey().producer, 0)
                            || clock.steadyMs() - each.getValue() > Ticks.SUBMIT_WITHIN_MS);
        }
    }

    boolean hasUnknownStreams() {
        return !unresolvedAtMs.isEmpty();
    }

    /** For a report, once this node is admitted. */
    public List<Sighting> expected(Member self) {
        long nowMs = clock.steadyMs();
        inherit();
        drainsSinceMs = self.standing() == Member.Standing.DRAINING
                ? OptionalLong.of(drainsSinceMs.orElse(nowMs))
                : OptionalLong.empty();
        resolveNames();
        return habits.entrySet().stream()
                .filter(each -> each.getValue().isExpectedAt(nowMs)
                        && view.catalog().isLive(each.getKey().streamId()))
                .flatMap(each -> each.getValue()
                        .sightingsOf(
                                each.getKey(), turns.areTakenBy(each.getKey().producer()), nowMs, logTime()))
                .toList();
    }

    /** Several times a second. Logs each expectation of which the view says otherwise. */
    void logExpectations() {
        long nowMs = clock.steadyMs();
        Member self = ticks.self();
        if (self == null || isLogging || nowMs < reviewAtMs || !view.follows(Level10.EXPECTED_SENDERS_ARE_LOGGED)) {
            return;
        }
        reviewAtMs = nowMs + REVIEW_GAP_MS;
        runsByStream.keySet().removeIf(streamId -> !view.catalog().isLive(streamId));
        Set<Sender> listed = view.sendersOf(self);
        List<Expectation> news = habits.entrySet().stream()
                .filter(each -> listed.contains(each.getKey()))
                .map(each -> each.getValue()
                        .expectationOf(
                                each.getKey(),
                                turns.areLastinglyTakenBy(each.getKey().producer(), nowMs),
                                nowMs,
                                logTime()))
                .filter(newer -> !view.expectationOf(self, newer.sender()).standsFor(newer))
                .limit(MOST_NAMED)
                .toList();
        if (!news.isEmpty()) {
            isLogging = true;
            ticks.submit(new Submission.Expects(self.id(), news), outcome -> isLogging = false);
        }
    }

    /** Takes over the senders of this node's last start, once it is admitted. They may have yet to find it back. */
    private void inherit() {
        Member self = hasInherited ? null : ticks.self();
        if (self == null) {
            return;
        }
        hasInherited = true;
        Set<Sender> known = view.sendersOf(self);
        for (Sender sender : known) {
            boolean isNamed = habits.size() < 2 * MOST_NAMED;
            Habit logged = Habit.inherited(view.expectationOf(self, sender), clock.steadyMs(), view.time());
            Habit own = habits.putIfAbsent(isNamed ? sender : Sender.anyOf(sender.streamId()), logged);
            if (own != null) {
                own.alsoExpect(logged);
            }
        }
    }

    /**
     * To stop a drained node is an operator's word that its producers have moved or finished. That is believed of each that has sent nothing
     * since the order, unless it has a name and has yet to miss its turn. Such a one shows up elsewhere if it has moved.
     */
    public void onStopWhenDrained() {
        long nowMs = clock.steadyMs();
        drainsSinceMs.ifPresent(sinceMs -> habits.entrySet()
                .removeIf(each -> each.getValue().isInherited()
                        || (each.getValue().heardAtMs() <= sinceMs
                                && (each.getKey().producer() == Sender.UNNAMED
                                        || each.getValue().ownDueByMs() < nowMs))));
    }
}
