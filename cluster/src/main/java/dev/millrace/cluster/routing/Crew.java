package dev.millrace.cluster.routing;

import dev.millrace.cluster.fold.FoldPace;
import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.FadingSum;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Duties;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The few nodes that fold for a large cluster. Each node that folds in an epoch makes a partial of its own, which can
 * be larger than its records and is merged by every replica. So folds are kept to as few nodes as can do them promptly.
 *
 * <p>Every node sees the whole load in the ticks, and ranks the nodes alike. So all come to about the same crew without
 * any reports of load.
 */
public final class Crew implements Ticks.Listener {
    /** The rest of a member's time is for its partials, and for all that other nodes do too. */
    private static final double SHARE_OF_MEMBER = 0.45;

    private static final int FEWEST_MEMBERS = 2;
    /** Each node sends a job in every tick, and a member whose code is still cold cannot answer hundreds of them. */
    private static final int MOST_SENDERS_PER_MEMBER = 20;

    private static final double LOAD_MEMORY_MS = 150;

    /** A tick must hold this many times the usual load before it counts as more than chance. */
    private static final double LEAP = 2;

    /** The crew moves on by one node this often, so that those who would join it in a storm have warm code. */
    private static final long ROTATION_MS = 2000;

    private final Clock clock;
    private final ClusterView view;
    private final FadingSum work = new FadingSum(LOAD_MEMORY_MS);
    private final FadingSum rows = new FadingSum(LOAD_MEMORY_MS);

    /**
     * That of the quickest members lately. A mean would rise as the nodes got busy, and a larger crew would then make
     * them busier.
     */
    private double msPerRow = FoldPace.FIRST_NANOS_PER_ROW / 1e6;

    private long lastTickTime;
    private boolean enlisted;

    public Crew(Clock clock, ClusterView view) {
        this.clock = clock;
        this.view = view;
    }

    @Override
    public void onTick(Tick tick) {
        long tickRows = tick.batches().stream().mapToLong(TickBatch::rowCount).sum();
        rows.add((double) tickRows, clock.steadyMs());
        double tickWork = (double) FoldStage.workOf(tickRows, tick.batches().size());
        work.add(tickWork, clock.steadyMs());
        // A leap in the load is believed at once, or all its senders would pile onto the old crew first.
        double tickMs = (double) Math.max(view.roles().tickPeriodMs(), tick.time() - lastTickTime);
        work.raiseTo(tickWork / tickMs * LOAD_MEMORY_MS / LEAP, clock.steadyMs());
        lastTickTime = tick.time();
    }

    @Override
    public void onViewReplaced() {}

    /** The first to be called on come first. Empty in a small cluster, where every node folds. */
    List<Member> candidates(long acceptedAt) {
        Duties duties = view.roles().duties();
        List<Member> ranked = new ArrayList<>(duties.folders());
        Collections.rotate(ranked.subList(0, duties.freeFolders()), (int) -(acceptedAt / ROTATION_MS % (1 << 30)));
        return ranked;
    }

    boolean exists() {
        return view.roles().duties().areSharedOut();
    }

    /** How many members the load needs. */
    int size() {
        int fewest = Math.max(FEWEST_MEMBERS, view.roles().active().size() / MOST_SENDERS_PER_MEMBER);
        return Math.max(fewest, (int) Math.ceil(work.perMsAt(clock.steadyMs()) * msPerRow / SHARE_OF_MEMBER));
    }

    /** A job was folded on a node with this load. */
    void onFolded(Load load) {
        msPerRow += (load.msPerRow() - msPerRow) * (load.msPerRow() < msPerRow ? 0.5 : 0.01);
    }

    /** For a router that keeps to the crew. */
    void enlist() {
        enlisted = true;
    }

    /** Whether so few nodes fold that their partials need not be combined. */
    public boolean isFew() {
        return exists()
                && (view.roles().active().size() <= Duties.MOST_FOLDERS || (enlisted && size() <= Duties.MOST_FOLDERS));
    }

    /** What would enter each node in a millisecond, if the load were even. */
    double evenRowsPerMs() {
        return rows.perMsAt(clock.steadyMs())
                / Math.max(1, view.roles().active().size());
    }
}
