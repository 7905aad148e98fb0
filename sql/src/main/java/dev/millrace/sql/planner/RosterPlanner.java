package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.RosterContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plans the EXPECTING of a silence alarm. */
final class RosterPlanner {
    private RosterPlanner() {}

    static AlarmRule.Roster plan(RosterContext roster, Schema table, List<Expr> keys, PlanBudget budget) {
        Name name = Tokens.name(roster.table);
        if (!table.isTable()) {
            throw SqlErrors.bad(
                    roster.table.start, SqlErrors.quote(name.written()) + " is a stream, and EXPECTING needs a table");
        }
        List<Column> tableKey = table.key().stream().map(table.columns()::get).toList();
        if (tableKey.size() != keys.size()
                || !IntStream.range(0, keys.size())
                        .allMatch(i -> alike(keys.get(i).type(), tableKey.get(i).type()))) {
            String wanted = tableKey.stream()
                    .map(column -> column.name().written() + " " + column.type())
                    .collect(Collectors.joining(", "));
            throw SqlErrors.bad(roster.table.start, "PER must give the table's primary key, in order: " + wanted);
        }
        return new AlarmRule.Roster(
                name.key(), roster.where == null ? Literals.TRUE : bindWhere(roster, name, table, budget));
    }

    private static Expr bindWhere(RosterContext roster, Name name, Schema table, PlanBudget budget) {
        Expr where = new FromClause(name, new StreamColumns(table), budget).bind(roster.where, Clause.WHERE);
        if (readsPast(where, table.columns().size())) {
            throw SqlErrors.bad(roster.where.start, "a table's rows have no accepted_at");
        }
        return Types.require(where, ColumnType.BOOLEAN, "WHERE", roster.where.start);
    }

    private static boolean readsPast(Expr expr, int width) {
        boolean past = expr instanceof Expr.Input input && input.index() >= width;
        for (Expr operand : expr instanceof Expr.Call call ? call.operands() : List.<Expr>of()) {
            past |= readsPast(operand, width);
        }
        return past;
    }

    private static boolean alike(ColumnType one, ColumnType other) {
        return one == other || EnumSet.of(one, other).equals(EnumSet.of(ColumnType.INT, ColumnType.BIGINT));
    }
}
