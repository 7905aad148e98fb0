package dev.millrace.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How an alarm on records, or on rows that come at any time, joins a reading that it has kept to its tables again.
 *
 * @param columns each of the reading's, over the reading as it was
 */
public record JoinedValues(List<Expr> columns) {
    /** Null if it has no joined value beside its keys. A plan from before level 9 may lack what one is joined on, and that then stays as it was. */
    public static @Nullable JoinedValues of(QueryPlan plan) {
        if (!(plan instanceof QueryPlan.Alarm alarm && keepsReadings(alarm))) {
            return null;
        }
        List<Expr> reading = readingOf(alarm);
        int keyCount = alarm.rule().keyCount();
        List<Expr> columns = new ArrayList<>();
        for (Expr value : reading) {
            Expr joined = isJoined(reading, columns.size(), keyCount) ? overReading(value, reading, keyCount) : null;
            columns.add(joined != null ? joined : new Expr.Input(columns.size(), value.type()));
        }
        JoinedValues values = new JoinedValues(List.copyOf(columns));
        return values.tables().isEmpty() ? null : values;
    }

    /** The record's columns that its values are joined on, and that its reading lacks. It has no aggregates. */
    public static List<Expr> missingFrom(QueryPlan.Alarm alarm) {
        List<Expr> reading = new ArrayList<>(readingOf(alarm));
        int keyCount = alarm.rule().keyCount();
        int count = reading.size();
        for (int column = 0; column < count; column++) {
            if (isJoined(reading, column, keyCount)) {
                addColumnsOf(reading.get(column), reading, keyCount);
            }
        }
        return reading.subList(count, reading.size());
    }

    /** An alarm on records with no hold has no use for those columns, which come after all that its rule reads. Any other is returned as it is. */
    public static QueryPlan.Alarm withoutIdleColumns(QueryPlan.Alarm alarm) {
        if (!(alarm.source() instanceof QueryPlan.Alert records
                && alarm.rule() instanceof AlarmRule.OnCondition rule
                && rule.raise().holdMs() + rule.clear().holdMs() == 0)) {
            return alarm;
        }
        int read = Stream.concat(
                        Stream.of(rule.raise().condition(), rule.clear().condition()), rule.report().stream())
                .mapToInt(JoinedValues::columnsReadBy)
                .reduce(
                        Math.max(
                                rule.keyCount(),
                                rule.measured() == null ? 0 : rule.measured().column() + 1),
                        Math::max);
        List<Expr> outputs = new ArrayList<>(records.outputs());
        outputs.subList(read, outputs.size()).removeIf(Expr.Input.class::isInstance);
        return new QueryPlan.Alarm(new QueryPlan.Alert(records.filter(), List.copyOf(outputs)), rule);
    }

    private static int columnsReadBy(Expr expr) {
        int count = expr instanceof Expr.Input input ? input.index() + 1 : 0;
        for (Expr operand : expr instanceof Expr.Call call ? call.operands() : List.<Expr>of()) {
            count = Math.max(count, columnsReadBy(operand));
        }
        return count;
    }

    /** The keys of their names. */
    public List<String> tables() {
        List<TableLookup> lookups = new ArrayList<>();
        columns.forEach(column -> KeyCondition.lookupsIn(column, lookups));
        return lookups.stream().map(TableLookup::table).distinct().toList();
    }

    private static boolean keepsReadings(QueryPlan.Alarm alarm) {
        return alarm.source() instanceof QueryPlan.Alert
                || (alarm.rule() instanceof AlarmRule.OnRows && alarm.judgesRows());
    }

    /** Over a record row. */
    private static List<Expr> readingOf(QueryPlan.Alarm alarm) {
        return alarm.outputs().stream()
                .map(output -> KeyCondition.overRecord(output, alarm.source()))
                .toList();
    }

    private static boolean isJoined(List<Expr> reading, int column, int keyCount) {
        return column >= keyCount && TableLookup.of(reading.get(column)) != null;
    }

    private static void addColumnsOf(Expr expr, List<Expr> reading, int keyCount) {
        if (overReading(expr, reading, keyCount) != null) {
            return;
        }
        if (expr instanceof Expr.Call call) {
            call.operands().forEach(operand -> addColumnsOf(operand, reading, keyCount));
        } else {
            reading.add(expr);
        }
    }

    /** Null if it needs more of the record than the reading has. It reads none of the joined values, which may be out of date. */
    private static @Nullable Expr overReading(Expr expr, List<Expr> reading, int keyCount) {
        int column = reading.indexOf(expr);
        if (column >= 0
                && !isJoined(reading, column, keyCount)
                && (expr instanceof Expr.Input || expr instanceof Expr.Call)) {
            return new Expr.Input(column, expr.type());
        }
        if (expr instanceof Expr.Call call) {
            return KeyCondition.withOperands(call, operand -> overReading(operand, reading, keyCount));
        }
        return expr instanceof Expr.Input ? null : expr;
    }
}
