package dev.millrace.cluster.control;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.Topology;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Consumer;

/**
 * Chooses the period that batches and ticks share. A short one cuts every record's wait and costs messages, so it is the
 * shortest that the leader and the typical node can afford.
 */
final class TickPace {
    /** Every node reads every batch's entry in a tick, so this bounds their work as well as the leader's. */
    private static final long MOST_BATCHES_A_SECOND = 12_000;

    /** A period's messages, syncs and wake-ups cost a busy node 2 to 4 ms of CPU, which is a quarter of this at most. */
    private static final long CORE_MS_A_PERIOD = 15;

    /** Among more senders, a node also passes on others' partials, and each packet is one more chance of a stall. See journal/runs/three-hundred-machines.md. */
    private static final int FEW_SENDERS = 16;

    private static final long CORE_MS_A_PERIOD_AMONG_MANY = 25;

    /** Late windows and slow nodes may need the CPU that quick ticks take. A longer period would spare them little more. */
    private static final long WHILE_STRAINED_MS = 25;

    /** Each layer of queries waits for a tick. Past so many, small nodes must spend their CPU on quick ones, or the top layer is late. */
    private static final int MOST_LAYERS_AT_LEISURE = 6;

    private static final long QUICKEN_AFTER_MS = 2000;

    private final ClusterView view;
    private final Reports reports;
    private final IntSet senders = new IntOpenHashSet();
    private long neededAt;

    TickPace(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    void onSubmission(Envelope envelope) {
        senders.add(envelope.incarnation());
    }

    /** Call a few times a second. It slows down at once, and speeds up only after a while. */
    void review(Consumer<Change> make) {
        long slownessMs = view.shardsLateMs() > 0
                ? WHILE_STRAINED_MS
                : reports.median(view, report -> report.health().slownessMs());
        int layers = view.derived().all().stream()
                .mapToInt(DerivedStream::depth)
                .max()
                .orElse(0);
        long periodMs = periodFor(senders.size(), reports.median(view, NodeReport::cores), slownessMs, layers);
        senders.clear();
        long currentMs = view.topology().tickPeriodMs();
        if (periodMs >= currentMs) {
            neededAt = view.time();
        }
        if (periodMs > currentMs || (periodMs < currentMs && view.time() - neededAt >= QUICKEN_AFTER_MS)) {
            neededAt = view.time();
            make.accept(new Change.PaceChanged(periodMs));
        }
    }

    /** Ticks gain little by coming faster than a message gets through a node, which is also how a full machine shows. */
    static long periodFor(int senders, long cores, long slownessMs, int layers) {
        long coreMs = senders > FEW_SENDERS ? CORE_MS_A_PERIOD_AMONG_MANY : CORE_MS_A_PERIOD;
        return Topology.TICK_PERIODS_MS.stream()
                .filter(periodMs -> senders * 1000L <= MOST_BATCHES_A_SECOND * periodMs
                        && (periodMs * Math.max(1, cores) >= coreMs || layers > MOST_LAYERS_AT_LEISURE)
                        && periodMs >= Math.min(slownessMs, WHILE_STRAINED_MS))
                .findFirst()
                .orElse(Topology.IDLE_TICK_MS);
    }
}
