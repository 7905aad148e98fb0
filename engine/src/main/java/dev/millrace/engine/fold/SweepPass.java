package dev.millrace.engine.fold;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.match.Pairs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Sweep}. The sorted rows are gathered a <em>tile</em> at a time, which stays in the cache while all its folds read it. */
final class SweepPass {
    /** Less is not worth noting, in one tile. */
    private static final long NOTABLE_WORK = Sweep.COSTLY_FOR_A_ROW * Pairs.CAPACITY / 16;

    /** Where a template's rows go. */
    private record Target(OpenFold fold, GroupTable table) {}

    private final Sweep sweep;
    private final FoldWorkspace work;
    private final Effort effort;
    private final StepRunner runner;

    /** By template, once it has had a row. */
    private final @Nullable Target[] targets;

    /** For the folds whose queries are not the same for all the rows and their partials: when they change, in order. */
    private final Map<SweepPlan, LongArrayList> changeTimes = new LinkedHashMap<>();

    private final Object2LongLinkedOpenHashMap<SweepPlan> notableWork = new Object2LongLinkedOpenHashMap<>(0);
    private long candidates;
    private long matches;

    /** The rows in order, and the position among them at which the tile starts. */
    private int[] sorted = {};

    private int tileStart;

    SweepPass(Sweep sweep, NavigableMap<Long, List<SharedFold>> changes, FoldWorkspace work) {
        this.sweep = sweep;
        this.work = work;
        effort = work.effort;
        runner = work.sweeps.runner();
        targets = new Target[sweep.templates.count()];
        long from = sweep.earliest;
        long to = sweep.latest;
        for (OpenFold fold : sweep.into.values()) {
            from = Math.min(from, fold.acceptedAt());
            to = Math.max(to, fold.acceptedAt());
        }
        changes.subMap(from, false, to, true).forEach((time, folds) -> {
            for (SharedFold fold : folds) {
                SweepPlan plan = fold.sweepPlan;
                if (plan != null && plan.lead != null && sweep.leads.contains(plan.lead)) {
                    changeTimes
                            .computeIfAbsent(plan, absent -> new LongArrayList(1))
                            .add(time.longValue());
                }
            }
        });
    }

    void run() {
        markChanging(true);
        runner.orderBy(row -> sweep.stamps.getLong(sourceOf(row)), row -> sweep.offsets.getLong(sourceOf(row)));
        for (int i = 0; i < sweep.leads.size(); i++) {
            follow(sweep.leads.get(i), sweep.orders.get(i));
        }
        markChanging(false);
    }

    List<SweepPlan> costlierThan(long units) {
        return notableWork.keySet().stream()
                .filter(plan -> notableWork.getLong(plan) > units)
                .toList();
    }

    /** Whether so few candidates matched that the index might do better. */
    boolean wasWasteful() {
        return 8 * candidates > work.sweeps.rules.gainOfAMatch() * (matches + sweep.rows.count);
    }

    private void markChanging(boolean isChanging) {
        changeTimes.keySet().forEach(plan -> Objects.requireNonNull(plan.lead).setChanging(plan, isChanging));
    }

    private void follow(Lead lead, KeyOrder order) {
        order.sort();
        sorted = order.rows();
        IntArrayList listed = work.sweeps.stretches;
        lead.listStretches(order, listed);
        effort.add(LeadChoice.SORTING_WORK * sweep.rows.count + 2L * lead.rangeCount());
        int[] stretches = listed.elements();
        int rowCount = order.startOf(order.rankCount());
        KeptRows tile = lead.tile;
        // The stretches that have begun and not ended are kept at the front.
        int begun = 0;
        int tileEnd = 0;
        for (int next = 0; (begun > 0 || next < listed.size()) && !effort.isSpent(); ) {
            tileStart = begun > 0 ? tileEnd : stretches[next + 1];
            tileEnd = Math.min(rowCount, tileStart + Pairs.CAPACITY);
            tile.clear();
            tile.add(sweep.rows, sorted, tileStart, tileEnd);
            runner.readFrom(tile.batch, tile.codes);
            int carried = begun;
            begun = 0;
            for (int at = 0; at < carried; at += 3) {
                begun = visit(lead, stretches, at, tileEnd, begun);
            }
            for (; next < listed.size() && stretches[next + 1] < tileEnd; next += 3) {
                begun = visit(lead, stretches, next, tileEnd, begun);
            }
        }
        tile.clear();
    }

