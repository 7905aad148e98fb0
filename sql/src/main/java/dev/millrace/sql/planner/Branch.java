package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.ResultSchema;
import java.util.function.Supplier;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * The results of one query, as an input of a derived stream.
 *
 * @param subquery its definition, unless it was given by name
 * @param onStream plans it as a query on a stream, for a {@link MergedSubquery}. It gives null if it is none such
 */
record Branch(
        Name query,
        ResultSchema schema,
        Statement.@Nullable CreateQuery subquery,
        Token place,
        Supplier<Layers.@Nullable Planned> onStream) {
    Branch(Name query, ResultSchema schema, Statement.@Nullable CreateQuery subquery, Token place) {
        this(query, schema, subquery, place, () -> null);
    }

    Branch orOnStream(Supplier<Layers.@Nullable Planned> planner) {
        return new Branch(query, schema, subquery, place, planner);
    }

    /** Of its results as they are registered, which for a subquery is without their flavours. */
    int checksum() {
        return (subquery == null ? schema : subquery.results()).checksum();
    }
}
