package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.log.history.TickStore;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Walks the ticks, and hands to {@link Repairs} each batch that this node should hold and does not. It starts from the
 * mark on its disk, follows the log a round of chores behind, and starts over when duties move or damage is found.
 */
public final class Auditor {
    private static final int ROUNDS_BETWEEN_MARKS = 10;

    private final Ticks ticks;
    private final ClusterView view;
    private final TickStore history;
    private final BatchStore store;
    private final Repairs repairs;

    private int placement;
    private long layoutVersion = -1;
    private int incarnation = -1;
    private long walkedThrough;

    /** The walk stops here for now, since later batches may still be on their way to this node. */
    private long settledThrough;

    private long tickAtLastRound;

    /** The tick that this node must reach before it counts as caught up. */
    private long goal = Long.MAX_VALUE;

    /** Batches that were copied while it was away go on landing after its return. So for a whole round of chores, they move the goal. */
    private long joinedByRound;

    /** Rises when the walk starts over, which voids the step that is under way. */
    private int pass;

    private boolean stepping;
    private long rounds;

    public Auditor(Environment environment, Ticks ticks, TickStore history, BatchStore store, BatchSource source) {
        this.ticks = ticks;
        this.view = ticks.view();
        this.history = history;
        this.store = store;
        this.repairs = new Repairs(environment, view, store, source, this::step);
        this.placement = store.markAtStart().placement();
        this.walkedThrough = store.markAtStart().throughTick();
    }

    public long auditedThrough() {
        followView();
        return ticks.self() == null ? 0 : Math.min(walkedThrough, repairs.firstOpenTick() - 1);
    }

    public boolean isCaughtUp() {
        return auditedThrough() >= goal && history.syncedThrough() >= goal && repairs.openCount() == 0;
    }

    public long copiesShort() {
        return repairs.openCount();
    }

    public List<String> problems() {
        return repairs.problems();
    }

    public void onTick(Tick tick) {
        if (!tick.batches().isEmpty()) {
            repairs.noteLiveLoad();
            if (rounds < joinedByRound && !isCaughtUp()) {
                goal = tick.index();
            }
        }
        followView();
    }

    public void catchUp() {
        if (ticks.self() != null) {
            goal = view.tickIndex();
            settledThrough = goal;
            history.save();
            step();
        }
    }

    public void doChores() {
        followView();
        if (ticks.self() == null) {
            return;
        }
        if (store.takeDamage() || repairs.needsNewAudit()) {
            startOver();
            saveMark();
        } else if (++rounds % ROUNDS_BETWEEN_MARKS == 0) {
            saveMark();
        }
        settledThrough = Math.max(settledThrough, tickAtLastRound);
        tickAtLastRound = view.tickIndex();
        repairs.retry();
        step();
    }

    private void followView() {
        Member self = ticks.self();
        if (self == null) {
            return;
        }
        if (layoutVersion != view.layoutVersion()) {
            layoutVersion = view.layoutVersion();

            int fingerprint = Placement.fingerprint(view);
            if (placement != fingerprint) {
                placement = fingerprint;
                startOver();
            }
        }
        if (incarnation != self.incarnation()) {
            incarnation = self.incarnation();
            joinedByRound = rounds + 2;
            catchUp();
        }
    }

    private void startOver() {
        pass++;
        walkedThrough = 0;
        repairs.clear();
        catchUp();
    }

    /** The mark stays before any lost batch, so that a restart looks for it and reports it again. */
    private void saveMark() {
        store.saveMark(new BatchSegments.AuditMark(Math.min(auditedThrough(), repairs.firstLostTick() - 1), placement));
    }

    private void step() {
        walkedThrough = Math.max(walkedThrough, view.cut().firstKeptTick() - 1);
        if (stepping || walkedThrough >= settledThrough || repairs.isFull()) {
            return;
        }
        stepping = true;
        int thisPass = pass;
        history.read(walkedThrough + 1, page -> {
            Member self = ticks.self();
            List<Tick> settled = page.stream()
                    .takeWhile(tick -> tick.index() <= settledThrough)
                    .toList();
            if (self == null || settled.isEmpty()) {
                stepping = false;
                return;
            }
            store.findLacking(dutiesIn(settled, self), lacking -> {
                stepping = false;
                if (pass == thisPass) {
                    walkedThrough = Math.max(
                            walkedThrough, settled.get(settled.size() - 1).index());
                    repairs.addAll(lacking);
                }
                step();
            });
        });
    }

    private List<Duty> dutiesIn(List<Tick> page, Member self) {
        List<Duty> duties = new ArrayList<>();
        for (Tick tick : page) {
            for (TickBatch batch : tick.batches()) {
                if (Placement.holds(self.id(), batch, view)) {
                    long retentionMs = view.catalog().stream(batch.streamId()).retentionMs();
                    duties.add(new Duty(tick.index(), tick.time(), batch, retentionMs));
                }
            }
        }
        duties.removeIf(duty -> duty.isOver(view));
        return duties;
    }
}
