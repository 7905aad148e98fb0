package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.DayNumbers;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.SessionZone;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.AssignmentContext;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.DeleteContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.TupleContext;
import dev.millrace.sql.syntax.SqlParser.UpdateContext;
import dev.millrace.sql.syntax.SqlParser.UpsertContext;
import dev.millrace.sql.syntax.SqlParser.WriteContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Plans one INSERT, UPSERT, UPDATE or DELETE, as the rows of a change to a table. A row is constants by column. */
final class RowsPlanner {
    private final Name table;
    private final Schema schema;
    private final FromClause from;
    private final SessionTimes session;
    private final PlanBudget budget;
    private final RowsWriter rows;

    RowsPlanner(NameContext name, Schema schema, SessionZone zone, PlanBudget budget) {
        table = Tokens.name(name);
        if (!schema.isTable()) {
            throw SqlErrors.bad(
                    name.start,
                    SqlErrors.quote(table.written()) + " is a stream, and takes its records through ingest");
        }
        this.schema = schema;
        this.budget = budget;
        from = new FromClause(table, new StreamColumns(schema), budget);
        session = from.scope.flavours().session();
        session.setZone(zone);
        rows = new RowsWriter(schema.types());
    }

    static NameContext tableOf(WriteContext write) {
        return write.getRuleContext(NameContext.class, 0);
    }

    Statement.WriteRows plan(WriteContext write) {
        int[] kept = {};
        if (write instanceof UpsertContext upsert) {
            upsert(upsert);
        } else if (write instanceof UpdateContext update) {
            kept = update(update);
        } else {
            writeEach(((DeleteContext) write).where, Map.of(schema.deletedPlace(), Literals.TRUE), write.start);
        }
        EncodedRows encoded = rows.finish();
        budget.chargeRows(encoded, write.start);
        DayNumbers.EarlyTime early = write instanceof DeleteContext ? null : DayNumbers.earlyTimeIn(schema, encoded);
        MillraceException doubt = early == null ? null : early.doubt(write::getText);
        if (doubt != null) {
            throw SqlErrors.bad(write.start, doubt.getMessage());
        }
        return new Statement.WriteRows(
                table,
                write.start.getLine(),
                schema,
                Bytes.of(encoded.bytes().toArray()),
                kept,
                write instanceof UpsertContext);
    }

    private void upsert(UpsertContext upsert) {
        List<Integer> columns =
                upsert.columns.isEmpty() ? schema.declaredPlaces().boxed().toList() : columnsOf(upsert.columns);
        for (TupleContext tuple : upsert.tuple()) {
            List<ConditionContext> values = tuple.condition();
            if (values.size() != columns.size()) {
                throw SqlErrors.bad(tuple.start, "expected " + columns.size() + " values, and found " + values.size());
            }
            Map<Integer, Expr> row = new TreeMap<>();
            for (int i = 0; i < values.size(); i++) {
                row.put(columns.get(i), constant(bind(values.get(i)), columns.get(i), values.get(i).start));
            }
            write(row, tuple.start);
        }
    }

    /** Returns the columns that keep their values. */
    private int[] update(UpdateContext update) {
        List<Integer> columns = columnsOf(
                update.assignment().stream().map(AssignmentContext::name).toList());
        Map<Integer, Expr> assigned = new TreeMap<>();
        for (int i = 0; i < columns.size(); i++) {
            AssignmentContext assignment = update.assignment(i);
            if (schema.key().contains(columns.get(i))) {
                throw SqlErrors.bad(assignment.start, "a key cannot be set; DELETE the row, and INSERT another");
            }
            assigned.put(columns.get(i), constant(bind(assignment.condition()), columns.get(i), assignment.start));
        }
        writeEach(update.where, assigned, update.start);
        return IntStream.range(0, schema.columns().size())
                .filter(column -> !assigned.containsKey(column) && !schema.key().contains(column))
                .toArray();
    }

    private List<Integer> columnsOf(List<NameContext> names) {
        DistinctNames distinct = new DistinctNames();
        List<Integer> columns = new ArrayList<>();
        for (NameContext name : names) {
            int column = schema.indexOf(Tokens.name(name));
            if (column < 0) {
                throw SqlErrors.bad(name.start, "unknown column " + SqlErrors.quote(name.getText()));
            }
            distinct.add(Tokens.name(name), name.start);
            columns.add(column);
        }
        return columns;
    }

