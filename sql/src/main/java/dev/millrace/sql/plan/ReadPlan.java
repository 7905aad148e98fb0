package dev.millrace.sql.plan;

import dev.millrace.records.Column;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT that is answered once. Its expressions, the ranking's too, are over the rows that it reads, or over the group rows if it
 * has groups. The filter is then its HAVING.
 *
 * @param ranking its limit includes the rows that the offset skips
 */
public record ReadPlan(
        List<Named> outputs,
        Expr filter,
        Ranking ranking,
        long offset,
        @Nullable Groups groups) {
    public record Named(String name, Expr value) {}

    /** A standing query for which the rows that are read are one window's records. Its outputs are the whole group row. */
    public record Groups(Schema rows, QueryPlan.Windowed plan) {}

    public Expr where() {
        return groups == null ? filter : groups.plan.filter();
    }

    public List<Column> columns() {
        return outputs.stream()
                .map(output ->
                        new Column(new Name(output.name(), true), output.value().type()))
                .toList();
    }
}
