package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Conditions that differ only in their constants, as one expression. The constants become columns, so the pairs of
 * thousands of queries are tested in one vector pass.
 */
final class Residual {
    /** Each costs a column of scratch. Later ones stay literals. */
    private static final int MOST_CONSTANTS = 16;

    /**
     * @param condition over the operands
     * @param sources for each operand, its column of the record row, or the complement of its constant's position
     */
    record Shape(Expr condition, List<Integer> sources, List<ColumnType> types) {}

    /**
     * One term's use of a residual.
     *
     * @param condition over the record row, and like its threshold kept only on a route that is not indexed
     */
    record Use(
            Residual residual,
            Expr[] constants,
            @Nullable Expr condition,
            @Nullable Threshold threshold) {}

    final int id;
    final Shape shape;
    int uses;

    Residual(int id, Shape shape) {
        this.id = id;
        this.shape = shape;
    }

    /** The condition's shape. Its constants are added to the list. */
    static Shape shapeOf(Expr condition, List<Expr> constants) {
        Lifter lifter = new Lifter(constants, new ArrayList<>(), new ArrayList<>());
        return new Shape(lifter.lift(condition), lifter.sources, lifter.types);
    }

    /** Fills the operands' first rows from the pairs at these positions. */
    void gather(ColumnBatch batch, Pairs pairs, int[] positions, int from, int to, Terms terms, ColumnBatch operands) {
        operands.clear();
        for (int operand = 0; operand < operands.columnCount(); operand++) {
            int source = shape.sources.get(operand);
            ColumnVector into = operands.column(operand);
            if (source >= 0) {
                ColumnVector column = batch.column(source);
                for (int i = from; i < to; i++) {
                    copy(column, pairs.rows[positions[i]], into, i - from);
                }
            } else {
                for (int i = from; i < to; i++) {
                    Use use = Objects.requireNonNull(terms.all.get(pairs.ids[positions[i]]).residual);
                    set(use.constants[~source], into, i - from);
                }
            }
        }
    }

    private static void copy(ColumnVector from, int fromRow, ColumnVector into, int row) {
        if (from.isNull(fromRow)) {
            into.setNull(row);
        } else if (into.type == ColumnType.DOUBLE) {
            into.doubles[row] = from.doubles[fromRow];
        } else if (into.type == ColumnType.VARCHAR) {
            into.texts[row] = from.texts[fromRow];
        } else {
            into.longs[row] = from.longs[fromRow];
        }
    }

    private static void set(Expr literal, ColumnVector into, int row) {
        if (literal instanceof Expr.LongLiteral number) {
            into.longs[row] = number.value();
        } else if (literal instanceof Expr.DoubleLiteral number) {
            into.doubles[row] = number.value();
        } else {
            into.texts[row] = ((Expr.TextLiteral) literal).value();
        }
    }

    private record Lifter(List<Expr> constants, List<Integer> sources, List<ColumnType> types) {
        Expr lift(Expr expr) {
            if (expr instanceof Expr.Input input) {
                return operand(input.index(), input.type());
            } else if (expr instanceof Expr.Call call) {
                List<Expr> operands = new ArrayList<>(call.operands());
                for (int i = 0; i < operands.size(); i++) {
                    operands.set(i, mustStayLiteral(call.operator(), i) ? operands.get(i) : lift(operands.get(i)));
                }
                return new Expr.Call(call.operator(), operands, call.type());
            } else if (expr instanceof Expr.NullLiteral
                    || expr.type() == ColumnType.BOOLEAN
                    || constants.size() == MOST_CONSTANTS) {
                return expr;
            }
            constants.add(expr);
            return operand(~(constants.size() - 1), expr.type());
        }

        private static boolean mustStayLiteral(Operator operator, int position) {
            return (operator == Operator.IN && position > 0) || (operator == Operator.LIKE && position > 1);
        }

        private Expr operand(int source, ColumnType type) {
            if (!sources.contains(source)) {
                sources.add(source);
                types.add(type);
            }
            return new Expr.Input(sources.indexOf(source), type);
        }
    }
}
