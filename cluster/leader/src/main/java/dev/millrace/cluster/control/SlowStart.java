package dev.millrace.cluster.control;

import dev.millrace.cluster.placement.Evidence;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Engine;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.Watermark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Only until level 10, whose steps are divisible. It bounds the rows of a second until {@link BacklogPace} has measured live data. Where the watermark follows the data, a second's rows are one
 * step, however much history they span, and a query that cannot be split by key is stopped if it has no room for that. The bound is the most of:
 *
 * <ul>
 *   <li>the rows that fit at the most that a row is taken to cost;
 *   <li>twice the rows of a recent second of the data, which the query would have to hold if they came live;
 *   <li>several times the rows of a second that such queries have worked through without being split off, which shows that they are cheap.
 * </ul>
 */
final class SlowStart {
    private static final long SECOND = 1000;

    /** A founding shard sheds a query whose step adds a twentieth of what would stop it, or somewhat more if the shard is large. */
    private static final int CHEAP_SECONDS = 8;

    private static final int KEPT_SECONDS = 8;

    /** It takes so long to see what is usual for a stream, as a new leader must. */
    private static final long LEARNING_MS = 3000;

    /** For one stream in one tick. */
    private static final int MOST_PLANS_READ = 512;

    /** A second of the log in which rows came, and how far the data moved in it. */
    private record Sample(long from, long rows, long dataMs) {}

    private static final class Ramp {
        final Deque<Sample> samples = new ArrayDeque<>();

        /** Those on measured time that cannot be split, in order of id. */
        final List<QueryInfo> queries = new ArrayList<>();

        long readThroughId = -1;
        long readVersion = -1;
        long learnsUntil;

        /** When it last offered more than was allowed, or may have under an earlier leader. */
        long pressedAt;

        /** The start of the present second, and the stream's next offset and newest stamp then. */
        long from;

        long offset;
        long reach;

        /** In that second, refused or not. */
        long offeredRows;
    }

    private final ClusterView view;
    private final Evidence evidence;
    private final IntToLongFunction reachOfData;
    private final IntPredicate isMeasured;

    /** By stream. It is iterated only to remove. */
    private final Map<Integer, Ramp> ramps = new HashMap<>();

    private long leadsSince;

    /** @param isMeasured whether a stream has a bound from its queries' reports */
    SlowStart(ClusterView view, Evidence evidence, IntToLongFunction reachOfData, IntPredicate isMeasured) {
        this.view = view;
        this.evidence = evidence;
        this.reachOfData = reachOfData;
        this.isMeasured = isMeasured;
    }

    void forget() {
        ramps.clear();
        leadsSince = 0;
    }

    void review() {
        ramps.keySet().removeIf(streamId -> !view.catalog().isLive(streamId));
    }

    /** For each proposal, with what it holds. */
    void pace(Collection<Envelope> due, long time, Consumer<Decision> decide) {
        leadsSince = leadsSince == 0 ? time : leadsSince;
        Map<Integer, Long> offered = new TreeMap<>();
        for (Envelope envelope : due) {
            if (envelope.submission() instanceof Submission.StampedBatch stamped
                    && followsData(stamped.synced().batch().streamId())) {
                Submission.DurableBatch batch = stamped.synced().batch();
                batch.requests()
                        .forEach(request -> offered.merge(batch.streamId(), (long) request.rowCount(), Long::sum));
            }
        }
        offered.forEach((streamId, rows) -> {
            Ramp ramp = ramps.computeIfAbsent(streamId, this::newRamp);
            count(streamId, ramp, rows, time);
            readQueries(streamId, ramp);
            // A replay that is held back may keep to the clock's pace, and be measured as if it were live.
            boolean isLeftToReports = isMeasured.test(streamId) && time - ramp.pressedAt > LEARNING_MS;
            if (!ramp.queries.isEmpty() && !mayBeUsual(streamId, ramp, time) && !isLeftToReports) {
                long allowed = Math.max(fittingRows(ramp.queries.get(0)), liveRows(ramp));
                if (ramp.offeredRows > allowed) {
                    ramp.pressedAt = time;
                    decide.accept(new Decision.RowsAllowed(streamId, ramp.offset + Math.max(allowed, cheapRows(ramp))));
                }
            }
        });
    }

    /** Until it knows the stream's usual rows it takes any number, unless they run through the data's time as only history does. */
    private boolean mayBeUsual(int streamId, Ramp ramp, long time) {
        return time < ramp.learnsUntil
                && reachOfData.applyAsLong(streamId) - ramp.reach < BacklogPace.USUAL_SECONDS_IN_BURST * SECOND;
    }

