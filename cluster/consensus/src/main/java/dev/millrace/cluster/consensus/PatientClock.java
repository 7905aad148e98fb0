package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * The time by which a voter judges silence. It cuts short this node's own stalls, and slows down after stalls
 * on either side, or while elections keep failing, so that every timeout backs off together. While the voter follows a leader, it is also slow
 * enough to outlast the {@link CommonStalls}.
 */
final class PatientClock extends java.time.Clock {
    /** The library's timeouts are whole seconds, so it sees this many of its milliseconds in each of ours. */
    static final int LIBRARY_SPEEDUP = 40;

    /** By this clock. */
    static final long LEADER_TIMEOUT_MS = 100;

    /** A voter advances the clock at every beat, so a longer gap than this is a stall. */
    private static final long STALL_MICROS = 70_000;

    private static final int MAX_SLOWDOWN = 16;
    private static final int SLOWDOWN_AT_START = 2;
    private static final long CALM_MICROS = 2_000_000;

    /** A host that has stalled once is likely to again, and seconds may pass between two stalls. */
    private static final long WARY_MICROS = 10_000_000;

    /** Three quarters of the time after which a leader is given up on. */
    private static final long HARMLESS_STALL_MICROS = 75_000;

    /** Past this, an election is over sooner than the stall. */
    private static final double MOST_WARINESS = 2;

    /** No patience would have outlasted a longer one, so it is no reason to be slower at the next failure. */
    private static final long LONGEST_TELLING_STALL_MICROS = 300_000;

    private static final long BYTES_APPLIED_IN_A_TIMEOUT = 128 << 10;

    /** Far from zero, which the library takes for "never". */
    private static final long ORIGIN_MICROS = 1_000_000_000;

    private final Clock steady;
    private final CommonStalls commonStalls = new CommonStalls();
    private long readAtMicros;

    /** The time that has passed, less this node's own stalls. */
    private long awakeMicros;

    private long awakeAtLeaderHeardMicros;
    private @Nullable String heardLeader;
    private double patience = 1;
    private long nowMicros = ORIGIN_MICROS;
    private int slowdown = SLOWDOWN_AT_START;
    private long troubledAtMicros;
    private long electedAtMicros;
    private long waryUntilMicros;
    private double wariness = 1;
    private long leaderHeardAtMicros = Long.MIN_VALUE / 2;

    PatientClock(Clock steady) {
        this.steady = steady;
        readAtMicros = steady.steadyNanos() / 1_000;
        troubledAtMicros = waryUntilMicros = readAtMicros;
        electedAtMicros = readAtMicros - CALM_MICROS;
    }

    long nowMs() {
        advance();
        return nowMicros / 1_000;
    }

    void advance() {
        long realMicros = steady.steadyNanos() / 1_000;
        long gapMicros = realMicros - readAtMicros;
        readAtMicros = realMicros;
        if (realMicros >= waryUntilMicros) {
            wariness = 1;
        }
        noteStall(gapMicros);
        if (gapMicros > STALL_MICROS) {
            commonStalls.addOwn(gapMicros / 1_000, realMicros / 1_000);
        }
        long countedMicros = Math.min(gapMicros, STALL_MICROS);
        awakeMicros += countedMicros;
        nowMicros += (long) (countedMicros / Math.max(slowdown, Math.max(wariness, patience)));
        if (slowdown > 1 && realMicros - troubledAtMicros > CALM_MICROS) {
            slowDownTo(slowdown / 2);
        }
    }

    /** The silence before this is a stall of the leader's, unless an election ended it. */
    void onLeaderHeard(String leader) {
        advance();
        if (leader.equals(heardLeader)) {
            commonStalls.addLeaders(leader, (awakeMicros - awakeAtLeaderHeardMicros) / 1_000, readAtMicros / 1_000);
        }
        heardLeader = leader;
        awakeAtLeaderHeardMicros = awakeMicros;
        if (leaderHeardAtMicros > electedAtMicros) {
            noteStall(readAtMicros - leaderHeardAtMicros);
        }
        leaderHeardAtMicros = readAtMicros;
    }

    /** For each beat. */
    void onBeat(boolean followsALeader) {
        advance();
        patience = followsALeader ? (double) commonStalls.patienceMs(readAtMicros / 1_000) / LEADER_TIMEOUT_MS : 1;
    }

    /** This voter has given the leader up. Run the result if that node turns out to be alive. */
    Runnable onLeaderGivenUp(String leader) {
        long silentFromMicros = awakeAtLeaderHeardMicros;
        boolean wasHeard = leader.equals(heardLeader);
        heardLeader = null;
        patience = 1;
        return () -> {
            advance();
            if (wasHeard) {
                commonStalls.addLeaders(leader, (awakeMicros - silentFromMicros) / 1_000, readAtMicros / 1_000);
            }
        };
    }

    /** In real time. */
    long leaderSilenceMs() {
        return (readAtMicros - leaderHeardAtMicros) / 1_000;
    }

    /** For when there is nothing to wait for. */
    void skip(long ms) {
        nowMicros += ms * 1_000;
    }

    /** A leader that was replaced has turned out to be alive. It was silent for a timeout, and since the election. */
    void onNeedlessElection() {
        advance();
        noteStall((long) (MOST_WARINESS * HARMLESS_STALL_MICROS) + readAtMicros - electedAtMicros);
    }

    /** The leader is about to apply a command of this size, and will send nothing meanwhile. */
    void onCommand(long bytes) {
        long factor = Math.min(MAX_SLOWDOWN, 1 + bytes / BYTES_APPLIED_IN_A_TIMEOUT);
        if (factor > slowdown) {
            slowDownTo((int) factor);
        }
    }

    private void noteStall(long micros) {
        double needed = Math.min(MOST_WARINESS, (double) micros / HARMLESS_STALL_MICROS);
        if (needed >= wariness && micros <= LONGEST_TELLING_STALL_MICROS) {
            wariness = needed;
            waryUntilMicros = readAtMicros + WARY_MICROS;
        }
    }

    /** One election is a failover. Another soon after it means that the timeouts are too short. */
    void onElection() {
        if (readAtMicros - electedAtMicros < CALM_MICROS) {
            slowDownTo(Math.min(MAX_SLOWDOWN, 2 * slowdown));
        }
        electedAtMicros = readAtMicros;
    }

    @Override
    public long millis() {
        return nowMs() * LIBRARY_SPEEDUP;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public java.time.Clock withZone(ZoneId zone) {
        throw new UnsupportedOperationException();
    }

    private void slowDownTo(int factor) {
        slowdown = factor;
        troubledAtMicros = readAtMicros;
    }
}
