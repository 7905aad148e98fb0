package dev.millrace.cli.run;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The columns in which a query's results are laid out flat.
 *
 * @param lead the columns that say when, before the query's own. One that the query selects itself is left out
 */
record ResultShape(Statement.CreateQuery query, List<Lead> lead, List<ColumnType> types) {
    enum Lead {
        WINDOW_START,
        WINDOW_END,
        PARTIAL;

        String heading() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Alarms and alerts have no lead: their rows have their own times. */
    static ResultShape of(Statement.CreateQuery query) {
        List<Lead> lead = query.plan() instanceof QueryPlan.Windowed ? List.of(Lead.values()) : List.of();
        return new ResultShape(
                query,
                lead.stream()
                        .filter(column -> query.columnNames().stream().noneMatch(column.heading()::equalsIgnoreCase))
                        .toList(),
                query.plan().resultTypes());
    }

    String name() {
        return query.name().written();
    }

    List<String> headings() {
        return Stream.concat(lead.stream().map(Lead::heading), query.columnNames().stream())
                .toList();
    }

    boolean hasWindows() {
        return query.plan() instanceof QueryPlan.Windowed;
    }

    long sizeMs() {
        return Cadence.of(query.plan()).sizeMs();
    }
}
