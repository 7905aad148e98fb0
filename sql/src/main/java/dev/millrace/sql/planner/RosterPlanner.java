package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Cohorts;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.AlarmContext;
import dev.millrace.sql.syntax.SqlParser.AlarmKeyContext;
import dev.millrace.sql.syntax.SqlParser.RosterContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plans the EXPECTING of a silence alarm. Each key of PER is matched to a column of the table's key by its name, or failing that by its type. */
final class RosterPlanner {
    private static final int UNMATCHED = -1;

    private final RosterContext roster;
    private final List<AlarmKeyContext> written;
    private final Schema table;
    private final List<Expr> keys;
    private final boolean isTenth;

    /** The table's column for each key. */
    private final List<Integer> columns;

    private RosterPlanner(AlarmContext alarm, Schema table, List<Expr> keys, int level) {
        roster = alarm.roster();
        written = alarm.keys;
        this.table = table;
        this.keys = keys;
        isTenth = level >= Cohorts.TENTH;
        columns = new ArrayList<>(Collections.nCopies(keys.size(), UNMATCHED));
    }

    static AlarmRule.Roster plan(AlarmContext alarm, Schema table, List<Expr> keys, PlanBudget budget) {
        RosterContext roster = alarm.roster();
        Name name = Tokens.name(roster.table);
        if (!table.isTable()) {
            throw SqlErrors.bad(
                    roster.table.start, SqlErrors.quote(name.written()) + " is a stream, and EXPECTING needs a table");
        }
        List<Integer> columns = new RosterPlanner(alarm, table, keys, budget.level()).match();
        Expr condition = roster.where == null ? Literals.TRUE : bindWhere(roster, name, table, budget);
        if (columns.equals(table.key())) {
            return new AlarmRule.Roster(name.key(), condition);
        }
        return AlarmRule.Roster.reordered(
                name.key(),
                condition,
                columns.stream()
                        .map(column -> new Expr.Input(
                                column, table.columns().get(column).type()))
                        .toList());
    }

    private List<Integer> match() {
        if (table.key().size() != keys.size()) {
            throw refusal("");
        }
        matchNames(AlarmPlanner::nameOf);
        matchNames(key -> FromClause.impliedName(key.value()));
        unmatchedKeys().forEach(this::refuseOtherColumn);
        unmatchedKeys().forEach(this::matchType);
        if (!IntStream.range(0, keys.size()).allMatch(key -> fits(key, columns.get(key)))) {
            throw refusal("");
        } else if (!isTenth && !columns.equals(table.key())) {
            throw refusal("; another order needs level 10, so run 'millrace upgrade finalize' first");
        }
        return columns;
    }

    private void matchNames(Function<AlarmKeyContext, Name> naming) {
        for (int key : unmatchedKeys()) {
            int column = table.indexOf(naming.apply(written.get(key)));
            if (table.key().contains(column) && !columns.contains(column)) {
                columns.set(key, column);
            }
        }
    }

    private void refuseOtherColumn(int key) {
        AlarmKeyContext text = written.get(key);
        for (Name name : List.of(AlarmPlanner.nameOf(text), FromClause.impliedName(text.value()))) {
            int column = table.indexOf(name);
            if (column >= 0 && !table.key().contains(column)) {
                throw refusal("; " + SqlErrors.quote(name.written()) + " is a column of " + roster.table.getText()
                        + ", but not of its primary key, so expect a table that has it for its key");
            }
        }
    }

    /** An alarm from before level 10 went by their places where that left a choice, and can still be replaced. */
    private void matchType(int key) {
        List<Integer> choices = table.key().stream()
                .filter(column -> !columns.contains(column) && fits(key, column))
                .toList();
        if (choices.isEmpty()) {
            throw refusal("");
        } else if (choices.size() > 1 && isTenth) {
            throw refusal("; the names of its keys do not say which is which, so name each with AS");
        }
        columns.set(key, choices.get(0));
    }

    private List<Integer> unmatchedKeys() {
        return IntStream.range(0, keys.size())
                .filter(key -> columns.get(key) == UNMATCHED)
                .boxed()
                .toList();
    }

    private boolean fits(int key, int column) {
        return alike(keys.get(key).type(), table.columns().get(column).type());
    }

    private MillraceException refusal(String advice) {
        String wanted = table.key().stream()
                .map(table.columns()::get)
                .map(column -> column.name().written() + " " + column.type())
                .collect(Collectors.joining(", "));
        return SqlErrors.bad(roster.table.start, "PER must give the table's primary key: " + wanted + advice);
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
