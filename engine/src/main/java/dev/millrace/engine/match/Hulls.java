package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Gives a term the box that its arithmetic implies, such as the square around a circle. Each bound is guessed, and then proved by
 * interval arithmetic. On one dimension it is moved to the very key where the answer changes, so that no formula is left.
 *
 * <p>A box must not turn away a row that would fault, and nearly any sum can overflow. So the box is for <em>tame</em> rows, whose
 * values are not absurdly large or long, and have met no fault. A second term keeps the formula as it was, for <em>wild</em> rows alone.
 */
final class Hulls {
    private static final int LONGEST_CONDITION = 256;

    /** How many keys from a guess the true bound is sought. */
    private static final long[] STEPS = {1, 16, 1L << 24, 1L << 44};

    /** A positive number of any usual size. */
    private static final double LEAST_POSITIVE = 0x1p-60;

    private static final double MOST_POSITIVE = 0x1p50;

    /** One cut at its first key settles it, and the set of all other keys. */
    private static final long[] WILD = {1, Keys.HIGHEST};

    private enum Outcome {
        NOTHING,
        ROUGH,
        EXACT
    }

    private final Dimensions dimensions;
    private final Budget budget;
    private final Cell cell = new Cell();
    private final Intervals intervals;

    Hulls(Dimensions dimensions, Budget budget) {
        this.budget = budget;
        this.dimensions = dimensions;
        intervals = new Intervals(dimensions, cell);
    }

    static boolean isForWildRows(long[] box, Dimensions dimensions) {
        for (int at = 0; at < box.length; at = Box.next(box, at)) {
            if (dimensions.get(Box.dimension(box, at)).source.kind() == Dimension.Kind.WILDNESS
                    && box[at + 1] == WILD[0]) {
                return true;
            }
        }
        return false;
    }

    /**
     * Terms that stand for this one. A wild row is in the box of only the last.
     *
     * @param narrower gives the boxes that a condition implies where nothing faults
     */
    List<Draft> of(Draft term, Function<Expr, Cover> narrower) {
        if (term.formula.isEmpty() || budget.isSpent() || !budget.hasRoomFor(Budget.wordsOf(List.of(term)))) {
            return List.of(term);
        }
        long[] formula = term.formula.toLongArray();
        Draft hull = new Draft();
        List<Draft> boxes = List.of(term.withoutFormula());
        Set<Expr> settled = Collections.newSetFromMap(new IdentityHashMap<>(2));
        boolean overlaps = false;
        IntSortedSet needTaming = new IntAVLTreeSet();
        int[] tamed = null;
        int at = 0;
        for (int index = 0; at < formula.length && !budget.isSpent(); at = Formulas.next(formula, at), index++) {
            long[] condition = Arrays.copyOfRange(formula, at, Formulas.next(formula, at));
            cell.reset(dimensions.limit());
            boolean mayFault = mayFault(condition, false);
            int[] read = Formulas.dimensionsOf(condition);
            boolean isFenced = mayFault && mayFault(condition, true);
            if (isFenced && (index + 1 == term.conditions.size() || !fenceOffFaults(condition, read, needTaming))) {
                break;
            }
            Ratio ratio = isFenced ? null : Ratio.of(condition, dimensions);
            for (int i = 0; (mayFault || ratio != null) && i < read.length; i++) {
                needTaming.add(read[i]);
            }
            Outcome outcome = isFenced ? Outcome.NOTHING : ratio == null ? bound(condition, read, hull) : Outcome.ROUGH;
            if (ratio != null) {
                needTaming.add(ratio.quotient().id);
                hull.require(ratio.quotient().id, ratio.keys());
            }
            Cover cover = outcome == Outcome.EXACT ? Cover.EVERYTHING : narrower.apply(term.conditions.get(index));
            // Each box also takes the hull, and whatever is left of the formula.
            if (cover.narrows() && budget.hasRoomForPairs(boxes, cover.boxes(), hull.words() + formula.length - at)) {
                boxes = Draft.times(boxes, cover.boxes(), budget);
                overlaps |= cover.overlaps();
                outcome = cover.isExact() ? Outcome.EXACT : Outcome.ROUGH;
            }
            tamed = outcome == Outcome.NOTHING ? tamed : needTaming.toIntArray();
            if (ratio != null && ratio.sureKeys().length > 0) {
                Formulas.writeSureWithin(ratio.quotient(), ratio.sureKeys(), hull.formula);
            } else if (outcome != Outcome.EXACT) {
                hull.formula.addElements(hull.formula.size(), condition);
            } else {
                settled.add(term.conditions.get(index));
            }
        }
        hull.formula.addElements(hull.formula.size(), formula, at, formula.length - at);
        if (tamed == null) {
            return List.of(term);
        }
        for (Draft box : boxes) {
            box.settled = settled;
            box.overlaps = overlaps;
            box.sharesFaults = overlaps && at < formula.length;
        }
        return withWildRows(term, hull, boxes, tamed);
    }

