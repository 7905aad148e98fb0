package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The filters of many folds over one stream. Matching costs what matches, and little for the filters that do not. */
public final class PredicateIndex {
    /** Each costs a pass over the rows. Further filters go in the tree. */
    private static final int MOST_ROUTES = 24;

    /** A block is cut short for a {@link CheckReview} that is due after fewer rows than this. */
    private static final int MOST_ROWS_APART = 512;

    /** Each is a copy of most of a filter. Further terms have all of its residual tested. */
    private static final int MOST_CHAINS = 2;

    /** How far a filter may go by a {@link KeyRoute}. */
    public enum Shortcut {
        NONE,
        BY_KEY,
        BY_LADDER
    }

    private final Filters filters = new Filters();
    private final Slots<Term> all = new Slots<>();
    private final Dimensions dimensions = new Dimensions();
    private final TermPlanner planner = new TermPlanner(dimensions);
    private final Map<KeyRoute.Shape, KeyRoute> routes = new LinkedHashMap<>();
    private final Terms terms = new Terms();
    private final Residuals residuals = new Residuals();
    private final CheckReview review = new CheckReview(planner.leads, residuals);
    private final CellJudge judge = new CellJudge(terms, dimensions);
    final Tree tree = new Tree(terms, dimensions, judge.cell);
    private final Splitter splitter = new Splitter(tree, terms, dimensions, judge);
    private final Inserter inserter = new Inserter(tree, terms, dimensions, judge, splitter);

    /** Returns what to {@link #remove} later. */
    public Term add(Expr filter, int template, int slot, Shortcut allowed) {
        Term added = new Term(all.next(), template, slot);
        all.add(added);
        planAgain(enter(new Written(added, filters.withTextsMade(filters.normalise(filter)), allowed)));
        return added;
    }

    /** Each may earn a dimension that others have waited for, and those follow. */
    private void planAgain(List<Written> first) {
        Set<Term> done = new HashSet<>(0);
        for (Deque<Written> due = new ArrayDeque<>(first); !due.isEmpty(); ) {
            Written written = due.pop();
            Term filter = written.term();
            // One on a route is as cheap as can be, and the sink may know it as a rung.
            if (filter.equals(all.find(filter.id))
                    && filter.place == null
                    && Budget.allowsAnotherPlanning(written)
                    && done.add(filter)) {
                withdraw(filter);
                due.addAll(enter(written));
            }
        }
    }

    /** Returns the filters that have waited for a dimension which this one has earned. */
    private List<Written> enter(Written written) {
        Term filter = written.term();
        TermPlanner.Plan plan = planner.plan(written.filter());
        filter.steps += plan.steps();
        filter.held = dimensions.takeHeld();
        filter.conditions = plan.choice().hashes();
        filter.ids = IntArrays.EMPTY_ARRAY;
        filter.residuals = LongArrays.EMPTY_ARRAY;
        Draft only = plan.terms().size() == 1 ? plan.terms().get(0) : null;
        long[] box = only != null && only.formula.isEmpty() ? only.box() : null;
        KeyRoute.Place place = box == null ? null : KeyRoute.Place.of(box, dimensions, filter.template, filter.slot);
        if (place != null && addToRoute(place, written.allowed())) {
            filter.place = place;
        } else {
            addToTree(filter, plan);
        }
        if (!plan.choice().checks().isEmpty()) {
            review.add(written, plan.choice().checks(), plan.choice().lead());
        }
        return dimensions.demand.finish(written);
    }

    public void remove(Term filter) {
        all.remove(filter.id);
        withdraw(filter);
    }

    private void withdraw(Term filter) {
        KeyRoute.Place place = filter.place;
        if (place != null && !Objects.requireNonNull(routes.get(place.shape())).remove(place)) {
            routes.remove(place.shape());
        }
        for (int id : filter.ids) {
            terms.remove(id);
            tree.booklets().strike(id);
        }
        Arrays.stream(filter.residuals).forEach(residuals::release);
        review.remove(filter);
        planner.leads.release(filter.conditions);
        dimensions.release(filter.held);
        if (terms.deadCount() > terms.liveCount() / 4 + 16 || dimensions.isMostlyUnused()) {
            tree.sweep();
            if (tree.fullness() > 2 || dimensions.isMostlyUnused()) {
                restart();
            }
        }
    }

    /** Tells the sink of every fold that each of these rising rows passes, once. */
    public void match(ColumnBatch batch, int[] rows, int count, MatchWorkspace work, MatchSink sink) {
        match(batch, rows, count, List.of(), work, sink);
    }

    /** The routes whose filters are only {@link #keyOf a key} that equals a constant. They last until a filter is removed. */
    public List<KeyRoute> routesByKeyAlone() {
        List<KeyRoute> found = new ArrayList<>(routes.values());
        found.removeIf(route -> route.shape.bounded() != KeyRoute.NO_DIMENSION
                || dimensions.get(route.shape.keyed()).source.kind() != Dimension.Kind.VALUE);
        return found;
    }

