package dev.millrace.engine.alarm;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Where a rule's verdict can turn as a window's values are bent from what they are, at an extent of 0, to the furthest, at 1. It is
 * where a comparison turns, or a sum or difference passes zero. So even the narrowest band is found, whatever arithmetic leads to it.
 */
final class Turns {
    private static final int HALVINGS = 52;

    /** A rule that needs more tries than this for one key is taken to turn. */
    private static final int MOST_TRIES = 2_000;

    /** Inner ones first, since an outer one may turn on both sides of them. */
    private final List<Expr> tests = new ArrayList<>();

    private final IntPredicate isBent;

    /** @param isBent tells the columns that a gap can bend */
    Turns(List<Expr> conditions, IntPredicate isBent) {
        this.isBent = isBent;
        conditions.forEach(this::addTestsIn);
    }

    /** Whether {@code differs} holds at some extent. {@code meets} tells at which a condition is TRUE. */
    boolean anyExtent(DoublePredicate differs, Function<Expr, DoublePredicate> meets) {
        NavigableSet<Double> extents = new TreeSet<>(List.of(0.0, 1.0));
        int tries = 0;
        for (Expr test : tests) {
            DoublePredicate holds = meets.apply(test);
            List<Double> known = List.copyOf(extents);
            for (int next = 1; next < known.size(); next++) {
                double low = known.get(next - 1);
                double high = known.get(next);
                boolean atHigh = holds.test(high);
                boolean turns = holds.test(low) != atHigh;
                for (int halving = 0; turns && halving < HALVINGS; halving++) {
                    double middle = (low + high) / 2;
                    if (differs.test(middle)) {
                        return true;
                    } else if (holds.test(middle) == atHigh) {
                        high = middle;
                    } else {
                        low = middle;
                    }
                }
                extents.add(high);
                tries += turns ? HALVINGS : 1;
                if (tries > MOST_TRIES) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether it reads a column that is bent. */
    private boolean addTestsIn(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return expr instanceof Expr.Input input && isBent.test(input.index());
        }
        boolean readsBent = false;
        for (Expr operand : call.operands()) {
            readsBent |= addTestsIn(operand);
        }
        if (readsBent) {
            List<Expr> operands = call.operands();
            switch (call.operator()) {
                case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IN, NULLIF ->
                    operands.subList(1, operands.size()).forEach(bound -> addTests(operands.get(0), bound));
                case ADD, SUBTRACT ->
                    addTests(
                            call,
                            call.type() == ColumnType.DOUBLE
                                    ? new Expr.DoubleLiteral(0)
                                    : new Expr.LongLiteral(0, call.type()));
                default -> {}
            }
        }
        return readsBent;
    }

    /** Between the two tests' turns, the value is at the bound. */
    private void addTests(Expr value, Expr bound) {
        if (value.type() != ColumnType.VARCHAR && value.type() != ColumnType.BOOLEAN) {
            tests.add(new Expr.Call(Operator.LESS, List.of(value, bound), ColumnType.BOOLEAN));
            tests.add(new Expr.Call(Operator.GREATER, List.of(value, bound), ColumnType.BOOLEAN));
        }
    }
}
