package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlParser.AlarmContext;
import java.util.List;
import org.antlr.v4.runtime.Token;

/**
 * An alarm's conditions on the rows of results, as aggregates over each window of them. A window raises a key if any of its rows
 * would, and clears it if some row would and none would not. So the order of the rows decides nothing.
 */
final class RowConditions {
    private final FromClause from;
    private final Token place;
    private final Expr raise;
    private final Expr clear;

    RowConditions(AlarmContext alarm, FromClause from) {
        this.from = from;
        place = alarm.raise.start;
        raise = from.bindTrigger(alarm.raise, Clause.UNGROUPED_SELECT);
        clear = alarm.clear == null ? Calls.not(raise, place) : from.bindTrigger(alarm.clear, Clause.UNGROUPED_SELECT);
    }

    Expr raises() {
        return lastWhere(raise, Literals.TRUE, place);
    }

    Expr clears() {
        Expr noneAgainst = new Expr.Call(
                Operator.IS_NULL,
                List.of(lastWhere(Calls.not(clear, place), Literals.TRUE, place)),
                ColumnType.BOOLEAN);
        return Calls.connect(Operator.AND, List.of(lastWhere(clear, Literals.TRUE, place), noneAgainst), place);
    }

    /** Its value in the last row that raises, or with none of those, in the last row. */
    Expr reported(Expr value, Token at) {
        return Calls.choose(List.of(raises()), List.of(lastWhere(raise, value, at), last(value, at)), at);
    }

    private Expr lastWhere(Expr condition, Expr value, Token at) {
        return last(Calls.choose(List.of(condition), List.of(value, Types.BARE_NULL), at), at);
    }

    private Expr last(Expr value, Token at) {
        return from.scope.aggregate(new Aggregate(Aggregate.Kind.LAST_VALUE, value, value.type()), at);
    }
}