    private List<Draft> withWildRows(Draft term, Draft hull, List<Draft> boxes, int[] tamed) {
        List<Draft> terms = new ArrayList<>(boxes);
        if (tamed.length > 0) {
            Dimension wildness = dimensions.acquireWildness(tamed);
            if (wildness == null) {
                return List.of(term);
            } else if (Arrays.stream(tamed).allMatch(hull::constrains)) {
                // That keeps it among the terms that have no arithmetic.
                Arrays.stream(tamed).forEach(id -> hull.require(id, Keys.tame(dimensions.get(id).holdsDoubles)));
            } else {
                hull.require(wildness.id, Keys.others(WILD));
            }
            term.require(wildness.id, WILD);
            terms.add(term);
        }
        boxes.forEach(box -> box.and(hull));
        return terms;
    }

    /**
     * Logarithms, roots and quotients are safe where their operands are positive. If one dimension's being so is enough here, the rows
     * where it is not are made wild, for the sake of the conditions that follow.
     */
    private boolean fenceOffFaults(long[] condition, int[] read, IntSortedSet needTaming) {
        for (int id : read) {
            Dimension dimension = dimensions.get(id);
            long least = Keys.near(LEAST_POSITIVE, dimension.holdsDoubles);
            long most = Keys.near(MOST_POSITIVE, dimension.holdsDoubles);
            if (!dimension.holdsNumbers() || budget.isSpent()) {
                continue;
            }
            int mark = cell.mark();
            cell.narrow(id, least, most);
            boolean isSafe = !mayFault(condition, true);
            cell.undoTo(mark);
            Dimension fence = isSafe ? dimensions.acquireFence(dimension.source.value(), least, most) : null;
            if (fence != null) {
                needTaming.add(fence.id);
                return true;
            }
        }
        return false;
    }

    /** What it assumes holds until the next call. */
    private boolean mayFault(long[] condition, boolean ofTameRows) {
        budget.spend(condition.length);
        intervals.assumeTame(ofTameRows);
        return intervals.mayFault(condition);
    }

    private Outcome bound(long[] condition, int[] read, Draft into) {
        if (Formulas.form(condition[0]) == Formulas.Form.MEMBER) {
            into.require(read[0], Arrays.copyOfRange(condition, 2, condition.length));
            return Outcome.EXACT;
        }
        if (condition.length > LONGEST_CONDITION) {
            return Outcome.NOTHING;
        }
        HullGuess guess = new HullGuess(condition, true, read, intervals);
        Outcome outcome = Outcome.NOTHING;
        for (int i = 0; i < read.length; i++) {
            Dimension dimension = dimensions.get(read[i]);
            if (!dimension.holdsNumbers() || budget.isSpent()) {
                continue;
            }
            Axis axis = new Axis(condition, dimension, read.length == 1);
            long[] keys = axis.between(guess.lows[i], guess.highs[i]);
            if (read.length == 1 && Arrays.equals(keys, Keys.VALUES)) {
                HullGuess gap = new HullGuess(condition, false, read, intervals);
                keys = axis.outside(gap.lows[0], gap.highs[0]);
            }
            if (!Arrays.equals(keys, Keys.VALUES) && axis.judge(Keys.NULL, Keys.NULL) == Verdict.NEVER) {
                into.require(dimension.id, keys);
                outcome = read.length == 1 && axis.passesAll(keys) ? Outcome.EXACT : Outcome.ROUGH;
            }
        }
        return outcome;
    }

