package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.List;

/**
 * Which of a stream's rows a query reads. A scope other than {@link #ALL} wraps the plan's whole filter in a call, so
 * queries of different scopes never share a fold. The engine unwraps it, and picks the rows once for all such queries.
 */
public enum RowScope {
    ALL,
    /** For windows on the watermark's column. */
    ON_TIME,
    /** For the companion stream. */
    LATE;

    public static RowScope of(Expr filter) {
        if (filter instanceof Expr.Call call && call.operator() == Operator.AMONG_ON_TIME) {
            return ON_TIME;
        }
        return filter instanceof Expr.Call call && call.operator() == Operator.AMONG_LATE ? LATE : ALL;
    }

    public static Expr unwrap(Expr filter) {
        return of(filter) == ALL ? filter : ((Expr.Call) filter).operands().get(0);
    }

    public Expr wrap(Expr filter) {
        Operator among = this == LATE ? Operator.AMONG_LATE : Operator.AMONG_ON_TIME;
        return this == ALL ? filter : new Expr.Call(among, List.of(filter), ColumnType.BOOLEAN);
    }
}
