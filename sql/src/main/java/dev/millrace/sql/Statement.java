package dev.millrace.sql;

import dev.millrace.records.Name;
import dev.millrace.records.Priority;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmAction;
import dev.millrace.sql.plan.AlarmLabel;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.NotedPlan;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.RowTraits;
import dev.millrace.sql.plan.SinkTarget;
import dev.millrace.sql.plan.StoredPlan;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One checked statement. A {@code text} is the statement as written, without the space and comments around it: a
 * repeated CREATE must match it. A {@code line} counts from 1 in the request, for errors that are found later.
 */
public sealed interface Statement
        permits Statement.CreateStream,
                Statement.CreateQuery,
                Statement.WriteRows,
                Statement.DropQuery,
                Statement.DropStream,
                Statement.AlterStream,
                Statement.Ask,
                Statement.PurgeQuery,
                Statement.DropWithReaders,
                Statement.RepeatQuery,
                Statement.Guarded,
                Statement.HandleAlarm,
                Statement.CreateSink,
                Statement.OrderSink,
                Statement.Ownership,
                Statement.Apply,
                Statement.SetRetention,
                Statement.ReplaceRows,
                Statement.CountedCommit {

    int line();

    /** CREATE STREAM, or CREATE TABLE if the schema has a key. */
    record CreateStream(Name name, int line, String text, Schema schema, long retentionMs, Priority priority)
            implements Statement {}

    /**
     * CREATE [OR REPLACE] QUERY.
     *
     * @param text without any OR REPLACE
     * @param schema the stream's, as the plan reads it
     * @param flavours as in a {@link StoredPlan}, and so is {@code absentInputs}
     * @param backfillMs how long ago it is to start, or 0
     * @param labels only an alarm has any
     */
    record CreateQuery(
            Name name,
            int line,
            String text,
            Name stream,
            Schema schema,
            List<JoinedTable> tables,
            QueryPlan plan,
            List<String> columnNames,
            long retentionMs,
            boolean replaces,
            @Nullable Derived derived,
            @Nullable List<Flavour> flavours,
            List<Integer> absentInputs,
            long backfillMs,
            List<AlarmLabel> labels)
            implements Statement {
        public CreateQuery withOptions(long newBackfillMs, List<AlarmLabel> newLabels) {
            return with(columnNames, derived, newBackfillMs, newLabels);
        }

        /** For one whose subqueries are running already. */
        public CreateQuery withoutSubqueries() {
            return derived == null
                    ? this
                    : with(
                            columnNames,
                            new Derived(derived.derivation, List.of(), derived.ownTime, derived.traits),
                            backfillMs,
                            labels);
        }

        public CreateQuery withColumnNames(List<String> names) {
            return with(names, derived, backfillMs, labels);
        }

        private CreateQuery with(
                List<String> names, @Nullable Derived newDerived, long ms, List<AlarmLabel> newLabels) {
            return new CreateQuery(
                    name,
                    line,
                    text,
                    stream,
                    schema,
                    tables,
                    plan,
                    names,
                    retentionMs,
                    replaces,
                    newDerived,
                    flavours,
                    absentInputs,
                    ms,
                    newLabels);
        }

        public StoredPlan stored() {
            return new StoredPlan(plan, flavours, absentInputs);
        }

        /** A table that has gained no column is noted only if its key passes the test. */
        public NotedPlan noted(Predicate<String> isToNote) {
            return new NotedPlan(
                    stored(),
                    labels,
                    tables.stream()
                            .filter(table -> table.schema().version() > 0
                                    || isToNote.test(table.name().key()))
                            .map(table -> new NotedPlan.AlteredTable(
                                    table.name().key(), table.schema().version()))
                            .distinct()
                            .toList());
        }

        public ResultSchema results() {
            return ResultSchema.of(stored(), columnNames)
                    .with(
                            OwnTime.of(plan, schema, () -> Objects.requireNonNull(derived).ownTime),
                            RowTraits.of(plan, traitsRead()));
        }

        /** Null unless it reads results. */
        public @Nullable RowTraits traitsRead() {
            return derived == null ? null : derived.traits;
        }
    }

    /** How the stream of a query over results is made, and those of its inputs that the statement itself defines. */
    record Derived(Derivation derivation, List<CreateQuery> subqueries, OwnTime ownTime, RowTraits traits) {}

    record JoinedTable(Name name, Schema schema) {}

    /**
     * INSERT, UPSERT, UPDATE or DELETE, as encoded rows of the table.
     *
     * @param kept for an UPDATE, the columns that keep their values
     */
    record WriteRows(Name name, int line, Schema schema, Bytes rows, int[] kept, boolean addsRows)
            implements Statement {}

    /**
     * ALTER TABLE with BEGIN, COMMIT or ROLLBACK REPLACE. A request that has one has nothing else.
     *
     * @param staged the name that the BEGIN gave, or "" in that
     */
    record ReplaceRows(Name name, int line, Step step, String staged) implements Statement {
        /** Stored by position, so new ones go last. */
        public enum Step {
            BEGIN,
            COMMIT,
            ROLLBACK
        }
    }

    /** COMMIT REPLACE with EXPECTING, which says how many rows were acknowledged since the BEGIN. */
    record CountedCommit(ReplaceRows commit, long rows) implements Statement {
        @Override
        public int line() {
            return commit.line();
        }
    }

    record DropQuery(Name name, int line) implements Statement {}

    /** DROP QUERY with CASCADE. */
    record DropWithReaders(Name name, int line) implements Statement {}

    record PurgeQuery(Name name, int line) implements Statement {}

    record DropStream(Name name, int line, boolean cascade) implements Statement {}

    /** ADD COLUMN, to a stream or a table. */
    record AlterStream(Name name, int line, Schema before, Schema after) implements Statement {}

    /** ALTER STREAM with SET. */
    record SetRetention(Name name, int line, long retentionMs) implements Statement {}

    /** IF EXISTS or IF NOT EXISTS. Whoever applies the statement skips it unless the name is as it requires. */
    record Guarded(Guard guard, Statement statement) implements Statement {
        @Override
        public int line() {
            return statement.line();
        }
    }

    /** Queries and alarms share one set of names, and streams and tables another. */
    record Guard(Name name, boolean ofQuery, boolean mustExist) {}

    /** A request that has one of these has nothing else. */
    record Ask(int line, Inquiry inquiry) implements Statement {}

    /**
     * A CREATE, with or without OR REPLACE, of a query that exists, which does not compile any more, as after a new column has made a name ambiguous. It changes nothing
     * if it has that query's text, and is otherwise refused for its fault.
     */
    record RepeatQuery(Name name, int line, String text, String fault) implements Statement {}

    /** ACKNOWLEDGE, SHELVE or CLEAR ALARM. It is valid only for an alarm whose results have this checksum. */
    record HandleAlarm(Name name, int line, String text, int resultsChecksum, AlarmAction action)
            implements Statement {}

    /** It keeps no text, since that has the secret. */
    record CreateSink(Name name, int line, Name query, SinkTarget target, boolean replaces, boolean ifAbsent)
            implements Statement {}

    /** Begins the statements that a {@link dev.millrace.sql.syntax.RuleSet} has come down to. */
    record Apply(int line) implements Statement {}

    /** Stored by position, so new ones go last. */
    sealed interface Ownership extends Statement permits ChangeOwner, ChangeTeam, LimitQueries {}

    record ChangeOwner(Name name, int line, String owner) implements Ownership {}

    record ChangeTeam(String team, int line, String user, boolean joins) implements Ownership {}

    /** A null takes the limit away. */
    record LimitQueries(String owner, int line, @Nullable Integer most) implements Ownership {}

    /** ALTER SINK or DROP SINK. */
    record OrderSink(Name name, int line, Verb verb, boolean ifPresent) implements Statement {
        /** Stored by position, so new ones go last. */
        public enum Verb {
            PAUSE,
            RESUME,
            DROP
        }
    }
}
