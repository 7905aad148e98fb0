package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A joined column: its value in the table's row with this key, or NULL if there is none. A join is nothing more in a
 * plan, so every kind of query can have one. It stands there as a call of {@link Operator#LOOKUP}.
 *
 * @param table the key of its name
 * @param key over a record row, in the order of the table's key
 */
public record TableLookup(String table, List<Expr> key, int column, ColumnType type) {
    /** Null if the expression is anything else. */
    public static @Nullable TableLookup of(Expr expr) {
        if (!(expr instanceof Expr.Call call) || call.operator() != Operator.LOOKUP) {
            return null;
        }
        List<Expr> operands = call.operands();
        return new TableLookup(
                ((Expr.TextLiteral) operands.get(0)).value(),
                operands.subList(2, operands.size()),
                (int) ((Expr.LongLiteral) operands.get(1)).value(),
                call.type());
    }

    public Expr toExpr() {
        List<Expr> operands = new ArrayList<>();
        operands.add(new Expr.TextLiteral(table));
        operands.add(new Expr.LongLiteral(column, ColumnType.INT));
        operands.addAll(key);
        return new Expr.Call(Operator.LOOKUP, List.copyOf(operands), type);
    }
}
