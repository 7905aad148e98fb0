package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Absences;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.RowScope;
import dev.millrace.sql.plan.Timing;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ColumnContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a query on one stream can name. While a query is planned, its expressions are over one wide row: the record row,
 * {@code window_start}, {@code window_end}, then the aggregates. {@link Grouping} moves them to the group row.
 */
final class StreamColumns {
    static final String ACCEPTED_AT = "accepted_at";
    private static final List<String> IMPLICIT = List.of(ACCEPTED_AT, "window_start", "window_end");
    private static final Set<String> BUILT_IN_NAMES = Set.of(ACCEPTED_AT, "window_start", "window_end", "_offset");

    /**
     * What more there is to know of a derived stream.
     *
     * @param conditions what its joins require beyond their keys
     * @param cadence null if the query has a window of its own. Otherwise it goes by the windows that it reads
     * @param slideMs that of their windows
     */
    record OfResults(
            ResultColumns columns,
            List<Expr> conditions,
            @Nullable Cadence cadence,
            long slideMs,
            OwnTime ownTime) {}

    private final Schema schema;
    private final @Nullable OfResults results;
    private final @Nullable MergedSubquery subquery;
    private final boolean late;
    private final List<Column> declared;
    private final List<Name> names = new ArrayList<>();
    private final Map<String, Expr.Input> byKey = new HashMap<>();

    StreamColumns(Schema schema) {
        this(schema, null, null, false);
    }

    StreamColumns(Schema schema, OfResults results) {
        this(schema, results, null, false);
    }

    private StreamColumns(Schema schema, @Nullable OfResults results, @Nullable MergedSubquery subquery, boolean late) {
        this.subquery = subquery;
        this.results = results;
        this.late = late;
        this.schema = schema;
        declared = schema.columns();
        declared.forEach(column -> add(column.name(), column.type()));
        IMPLICIT.forEach(name -> add(Name.unquoted(name), ColumnType.TIMESTAMP));
    }

    static List<Column> declare(List<ColumnContext> declarations) {
        List<Column> columns = new ArrayList<>();
        DistinctNames names = new DistinctNames();
        for (ColumnContext column : declarations) {
            RequestPlanner.checkCount(columns.size() + 1, Limits.COLUMNS, "columns", column.start);
            Column declared = declare(column);
            names.add(declared.name(), column.start);
            columns.add(declared);
        }
        return List.copyOf(columns);
    }

    static Column declare(ColumnContext column) {
        Name name = Tokens.name(column.columnName);
        if (BUILT_IN_NAMES.contains(name.key())) {
            throw SqlErrors.bad(column.start, name.key() + " is built in, so a stream cannot declare it");
        }
        return new Column(name, TypeNames.of(column.type()));
    }

    Schema schema() {
        return schema;
    }

    /** The same columns, for a query that reads only the stream's late rows. */
    StreamColumns ofLateRows() {
        return new StreamColumns(schema, null, null, true);
    }

    /** The same columns, for a query that can name only what a subquery selects of them. */
    StreamColumns through(MergedSubquery merged) {
        return new StreamColumns(schema, null, merged, false);
    }

    @Nullable
    MergedSubquery subquery() {
        return subquery;
    }

    /** What the name means in the query. */
    @Nullable
    Expr resolve(Name name) {
        Expr selected = subquery == null ? null : subquery.find(name);
        return selected != null ? selected : subquery == null || IMPLICIT.contains(name.key()) ? find(name) : null;
    }

    boolean areOfLateRows() {
        return late;
    }

    /** Late rows have none: they are the ones that it has passed. */
    @Nullable
    Watermark watermark() {
        return late ? null : schema.watermark();
    }

    /** The filter, among the rows that a query with this timing reads. */
    Expr scoped(Expr filter, Timing timing) {
        return (late ? RowScope.LATE : timing.watermark() != null ? RowScope.ON_TIME : RowScope.ALL).wrap(filter);
    }

    private void add(Name name, ColumnType type) {
        byKey.put(name.key(), new Expr.Input(names.size(), type));
        names.add(name);
    }

    List<Column> declared() {
        return declared;
    }

    Expr.@Nullable Input find(Name name) {
        return byKey.get(name.key());
    }

    @Nullable
    OfResults results() {
        return results;
    }

    /** Those that may have {@link Absences}. */
    List<Integer> absentColumns() {
        return results == null ? List.of() : results.columns.absentColumns();
    }

    /** 0, unless a meter may be absent from one of these counters for a while. It is then the slide of the results that are read. */
    long usualSlideMs(List<Expr> counters) {
        Absences absences = new Absences(absentColumns()::contains);
        return results != null && counters.stream().anyMatch(absences::areInheritedBy) ? results.slideMs : 0;
    }

    /** Null unless the query reads results and has no window of its own. */
    @Nullable
    Cadence inheritedCadence() {
        return results == null ? null : results.cadence;
    }

    /** Whether it is the end of a window that the query reads, and so of its own. */
    boolean isInheritedEnd(Expr expr) {
        return inheritedCadence() != null && expr.equals(ResultColumns.WINDOW_END);
    }

    Name nameOf(Expr.Input column) {
        return names.get(column.index());
    }

    /** Also the index of {@code window_start}. */
    int recordWidth() {
        return declared.size() + 1;
    }

    int firstAggregate() {
        return names.size();
    }

    boolean isWindowBound(Expr expr) {
        return expr instanceof Expr.Input input && input.index() >= recordWidth() && input.index() < firstAggregate();
    }
}
