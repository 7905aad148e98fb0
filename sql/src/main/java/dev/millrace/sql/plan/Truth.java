package dev.millrace.sql.plan;

import static dev.millrace.sql.plan.Constants.isNull;
import static dev.millrace.sql.plan.Constants.order;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Finds whether any row could give some conditions the truth values that are wanted. Each value that they compare is taken for an unknown of
 * its own, and is tried as NULL, at each of its constants and between them, as far as its {@link Extent} allows. So only a no is sure.
 */
final class Truth {
    /** In this order AND is the least of its operands, and OR the greatest. */
    private static final int FALSE = 0;

    private static final int NULL = 1;
    private static final int TRUE = 2;

    private static final int MOST_STEPS = 50_000;
    private static final Expr ZERO = new Expr.LongLiteral(0, ColumnType.BIGINT);

    private static final class Unknown {
        final NavigableSet<Expr> constants = new TreeSet<>(Constants::order);

        /** -1 for NULL. Otherwise the constants have the odd places, in order. */
        int place = -1;

        /** The places that it can have. */
        int[] places = {};

        int tried;

        void keepWithin(Extent extent) {
            List<Expr> sorted = List.copyOf(constants);
            places = IntStream.rangeClosed(-1, 2 * sorted.size())
                    .filter(each -> extent.equals(Extent.ANY) || extent.overlaps(valuesAt(each, sorted)))
                    .toArray();
        }

        private static Extent valuesAt(int place, List<Expr> sorted) {
            if (place < 0 || place % 2 == 1) {
                return place < 0 ? Extent.NULL : Extent.of(sorted.get(place / 2));
            }
            return Extent.between(
                    place == 0 ? Extent.Cut.LEAST : new Extent.Cut(sorted.get(place / 2 - 1), 1),
                    place / 2 == sorted.size() ? Extent.Cut.GREATEST : new Extent.Cut(sorted.get(place / 2), -1));
        }
    }

    private final Map<Expr, Unknown> unknowns = new LinkedHashMap<>();
    private int steps;

    private Truth() {}

    /** Whether one row might meet all of the first conditions, and none of the others. */
    static boolean isPossible(List<Expr> met, List<Expr> unmet) {
        return isPossible(met, unmet, value -> Extent.ANY);
    }

    /** The same, of a row whose values have these extents. */
    static boolean isPossible(List<Expr> met, List<Expr> unmet, Function<Expr, Extent> extents) {
        Truth truth = new Truth();
        List<IntSupplier> wanted =
                met.stream().map(Constants::folded).map(truth::compile).toList();
        List<IntSupplier> unwanted =
                unmet.stream().map(Constants::folded).map(truth::compile).toList();
        for (Map.Entry<Expr, Unknown> entry : truth.unknowns.entrySet()) {
            Unknown unknown = entry.getValue();
            unknown.keepWithin(extents.apply(entry.getKey()));
            if (unknown.places.length == 0) {
                return false;
            }
            unknown.place = unknown.places[0];
        }
        do {
            if (truth.steps > MOST_STEPS
                    || (wanted.stream().allMatch(value -> value.getAsInt() == TRUE)
                            && unwanted.stream().noneMatch(value -> value.getAsInt() == TRUE))) {
                return true;
            }
        } while (truth.tryNext());
        return truth.steps > MOST_STEPS;
    }

    private boolean tryNext() {
        steps++;
        for (Unknown unknown : unknowns.values()) {
            unknown.tried = (unknown.tried + 1) % unknown.places.length;
            unknown.place = unknown.places[unknown.tried];
            if (unknown.tried > 0) {
                return true;
            }
        }
        return false;
    }

    private IntSupplier compile(Expr condition) {
        if (!(condition instanceof Expr.Call call)) {
            return compare(Operator.GREATER, condition, ZERO);
        }
        List<Expr> operands = call.operands();
        Expr first = operands.isEmpty() ? call : operands.get(0);
        List<IntSupplier> parts = new ArrayList<>();
        switch (call.operator()) {
            case AND, OR, NOT -> operands.forEach(operand -> parts.add(compile(operand)));
            case IN -> operands.stream().skip(1).forEach(each -> parts.add(compare(Operator.EQUAL, first, each)));
            case IS_NULL -> {
                if (isNull(first) || Literals.isLiteral(first)) {
                    return () -> isNull(first) ? TRUE : FALSE;
                }
                Unknown unknown = unknownFor(first);
                return () -> unknown.place < 0 ? TRUE : FALSE;
            }
            default -> {
                return call.operator().isComparison()
                        ? compare(call.operator(), first, operands.get(1))
                        : compare(Operator.GREATER, call, ZERO);
            }
        }
        return () -> connect(call.operator(), parts);
    }

    private static int connect(Operator connective, List<IntSupplier> parts) {
        int value = connective == Operator.AND ? TRUE : FALSE;
        for (IntSupplier part : parts) {
            value = connective == Operator.AND ? Math.min(value, part.getAsInt()) : Math.max(value, part.getAsInt());
        }
        return connective == Operator.NOT ? TRUE - value : value;
    }

    private IntSupplier compare(Operator comparison, Expr left, Expr right) {
        if (isNull(left) || isNull(right)) {
            return () -> NULL;
        } else if (!Literals.isLiteral(right)) {
            return compare(comparison, new Expr.Call(Operator.SUBTRACT, List.of(left, right), ColumnType.DOUBLE), ZERO);
        } else if (Literals.isLiteral(left)) {
            int value = comparison.holdsFor(order(left, right)) ? TRUE : FALSE;
            return () -> value;
        } else if (left.type().heldAsLong()
                && right instanceof Expr.LongLiteral bound
                && bound.value() < Long.MAX_VALUE
                && (comparison == Operator.GREATER || comparison == Operator.LESS_OR_EQUAL)) {
            // No integer lies between this bound and the next.
            return compare(
                    comparison == Operator.GREATER ? Operator.GREATER_OR_EQUAL : Operator.LESS,
                    left,
                    new Expr.LongLiteral(bound.value() + 1, bound.type()));
        }
        Unknown unknown = unknownFor(left);
        unknown.constants.add(right);
        return () -> {
            steps += unknown.constants.size();
            if (unknown.place < 0 || steps > MOST_STEPS) {
                // Past the limit the answer is a yes, whatever this says.
                return NULL;
            }
            int constantsPlace = 2 * unknown.constants.headSet(right).size() + 1;
            return comparison.holdsFor(Integer.compare(unknown.place, constantsPlace)) ? TRUE : FALSE;
        };
    }

    private Unknown unknownFor(Expr value) {
        return unknowns.computeIfAbsent(value, unseen -> new Unknown());
    }
}
