package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Guesses which of a filter's conditions selects few rows, which is its <em>lead</em>. Its other conditions, unless they only compare a
 * column with literals, are <em>checks</em>: they are evaluated for the rows that the lead finds, and the index knows nothing of them.
 * Otherwise each different one would cost a pass over every row. {@link CheckReview} corrects a wrong guess.
 */
final class Leads {
    /** A condition that so many filters have, with the same literals, is unlikely to be what tells them apart. */
    private static final int CROWD = 8;

    private static final int MOST_CONDITIONS = 32;
    private static final int DEEPEST = 4;
    private static final int LONGEST_READ = 128;

    /** From the best to the worst. */
    private enum Promise {
        VALUE,
        RANGE,
        NONE
    }

    /**
     * @param lead the hash of the condition
     * @param hashes of all the conditions that could have led, to {@link #release} later
     */
    record Choice(List<Expr> checks, int lead, int[] hashes) {
        static final Choice NO_CHECKS = new Choice(List.of(), 0, new int[0]);
    }

    private record Candidate(Expr condition, int hash, boolean isCrowded, Promise promise) {}

    private static final Comparator<Candidate> BEST_FIRST = Comparator.comparing(Candidate::isCrowded)
            .thenComparing(Candidate::promise)
            .thenComparing(candidate -> !isPlain(candidate.condition))
            .thenComparingInt(candidate -> -digitsIn(candidate.condition));

    private final Implications implications;
    private final Int2IntOpenHashMap filtersByCondition = new Int2IntOpenHashMap(0);

    /** The {@linkplain Exprs#familyOf families} of the conditions that were evaluated too often as checks. */
    private final IntSet indexedFamilies = new IntOpenHashSet(0);

    Leads(Implications implications) {
        this.implications = implications;
    }

    /** Of a normalised filter. */
    Choice choose(Expr filter) {
        List<Expr> conditions = Filters.operandsOf(Operator.AND, filter);
        if (conditions.size() == 1
                || conditions.size() > MOST_CONDITIONS
                || conditions.stream().allMatch(Leads::isPlain)) {
            return Choice.NO_CHECKS;
        }
        List<Candidate> candidates = new ArrayList<>();
        for (Expr condition : conditions) {
            Promise promise = promiseOf(condition, conditions, 0);
            if (promise != Promise.NONE) {
                int hash = Long.hashCode(Exprs.mix(0, condition));
                candidates.add(new Candidate(condition, hash, filtersByCondition.addTo(hash, 1) >= CROWD, promise));
            }
        }
        if (candidates.isEmpty()) {
            return Choice.NO_CHECKS;
        }
        Candidate lead = candidates.stream().min(BEST_FIRST).orElseThrow();
        List<Expr> checks = conditions.stream()
                .filter(condition -> !isPlain(condition)
                        && !condition.equals(lead.condition)
                        && !areEnds(condition, lead.condition)
                        && !indexedFamilies.contains(Exprs.familyOf(condition)))
                .toList();
        return new Choice(
                checks, lead.hash, candidates.stream().mapToInt(Candidate::hash).toArray());
    }

    void release(int[] hashes) {
        for (int hash : hashes) {
            if (filtersByCondition.addTo(hash, -1) == 1) {
                filtersByCondition.remove(hash);
            }
        }
    }

    /** Whether a filter has a lead that has proved common, and a condition that could take its place. */
    boolean hasBetterLead(int lead, int[] hashes) {
        boolean hasRareOne = false;
        for (int hash : hashes) {
            hasRareOne |= filtersByCondition.get(hash) < CROWD;
        }
        return hasRareOne && filtersByCondition.get(lead) > CROWD;
    }

    /** From now on, conditions of this family are no checks. */
    void index(int family) {
        indexedFamilies.add(family);
    }

    private Promise promiseOf(Expr condition, List<Expr> neighbours, int depth) {
        if (!(condition instanceof Expr.Call call)) {
            return condition.equals(Literals.FALSE) ? Promise.VALUE : Promise.NONE;
        }
        List<Expr> operands = call.operands();
        if (call.operator() == Operator.AND || call.operator() == Operator.OR) {
            boolean isAnd = call.operator() == Operator.AND;
            List<Expr> beside = isAnd && operands.size() <= MOST_CONDITIONS ? operands : List.of();
            return operands.stream()
                    .map(operand -> promiseOf(operand, beside, depth))
                    .min(isAnd ? Comparator.naturalOrder() : Comparator.reverseOrder())
                    .orElseThrow();
        } else if (call.operator() == Operator.LIKE || call.operator() == Operator.FUNCTION) {
            return Promise.VALUE;
        }
        Implied implied = depth < DEEPEST && !isPlain(call) ? implications.of(call) : null;
        if (implied != null && (implied.isExact() || call.operator() != Operator.EQUAL)) {
            return promiseOf(implied.condition(), List.of(), depth + 1);
        } else if (call.operator() == Operator.IS_NULL) {
            return depth > 0 ? Promise.VALUE : Promise.NONE;
        } else if (call.operator() == Operator.EQUAL || call.operator() == Operator.IN) {
            return Literals.isLiteral(operands.get(1)) ? Promise.VALUE : Promise.NONE;
        }
        // A distance from some literal place is a range too.
        boolean isNearby = isBound(call)
                && call.operator().holdsFor(-1)
                && operands.get(0) instanceof Expr.Call distance
                && Dimensions.hasLiterals(distance);
        return isNearby || neighbours.stream().anyMatch(other -> areEnds(call, other)) ? Promise.RANGE : Promise.NONE;
    }

    /** Whether they bound one value from opposite sides. */
    private static boolean areEnds(Expr one, Expr other) {
        return one instanceof Expr.Call first
                && other instanceof Expr.Call second
                && isBound(first)
                && isBound(second)
                && first.operator().holdsFor(1) != second.operator().holdsFor(1)
                && first.operands().get(0).equals(second.operands().get(0));
    }

    private static boolean isBound(Expr.Call call) {
        return call.operator().mirrored() != call.operator();
    }

    /** Whether it only compares columns with literals. */
    private static boolean isPlain(Expr condition) {
        if (!(condition instanceof Expr.Call call)) {
            return true;
        }
        Operator operator = call.operator();
        if (operator == Operator.AND || operator == Operator.OR || operator == Operator.NOT) {
            return call.operands().stream().allMatch(Leads::isPlain);
        }
        return (operator.isComparison() || operator == Operator.IN || operator == Operator.IS_NULL)
                && call.operands().get(0) instanceof Expr.Input
                && Literals.isLiteral(call.operands().get(call.operands().size() - 1));
    }

    /** In its literals. Those with more are likelier to name one thing among many. */
    private static int digitsIn(Expr expr) {
        if (expr instanceof Expr.Call call) {
            return call.operands().stream().mapToInt(Leads::digitsIn).max().orElse(0);
        }
        String written = expr instanceof Expr.TextLiteral text
                ? text.value()
                : expr instanceof Expr.LongLiteral number ? Long.toString(number.value()) : "";
        int digits = 0;
        for (int at = 0; at < Math.min(written.length(), LONGEST_READ); at++) {
            digits += Character.isDigit(written.charAt(at)) ? 1 : 0;
        }
        return digits;
    }
}
