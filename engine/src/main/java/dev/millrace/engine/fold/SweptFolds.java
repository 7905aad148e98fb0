package dev.millrace.engine.fold;

import dev.millrace.engine.match.Filters;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.table.Joins;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which of a {@link ScopeGraph}'s folds are in its {@link Sweep}, and not in its index. Every fold starts in the index. Now and then rows are
 * sampled, and a <em>review</em> {@linkplain LeadChoice chooses} afresh. Folds move only while no rows wait.
 */
final class SweptFolds {
    private static final int MOST_SHARED_EXPRS = 512;

    /** A review is due once one in so many plans has come or gone, or the rows have grown so many times. */
    private static final int PLANS_FOR_A_CHANGE = 128;

    /** So many between two blocks are a burst, which is over once it has paused for so long. */
    private static final int FEWEST_IN_A_BURST = 16;

    private static final long BURST_PAUSE_MS = 500;

    private static final int ROW_GROWTH = 8;
    private static final long MOST_ROWS_BETWEEN_REVIEWS = 1 << 25;

    /** A block may be from one producer, so any sample but the first is spread over at least so many. */
    private static final int SAMPLED_BLOCKS = 8;

    private final ScopeGraph graph;
    private final FoldWorkspace work;
    private final Filters filters;
    private final Set<SweepPlan> plans = new LinkedHashSet<>();
    private final Map<Expr, Probe> probes = new LinkedHashMap<>();
    private final Object2IntLinkedOpenHashMap<Expr.Input> columnUses = new Object2IntLinkedOpenHashMap<>(0);
    private final Object2ObjectLinkedOpenHashMap<Expr, Expr> recentExprs = new Object2ObjectLinkedOpenHashMap<>(0);

    /** Those that may have stopped matching, or have proved costly, since rows began to wait. */
    private final List<SweepPlan> leaving = new ArrayList<>();

    private @Nullable Sweep sweep;
    private @Nullable KeptRows sample;
    private int mixedCount;
    private int changes;
    private int changesSeen;
    private long burstEndsAt = Long.MIN_VALUE;
    private long rows;
    private long reviewAtRows;

    SweptFolds(ScopeGraph graph, Filters filters, FoldWorkspace work) {
        this.filters = filters;
        this.graph = graph;
        this.work = work;
    }

    /** How many of the plans are for folds of mixed templates. The index is slow only for those. */
    int mixedCount() {
        return mixedCount;
    }

    /** Rows cannot wait in a lane that closes at each tick. */
    void add(SharedFold fold, Expr filter, FoldShape shape) {
        if (fold.template.lane.closesEveryTick()
                || shape.packsRows()
                || shape.hasOffsetColumn()
                || shape.states().size() > Programs.MOST_STATES) {
            return;
        }
        Set<Expr.Input> read = new LinkedHashSet<>();
        Exprs.collectInputs(filter, read);
        shape.expressions().forEach(expr -> Exprs.collectInputs(expr, read));
        if (read.stream().anyMatch(column -> Joins.isJoined(column.index()))) {
            return;
        }
        Expr.Input[] columns = read.stream().map(this::share).toArray(Expr.Input[]::new);
        SweepPlan plan = new SweepPlan(
                fold, filters.normalise(filter), shape, columns, new StepWriter(this::useProbe, this::share));
        if (plan.addresses.length == 0) {
            return;
        }
        for (Expr.Input column : columns) {
            sample = columnUses.addTo(column, 1) == 0 ? null : sample;
        }
        fold.sweepPlan = plan;
        plans.add(plan);
        mixedCount += fold.template.isMixed ? 1 : 0;
        changes++;
    }

    /** No row that waits is the fold's. */
    void remove(SharedFold fold) {
        SweepPlan plan = fold.sweepPlan;
        if (plan == null) {
            return;
        }
        drop(plan);
        plans.remove(plan);
        mixedCount -= fold.template.isMixed ? 1 : 0;
        for (SweepPlan.Address address : plan.addresses) {
            if (--address.probe().uses == 0) {
                probes.remove(address.probe().expr);
            }
        }
        for (Expr.Input column : plan.columns) {
            if (columnUses.addTo(column, -1) == 1) {
                columnUses.removeInt(column);
            }
        }
        // One that came and went between reviews has changed nothing.
        changes += plan.isReviewed ? 1 : -1;
    }

    /** Rows that wait may still be the fold's, so it stays until they are swept. */
    void onSuspended(SharedFold fold) {
        if (fold.sweepPlan != null && fold.isSwept()) {
            leaving.add(fold.sweepPlan);
        }
    }

    void markColumnsRead(boolean[] wanted) {
        if (sample != null) {
            sample.markColumnsRead(wanted);
        }
        if (sweep != null) {
            sweep.markColumnsRead(wanted);
        }
    }

