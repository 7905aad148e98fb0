package dev.millrace.sql.plan;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Codec;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a query that reads another's results knows of them.
 *
 * @param columns none if it gives no results
 * @param endColumns those that hold the window's end
 * @param nullColumns those that are always NULL, and so fit any type
 * @param flavours of each column
 * @param absentColumns those that may have {@link Absences}
 * @param alarmKeys for an alarm, how many columns its key has
 * @param changeTime for an alarm whose changes come as their records arrive, the watermark of the measured time in their {@code at}, if it is one
 */
public record ResultSchema(
        List<Column> columns,
        Cadence cadence,
        List<Integer> endColumns,
        List<Integer> nullColumns,
        List<Flavour> flavours,
        List<Integer> absentColumns,
        OwnTime ownTime,
        RowTraits traits,
        @Nullable Integer alarmKeys,
        @Nullable Watermark changeTime) {
    private static final Expr WINDOW_END = new Expr.Input(1, ColumnType.TIMESTAMP);

    /** What release 0.2.0 took the checksum of. */
    record Summed(List<Column> columns, Cadence cadence, List<Integer> endColumns, List<Integer> nullColumns) {}

    /** A plan alone does not say whether its rows have a time of their own, or other traits, so this gives them none. */
    public static ResultSchema of(StoredPlan stored, List<String> columnNames) {
        QueryPlan plan = stored.plan();
        List<ColumnType> types = plan instanceof QueryPlan.Latest ? List.of() : plan.resultTypes();
        List<Expr> outputs = plan.source().equals(plan) ? plan.outputs() : List.of();
        Absences absences = stored.absences();
        return new ResultSchema(
                IntStream.range(0, types.size())
                        .mapToObj(column -> new Column(nameOf(columnNames.get(column), columnNames), types.get(column)))
                        .toList(),
                Cadence.of(plan),
                plan instanceof QueryPlan.Windowed ? positions(outputs, WINDOW_END::equals) : List.of(),
                positions(outputs, Expr.NullLiteral.class::isInstance),
                IntStream.range(0, types.size()).mapToObj(stored::flavourOf).toList(),
                IntStream.range(0, types.size())
                        .filter(column -> absences.arePossibleIn(plan, column))
                        .boxed()
                        .toList(),
                OwnTime.NONE,
                RowTraits.plain(Cadence.of(plan)),
                plan instanceof QueryPlan.Alarm alarm ? alarm.rule().keyCount() : null,
                changeTimeOf(plan));
    }

    public ResultSchema with(OwnTime time, RowTraits ofRows) {
        return new ResultSchema(
                columns,
                cadence,
                endColumns,
                nullColumns,
                flavours,
                absentColumns,
                time,
                ofRows,
                alarmKeys,
                changeTime);
    }

    /** The log holds it, so it leaves out which names are quoted, as release 0.2.0 did. Only flavours that were stored add to it. */
    public int checksum() {
        List<Column> unquoted = columns.stream()
                .map(column -> new Column(Name.unquoted(column.name().written()), column.type()))
                .toList();
        ByteWriter out = new ByteWriter();
        Codec.of(Summed.class).write(new Summed(unquoted, cadence, endColumns, nullColumns), out);
        if (flavours.stream().anyMatch(flavour -> flavour != Flavour.PLAIN && flavour != Flavour.UNTOLD)) {
            flavours.forEach(flavour -> out.putText(flavour.name()));
        }
        return out.view().checksum();
    }

    private static @Nullable Watermark changeTimeOf(QueryPlan plan) {
        if (!(plan instanceof QueryPlan.Alarm alarm)) {
            return null;
        }
        AlarmRule.Measured measured = Objects.<AlarmRule>requireNonNullElse(
                        alarm.rule().conditions(), alarm.rule())
                .measured();
        return measured == null ? null : measured.watermark();
    }

    /** A result's column is named in any case, unless that could mean another of them. */
    private static Name nameOf(String written, List<String> all) {
        String key = Name.unquoted(written).key();
        return new Name(
                written,
                all.stream()
                        .anyMatch(other -> !other.equals(written)
                                && Name.unquoted(other).key().equals(key)));
    }

    private static List<Integer> positions(List<Expr> outputs, Predicate<Expr> test) {
        return IntStream.range(0, outputs.size())
                .filter(column -> test.test(outputs.get(column)))
                .boxed()
                .toList();
    }
}
