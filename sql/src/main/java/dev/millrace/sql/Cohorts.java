package dev.millrace.sql;

import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * LAG, INCREASE, TIME_WEIGHTED_AVG and SESSION rest on every record since their subquery began, and RAISED on every row of its derived stream. So only queries that start together, a
 * <em>cohort</em>, may share one. A cohort's label ends the names of its subqueries, and of the derived streams that read those.
 */
public interface Cohorts {
    /** The {@link #level} of release 0.5.0. */
    int EIGHTH = 8;

    /** That of release 0.6.0. */
    int NINTH = 9;

    /** That of release 0.7.0. */
    int TENTH = 10;

    /** For a request whose queries are the only ones there will be. */
    Cohorts ALONE = new Cohorts() {
        @Override
        public String fresh() {
            return "";
        }

        @Override
        public @Nullable String ofRunning(Name query) {
            return null;
        }
    };

    /** Text that no other request has, from which the label of the queries that this one starts is made. */
    String fresh();

    /** The label of the query, which its replacement goes on with. It may be empty. Null if it has stopped, or does not exist. */
    @Nullable
    String ofRunning(Name query);

    /** The level of the cluster that is to run the plans. No plan may need a higher one. */
    default int level() {
        return Integer.MAX_VALUE;
    }

    /** The level that the running alarm was planned at, which its replacement must keep to read the same rows. With none, it is {@link #level}. */
    default int levelOfRunning(Name alarm) {
        return level();
    }

    /**
     * The stream that a running query reads, and by key, the streams that it or its subqueries read, as they were when it began.
     *
     * @param areOlder whether those subqueries are from before the cluster's present level, {@link #EIGHTH}
     * @param subqueryRetentionMs a replacement with a longer retention goes on with subqueries that have this one
     */
    record Inputs(
            Name stream,
            Map<String, Schema> schemas,
            Set<String> subqueryColumns,
            boolean areOlder,
            long subqueryRetentionMs) {}

    /** Whether a cascade from any of these streams, tables or queries would take the running query. They are given by their keys. */
    default boolean restsOnAny(Name query, Set<String> keys) {
        return false;
    }

    /** Null unless it is running on a derived stream, or is an alarm whose stream may have gained columns. */
    default @Nullable Inputs inputsOfRunning(Name query) {
        return null;
    }

    /** Of a subquery or a derived stream. It is empty if any cohort may share that. */
    static String labelOf(Name name) {
        int start = name.isInternal() ? name.key().indexOf('.') : -1;
        return start < 0 ? "" : name.key().substring(start);
    }
}