    /** Comes before the index has matched the block. */
    void onBlock(RowBlock block, boolean foldsMayMove) {
        rows += block.count;
        boolean isDue = !isInBurst(block.acceptedAt)
                && (sweep != null || mixedCount >= work.sweeps.rules.fewestFolds())
                && (changes > plans.size() / PLANS_FOR_A_CHANGE || rows >= reviewAtRows);
        if (isDue || sample != null) {
            addToSample(block);
        }
        if (!foldsMayMove || (sweep != null && sweep.hasRows())) {
            return;
        }
        for (SweepPlan plan : leaving) {
            if (plan.lead != null && (plan.isCostly || !plan.fold.isMatching)) {
                returnToIndex(plan);
            }
        }
        leaving.clear();
        KeptRows full = sample;
        if (full != null && full.count >= work.sweeps.rules.sampleRows()) {
            work.overwork.excuse(() -> review(full));
        }
    }

    @Nullable
    Sweep sweep() {
        return sweep;
    }

    /** It goes back to the index for good. */
    void onCostly(SweepPlan plan) {
        plan.isCostly = true;
        leaving.add(plan);
    }

    /** The rows have become unlike the sample. */
    void onWaste() {
        reviewAtRows = Math.min(reviewAtRows, rows + (reviewAtRows - rows) / 2);
    }

    void forEachSwept(Consumer<SweepPlan> action) {
        plans.stream().filter(plan -> plan.lead != null).forEach(action);
    }

    /**
     * Whether plans are coming or going so fast that a review would soon be due again. Each takes time by the number of all plans, so one
     * waits for the end of a burst, unless half of them are new.
     */
    private boolean isInBurst(long time) {
        if (changes - changesSeen >= FEWEST_IN_A_BURST) {
            burstEndsAt = time + BURST_PAUSE_MS;
        }
        changesSeen = changes;
        return time < burstEndsAt && changes <= plans.size() / 2;
    }

    private void addToSample(RowBlock block) {
        KeptRows into = sample == null ? new KeptRows(columnUses.keySet()) : sample;
        sample = into;
        int sampleRows = work.sweeps.rules.sampleRows();
        int share = reviewAtRows == 0 ? sampleRows : 1 + sampleRows / SAMPLED_BLOCKS;
        int count = Math.min(block.count, Math.min(share, sampleRows - into.count));
        Pairs chosen = work.known;
        for (int i = 0; i < count; i++) {
            chosen.rows[i] = block.rows[i * block.count / count];
        }
        into.add(block.batch, chosen.rows, 0, count);
        into.codeTexts(count);
        // Rows of such long texts are not worth sorting.
        sample = into.retainedBytes() > RowBlock.LARGE_BYTES ? null : into;
    }

    private void review(KeptRows full) {
        Map<Probe, List<Lead.Member>> chosen =
                new LeadChoice(full, probes.values(), work.sweeps.rules, work.sweeps.runner(), work).choose(plans);
        work.effort.add(Sweep.REVIEW_WORK * plans.size());
        if (sweep == null || changes + movesIn(chosen) > plans.size() / PLANS_FOR_A_CHANGE) {
            rearrange(chosen);
        }
        sample = null;
        reviewAtRows = rows + Math.min(MOST_ROWS_BETWEEN_REVIEWS, ROW_GROWTH * rows);
    }

    /** How many plans the choice would give another address, or take to or from the index. */
    @SuppressWarnings("ReferenceEquality") // A plan's addresses are made once.
    private long movesIn(Map<Probe, List<Lead.Member>> chosen) {
        long moves = plans.stream().filter(plan -> plan.lead != null).count();
        for (List<Lead.Member> members : chosen.values()) {
            for (Lead.Member member : members) {
                moves += member.plan().lead == null ? 1 : member.plan().address == member.address() ? -1 : 0;
            }
        }
        return moves;
    }

    private void rearrange(Map<Probe, List<Lead.Member>> chosen) {
        SweepTemplates templates = new SweepTemplates();
        List<Lead> leads = new ArrayList<>();
        chosen.forEach((probe, members) -> leads.add(new Lead(probe, members, templates)));
        for (SweepPlan plan : plans) {
            plan.isReviewed = true;
            if (plan.lead != null && leads.contains(plan.lead)) {
                graph.takeFromIndex(plan.fold);
            } else if (plan.lead != null) {
                returnToIndex(plan);
            }
        }
        sweep = leads.isEmpty() ? null : new Sweep(leads, templates, chosen.values(), sweep, this, work);
        changes = 0;
    }

    private void returnToIndex(SweepPlan plan) {
        drop(plan);
        if (plan.fold.isMatching) {
            graph.putBackInIndex(plan.fold);
        }
    }

    private static void drop(SweepPlan plan) {
        if (plan.lead != null) {
            plan.lead.drop(plan);
        }
    }

    private Probe useProbe(Expr expr) {
        Probe probe = probes.computeIfAbsent(expr, Probe::new);
        probe.uses++;
        return probe;
    }

    private Expr share(Expr expr) {
        Expr known = recentExprs.getAndMoveToLast(expr);
        if (known == null) {
            recentExprs.put(expr, expr);
        }
        if (recentExprs.size() > MOST_SHARED_EXPRS) {
            recentExprs.removeFirst();
        }
        return known == null ? expr : known;
    }
}
