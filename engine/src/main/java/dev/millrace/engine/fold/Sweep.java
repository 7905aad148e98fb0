package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.match.MatchSink;
import dev.millrace.engine.match.Pairs;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Folds many unlike queries without a list of matches. Rows wait here, over many batches. They are then sorted by each {@link Lead}, which makes
 * every fold's candidates one stretch, and a {@link SweepPass} takes each fold over its stretch.
 */
final class Sweep {
    /** A fold that costs so much for each row that waited is left to the index. */
    static final long COSTLY_FOR_A_ROW = 100;

    /** For each plan. */
    static final long REVIEW_WORK = 500;

    /** About what one sweep should take, since the thread's alerts and other partials wait for it. */
    private static final long USUAL_WORK = 60_000_000;

    /** Most windows end at whole seconds, and their results wait for what is left to sweep. So many rows do not wait past so long before. */
    private static final long AHEAD_MS = 30;

    /** The rows that wait, and what they add to partials, may each take one part in so many of the limit. */
    private static final int PARTS_OF_THE_LIMIT = 2;

    final List<Lead> leads;
    final List<KeyOrder> orders = new ArrayList<>();
    final SweepTemplates templates;
    final KeptRows rows;
    final int streamId;

    /** Where the rows go. It is empty while there are none. */
    final Map<Lane, OpenFold> into = new EnumMap<>(Lane.class);

    /** For each row. The last two are kept only if some state needs them. */
    final LongArrayList times = new LongArrayList(0);

    final LongArrayList stamps = new LongArrayList(0);
    final LongArrayList offsets = new LongArrayList(0);

    long earliest;
    long latest;

    private final SweptFolds folds;
    private final FoldWorkspace work;
    private final Set<Lane> lanes = EnumSet.noneOf(Lane.class);
    private boolean needsOrder;

    /** It follows what the last sweep cost. */
    private long mostRows;

    Sweep(
            List<Lead> leads,
            SweepTemplates templates,
            Collection<List<Lead.Member>> members,
            @Nullable Sweep before,
            SweptFolds folds,
            FoldWorkspace work) {
        this.leads = leads;
        this.folds = folds;
        this.templates = templates;
        this.work = work;
        Set<Expr.Input> columns = new LinkedHashSet<>();
        for (Lead lead : leads) {
            columns.addAll(lead.columns);
            orders.add(new KeyOrder());
        }
        rows = new KeptRows(columns);
        members.forEach(some -> some.forEach(member -> {
            lanes.add(member.plan().fold.template.lane);
            needsOrder |= member.plan().needsOrder;
        }));
        streamId =
                members.iterator().next().get(0).plan().fold.identity.example().streamId();
        mostRows = before == null ? work.sweeps.rules.sampleRows() : before.mostRows;
    }

    boolean hasRows() {
        return rows.count > 0;
    }

    boolean isFull() {
        boolean nearsEnd = nearsEndOf(Lane.WHOLE_SECONDS);
        for (Lane lane : lanes) {
            nearsEnd |= lane.isShifted() && nearsEndOf(lane);
        }
        return rows.count >= (nearsEnd ? 1 + mostRows / 4 : mostRows)
                || (hasRows() && work.sweeps.waitingBytes() > mostBytes());
    }

    private boolean nearsEndOf(Lane lane) {
        long aheadAt = lane.closingAfter(latest) - AHEAD_MS;
        return earliest < aheadAt && aheadAt <= latest;
    }

    /** Whether rows for these folds could wait with those that do. */
    boolean goesTo(Collection<OpenFold> open) {
        List<OpenFold> own =
                open.stream().filter(fold -> lanes.contains(fold.lane())).toList();
        return own.size() == into.size() && into.values().containsAll(own);
    }

    void markColumnsRead(boolean[] wanted) {
        rows.markColumnsRead(wanted);
    }

    /** Rows that cannot wait are matched at once: late ones, and those for a destination that cannot take them later. */
    void take(RowBlock block, Map<Lane, Destination> destinations, MatchSink sink) {
        List<OpenFold> open = new ArrayList<>(lanes.size());
        for (Destination destination : destinations.values()) {
            if (lanes.contains(destination.lane())) {
                if (!(destination instanceof OpenFold fold && fold.letsRowsWait())) {
                    matchNow(block, block.rows, block.count, sink);
                    return;
                }
                open.add(fold);
            }
        }
        if (open.isEmpty()) {
            return;
        } else if (!block.needsSifting) {
            keep(block, block.rows, block.count, open);
            return;
        }
        int[] onTime = new int[block.count];
        int[] late = new int[block.count];
        int lateCount = 0;
        for (int i = 0; i < block.count; i++) {
            if (block.isLate(block.rows[i], block.watermark())) {
                late[lateCount++] = block.rows[i];
            } else {
                onTime[i - lateCount] = block.rows[i];
            }
        }
        keep(block, onTime, block.count - lateCount, open);
        matchNow(block, late, lateCount, sink);
    }

