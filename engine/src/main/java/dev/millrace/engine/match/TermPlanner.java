package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Plans a {@linkplain Filters normalised} filter as terms, as far as its {@link Budget} goes. */
final class TermPlanner {
    /** How many times its own size an AND of ORs may get by being multiplied out. Further terms would seldom pay. */
    private static final int GROWTH = 8;

    private static final int FREE_SIZE = 256;
    private static final int MOST_KEPT_APART = 4;
    private static final int DEEPEST = 24;

    /** What a column, literal or operator may take in a formula. */
    private static final int WORDS_EACH = 2;

    /**
     * @param overlaps whether a row may be in the boxes of several terms
     * @param sharesFaults whether such a row may meet faults that one of those terms does not know of
     * @param residual the filter's conditions that the terms' boxes do not settle
     */
    record Plan(
            List<Draft> terms,
            boolean overlaps,
            boolean sharesFaults,
            List<Expr> residual,
            Leads.Choice choice,
            long steps) {
        /** The places in the residual of the conditions that hold for every row in the term's box. */
        BitSet settledBy(Draft term) {
            BitSet settled = new BitSet();
            for (int at = 0; !term.settled.isEmpty() && at < residual.size(); at++) {
                settled.set(at, term.settled.contains(residual.get(at)));
            }
            return settled;
        }

        /** What is left to test without those. */
        List<Expr> residualWithout(BitSet settled) {
            List<Expr> left = IntStream.range(0, residual.size())
                    .filter(at -> !settled.get(at))
                    .mapToObj(residual::get)
                    .toList();
            return left.isEmpty() ? List.of(Literals.TRUE) : left;
        }
    }

    private final Dimensions dimensions;
    private final Formulas formulas;
    private final TextConditions texts;
    private final Hulls hulls;
    private final Budget budget;
    private final Implications implications;
    final Leads leads;

    /** Of the filter in hand. */
    private boolean mayOverlap;

    /** Whether only a {@link Cover} is wanted. Faults are then nobody's concern, and a formula only says that a box is not exact. */
    private boolean covers;

    /** How many implications deep the condition in hand is. */
    private int depth;

    /** The checks, and the conditions that have too many alternatives to be multiplied out. */
    private final Set<Expr> leftWhole = new HashSet<>(0);

    TermPlanner(Dimensions dimensions) {
        this.dimensions = dimensions;
        budget = new Budget(dimensions);
        implications = new Implications(budget);
        leads = new Leads(implications);
        formulas = new Formulas(dimensions, implications, budget);
        texts = new TextConditions(dimensions);
        hulls = new Hulls(dimensions, budget);
    }

    Plan plan(Expr filter) {
        List<Expr> residual = new ArrayList<>();
        mayOverlap = false;
        budget.begin(filter);
        Leads.Choice choice = leads.choose(filter);
        List<Draft> alternatives = allOf(Filters.operandsOf(Operator.AND, filter), choice.checks(), residual);
        boolean overlaps = mayOverlap && alternatives.size() > 1;
        List<Draft> terms = new ArrayList<>();
        budget.keep(Budget.wordsOf(alternatives));
        for (Draft term : alternatives) {
            long wordsBefore = Budget.wordsOf(List.of(term));
            List<Draft> narrowed = hulls.of(term, this::coverOf);
            budget.keep(Budget.wordsOf(narrowed) - wordsBefore);
            terms.addAll(narrowed);
        }
        leftWhole.clear();
        implications.forget();
        return new Plan(
                terms,
                overlaps || terms.stream().anyMatch(term -> term.overlaps),
                (overlaps || terms.stream().anyMatch(term -> term.sharesFaults))
                        && residual.stream().anyMatch(Filters::mayFault),
                residual,
                choice,
                budget.steps());
    }

    private Cover coverOf(Expr condition) {
        if (!budget.tryToRead(condition) || leftWhole.contains(condition)) {
            return Cover.EVERYTHING;
        }
        covers = true;
        mayOverlap = false;
        List<Draft> choices = allOf(condition);
        covers = false;
        return new Cover(
                choices.stream().map(Draft::withoutFormula).toList(),
                choices.stream().allMatch(choice -> choice.formula.isEmpty()),
                mayOverlap && choices.size() > 1);
    }

    private List<Draft> allOf(Expr condition) {
        return allOf(Filters.operandsOf(Operator.AND, condition), List.of(), new ArrayList<>());
    }

