package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.StoredPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether a new definition can go on from a running query. It is safe on any thread, so APPLY can ask before the sequencer does.
 *
 * @param stream that the new one reads
 */
public record Replacement(QueryInfo running, Definition.OfQuery create, StreamInfo stream) {
    /** The keys of the queries whose results an INCREASE rests on, through any number of layers. */
    public static Set<String> underCounters(ClusterView view) {
        Set<String> keys = new HashSet<>();
        List<DerivedStream> fromTheTop = new ArrayList<>(view.derived().all());
        Collections.reverse(fromTheTop);
        for (DerivedStream results : fromTheTop) {
            if (view.catalog()
                    .queriesOn(results.streamId())
                    .anyMatch(reader -> keys.contains(reader.name().key())
                            || (reader.name().isInternal()
                                    && reader.registration().wholePlan() instanceof QueryPlan.Sequence sequence
                                    && sequence.checksSteps()))) {
                results.plan().inputs().forEach(input -> keys.add(input.query().key()));
            }
        }
        return keys;
    }

    /** Every obstacle that the sequencer would find at this time. */
    public boolean isPossible(boolean isRead, boolean isUnderCounter, boolean lengthens, long time) {
        if (obstacleToState(true, lengthens) != null) {
            return false;
        }
        WindowClock clock = create.onMeasuredTime()
                ? WindowClock.of(
                        stream.id(), Objects.requireNonNull(stream.schema().watermark()))
                : new WindowClock.Behind(0);
        return isOfAlarm()
                || (Succession.obstacle(running, clock, WindowGrid.of(heir().plan()), time) == null
                        && (!isRead || obstacleToReaders(() -> isUnderCounter) == null));
    }

    boolean isOfAlarm() {
        return running.registration().isAlarm() || heir().isAlarm();
    }

    /** Why what an alarm, a pattern or DISTINCT ON keeps for each key could not be kept, if so. */
    @Nullable
    String obstacleToState(boolean checksAddedColumns, boolean lengthens) {
        RegisteredQuery registered = running.registration();
        if (registered.keepsLatestRows() || heir().keepsLatestRows()) {
            return "a query with DISTINCT ON cannot replace or be replaced; to start afresh, use DROP and CREATE";
        } else if (registered.findsPatterns() || heir().findsPatterns()) {
            return "a query with MATCH_RECOGNIZE cannot replace or be replaced, since matches under way would be lost; to start afresh, use DROP and CREATE";
        } else if (!isOfAlarm()) {
            return null;
        } else if (checksAddedColumns && registered.streamId() == stream.id() && namesOtherColumns()) {
            return "an alarm that reads accepted_at cannot be replaced once its stream has gained a column; use DROP and CREATE";
        } else if (keepsAlarmsRows() && running.retentionMs() == create.retentionMs()) {
            return null;
        } else if (keepsAlarmsRows() && lengthens) {
            return running.retentionMs() < create.retentionMs()
                    ? null
                    : "a replacement cannot shorten an alarm's retention of " + running.retentionMs()
                            + " ms; keep it, or to start afresh, use DROP and CREATE";
        }
        if (registered.wholePlan() instanceof QueryPlan.Alarm before
                && before.rule() instanceof AlarmRule.OnRaised counts
                && heir().wholePlan() instanceof QueryPlan.Alarm after
                && after.rule() instanceof AlarmRule.OnRaised newCounts
                && counts.conditions().measured() == null
                && newCounts.conditions().measured() != null) {
            return "this alarm counts by arrival; add TIMED BY accepted_at to keep that, or use DROP and CREATE to count by measured time";
        }
        return "an alarm can be replaced only by one that differs in its conditions and FOR times, and reads and gives the"
                + " same columns"
                + (stream.schema().isDerived() ? ", and one on rows of results only if 0.4.0 or later created it" : "")
                + "; to start afresh, use DROP and CREATE";
    }

    /** What it changes of all that the query's readers were planned on, if anything. */
    @Nullable
    String obstacleToReaders(BooleanSupplier isUnderCounter) {
        return obstacleToReaders(running, heir().storedPlan(), create.columnNames(), stream, isUnderCounter);
    }

    static @Nullable String obstacleToReaders(
            QueryInfo running,
            StoredPlan plan,
            List<String> columnNames,
            StreamInfo stream,
            BooleanSupplier isUnderCounter) {
        ResultSchema before = ResultSchema.of(running.registration().storedPlan(), running.columnNames());
        ResultSchema after = ResultSchema.of(plan, columnNames);
        Function<QueryPlan, OwnTime> timeOf =
                each -> OwnTime.of(each, stream.schema(), () -> OwnTime.OF_SORTED_RECORDS);
        if (running.registration().streamId() != stream.id()) {
            return "what it reads";
        } else if (!before.cadence().equals(after.cadence())
                || timeOf.apply(running.registration().wholePlan()) != timeOf.apply(plan.plan())) {
            return "its windows";
        } else if (before.checksum() != after.checksum()) {
            return "its columns";
        }
        return !before.absentColumns().containsAll(after.absentColumns()) && isUnderCounter.getAsBoolean()
                ? "whether an INCREASE above it may miss readings"
                : null;
    }

    public boolean changesAnAlarmsRetention() {
        return running.retentionMs() != create.retentionMs()
                && running.registration().isAlarm()
                && heir().isAlarm();
    }

    private boolean keepsAlarmsRows() {
        RegisteredQuery registered = running.registration();
        return registered.wholePlan() instanceof QueryPlan.Alarm before
                && heir().wholePlan() instanceof QueryPlan.Alarm after
                && before.hasSameRowsAs(after)
                && registered.storedPlan().hasFlavoursOf(StoredPlan.decode(create.encodedPlan()))
                && registered.streamId() == stream.id()
                && running.columnNames().equals(create.columnNames());
    }

    private RegisteredQuery heir() {
        return running.registration().withPlan(create.encodedPlan());
    }

    /** A column that has been added since has the number that {@code accepted_at} has in the alarm's plan. */
    private boolean namesOtherColumns() {
        RegisteredQuery alarm = running.registration();
        int width = stream.schema().widthAt(alarm.schemaVersion());
        QueryPlan source = alarm.plan();
        return alarm.schemaVersion() != stream.schema().version()
                && Stream.concat(Stream.of(source.filter()), FoldShape.of(source).expressions().stream())
                        .anyMatch(expr -> Exprs.hasLeaf(
                                expr, leaf -> leaf instanceof Expr.Input input && input.index() >= width));
    }
}
