package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.RowTraits;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stream that a query is registered on, and the joins that are left to plan, which are of tables.
 *
 * @param qualifier of the stream's columns, unless it is derived: those of results have their own
 * @param merged the same rows straight from a stream, if they are those of one subquery that can be merged. Otherwise it gives null
 */
record Origin(
        Name stream,
        Name qualifier,
        StreamColumns columns,
        List<JoinContext> tableJoins,
        Statement.@Nullable Derived derived,
        Supplier<@Nullable Origin> merged) {
    Origin(
            Name stream,
            Name qualifier,
            StreamColumns columns,
            List<JoinContext> tableJoins,
            Statement.@Nullable Derived derived) {
        this(stream, qualifier, columns, tableJoins, derived, () -> null);
    }

    /** Null unless the stream is derived. */
    @Nullable
    RowTraits traits() {
        return derived == null ? null : derived.traits();
    }

    Origin orMerged(Supplier<@Nullable Origin> other) {
        return new Origin(stream, qualifier, columns, tableJoins, derived, other);
    }

    /** For a derived stream that has no label of {@link dev.millrace.sql.Cohorts}. */
    Origin inCohort(String label) {
        return new Origin(Name.unquoted(stream.written() + label), qualifier, columns, tableJoins, derived, merged);
    }

    Origin mergedIfPossible() {
        return Objects.requireNonNullElse(merged.get(), this);
    }
}