    /** Adds the rows to their partials. If the effort is spent afterwards, those are spoilt. */
    void run(NavigableMap<Long, List<SharedFold>> changes) {
        long workBefore = work.effort.work();
        long bytesBefore = work.effort.heldBytes();
        SweepPass pass = new SweepPass(this, changes, work);
        pass.run();
        List<SweepPlan> costly = pass.costlierThan(COSTLY_FOR_A_ROW * Math.max(rows.count, Pairs.CAPACITY));
        costly.forEach(folds::onCostly);
        if (work.effort.isOverworked() && costly.isEmpty()) {
            folds.forEachSwept(folds::onCostly);
        } else if (pass.wasWasteful()) {
            folds.onWaste();
        }
        double fits = Math.min(
                USUAL_WORK / (1.0 + work.effort.work() - workBefore),
                mostBytes() / (1.0 + work.effort.heldBytes() - bytesBefore));
        // A small sweep costs more for each row, so it says little of a large one.
        if (fits < 1 || 2L * rows.count >= mostRows) {
            mostRows = (long) Math.min(work.sweeps.rules.mostRows(), 1 + rows.count * Math.min(fits, 2));
        }
    }

    /** Follows {@link #run}, or stands for it if every partial has been given up. */
    void clear() {
        into.values().forEach(fold -> fold.onRowsWaiting(-rows.count));
        into.clear();
        rows.clear();
        orders.forEach(KeyOrder::clear);
        times.clear();
        stamps.clear();
        offsets.clear();
    }

    /** No rows wait. */
    void release() {
        rows.release();
        leads.forEach(lead -> lead.tile.release());
        orders.replaceAll(order -> new KeyOrder());
        times.trim();
        stamps.trim();
        offsets.trim();
    }

    /** Of the rows that wait. */
    long waitingBytes() {
        return rows.count * bytesOfARow() + rows.textBytes();
    }

    /** With the room that is kept for more. */
    long retainedBytes() {
        long bytes = rows.capacity() * bytesOfARow() + rows.textBytes();
        for (Lead lead : leads) {
            bytes += lead.tile.retainedBytes();
        }
        return bytes;
    }

    private long bytesOfARow() {
        return rows.bytesOfARow() + (long) KeyOrder.BYTES_OF_A_ROW * leads.size() + (needsOrder ? 3L : 1L) * Long.BYTES;
    }

    private long mostBytes() {
        return work.limits.bytes() / PARTS_OF_THE_LIMIT;
    }

    private void keep(RowBlock block, int[] kept, int count, List<OpenFold> open) {
        if (count == 0) {
            return;
        } else if (!hasRows()) {
            open.forEach(fold -> into.put(fold.lane(), fold));
            earliest = latest = block.acceptedAt;
            work.sweeps.onUsed(this);
        }
        earliest = Math.min(earliest, block.acceptedAt);
        latest = Math.max(latest, block.acceptedAt);
        int first = rows.count;
        for (int i = 0; i < leads.size(); i++) {
            leads.get(i).probe.addKeys(block.batch, kept, count, first, work.sweeps.runner().evaluator, orders.get(i));
        }
        rows.add(block.batch, kept, 0, count);
        rows.codeTexts(count);
        times.size(rows.count);
        Arrays.fill(times.elements(), first, rows.count, block.acceptedAt);
        for (int i = 0; needsOrder && i < count; i++) {
            stamps.add(block.stampOf(kept[i]));
            offsets.add(block.offsetOf(kept[i]));
        }
        open.forEach(fold -> fold.onRowsWaiting(count));
        work.effort.takeUncharged();
    }

    private void matchNow(RowBlock block, int[] matched, int count, MatchSink sink) {
        StepRunner runner = work.sweeps.runner();
        runner.readFrom(block.batch);
        IntArrayList stretches = new IntArrayList();
        int[] slots = new int[count];
        for (Lead lead : leads) {
            KeyOrder order = new KeyOrder();
            lead.probe.addKeys(block.batch, matched, count, 0, runner.evaluator, order);
            order.sort();
            lead.listStretches(order, stretches);
            for (int at = 0; at < stretches.size() && !work.effort.isAbandoned(); at += 3) {
                int program = stretches.getInt(at);
                int from = stretches.getInt(at + 1);
                int candidates = stretches.getInt(at + 2) - from;
                if (lead.isGone(program)) {
                    continue;
                }
                SharedFold fold = lead.foldOf(program);
                for (int i = 0; i < candidates; i++) {
                    runner.rows[i] = matched[order.rows()[from + i]];
                }
                int passed = lead.test(program, runner, candidates);
                if (runner.evaluator.hasFaults()) {
                    sink.faulted(fold.template.id, fold.slot, runner.evaluator.takeFaults());
                }
                if (passed > 0) {
                    Arrays.fill(slots, 0, passed, fold.slot);
                    sink.matched(fold.template.id, runner.rows, slots, passed);
                }
            }
        }
    }
}
