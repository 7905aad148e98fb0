package dev.millrace.engine.match;

import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.List;

/** Works out the constant side of a comparison, so that {@code kw > 2 * 3} is indexed as {@code kw > 6} is. */
final class ConstantFolder {
    private static final int[] ONE_ROW = {0};

    /** Doubles hold every integer up to this. */
    private static final long EXACT_IN_A_DOUBLE = 1L << 53;

    private final ColumnBatch noColumns = new ColumnBatch(List.of(), 1);
    private final Evaluator evaluator = new Evaluator();

    Expr fold(Expr condition) {
        if (!(condition instanceof Expr.Call call)) {
            return condition;
        }
        List<Expr> operands = call.operands();
        if (call.operator() == Operator.AND || call.operator() == Operator.OR) {
            List<Expr> folded = new ArrayList<>(operands);
            folded.replaceAll(this::fold);
            return new Expr.Call(call.operator(), folded, call.type());
        } else if (call.operator().isComparison() && isConstantCall(operands.get(1))) {
            return compare(call.operator(), operands.get(0), operands.get(1));
        } else if (call.operator().isComparison() && isConstantCall(operands.get(0))) {
            return compare(call.operator().mirrored(), operands.get(1), operands.get(0));
        }
        return condition;
    }

    private Expr compare(Operator comparison, Expr value, Expr constant) {
        return new Expr.Call(comparison, List.of(value, literalOf(constant, value.type())), ColumnType.BOOLEAN);
    }

    /** One that is NULL or meets a fault stays as it is, so that its faults are counted for each row. */
    private Expr literalOf(Expr constant, ColumnType comparedWith) {
        ColumnVector value = evaluator.evaluate(constant, noColumns, ONE_ROW, 1);
        Expr literal;
        if (evaluator.takeFaults() > 0 || value.isNull(0)) {
            literal = constant;
        } else if (value.type == ColumnType.VARCHAR) {
            literal = new Expr.TextLiteral(value.texts[0]);
        } else if (value.type == ColumnType.DOUBLE) {
            literal = new Expr.DoubleLiteral(value.doubles[0]);
        } else {
            long integer = value.longs[0];
            literal = comparedWith == ColumnType.DOUBLE && -EXACT_IN_A_DOUBLE <= integer && integer <= EXACT_IN_A_DOUBLE
                    ? new Expr.DoubleLiteral((double) integer)
                    : new Expr.LongLiteral(integer, value.type);
        }
        evaluator.release();
        return literal;
    }

    private static boolean isConstantCall(Expr expr) {
        return expr instanceof Expr.Call && !Exprs.hasLeaf(expr, leaf -> leaf instanceof Expr.Input);
    }
}
