package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.NodeReport.Sighting;
import dev.millrace.cluster.view.Expectation;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import java.util.stream.Stream;

/** When one sender's requests have come to this node, and so until when the next is expected. Names that end in Ms are on the steady clock. */
final class Habit {
    /** No sender has missed its turn sooner than this. */
    private static final long LEAST_TURN_MS = 1_000;

    private long heardAtMs;

    /** The same by the log's time, as it was last worked out for the log. */
    private long heardAt;

    /** When its last request was sent, or when this start of the node inherited it. */
    private long seenAtMs;

    private boolean isInherited;

    /** Its last request may have been a stale copy. */
    private boolean wasStale;

    /** It has then paused for twice as long as it did before. */
    private long dueByMs;

    /** The same, counting only pauses that it has made twice. */
    private long pacedUntilMs;

    /** It is halved once it has not been seen for as long as the node serves. */
    private long longestPauseMs;

    private long longestAtMs;

    /** Until then it takes turns by the word of the node's last start. */
    private long turnsUntilMs = Long.MIN_VALUE;

    private final long firstAtMs;

    /** A job may take a new id for each run. These are the pause since the last id was heard, and the lesser of that and the pause before. */
    private long runPauseMs;

    private long runPaceMs;

    Habit(long nowMs) {
        firstAtMs = seenAtMs = heardAtMs = dueByMs = pacedUntilMs = longestAtMs = nowMs;
    }

    /** For a sender of the node's last start. One that kept a pace may have yet to find the node back. */
    static Habit inherited(Expectation logged, long nowMs, long time) {
        Habit habit = new Habit(nowMs);
        habit.isInherited = true;
        habit.heardAt = logged.heardAt() == 0 ? time : logged.heardAt();
        habit.heardAtMs = nowMs - (time - habit.heardAt);
        habit.dueByMs = habit.heardAtMs + logged.dueBy() - logged.heardAt();
        habit.longestPauseMs = Math.max(logged.roundMs(), (logged.dueBy() - logged.heardAt()) / 2);
        long backByMs = Math.max(habit.dueByMs, nowMs + Patience.SERVES_FOR_MS);
        habit.pacedUntilMs = logged.isPaced() ? backByMs : habit.heardAtMs - LEAST_TURN_MS;
        habit.turnsUntilMs = logged.roundMs() > 0 ? backByMs : Long.MIN_VALUE;
        return habit;
    }

    /** See {@link TimedProducers#note}. */
    void note(long nowMs, long staleMs) {
        long pauseMs = pauseUntil(nowMs);
        pacedUntilMs = Math.max(pacedUntilMs, nowMs + 2 * Math.min(pauseMs, longestPauseMs));
        if (pauseMs >= longestPauseMs || nowMs - longestAtMs > Patience.SERVES_FOR_MS) {
            longestPauseMs = Math.max(pauseMs, longestPauseMs / 2);
            longestAtMs = nowMs;
        }
        dueByMs = Math.max(dueByMs, nowMs + 2 * pauseMs);
        heardAtMs = nowMs;
        seenAtMs = isInherited || pauseMs == 0 ? nowMs - staleMs : Math.max(seenAtMs, nowMs - staleMs);
        wasStale = staleMs > 0;
        isInherited = false;
    }

    /** For a new id, with the stream's last new id before it. */
    void follow(Habit lastRun) {
        runPauseMs = lastRun.pauseUntil(firstAtMs);
        runPaceMs = lastRun.isRun() ? Math.min(runPauseMs, lastRun.runPauseMs) : 0;
    }

    /** The id before it has gone on, so that was another producer's. */
    void followNobody() {
        runPauseMs = 0;
    }

    /** Whether it seems to be one short run of a job. */
    boolean isRun() {
        return runPauseMs > 0 && heardAtMs - firstAtMs <= Math.min(runPauseMs, Patience.SERVES_FOR_MS);
    }

    /** For the stream's senders with no name, which stand for the next run of a job whose last has finished. It keeps no pace by that. */
    void expectRunAfter(Habit finished) {
        dueByMs = Math.max(dueByMs, finished.dueByMs());
        heardAtMs = Math.max(heardAtMs, finished.heardAtMs);
        seenAtMs = Math.max(seenAtMs, finished.seenAtMs);
    }

    /** For a sender that came before this start of the node knew what its last had learnt. */
    void alsoExpect(Habit inherited) {
        dueByMs = Math.max(dueByMs, heardAtMs + inherited.dueByMs - inherited.heardAtMs);
        longestPauseMs = Math.max(longestPauseMs, inherited.longestPauseMs);
        pacedUntilMs = Math.max(pacedUntilMs, inherited.pacedUntilMs);
        turnsUntilMs = Math.max(turnsUntilMs, inherited.turnsUntilMs);
    }

    /** Whether the leader may have struck it off since its last request. */
    boolean mayHaveLeftBy(long nowMs) {
        return isInherited || wasStale || nowMs - heardAtMs > Patience.MOST_MS;
    }

    long heardAtMs() {
        return heardAtMs;
    }

    boolean isInherited() {
        return isInherited;
    }

    /** By its own requests, and not by earlier ids. */
    long ownDueByMs() {
        return dueByMs;
    }

    private long dueByMs() {
        return Math.max(dueByMs, isRun() ? heardAtMs + 2 * runPauseMs : dueByMs);
    }

    boolean isExpectedAt(long nowMs) {
        return nowMs <= Math.max(Math.max(dueByMs(), pacedUntilMs), heardAtMs + Patience.SERVES_FOR_MS);
    }

    /** The view may have been far behind when a request came, so it is dated by the log's time now. */
    Stream<Sighting> sightingsOf(Sender sender, boolean takesTurns, long nowMs, long time) {
        long seenAt = time - (nowMs - seenAtMs);
        Sighting last = new Sighting(sender, seenAt, isInherited);
        long roundMs = roundMs(takesTurns, nowMs);
        return roundMs == 0
                ? Stream.of(last)
                : Stream.of(last, new Sighting(sender, seenAt + Patience.TURNS_MISSED * roundMs, true));
    }

    Expectation expectationOf(Sender sender, boolean takesTurns, long nowMs, long time) {
        long byNow = time - (nowMs - heardAtMs);
        heardAt = Math.abs(byNow - heardAt) > LEAST_TURN_MS ? byNow : heardAt;
        long pacedMs = Math.max(pacedUntilMs, isRun() ? heardAtMs + 2 * runPaceMs : pacedUntilMs);
        boolean isPaced = nowMs <= pacedMs + LEAST_TURN_MS;
        long dueInMs = dueByMs() - heardAtMs;
        // A power of two seldom changes.
        long roundMs = Long.highestOneBit(Math.max(0, 2 * roundMs(takesTurns, nowMs) - 1));
        return isPaced && dueInMs <= Patience.SERVES_FOR_MS
                ? new Expectation(sender, 0, 0, roundMs, true)
                : new Expectation(sender, heardAt, heardAt + dueInMs, roundMs, isPaced);
    }

    private long roundMs(boolean takesTurns, long nowMs) {
        return takesTurns || nowMs <= turnsUntilMs ? Math.max(1, longestPauseMs) : 0;
    }

    private long pauseUntil(long nowMs) {
        return nowMs - heardAtMs > Patience.LONGEST_PERIOD_MS ? 0 : nowMs - heardAtMs;
    }
}
