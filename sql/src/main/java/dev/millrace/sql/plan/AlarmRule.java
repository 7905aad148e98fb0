package dev.millrace.sql.plan;

import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When an alarm raises and clears. Its expressions are over a <em>reading</em>: a result row of the alarm's source, whose
 * first {@link #keyCount} columns are the key.
 */
public sealed interface AlarmRule
        permits AlarmRule.OnCondition, AlarmRule.OnSilence, AlarmRule.OnRaised, AlarmRule.OnRows, AlarmRule.OnResults {
    int keyCount();

    /** Null for a silence. */
    default @Nullable OnCondition conditions() {
        return this instanceof OnCondition own ? own : null;
    }

    /** The rule without what only {@link OnResults} adds. */
    default AlarmRule plain() {
        return this instanceof OnResults results ? results.conditions() : this;
    }

    /** The measurement time that the timers follow, or null for the time at which the reading is given. */
    @Nullable
    Measured measured();

    /** Names the reading's column that holds the stream's measurement time. */
    record Measured(int column, Watermark watermark) {}

    /** A condition, and how long it must stay TRUE. */
    record Trigger(Expr condition, long holdMs) {}

    /** A reading that meets both triggers counts only towards raising. */
    record OnCondition(int keyCount, @Nullable Measured measured, Trigger raise, Trigger clear, List<Expr> report)
            implements AlarmRule {}

    record OnSilence(
            int keyCount,
            @Nullable Measured measured,
            long holdMs,
            @Nullable Roster roster) implements AlarmRule {}

    /**
     * Conditions on how many keys another alarm has raised. The source reads a {@linkplain Derivation#opensWithRaised stream of that alarm's
     * changes}. Each of its columns after the key is how much a count has changed, and the conditions see their running totals. If the
     * conditions have a measured time, two last columns have the {@code at} of those changes, and whether it is only the watermark's.
     */
    record OnRaised(OnCondition conditions) implements AlarmRule {
        @Override
        public int keyCount() {
            return conditions.keyCount();
        }

        @Override
        public @Nullable Measured measured() {
            return null;
        }
    }

    /**
     * Conditions on results whose rows come {@linkplain Rhythm.Kind#RECORDS at any time}, so that a window without one says nothing. It needs level 9.
     *
     * @param stampColumn the reading's column that has its time, by which each key's rows are sorted. With {@link Rhythm#NO_STAMP}, that is its window's end
     */
    record OnRows(OnCondition conditions, int stampColumn) implements AlarmRule {
        @Override
        public int keyCount() {
            return conditions.keyCount();
        }

        @Override
        public @Nullable Measured measured() {
            return null;
        }
    }

    /**
     * Conditions on windows of results, with what the engine cannot know of the layers under them. It is judged, and keeps its keys, as its
     * conditions alone would. It needs level 10.
     *
     * @param emptyRow null unless the conditions are on each row, and a key that has none can meet one
     * @param watchesFromStart it has no key, an empty window can raise it, and its windows close though no record ever comes
     */
    record OnResults(OnCondition conditions, @Nullable EmptyRow emptyRow, boolean watchesFromStart)
            implements AlarmRule {
        @Override
        public int keyCount() {
            return conditions.keyCount();
        }

        @Override
        public @Nullable Measured measured() {
            return null;
        }
    }

    /**
     * The reading of a key that has no row in a window of results, and which conditions it is a reading for.
     *
     * @param values of the columns after the key. They read nothing but the window's bounds
     */
    record EmptyRow(List<Expr> values, boolean mayRaise, boolean mayClear) {
        public static @Nullable EmptyRow of(QueryPlan plan) {
            return plan instanceof QueryPlan.Alarm alarm && alarm.rule() instanceof OnResults rule
                    ? rule.emptyRow()
                    : null;
        }
    }

    /**
     * The keys to expect, in place of those that were seen: the primary keys of a table's rows that meet a condition.
     *
     * @param table the key of its name
     * @param condition if the alarm's key is in another order than the table's, {@link Operator#KEYED_BY} wraps it with those columns
     */
    record Roster(String table, Expr condition) {
        /** The columns are the table's, one for each part of the alarm's key. */
        public static Roster reordered(String table, Expr condition, List<Expr.Input> columns) {
            List<Expr> operands =
                    Stream.concat(Stream.of(condition), columns.stream()).toList();
            return new Roster(table, new Expr.Call(Operator.KEYED_BY, operands, condition.type()));
        }

        /** What a row must meet. */
        public Expr filter() {
            return condition instanceof Expr.Call call && call.operator() == Operator.KEYED_BY
                    ? call.operands().get(0)
                    : condition;
        }

        /** The table's column for each part of the alarm's key. */
        public int[] keyColumnsIn(Schema schema) {
            return condition instanceof Expr.Call call && call.operator() == Operator.KEYED_BY
                    ? call.operands().stream()
                            .skip(1)
                            .mapToInt(column -> ((Expr.Input) column).index())
                            .toArray()
                    : schema.key().stream().mapToInt(Integer::intValue).toArray();
        }

        public static @Nullable Roster of(QueryPlan plan) {
            return (plan instanceof QueryPlan.Alarm alarm && alarm.rule() instanceof OnSilence silence)
                    ? silence.roster()
                    : null;
        }
    }
}
