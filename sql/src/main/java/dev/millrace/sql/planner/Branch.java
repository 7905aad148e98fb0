package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.ResultSchema;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * The results of one query, as an input of a derived stream.
 *
 * @param subquery its definition, unless it was given by name
 */
record Branch(Name query, ResultSchema schema, Statement.@Nullable CreateQuery subquery, Token place) {
    /** Of its results as they are registered, which for a subquery is without their flavours. */
    int checksum() {
        return (subquery == null ? schema : subquery.results()).checksum();
    }
}
