package dev.millrace.cluster.sequencer.clock;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Decision.OutOfStep.Kind;
import java.time.Duration;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Chooses each tick's time from the agreed time, and tells when that is out of step with the steady or the wall clocks. */
public final class Timekeeper {
    /** Time cannot go back, so it runs this many times slower until the clocks have caught up. */
    private static final int SLOWDOWN = 2;

    private static final long TOLERANCE_MS = SteadiedClock.STEP_MS;

    private final Clock clock;
    private long lastTickAtMs;
    private boolean lastTickWasOwn;
    private boolean hasSeenALiveTick;
    private boolean slowed;

    /** How far the last tick was ahead of what the voters' clocks showed. */
    private long leadMs;

    public Timekeeper(Clock clock) {
        this.clock = clock;
        lastTickAtMs = clock.steadyMs();
    }

    /** A tick that is not live is replayed from the log, at a start. */
    public void onOthersTick(boolean isLive) {
        hasSeenALiveTick |= isLive;
        lastTickAtMs = clock.steadyMs();
        lastTickWasOwn = false;
    }

    /** The last leader's final ticks commit only after the election, though they were made this long after the one before. */
    public void onInheritedTick(long afterMs) {
        lastTickAtMs = Math.min(clock.steadyMs(), lastTickAtMs + afterMs);
        lastTickWasOwn = false;
    }

    /** Empty if no tick is due. */
    public OptionalLong due(long agreedMs, long lastTime, long periodMs) {
        long roundTime = agreedMs - Math.floorMod(agreedMs, periodMs);
        if (roundTime > lastTime) {
            return OptionalLong.of(roundTime);
        }
        long ranMs = clock.steadyMs() - lastTickAtMs;
        return ranMs >= SLOWDOWN * periodMs ? OptionalLong.of(lastTime + ranMs / SLOWDOWN) : OptionalLong.empty();
    }

    /** Call as a tick is proposed. Null if all is in step. */
    public Decision.@Nullable OutOfStep onTick(long time, long lastTime, long agreedMs, long shownMs) {
        long nowMs = clock.steadyMs();
        long ranMs = nowMs - lastTickAtMs;
        boolean jumps = time - lastTime - ranMs > TOLERANCE_MS;
        // As when a new leader's clocks are behind the old one's by less than the election took.
        boolean losesTime = ranMs - (time - lastTime) > 2 * TOLERANCE_MS;
        slowed = time - agreedMs > (slowed && lastTickWasOwn ? 0 : TOLERANCE_MS);
        leadMs = Math.max(time, agreedMs) - shownMs;
        Kind kind = null;
        if (slowed || losesTime || (jumps && lastTickWasOwn)) {
            kind = Kind.BENT;
        } else if (leadMs > TOLERANCE_MS) {
            kind = Kind.AHEAD;
        } else if (!hasSeenALiveTick) {
            kind = Kind.UNTIMED;
        } else if (jumps) {
            kind = Kind.RESUMED;
        }
        lastTickAtMs = nowMs;
        lastTickWasOwn = true;
        hasSeenALiveTick = true;
        return kind == null ? null : new Decision.OutOfStep(ranMs, kind);
    }

    /** Why records are not stamped with what the clocks show, if they are not. */
    @Nullable
    public String problem() {
        if (!slowed && Math.abs(leadMs) <= TOLERANCE_MS) {
            return null;
        }
        String off = "Records are stamped " + inWords(Math.abs(leadMs)) + (leadMs > 0 ? " ahead of" : " behind")
                + " the voters' clocks. ";
        return slowed
                ? off + "Time cannot go back, so it runs at half speed, and windows are marked, until they agree."
                : off + "The clocks have stepped, and a step is believed only once it has lasted "
                        + SteadiedClock.DOUBT_MS / 60_000 + " minutes. If it is a mistake, set them right before then.";
    }

    /** Such as {@code 48h0.02s}. */
    private static String inWords(long durationMs) {
        return Duration.ofMillis(durationMs).toString().substring("PT".length()).toLowerCase(Locale.ROOT);
    }
}
