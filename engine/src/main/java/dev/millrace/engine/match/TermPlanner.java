package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Plans a {@linkplain Filters normalised} filter as terms. Their total size stays within a few times the filter's own. */
final class TermPlanner {
    /** How many times its own size, in columns, literals and operators, an AND of ORs may get by being multiplied out. */
    private static final int GROWTH = 8;

    private static final int FREE_SIZE = 256;
    private static final int MOST_KEPT_APART = 4;
    private static final int DEEPEST = 24;

    /** What one of those may take in a term. */
    private static final int WORDS_EACH = 3;

    /**
     * @param overlaps whether a row may be in the boxes of several terms
     * @param sharesFaults whether such a row may meet faults that one of those terms does not know of
     * @param residual the filter's conditions that the terms' boxes do not settle
     */
    record Plan(List<Draft> terms, boolean overlaps, boolean sharesFaults, List<Expr> residual, Leads.Choice choice) {
        /** What is left to test for a row in the term's box. */
        List<Expr> residualOf(Draft term) {
            List<Expr> left = residual.stream()
                    .filter(condition -> !term.settled.contains(condition))
                    .toList();
            return left.isEmpty() ? List.of(Literals.TRUE) : left;
        }
    }

    private final Dimensions dimensions;
    private final Formulas formulas;
    private final TextConditions texts;
    private final Hulls hulls;
    private final Implications implications = new Implications();
    final Leads leads = new Leads(implications);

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
        formulas = new Formulas(dimensions, implications);
        texts = new TextConditions(dimensions);
        hulls = new Hulls(dimensions);
    }

    Plan plan(Expr filter) {
        List<Expr> residual = new ArrayList<>();
        mayOverlap = false;
        implications.begin((long) GROWTH * Exprs.sizeOf(filter) + FREE_SIZE);
        Leads.Choice choice = leads.choose(filter);
        List<Draft> alternatives = allOf(Filters.operandsOf(Operator.AND, filter), choice.checks(), residual);
        boolean overlaps = mayOverlap && alternatives.size() > 1;
        List<Draft> terms = new ArrayList<>();
        alternatives.forEach(term -> terms.addAll(hulls.of(term, this::coverOf)));
        leftWhole.clear();
        implications.begin(0);
        return new Plan(
                terms,
                overlaps || terms.stream().anyMatch(term -> term.overlaps),
                (overlaps || terms.stream().anyMatch(term -> term.sharesFaults))
                        && residual.stream().anyMatch(Filters::mayFault),
                residual,
                choice);
    }

    private Cover coverOf(Expr condition) {
        if (leftWhole.contains(condition)) {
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
        List<Draft> product = List.of(new Draft());
        boolean mayHaveFaulted = false;
        for (Expr condition : texts.takeRanges(conditions, checks, covers, product.get(0))) {
            // After a fault may have been met, a box must not turn the row away.
            List<Draft> choices = checks.contains(condition)
                    ? List.of(checkOf(condition, conditions, checks))
                    : mayHaveFaulted ? List.of(formulaOf(condition)) : choicesOf(condition);
            mayHaveFaulted = mayHaveFaulted || (!covers && Filters.mayFault(condition));
            // Each term also takes the other conditions.
            if (choices.size() > 1
                    && (long) product.size() * choices.size() * (size - Exprs.sizeOf(condition))
                            > GROWTH * size + FREE_SIZE) {
                choices = leaveWhole(condition);
            }
            if (choices.stream().anyMatch(choice -> !choice.formula.isEmpty())) {
                residual.add(condition);
            }
            product = times(product, choices);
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
        // Growth at each level of a deep nest would compound.
        return wordsOf(choices) > WORDS_EACH * ((long) GROWTH * Exprs.sizeOf(condition) + FREE_SIZE)
                ? leaveWhole(condition)
                : choices;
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
        Implied implied = covers && depth < DEEPEST ? implications.take(condition) : null;
        if (implied == null || !implied.isExact()) {
            draft.and(formulaOf(condition));
        }
        if (implied == null) {
            return List.of(draft);
        }
        depth++;
        List<Draft> choices = allOf(implied.condition());
        depth--;
        return times(List.of(draft), choices);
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

    static List<Draft> times(List<Draft> firsts, List<Draft> seconds) {
        List<Draft> product = new ArrayList<>(firsts.size() * seconds.size());
        for (Draft first : firsts) {
            for (Draft second : seconds) {
                product.add((seconds.size() == 1 ? first : new Draft().and(first)).and(second));
            }
        }
        return product;
    }

    static long wordsOf(List<Draft> drafts) {
        long words = 0;
        for (Draft draft : drafts) {
            words += draft.words();
        }
        return words;
    }
}
