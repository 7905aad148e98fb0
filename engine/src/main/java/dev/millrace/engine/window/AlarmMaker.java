package dev.millrace.engine.window;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.alarm.CountAlarm;
import dev.millrace.engine.alarm.Doubts;
import dev.millrace.engine.alarm.Handling;
import dev.millrace.engine.alarm.HoldClock;
import dev.millrace.engine.alarm.JoinedLimits;
import dev.millrace.engine.alarm.Judge;
import dev.millrace.engine.alarm.KeyFilter;
import dev.millrace.engine.alarm.KeyFormat;
import dev.millrace.engine.alarm.KeyReviews;
import dev.millrace.engine.alarm.MeasuredCountAlarm;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.engine.alarm.RecordAlarm;
import dev.millrace.engine.alarm.RowAlarm;
import dev.millrace.engine.alarm.SilenceAlarm;
import dev.millrace.engine.alarm.Surroundings;
import dev.millrace.engine.alarm.WatermarkMoves;
import dev.millrace.engine.alarm.WindowAlarm;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.sequence.Lags;
import dev.millrace.engine.sequence.LatestRows;
import dev.millrace.engine.sequence.Lookbacks;
import dev.millrace.engine.sequence.Sessions;
import dev.millrace.engine.sequence.Steps;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.JoinedValues;
import dev.millrace.sql.plan.KeyCondition;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Makes the alarms of one shard, which share their working memory. */
public final class AlarmMaker {
    private record Shape(List<ColumnType> types, int keyCount) {}

    private final Map<Shape, Readings> readingsByShape = new HashMap<>();
    private final Judge judge;
    private final Surroundings log;

    /** The alarms spend from the effort, and are broken off once it is spent. */
    public AlarmMaker(Surroundings log, Effort effort) {
        judge = new Judge(effort);
        this.log = log;
    }

    /** The block in which the alarm takes its readings. */
    public Readings readingsFor(QueryPlan.Alarm plan) {
        return readingsFor(plan.source(), plan.rule().keyCount());
    }

    public Readings readingsFor(QueryPlan source, int keyCount) {
        return readingsByShape.computeIfAbsent(
                new Shape(source.resultTypes(), keyCount),
                shape -> new Readings(shape.types(), shape.keyCount(), judge.effort));
    }

    public Alarm make(QueryPlan.Sequence plan, RegisteredQuery query) {
        KeyFormat keys = readingsFor(plan.source(), plan.keyCount()).keys;
        Doubts doubts = doubtsOf(query, plan, plan.mayJoinLate());
        if (plan.addition() instanceof QueryPlan.Sequence.Lookbacks lookbacks) {
            return new Lookbacks(plan, lookbacks, keys, doubts);
        } else if (plan.addition() instanceof QueryPlan.Sequence.Steps steps) {
            return new Steps(plan, steps, null, keys, doubts);
        } else if (plan.addition() instanceof QueryPlan.Sequence.CheckedSteps checked) {
            QueryPlan.Sequence.WarySteps wary = checked.wary();
            return new Steps(plan, wary.steps(), wary.bare(), keys, doubts);
        } else if (plan.addition() instanceof QueryPlan.Sequence.WarySteps wary) {
            return new Steps(plan, wary.steps(), wary.bare(), keys, doubts);
        }
        return plan.addition() instanceof QueryPlan.Sequence.Sessions sessions
                ? new Sessions(plan, sessions.gapMs(), keys, doubts)
                : new Lags(plan, (QueryPlan.Sequence.Lags) plan.addition(), keys, doubts);
    }

    public Alarm make(QueryPlan.Latest plan) {
        return new LatestRows(plan, readingsFor(plan.source(), plan.keyCount()).keys, log);
    }

    /** Null if no table can shut one of the alarm's keys out. */
    public @Nullable KeyFilter filterFor(QueryPlan.Alarm plan) {
        return KeyCondition.of(plan) == null && plan.joinedKeys().isEmpty()
                ? null
                : new KeyFilter(plan, readingsFor(plan).keys, judge);
    }

    /** Null unless the alarm keeps readings that have values from tables. */
    public @Nullable JoinedLimits limitsFor(QueryPlan.Alarm plan) {
        JoinedValues values = JoinedValues.of(plan);
        return values == null ? null : new JoinedLimits(values, readingsFor(plan), judge, log.rules());
    }

    /** {@code holdsRowsUpAt} tells whether the cluster may have held up the records of the result that ends then. */
    public Alarm make(
            QueryPlan.Alarm plan,
            RegisteredQuery query,
            @Nullable KeyFilter filter,
            @Nullable JoinedLimits limits,
            WatermarkMoves moves,
            LongPredicate holdsRowsUpAt) {
        if (plan.rule() instanceof AlarmRule.OnRaised counts) {
            AlarmRule.OnCondition rule = counts.conditions();
            return rule.measured() == null
                    ? new CountAlarm(rule, readingsFor(plan), judge, doubtsOf(query, plan, false))
                    : new MeasuredCountAlarm(rule, readingsFor(plan), judge, doubtsOf(query, plan, false));
        } else if (plan.rule() instanceof AlarmRule.OnRows) {
            return new RowAlarm(plan, query, readingsFor(plan), judge, filter, limits, log);
        } else if (plan.source() instanceof QueryPlan.Windowed) {
            return new WindowAlarm(plan, query, readingsFor(plan), judge, filter, log);
        }
        KeyFormat keys = readingsFor(plan).keys;
        Changes changes = new Changes(keys, plan.givesReasons());
        HoldClock clock = HoldClock.of(plan.rule().measured(), log, moves, query.startsAt());
        KeyReviews reviews = filter == null ? null : new KeyReviews(filter, log.rules(), query.startsAt());
        return plan.rule() instanceof AlarmRule.OnSilence silence
                ? new SilenceAlarm(silence, keys, changes, judge, clock, reviews, query.startsAt())
                : new RecordAlarm(
                        (AlarmRule.OnCondition) plan.rule(),
                        changes,
                        judge,
                        clock,
                        reviews,
                        limits,
                        log.rules(),
                        holdsRowsUpAt);
    }

    /** {@code joinsLate} tells whether its stream may have had records before it */
    public Doubts doubtsOf(RegisteredQuery query, QueryPlan plan, boolean joinsLate) {
        Watermark watermark = Timing.of(plan).watermark();
        boolean readsResults = watermark != null && watermark.isDerived();
        return new Doubts(
                log.marksOf(query),
                readsResults || joinsLate ? query.completeFrom() : 0,
                query.completeFrom(),
                () -> log.missed().doubtedBefore(query.id()),
                readsResults,
                log.rules());
    }

    public Handling handlingFor(QueryPlan.Alarm plan) {
        return new Handling(readingsFor(plan).keys, plan.resultTypes().size(), judge);
    }

    /** How often the arithmetic of conditions and reports gave NULL since the last call. */
    public long takeFaults() {
        return judge.takeFaults();
    }

    /** Follows work that was broken off. */
    public void tidy() {
        judge.tidy();
    }
}