    private void writeEach(@Nullable ConditionContext where, Map<Integer, Expr> values, Token statement) {
        if (where == null) {
            throw notByKey(statement);
        }
        for (Map<Integer, Expr> key : keysOf(bind(where), where.start)) {
            if (key.size() < schema.key().size()) {
                throw notByKey(where.start);
            }
            write(union(key, values), where.start);
        }
    }

    /** Multiplies a condition out into its alternatives. */
    private List<Map<Integer, Expr>> keysOf(Expr condition, Token place) {
        if (!(condition instanceof Expr.Call call)) {
            throw notByKey(place);
        }
        List<Expr> operands = call.operands();
        List<Map<Integer, Expr>> keys = new ArrayList<>();
        if (call.operator() == Operator.OR) {
            for (Expr operand : operands) {
                keys.addAll(keysOf(operand, place));
                PlanBudget.checkRows(keys.size(), place);
            }
        } else if (call.operator() == Operator.AND) {
            keys.add(Map.of());
            for (Expr operand : operands) {
                keys = product(keys, keysOf(operand, place), place);
            }
        } else if ((call.operator() == Operator.EQUAL || call.operator() == Operator.IN)
                && operands.get(0) instanceof Expr.Input column
                && schema.key().contains(column.index())) {
            for (Expr value : operands.subList(1, operands.size())) {
                keys.add(Map.of(column.index(), constant(value, column.index(), place)));
            }
        } else {
            throw notByKey(place);
        }
        return keys;
    }

    private List<Map<Integer, Expr>> product(
            List<Map<Integer, Expr>> left, List<Map<Integer, Expr>> right, Token place) {
        PlanBudget.checkRows(left.size() * right.size(), place);
        List<Map<Integer, Expr>> keys = new ArrayList<>();
        for (Map<Integer, Expr> first : left) {
            for (Map<Integer, Expr> second : right) {
                if (!Collections.disjoint(first.keySet(), second.keySet())) {
                    throw notByKey(place);
                }
                keys.add(union(first, second));
            }
        }
        return keys;
    }

    private static Map<Integer, Expr> union(Map<Integer, Expr> first, Map<Integer, Expr> second) {
        Map<Integer, Expr> both = new TreeMap<>(first);
        both.putAll(second);
        return both;
    }

    private Expr constant(Expr written, int column, Token place) {
        ColumnType type = schema.columns().get(column).type();
        Expr value = Types.isInteger(type)
                ? Types.asIntegerIfWhole(written)
                : type == ColumnType.TIMESTAMP ? session.instant(written, place) : written;
        if (!Literals.isLiteral(value)) {
            throw SqlErrors.bad(place, "the value of " + nameOf(column) + " must be a constant");
        } else if (value instanceof Expr.TextLiteral text) {
            return Types.parse(text.value(), type, place);
        } else if (value instanceof Expr.LongLiteral integer
                && Types.isNumber(integer.type())
                && Types.common(integer.type(), type) != null) {
            TimeLiterals.checkUnit(type == ColumnType.TIMESTAMP ? integer : null, place);
            return type == ColumnType.TIMESTAMP ? integer : Types.parse(Long.toString(integer.value()), type, place);
        }
        return Types.require(value, type, nameOf(column), place);
    }

    private void write(Map<Integer, Expr> row, Token place) {
        for (int column : schema.key()) {
            if (row.getOrDefault(column, Types.BARE_NULL) instanceof Expr.NullLiteral) {
                throw SqlErrors.bad(place, "the key column " + nameOf(column) + " needs a value");
            }
        }
        row.forEach((column, value) -> {
            try {
                put(column, value);
            } catch (MillraceException unfit) {
                throw SqlErrors.bad(place, nameOf(column) + ": " + unfit.getMessage());
            }
        });
        rows.endRow();
        PlanBudget.checkRowBytes(rows.encodedBytes(), place);
    }

    private void put(int column, Expr value) {
        if (value instanceof Expr.LongLiteral integer) {
            rows.putLong(column, integer.value());
        } else if (value instanceof Expr.DoubleLiteral real) {
            rows.putDouble(column, real.value());
        } else if (value instanceof Expr.TextLiteral text) {
            rows.putText(column, text.value());
        }
    }

    private Expr bind(ConditionContext expression) {
        return from.bind(expression, Clause.TABLE_CHANGE);
    }

    private MillraceException notByKey(Token place) {
        String example =
                schema.key().stream().map(column -> nameOf(column) + " = ...").collect(Collectors.joining(" AND "));
        return SqlErrors.bad(place, "rows are changed by key, with =, IN and OR: write WHERE " + example);
    }

    private String nameOf(int column) {
        return schema.columns().get(column).name().written();
    }
}
