package dev.millrace.sql;

import dev.millrace.records.Name;
import dev.millrace.sql.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/** A question about the catalog. It changes nothing, and its answer is a table. */
public sealed interface Inquiry
        permits Inquiry.Show,
                Inquiry.ShowCreate,
                Inquiry.ShowCreateAll,
                Inquiry.Describe,
                Inquiry.ExplainQuery,
                Inquiry.ExplainPlan {
    enum Kind {
        STREAM,
        QUERY,

        /** Only for listing. A table shares the streams' names, so as a subject it is a stream. */
        TABLE,

        /** Likewise: as a subject it is a query. */
        ALARM,
        /** These are only for listing. */
        SINK,
        OWNER
    }

    /** Something in the catalog. With no kind, a stream goes before a query of the same name. */
    record Subject(@Nullable Kind kind, Name name) {
        public boolean mayBe(Kind wanted) {
            return kind == null || kind == wanted;
        }
    }

    /** The first so many, in order of name, whose names match a LIKE pattern. */
    record Show(Kind kind, String pattern, long limit) implements Inquiry {}

    record ShowCreate(Subject subject) implements Inquiry {}

    record ShowCreateAll() implements Inquiry {}

    record Describe(Subject subject) implements Inquiry {}

    record ExplainQuery(Name name) implements Inquiry {}

    /** Of a query that is not registered. */
    record ExplainPlan(Name stream, int schemaVersion, QueryPlan plan) implements Inquiry {}
}
