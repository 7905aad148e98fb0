package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Tick;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells the leader how much of this machine's time its host gives to other guests. That foretells the next second's stalls far better than
 * the stalls themselves do. A machine that loses none says nothing.
 */
public final class StolenTime implements Ticks.Listener {
    static final long SPAN_MS = 500;

    /** On real hosts, a memory of 1 to 8 s foretold the next second about equally well. */
    private static final double MEMORY_MS = 2500;

    /** The leader is told again once the figure has moved by this much, and a tenth of itself. */
    private static final long LEAST_NEWS_PERCENT = 2;

    /** In case a word was lost. */
    private static final long TOLD_AGAIN_MS = 10_000;

    record TimeStolen(long percent) {}

    private final Clock clock;
    private final Messenger messenger;
    private final TickLink ticks;
    private double percent;
    private long lookedAtMs;
    private long toldAtMs;
    private long toldPercent;
    private @Nullable String toldLeader;

    public StolenTime(Clock clock, Messenger messenger, TickLink ticks) {
        this.clock = clock;
        this.messenger = messenger;
        this.ticks = ticks;
        lookedAtMs = toldAtMs = clock.steadyMs();
    }

    @Override
    public void onTick(Tick tick) {
        long nowMs = clock.steadyMs();
        if (nowMs - lookedAtMs < SPAN_MS || !ticks.view().avoidsRobbedHosts()) {
            return;
        }
        double latest = 100 * clock.stolenShare();
        percent = latest + (percent - latest) * StrictMath.exp(-(nowMs - lookedAtMs) / MEMORY_MS);
        lookedAtMs = nowMs;
        tell(Math.round(percent), nowMs);
    }

    @Override
    public void onViewReplaced() {}

    private void tell(long figure, long nowMs) {
        String leader = ticks.leader();
        boolean isNews = Math.abs(figure - toldPercent) >= LEAST_NEWS_PERCENT + toldPercent / 10;
        boolean mayBeUnknown = !Objects.equals(leader, toldLeader) || nowMs - toldAtMs >= TOLD_AGAIN_MS;
        if (leader != null && (isNews || (mayBeUnknown && toldPercent > 0))) {
            toldLeader = leader;
            toldPercent = figure;
            toldAtMs = nowMs;
            messenger.send(leader, new TimeStolen(figure));
        }
    }
}