    private List<Draft> allOf(List<Expr> conditions, List<Expr> checks, List<Expr> residual) {
        long size = 0;
        for (Expr condition : conditions) {
            size += Exprs.sizeOf(condition);
        }
        budget.spend(size);
        long sizeLeft = size;
        List<Draft> product = List.of(new Draft());
        boolean mayHaveFaulted = false;
        for (Expr condition : texts.takeRanges(conditions, checks, covers, product.get(0))) {
            // After a fault may have been met, a box must not turn the row away.
            List<Draft> choices = checks.contains(condition)
                    ? List.of(checkOf(condition, conditions, checks))
                    : mayHaveFaulted ? List.of(formulaOf(condition)) : choicesOf(condition);
            mayHaveFaulted = mayHaveFaulted || (!covers && Filters.mayFault(condition));
            // Each term also takes the other conditions.
            int ownSize = Exprs.sizeOf(condition);
            sizeLeft -= ownSize;
            boolean isTooMany = choices.size() > 1
                    && (long) product.size() * choices.size() * (size - ownSize) > GROWTH * size + FREE_SIZE;
            if (isTooMany
                    || ((choices.size() > 1 || covers)
                            && !budget.hasRoomForPairs(product, choices, covers ? 0 : WORDS_EACH * sizeLeft))) {
                choices = leaveWhole(condition);
            }
            if (choices.stream().anyMatch(choice -> !choice.formula.isEmpty())) {
                residual.add(condition);
            }
            product = Draft.times(product, choices, budget);
        }
        return product;
    }

    private List<Draft> choicesOf(Expr condition) {
        if (Literals.isLiteral(condition)) {
            return condition.equals(Literals.TRUE) ? List.of(new Draft()) : List.of();
        }
        List<Expr> alternatives = Filters.operandsOf(Operator.OR, condition);
        if (alternatives.size() == 1) {
            return termsOf(condition);
        }
        List<Draft> choices = new ArrayList<>();
        Int2ObjectLinkedOpenHashMap<List<long[]>> setsByDimension = new Int2ObjectLinkedOpenHashMap<>();
        for (Expr alternative : alternatives) {
            if (budget.isSpent()) {
                return leaveWhole(condition);
            }
            for (Draft choice : allOf(alternative)) {
                int dimension = choice.onlyDimension();
                if (dimension < 0) {
                    choices.add(choice);
                } else {
                    setsByDimension
                            .computeIfAbsent(dimension, absent -> new ArrayList<>())
                            .add(choice.keysOn(dimension));
                }
            }
        }
        // A few sets are kept apart, by having each exclude those before it, so that no row is found twice.
        boolean keepsApart = choices.isEmpty() && setsByDimension.size() <= MOST_KEPT_APART;
        mayOverlap |= !keepsApart;
        Draft outside = new Draft();
        for (Int2ObjectMap.Entry<List<long[]>> sets : setsByDimension.int2ObjectEntrySet()) {
            long[] keys = Keys.union(sets.getValue());
            Draft choice = new Draft();
            choice.require(sets.getIntKey(), keys);
            choices.add(choice.and(outside));
            if (keepsApart && keys.length <= 2 * MOST_KEPT_APART) {
                outside.require(sets.getIntKey(), Keys.others(keys));
            } else {
                mayOverlap |= setsByDimension.size() > 1;
            }
        }
        return choices;
    }

    private List<Draft> leaveWhole(Expr condition) {
        leftWhole.add(condition);
        return List.of(formulaOf(condition));
    }

    /** Of a condition that is neither AND nor OR. */
    private List<Draft> termsOf(Expr condition) {
        if (!covers && Filters.mayFault(condition)) {
            return List.of(formulaOf(condition));
        }
        Draft draft = new Draft();
        Membership membership = Membership.of(condition, implications.hasWayTo(condition), dimensions);
        if (membership != null) {
            draft.require(membership.dimension().id, membership.keys());
            return List.of(draft);
        } else if (texts.requireParts(condition, draft)) {
            return List.of(draft);
        }
        Implied implied = covers && depth < DEEPEST ? implications.of(condition) : null;
        if (implied == null || !implied.isExact()) {
            draft.and(formulaOf(condition));
        }
        if (implied == null) {
            return List.of(draft);
        }
        depth++;
        List<Draft> choices = allOf(implied.condition());
        depth--;
        return Draft.times(List.of(draft), choices, budget);
    }

    /** Its faults matter to the index only if a condition that is no check comes after it. */
    private Draft checkOf(Expr check, List<Expr> conditions, List<Expr> checks) {
        Draft draft = new Draft();
        boolean isLast = checks.containsAll(conditions.subList(conditions.indexOf(check), conditions.size()));
        formulas.writeCheck(check, !isLast, draft.formula);
        draft.conditions.add(check);
        leftWhole.add(check);
        return draft;
    }

    private Draft formulaOf(Expr condition) {
        Draft draft = new Draft();
        if (covers) {
            Formulas.writeUnknown(draft.formula);
        } else {
            formulas.write(condition, false, draft.formula);
        }
        draft.conditions.add(condition);
        return draft;
    }
}
