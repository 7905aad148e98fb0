package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A checked query, without its names. A <em>record row</em> is the stream's columns and then {@code accepted_at}.
 * Queries that differ only in their names have equal plans.
 */
public sealed interface QueryPlan
        permits QueryPlan.Windowed,
                QueryPlan.Alert,
                QueryPlan.Alarm,
                QueryPlan.Sequence,
                QueryPlan.Latest,
                QueryPlan.Matches {
    /** Over a record row. A query with no WHERE has the literal TRUE. */
    Expr filter();

    /** The result's columns. */
    List<Expr> outputs();

    Doubt doubt();

    /** The types of the columns that subscribers get. */
    default List<ColumnType> resultTypes() {
        return outputs().stream().map(Expr::type).toList();
    }

    /** Whether it gives rows for a window that began before it did, whose values may then be wrong in any way. */
    default boolean givesPartialWindows() {
        return this instanceof Windowed;
    }

    /** The query that is matched, folded and windowed. */
    default QueryPlan source() {
        return this;
    }

    /** A query with no window. Its outputs are over a record row. */
    record Alert(Expr filter, List<Expr> outputs) implements QueryPlan {
        @Override
        public Doubt doubt() {
            return Doubt.IN_PLACE;
        }
    }

    /**
     * Keys and aggregates' arguments are over a record row. {@code having} and the outputs are over a <em>group
     * row</em>: {@code window_start}, {@code window_end}, the keys, then the aggregates. The keys leave out the
     * window's own columns, and the aggregates are distinct.
     */
    record Windowed(
            Expr filter,
            long slideMs,
            long sizeMs,
            Timing timing,
            List<Expr> keys,
            List<Aggregate> aggregates,
            Expr having,
            List<Expr> outputs,
            @Nullable Ranking ranking)
            implements QueryPlan {
        /** In the group row. */
        public static final int FIRST_KEY = 2;

        @Override
        public Doubt doubt() {
            return Doubt.IN_PLACE;
        }

        /** Null unless the expression is just an aggregate's column of the group row. */
        public @Nullable Aggregate aggregateIn(Expr ofGroupRow) {
            int at = ofGroupRow instanceof Expr.Input input ? input.index() - FIRST_KEY - keys.size() : -1;
            return at < 0 ? null : aggregates.get(at);
        }

        /** The different arguments of the aggregates that must keep each distinct value. */
        public List<Expr> keptValues() {
            List<Expr> arguments = new ArrayList<>(0);
            for (Aggregate aggregate : aggregates) {
                if (aggregate.kind().keepsValues() && !arguments.contains(aggregate.argument())) {
                    arguments.add(aggregate.argument());
                }
            }
            return arguments;
        }
    }

    /** A rule over the rows of another query. The filter and outputs are that query's, and only the rule's changes are results. */
    record Alarm(QueryPlan source, AlarmRule rule) implements QueryPlan {
        /** See {@link #givesReasons}. */
        public static final Expr REASON = new Expr.NullLiteral(ColumnType.VARCHAR);

        @Override
        public Expr filter() {
            return source.filter();
        }

        @Override
        public List<Expr> outputs() {
            return source.outputs();
        }

        @Override
        public Doubt doubt() {
            return rule instanceof AlarmRule.OnRaised ? Doubt.OF_COUNTS : Doubt.OF_STATE;
        }

        /**
         * Whether its rows end with the reason for a change that a table made. Those of release 0.1.0 do not, and a plan's form is
         * fixed, so this is told by a last output that the rule does not read.
         */
        public boolean givesReasons() {
            return outputs().size() > rule.keyCount()
                    && outputs().get(outputs().size() - 1).equals(REASON);
        }

        /** Those that it follows. An alarm from before release 0.3.0 follows none, and a later one says so with a second reason. */
        public List<JoinedKey> joinedKeys() {
            if (followsJoinDemands()) {
                return new JoinDemands(this).joinedKeys();
            }
            return reasonCount() > 1 ? JoinedKey.of(this) : List.of();
        }

        /** One that does says so with a third reason. */
        boolean followsJoinDemands() {
            return reasonCount() > 2;
        }

        /** And one that follows {@link PinnedProbes} too, with a fourth. */
        boolean followsPinnedProbes() {
            return reasonCount() > 3;
        }

        /** A NULL that the rule reads is never an output, so only the planner's marks are counted. */
        private int reasonCount() {
            return Collections.frequency(
                    outputs().subList(rule.keyCount(), outputs().size()), REASON);
        }

        /**
         * Whether its source gives each row of a window of results, so that a key may have several. Before release 0.4.0, such an alarm's
         * conditions were planned into aggregates, and could not be changed.
         */
        public boolean judgesRows() {
            return source instanceof Windowed windows && windows.keys().size() > rule.keyCount();
        }

        /** Whether the other differs only in its conditions, holds and reported expressions, so that it can go on with these keys. */
        public boolean hasSameRowsAs(Alarm other) {
            return source.equals(other.source)
                    && rule.plain().getClass().equals(other.rule.plain().getClass())
                    && rule.keyCount() == other.rule.keyCount()
                    && Objects.equals(rule.measured(), other.rule.measured())
                    && Objects.equals(AlarmRule.Roster.of(this), AlarmRule.Roster.of(other))
                    && resultTypes().equals(other.resultTypes());
        }

        /** The key, whether it was raised or cleared, when, since when, what the rule reports, and perhaps a reason. */
        @Override
        public List<ColumnType> resultTypes() {
            List<ColumnType> types = new ArrayList<>(source.resultTypes().subList(0, rule.keyCount()));
            types.addAll(List.of(ColumnType.VARCHAR, ColumnType.TIMESTAMP, ColumnType.TIMESTAMP));
            AlarmRule.OnCondition conditions = rule.conditions();
            if (conditions != null) {
                conditions.report().forEach(reported -> types.add(reported.type()));
            }
            if (givesReasons()) {
                types.add(REASON.type());
            }
            return types;
        }
    }

    /**
     * Takes each key's records in order of measured time, and gives them again with some columns added. Only a subquery is one.
     *
     * @param source its rows are in order of time. Each has the key, the stamp, any other values, and how many records were just so
     */
    record Sequence(Windowed source, int keyCount, Addition addition) implements QueryPlan {
        public sealed interface Addition permits Lags, Sessions, Lookbacks, Steps, WarySteps, CheckedSteps {
            Doubt doubt();
        }

        /** Adds some of the values of the key's previous record. Only release 0.2.0 planned it. */
        public record Lags(List<Lag> lags) implements Addition {
            @Override
            public Doubt doubt() {
                return Doubt.OF_STEPS;
            }
        }

        /** With {@code skipsNull}, the last value that was not NULL. */
        public record Lag(int column, boolean skipsNull) {}

        /** Holds a key's records until it has had none for so long, and adds the start and the end of their session. */
        public record Sessions(long gapMs) implements Addition {
            @Override
            public Doubt doubt() {
                return Doubt.ofSessions(gapMs);
            }
        }

        /**
         * Adds a value for each lookback.
         *
         * @param isSummed its reader aggregates them, so a missing one leaves a result short, and not NULL
         * @param joinsLate there were records before it started. The sequencer sets it
         */
        public record Lookbacks(List<Lookback> all, boolean isSummed, boolean readsResults, boolean joinsLate)
                implements Addition {

            @Override
            public Doubt doubt() {
                return Doubt.OF_STEPS;
            }

            Lookbacks joiningLate() {
                return new Lookbacks(all, isSummed, readsResults, true);
            }
        }

        public record Lookback(int column, Look look) {}

        /**
         * Adds the step of each register, and then the lookbacks' values. A <em>test</em> is some columns that must all be TRUE.
         *
         * @param passes the test of the records that are given, and that the lookbacks see. Registers see the others too
         * @param meters the sets of the key's columns, short of all, that may name a meter by themselves
         * @param usualSlideMs 0, unless it reads results that may leave a meter out for a while. It is then the slide of their windows
         */
        public record Steps(
                List<Register> registers,
                Lookbacks lookbacks,
                List<Integer> passes,
                List<List<Integer>> meters,
                long usualSlideMs)
                implements Addition {
            @Override
            public Doubt doubt() {
                return Doubt.OF_STEPS;
            }

            Steps joiningLate() {
                return new Steps(registers, lookbacks.joiningLate(), passes, meters, usualSlideMs);
            }
        }

        /**
         * The same, as planned from data format 5. It doubts more of a counter's early steps, and those over readings that a table made NULL.
         *
         * @param bare for each register, the column that has its counter without what tables give, or -1 if they give nothing
         */
        public record WarySteps(Steps steps, List<Integer> bare) implements Addition {

            @Override
            public Doubt doubt() {
                return steps.doubt();
            }

            WarySteps joiningLate() {
                return new WarySteps(steps.joiningLate(), bare);
            }
        }

        /**
         * The same, as planned from data format 7. It marks each step that is not plainly use.
         *
         * <p>On a stream, its windows are {@link Timing#trailing}. A reading at a window's last instant then gives two rows: its steps in
         * that window, whatever {@code passes} says, and the record in the next. {@link RecordRows} tells them apart.
         *
         * @param atReadings for each register, its {@code counts} as judged at a reading's own stamp, and not at the instant before it
         */
        public record CheckedSteps(WarySteps wary, List<List<Integer>> atReadings) implements Addition {
            @Override
            public Doubt doubt() {
                return wary.doubt();
            }
        }

        /**
         * The counter of one INCREASE. Its step is NULL where there is none, and negated where it may be a lifetime's total.
         *
         * @param isOwn the test of the readings that it steps through. The others may or may not be of the same counter
         * @param counts the test of the readings whose steps are given
         */
        public record Register(int column, List<Integer> isOwn, List<Integer> counts) {
            /** Stands for a step that cannot be known. It is below any other. */
            public static final long UNKNOWN_INTEGER = Long.MIN_VALUE;

            public static final double UNKNOWN_DOUBLE = -Double.MAX_VALUE;

            /** A first step under this is most likely a new meter's. */
            public static final double SMALL_STEP = 1000;
        }

        /** Stored by position, so new ones go last. Each gives NULL for a key's first record. */
        public enum Look {
            /** The value in the key's previous record. */
            PREVIOUS,
            /** Its last value that was not NULL. */
            KNOWN,
            /**
             * What a counter's step to this reading is measured from. It is above the reading if the step cannot be known. Only plans of
             * data format 3 have it.
             */
            BASE
        }

        @Override
        public Doubt doubt() {
            return addition.doubt();
        }

        /** Whether it marks each step of a counter that is not plainly use. */
        public boolean checksSteps() {
            return addition instanceof CheckedSteps;
        }

        /** False only if it is known that no record came before it. */
        public boolean mayJoinLate() {
            return equals(joiningLate());
        }

        /** The same, on a stream that has had records. */
        public Sequence joiningLate() {
            if (addition instanceof CheckedSteps checked) {
                return new Sequence(source, keyCount, new CheckedSteps(checked.wary.joiningLate(), checked.atReadings));
            } else if (addition instanceof WarySteps wary) {
                return new Sequence(source, keyCount, wary.joiningLate());
            } else if (addition instanceof Steps steps) {
                return new Sequence(source, keyCount, steps.joiningLate());
            }
            return addition instanceof Lookbacks early ? new Sequence(source, keyCount, early.joiningLate()) : this;
        }

        @Override
        public Expr filter() {
            return source.filter();
        }

        @Override
        public List<Expr> outputs() {
            return source.outputs();
        }

        @Override
        public List<ColumnType> resultTypes() {
            List<ColumnType> read = source.resultTypes();
            return Stream.concat(read.stream().limit(read.size() - 1L), typesOf(columnsAdded(), read))
                    .toList();
        }

        /** Whether it gives only some of its source's rows. */
        boolean leavesRecordsOut() {
            return columnsAdded() instanceof WarySteps wary && !wary.steps.passes.isEmpty();
        }

        /** The source's column whose values this one of its results has, or -1 if they are computed. */
        int originOf(int column) {
            int added = column - (outputs().size() - 1);
            if (added < 0) {
                return column;
            }
            Addition last = columnsAdded() instanceof WarySteps wary ? wary.steps.lookbacks : addition;
            int lookback = added - (columnsAdded() instanceof WarySteps wary ? wary.steps.registers.size() : 0);
            return last instanceof Lookbacks earlier && lookback >= 0 ? earlier.all.get(lookback).column : -1;
        }

        private Addition columnsAdded() {
            return addition instanceof CheckedSteps checked ? checked.wary : addition;
        }

        private static Stream<ColumnType> typesOf(Addition added, List<ColumnType> read) {
            if (added instanceof Lags previous) {
                return previous.lags.stream().map(lag -> read.get(lag.column));
            } else if (added instanceof Lookbacks earlier) {
                return earlier.all.stream().map(lookback -> read.get(lookback.column));
            } else if (added instanceof Steps steps) {
                return Stream.concat(
                        steps.registers.stream().map(register -> read.get(register.column)),
                        typesOf(steps.lookbacks, read));
            } else if (added instanceof WarySteps wary) {
                return typesOf(wary.steps, read);
            }
            return Stream.of(ColumnType.TIMESTAMP, ColumnType.TIMESTAMP);
        }
    }

    /**
     * Keeps one row for each key, which can be looked up. It gives no results.
     *
     * @param source each of its rows has the key, a time and any other values. A row replaces its key's unless its time is less
     * @param columns the positions in those rows of what is kept
     */
    record Latest(Alert source, int keyCount, List<Integer> columns) implements QueryPlan {
        public static final String GIVES_NO_RESULTS =
                "a query with DISTINCT ON gives no results to follow; look its rows up with SELECT";

        @Override
        public Doubt doubt() {
            return Doubt.OF_STATE;
        }

        @Override
        public Expr filter() {
            return source.filter();
        }

        @Override
        public List<Expr> outputs() {
            return source.outputs();
        }

        @Override
        public List<ColumnType> resultTypes() {
            return columns.stream().map(source.resultTypes()::get).toList();
        }
    }

    /**
     * A MATCH_RECOGNIZE. Each match is a row of the window in which it was decided.
     *
     * @param source its one aggregate is {@link Aggregate.Kind#ROWS}. Its keys are the pattern's key, the time, any other values, and what orders
     *     rows with equal times
     * @param condition over the pattern row of a whole match, as the columns are. Only the matches that meet it are given
     */
    record Matches(Windowed source, int keyCount, RowPattern pattern, Expr condition, List<Expr> columns)
            implements QueryPlan {
        @Override
        public Expr filter() {
            return source.filter();
        }

        @Override
        public List<Expr> outputs() {
            return columns;
        }

        @Override
        public Doubt doubt() {
            return Doubt.ofPattern(pattern.withinMs());
        }

        /** Those of the pattern row before its lags. */
        public List<ColumnType> recordTypes() {
            return source.keys().stream()
                    .limit(source.keys().size() - 1L)
                    .map(Expr::type)
                    .toList();
        }
    }
}