    private boolean followsData(int streamId) {
        StreamInfo stream = view.catalog().isLive(streamId) ? view.catalog().stream(streamId) : null;
        Watermark rule = stream == null || stream.schema().isDerived()
                ? null
                : stream.schema().watermark();
        return rule != null
                && rule.followsData()
                && view.follows(Level9.STREAMS_START_SLOWLY)
                && !view.follows(Level10.STEPS_ARE_DIVISIBLE);
    }

    private Ramp newRamp(int streamId) {
        Ramp ramp = new Ramp();
        ramp.pressedAt = leadsSince;
        if (view.nextOffset(streamId) > 0) {
            ramp.learnsUntil = Math.max(leadsSince, view.rulesChangedAt(Level9.STREAMS_START_SLOWLY)) + LEARNING_MS;
        }
        return ramp;
    }

    private void count(int streamId, Ramp ramp, long rows, long time) {
        if (time - ramp.from >= SECOND) {
            long offset = view.nextOffset(streamId);
            long reach = reachOfData.applyAsLong(streamId);
            if (ramp.from > 0 && offset > ramp.offset) {
                ramp.samples.add(new Sample(ramp.from, offset - ramp.offset, reach - ramp.reach));
            }
            if (ramp.samples.size() > KEPT_SECONDS) {
                ramp.samples.remove();
            }
            ramp.from = time - time % SECOND;
            ramp.offset = offset;
            ramp.reach = reach;
            ramp.offeredRows = 0;
        }
        ramp.offeredRows += rows;
    }

    private void readQueries(int streamId, Ramp ramp) {
        if (ramp.readVersion == view.catalog().queryVersion()) {
            return;
        }
        List<QueryInfo> unread = view.catalog()
                .queriesOn(streamId)
                .filter(query -> query.id() > ramp.readThroughId)
                .limit(MOST_PLANS_READ)
                .toList();
        for (QueryInfo query : unread) {
            ramp.readThroughId = query.id();
            if (WatermarkWaits.holdUp(query)
                    && !Engine.splitsByKey(query.registration().wholePlan())) {
                ramp.queries.add(query);
            }
        }
        ramp.queries.removeIf(query -> !isRunning(view.catalog().query(query.id())));
        ramp.readVersion = unread.size() < MOST_PLANS_READ ? view.catalog().queryVersion() : -1;
    }

    private boolean isRunning(@Nullable QueryInfo query) {
        return query != null && !query.isDropped() && view.catalog().stop(query.id()) == null;
    }

    /** With no report on the nodes' memory, any number. */
    private long fittingRows(QueryInfo query) {
        long rows = Long.MAX_VALUE;
        for (Member member : view.replicaMembers(query.shard().partition())) {
            NodeReport.ShardProgress progress = evidence.progressOf(member, query.shard());
            if (progress != null) {
                long stateLimit = progress.usage().roomBytes()
                        + evidence.accountsOf(member).stateBesideWindows();
                rows = Math.min(rows, BacklogPace.rowsAssumedToFit(MemoryAccount.oversizedStateBytes(stateLimit)));
            }
        }
        return rows;
    }

    private static long liveRows(Ramp ramp) {
        return ramp.samples.stream()
                .mapToLong(sample ->
                        BacklogPace.USUAL_SECONDS_IN_BURST * sample.rows * SECOND / Math.max(SECOND, sample.dataMs))
                .reduce(0, Math::max);
    }

    private long cheapRows(Ramp ramp) {
        if (ramp.queries.stream().anyMatch(this::isSplitOff)) {
            return 0;
        }
        long since = ramp.queries.get(ramp.queries.size() - 1).registration().startsAt();
        long through = ramp.queries.stream()
                .map(QueryInfo::shard)
                .distinct()
                .mapToLong(this::workedThrough)
                .reduce(Long.MAX_VALUE, Math::min);
        return ramp.samples.stream()
                .filter(sample -> sample.from >= since && sample.from + SECOND <= through)
                .mapToLong(sample -> CHEAP_SECONDS * sample.rows)
                .reduce(0, Math::max);
    }

    private boolean isSplitOff(QueryInfo query) {
        return query.shard().isForked() || view.shardMap().departure(query.shard(), query.id()) != null;
    }

    private long workedThrough(ShardId shard) {
        return evidence.standings(shard, view).stream()
                .mapToLong(progress -> progress.usage().through())
                .reduce(0, Math::max);
    }
}