    public Expr keyOf(KeyRoute route) {
        return dimensions.get(route.shape.keyed()).source.value();
    }

    /** For some of the {@link #routesByKeyAlone}. The batch needs only their keys' columns. */
    public void matchOnly(
            List<KeyRoute> some,
            ColumnBatch batch,
            int[] rows,
            int count,
            MatchWorkspace work,
            MatchSink.Matches sink) {
        work.block.begin(dimensions, batch, rows, count);
        some.forEach(route -> route.match(rows, count, work, sink));
    }

    /** For all but some routes. */
    public void match(
            ColumnBatch batch, int[] rows, int count, List<KeyRoute> leftOut, MatchWorkspace work, MatchSink sink) {
        int[] left = rows;
        int leftCount = count;
        while (leftCount > 0) {
            int taken = review.rowsLeft() < MOST_ROWS_APART ? Math.min(leftCount, review.rowsLeft()) : leftCount;
            matchTogether(batch, left, taken, leftOut, work, sink);
            planAgain(review.onRows(taken));
            left = taken < leftCount ? Arrays.copyOfRange(left, taken, leftCount) : left;
            leftCount -= taken;
        }
        routes.values().forEach(route -> route.tellOfLadders(sink));
    }

    private void matchTogether(
            ColumnBatch batch, int[] rows, int count, List<KeyRoute> leftOut, MatchWorkspace work, MatchSink sink) {
        work.block.begin(dimensions, batch, rows, count);
        routes.values().forEach(route -> route.tellOfLadders(sink));
        for (KeyRoute route : routes.values()) {
            if (!leftOut.contains(route)) {
                route.match(rows, count, work, sink::matched);
            }
        }
        if (terms.liveCount() > 0) {
            tree.tidyBooklets();
            work.codes.begin();
            work.seen.clear(terms.limit());
            Dispatcher out = new Dispatcher(tree, terms, residuals, work, sink);
            Walk walk = new Walk(tree, splitter, work, out);
            walk.run(tree.linkAt(Tree.ROOTS, Tree.USUAL), rows, count);
            walk.run(tree.linkAt(Tree.ROOTS, Tree.WILD), work.wildRows, work.block.selectWild(work.wildRows));
            out.finish();
            if (splitter.takeWantsRestart()) {
                restart();
            }
        }
        if (work.evaluator.effort.isTraced()) {
            chargeForDimensions(work.block, sink);
        }
    }

    /** Each dimension's work is shared among the filters that use it, if that comes to anything for each filter. */
    private void chargeForDimensions(BlockKeys block, MatchSink sink) {
        if (block.work() < all.limit()) {
            return;
        }
        for (int id = 0; id < all.limit(); id++) {
            Term filter = all.find(id);
            long share = 0;
            for (int at = 0; filter != null && at < filter.held.length; at += 2) {
                share += block.workOn(filter.held[at]) / dimensions.get(filter.held[at]).uses;
            }
            if (filter != null && share > 0) {
                sink.charge(filter.template, filter.slot, share);
            }
        }
    }

    private boolean addToRoute(KeyRoute.Place place, Shortcut allowed) {
        KeyRoute.Shape shape = place.shape();
        return (allowed == Shortcut.BY_LADDER
                        || (allowed == Shortcut.BY_KEY && shape.bounded() == KeyRoute.NO_DIMENSION))
                && (routes.size() < MOST_ROUTES || routes.containsKey(shape))
                && routes.computeIfAbsent(shape, KeyRoute::new).add(place);
    }

    private void addToTree(Term filter, TermPlanner.Plan plan) {
        IntArrayList ids = new IntArrayList(plan.terms().size());
        Object2LongLinkedOpenHashMap<BitSet> chains = new Object2LongLinkedOpenHashMap<>(2);
        for (Draft draft : plan.terms()) {
            long[] box = draft.box();
            if (box == null) {
                continue;
            }
            int id = terms.add(box, draft.formula.toLongArray(), filter.template, filter.slot);
            ids.add(id);
            // An alternative whose hull is empty has no term, but may still spare a row the faults of the next.
            if (plan.overlaps()) {
                terms.setOwner(id, ids.getInt(0), plan.sharesFaults());
            }
            // A term without a formula settles its filter, unless the faults of the others must be counted.
            if (terms.formulas[id].length > 0 || !terms.isConclusive(id)) {
                BitSet settled = plan.settledBy(draft);
                terms.setResidual(
                        id,
                        chains.computeIfAbsent(
                                chains.size() < MOST_CHAINS || chains.containsKey(settled) ? settled : new BitSet(),
                                (BitSet known) -> residuals.acquire(plan.residualWithout(known), terms.targets[id])));
            }
            inserter.insert(id);
        }
        filter.ids = ids.toIntArray();
        filter.residuals = chains.values().toLongArray();
    }

    private void restart() {
        tree.clear();
        dimensions.forgetUnused();
        for (int term = 0; term < terms.limit(); term++) {
            if (!terms.isDead(term)) {
                inserter.insert(term);
            }
        }
    }
}