    /** One condition along one dimension, whatever the others are. Its sets have every value that can pass. */
    private final class Axis {
        /** No value has this key. */
        private static final long UNPROVED = Keys.NULL;

        private final long[] condition;
        private final Dimension dimension;
        private final boolean seeksLastKey;

        /** The keys between which the bound in hand lies. */
        private long fails;

        private long mayPass;

        Axis(long[] condition, Dimension dimension, boolean seeksLastKey) {
            this.condition = condition;
            this.dimension = dimension;
            this.seeksLastKey = seeksLastKey;
        }

        long[] between(double low, double high) {
            long below = isUseful(low) ? lastThatFails(Keys.LOWEST, keyOf(low), 1) : UNPROVED;
            long above = isUseful(high) ? lastThatFails(Keys.HIGHEST, keyOf(high), -1) : UNPROVED;
            long first = below == UNPROVED ? Keys.LOWEST : below + 1;
            long last = above == UNPROVED ? Keys.HIGHEST : above - 1;
            return first <= last ? new long[] {first, last} : Keys.NONE;
        }

        long[] outside(double low, double high) {
            if (!isUseful(low) || !isUseful(high) || low > high) {
                return Keys.VALUES;
            }
            long middle = keyOf(low / 2 + high / 2);
            long first = lastThatFails(middle, keyOf(low), -1);
            long last = lastThatFails(middle, keyOf(high), 1);
            return first == UNPROVED || last == UNPROVED ? Keys.VALUES : Keys.otherValues(new long[] {first, last});
        }

        boolean passesAll(long[] keys) {
            for (int at = 0; at < keys.length; at += 2) {
                if (judge(keys[at], keys[at + 1]) != Verdict.ALWAYS) {
                    return false;
                }
            }
            return true;
        }

        Verdict judge(long one, long other) {
            budget.spend(condition.length);
            int mark = cell.mark();
            cell.narrow(dimension.id, Math.min(one, other), Math.max(one, other));
            Verdict verdict = intervals.judge(condition);
            cell.undoTo(mark);
            return verdict;
        }

        /** A key near the guess, such that every key from the start to it is proved to fail. */
        private long lastThatFails(long start, long guess, int direction) {
            fails = UNPROVED;
            mayPass = UNPROVED;
            for (int step = 0; step < STEPS.length && fails == UNPROVED; step++) {
                probe(
                        start,
                        direction > 0 ? Math.max(start, guess - STEPS[step]) : Math.min(start, guess + STEPS[step]));
            }
            if (fails == UNPROVED || !seeksLastKey) {
                return fails;
            }
            for (int step = 0; step < STEPS.length && mayPass == UNPROVED; step++) {
                probe(start, fails + direction * STEPS[step]);
            }
            while (mayPass != UNPROVED && Math.abs(mayPass - fails) > 1) {
                probe(start, fails + (mayPass - fails) / 2);
            }
            return fails;
        }

        private void probe(long start, long key) {
            if (judge(start, key) == Verdict.NEVER) {
                fails = key;
            } else {
                mayPass = key;
            }
        }

        /** A bound that rests on how large another tame value can be turns no real row away. */
        private boolean isUseful(double bound) {
            return Math.abs(bound) < (dimension.holdsDoubles ? 0x1p100 : 0x1p59);
        }

        private long keyOf(double number) {
            return Keys.near(number, dimension.holdsDoubles);
        }
    }
}
