package dev.millrace.cluster.routing;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.fold.Combiner;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends a finished partial to the shards: directly if few nodes fold, and else through the best of a few combiners. */
public final class PartialRouter {
    private static final int COMBINERS_TRIED = 3;
    private static final long ACK_WITHIN_MS = 70;
    private static final long SHUN_SILENT_MS = 1000;

    /** Partials merge only if they meet, so a node leaves its usual combiner only for a clearly better one. */
    private static final double WORTH_A_CHANGE_MS = 15;

    private static final int ALERT_BATCHES_PER_COMBINER = 24;

    private record Heard(double backlogMs, long atMs) {}

    private final Messenger messenger;
    private final Clock clock;
    private final Ticks ticks;
    private final ShardMail mail;

    private final Map<String, Heard> heard = new HashMap<>();
    private long batchesSentDirect;
    private long batchesRoutedOn;

    public PartialRouter(Messenger messenger, Clock clock, Ticks ticks, ShardMail mail) {
        this.messenger = messenger;
        this.clock = clock;
        this.ticks = ticks;
        this.mail = mail;
    }

    public void send(LanePartial partial) {
        // Partials of longer epochs are few and large, so a combiner would be the slowest step.
        String combiner =
                !partial.shards().get(0).isForked() && partial.lane().closesEveryTick() ? bestCombiner(partial) : null;
        if (combiner == null) {
            batchesSentDirect += partial.covered().length;
            mail.send(partial);
            return;
        }
        batchesRoutedOn += partial.covered().length;
        long patienceMs = ACK_WITHIN_MS + ticks.view().roles().extraPatienceMs();
        messenger.ask(
                combiner,
                new Combiner.CombineRequest(partial),
                Combiner.Combined.class,
                patienceMs,
                ack -> heard.put(combiner, new Heard(ack.backlogMs(), clock.steadyMs())),
                () -> {
                    // One that is only slow will deliver, and all its senders' spares would swamp the shards.
                    if (messenger.silenceMs(combiner) >= ACK_WITHIN_MS) {
                        heard.put(combiner, new Heard(SHUN_SILENT_MS, clock.steadyMs()));
                        mail.send(partial.asSpare());
                    }
                });
    }

    public ClusterStatus.StepCounts counts(Combiner combiner) {
        return new ClusterStatus.StepCounts("combine", batchesSentDirect, batchesRoutedOn, combiner.batchesCombined());
    }

    /**
     * Each combiner in use sends every replica a message an epoch. Alerts are small and their epochs short, so they use
     * only as many as their tick needs. All senders see the same tick, and so agree.
     */
    private int combinersInUse(LanePartial partial, int all) {
        Tick tick = partial.lane() == Lane.ALERTS ? ticks.recent(partial.newestTickIndex()) : null;
        return tick == null ? all : Math.min(all, 1 + tick.batches().size() / ALERT_BATCHES_PER_COMBINER);
    }

    private @Nullable String bestCombiner(LanePartial partial) {
        List<Member> combiners = ticks.view().roles().combiners();
        Member self = ticks.self();
        int inUse = combinersInUse(partial, combiners.size());
        String best = null;
        double bestDelayMs = ACK_WITHIN_MS + ticks.view().roles().extraPatienceMs();
        for (int step = 0; self != null && step < Math.min(COMBINERS_TRIED, combiners.size()); step++) {
            Member candidate = combiners.get((self.id() % inUse + step) % combiners.size());
            Heard last = heard.get(candidate.address());
            double backlogMs = last == null ? 0 : Math.max(0, last.backlogMs() - (clock.steadyMs() - last.atMs()));
            double delayMs = backlogMs + step * WORTH_A_CHANGE_MS;
            if (candidate.up() && delayMs < bestDelayMs) {
                best = candidate.address();
                bestDelayMs = delayMs;
            }
        }
        return best;
    }
}