    /** Takes a stretch's part of the tile. If more is left, keeps it after those that end there, and returns where they then end. */
    private int visit(Lead lead, int[] stretches, int at, int tileEnd, int keptEnd) {
        int program = stretches[at];
        int end = stretches[at + 2];
        if (lead.isGone(program) || effort.isOverworked()) {
            return keptEnd;
        }
        Target target = targetOf(lead.templateIdOf(program));
        if (target == null) {
            return keptEnd;
        }
        int from = Math.max(0, stretches[at + 1] - tileStart);
        int count = Math.min(end, tileEnd) - tileStart - from;
        long workBefore = effort.work();
        long bytesBefore = effort.heldBytes();
        if (lead.isChanging(program)) {
            foldByTime(lead, program, from, count, target);
        } else {
            System.arraycopy(work.everyRow, from, runner.rows, 0, count);
            fold(lead, program, count, target.table);
        }
        target.fold.hold(effort.heldBytes() - bytesBefore);
        if (effort.work() - workBefore > NOTABLE_WORK) {
            notableWork.addTo(planOf(lead, program), effort.work() - workBefore);
        }
        if (end <= tileEnd) {
            return keptEnd;
        }
        System.arraycopy(stretches, at, stretches, keptEnd, 3);
        return keptEnd + 3;
    }

    private void fold(Lead lead, int program, int count, GroupTable table) {
        int passed = lead.test(program, runner, count);
        candidates += count;
        matches += passed;
        if (passed > 0) {
            lead.add(program, runner, passed, table);
        }
        if (runner.evaluator.hasFaults()) {
            table.chargeFaults(lead.slotOf(program), runner.evaluator.takeFaults());
        }
    }

    /** The rows between each two changes go to an entry of their own. */
    private void foldByTime(Lead lead, int program, int from, int count, Target target) {
        LongArrayList cuts = Objects.requireNonNull(changeTimes.get(planOf(lead, program)));
        int slot = lead.slotOf(program);
        target.table.closeEntry(slot);
        for (int cut = 0; cut <= cuts.size(); cut++) {
            long start = cut == 0 ? Long.MIN_VALUE : cuts.getLong(cut - 1);
            long end = cut == cuts.size() ? Long.MAX_VALUE : cuts.getLong(cut);
            int found = 0;
            for (int row = from; start < end && row < from + count; row++) {
                runner.rows[found] = row;
                found += start <= timeOf(row) && timeOf(row) < end ? 1 : 0;
            }
            if (found > 0) {
                target.table.moveTo(timeOf(runner.rows[0]));
                fold(lead, program, found, target.table);
                target.table.closeEntry(slot);
            }
        }
        target.table.moveTo(target.fold.acceptedAt());
    }

    /** Null if the rows are not for its lane. */
    private @Nullable Target targetOf(int id) {
        if (targets[id] == null) {
            Template template = sweep.templates.get(id);
            OpenFold fold = sweep.into.get(template.lane);
            targets[id] = fold == null || fold.overflow() != null ? null : new Target(fold, fold.groupsOf(template));
        }
        return targets[id];
    }

    private static SweepPlan planOf(Lead lead, int program) {
        return Objects.requireNonNull(lead.foldOf(program).sweepPlan);
    }

    private long timeOf(int row) {
        return sweep.times.getLong(sourceOf(row));
    }

    private int sourceOf(int row) {
        return sorted[tileStart + row];
    }
}
