package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * The time by which a voter judges silence. It cuts short this node's own stalls, and slows down while the box is overloaded,
 * the leader falters or elections keep failing, so that every timeout backs off together.
 */
final class PatientClock extends java.time.Clock {
    /** The library's timeouts are whole seconds, so it sees this many of its milliseconds in each of ours. */
    static final int LIBRARY_SPEEDUP = 40;

    /** A voter advances the clock at every beat, so a longer gap than this is a stall. */
    private static final long STALL_MICROS = 70_000;

    private static final int MAX_SLOWDOWN = 16;
    private static final int SLOWDOWN_AFTER_STALL = 2;
    private static final long CALM_MICROS = 2_000_000;

    /** A host that has stalled once is likely to again, and seconds may pass between two stalls. */
    private static final long WARY_MICROS = 60_000_000;

    /** Far from zero, which the library takes for "never". */
    private static final long ORIGIN_MICROS = 1_000_000_000;

    private final Clock steady;
    private long readAtMicros;
    private long nowMicros = ORIGIN_MICROS;
    private int slowdown = SLOWDOWN_AFTER_STALL;
    private long troubledAtMicros;
    private long electedAtMicros;
    private long waryUntilMicros;
    private long leaderHeardAtMs;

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
        if (gapMicros > STALL_MICROS) {
            onStall();
        }
        nowMicros += Math.min(gapMicros, STALL_MICROS) / slowdown;
        int leastSlowdown = realMicros < waryUntilMicros ? SLOWDOWN_AFTER_STALL : 1;
        if (slowdown > leastSlowdown && realMicros - troubledAtMicros > CALM_MICROS) {
            slowDownTo(slowdown / 2);
        }
    }

    /** A leader that was very nearly given up on may well stall for longer next time. */
    void onLeaderHeard(long timeoutMs) {
        long gapMs = nowMs() - leaderHeardAtMs;
        leaderHeardAtMs += gapMs;
        if (gapMs > timeoutMs * 2 / 3 && readAtMicros - electedAtMicros > gapMs * 1_000 * slowdown) {
            slowDownTo(Math.min(MAX_SLOWDOWN, 2 * slowdown));
            onStall();
        }
    }

    /** This voter has stalled, or a leader has, and was not dead. */
    void onStall() {
        waryUntilMicros = readAtMicros + WARY_MICROS;
        slowDownTo(Math.max(slowdown, SLOWDOWN_AFTER_STALL));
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
