package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmAction;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.HandleAlarmContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plans ACKNOWLEDGE, SHELVE and CLEAR ALARM. */
final class ActionPlanner {
    private ActionPlanner() {}

    static Statement.HandleAlarm plan(
            HandleAlarmContext handle, String text, Function<Name, @Nullable ResultSchema> queries, PlanBudget budget) {
        Name name = Tokens.name(handle.name());
        ResultSchema results = queries.apply(name);
        if (results == null) {
            throw new MillraceException(
                    ErrorCode.UNKNOWN_QUERY, "line " + handle.start.getLine() + ": no such alarm: " + name.written());
        }
        List<Column> keys = results.columns().stream()
                .takeWhile(column -> !column.name().key().equals(AlarmPlanner.CHANGE_COLUMNS.get(0)))
                .toList();
        budget.startStatement();
        FromClause from = new FromClause(name, new StreamColumns(new Schema(keys, false)), budget);
        from.scope.flavours().session().setZone(new Settings(handle.settings(), List.of(Settings.TIME_ZONE)).zone());
        for (int key = 0; key < keys.size(); key++) {
            from.scope
                    .flavours()
                    .note(
                            results.flavours().get(key),
                            Objects.requireNonNull(
                                    from.columns.find(keys.get(key).name())));
        }
        Expr condition = from.bindCondition(handle.where, Clause.WHERE);
        if (readsPast(keys.size(), condition)) {
            throw SqlErrors.bad(handle.where.start, "this condition can read only the alarm's keys");
        }
        AlarmAction action = new AlarmAction(
                AlarmAction.Kind.valueOf(Tokens.keyword(handle.start)),
                condition,
                handle.hold() == null ? 0 : AlarmPlanner.holdMs(handle.hold()));
        return new Statement.HandleAlarm(name, handle.start.getLine(), text, results.checksum(), action);
    }

    private static boolean readsPast(int columnCount, Expr expr) {
        return expr instanceof Expr.Call call
                ? call.operands().stream().anyMatch(operand -> readsPast(columnCount, operand))
                : expr instanceof Expr.Input input && input.index() >= columnCount;
    }
}
