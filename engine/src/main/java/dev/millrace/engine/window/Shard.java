package dev.millrace.engine.window;

import dev.millrace.engine.FoldCost;
import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.alarm.CloseTimes;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.time.Delays;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Gaps;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.Invariants;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmAction;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The window operator, for rows that come in order of time. Its methods keep the contracts of {@link WindowShard}. */
public final class Shard {
    private final Lane lane;
    private final KeyRange keys;
    private final Room room;
    private final Results results;
    private final WindowWriter writer;
    private final Schedule schedule = new Schedule();
    private final Interner<WindowGrid, WindowGrid> grids = new Interner<>();
    private final Long2ObjectOpenHashMap<StandingQuery> queries = new Long2ObjectOpenHashMap<>();
    private final Map<FoldIdentity, FoldState> folds = new LinkedHashMap<>();
    private final PriorityQueue<StandingQuery> ending =
            new PriorityQueue<>(Comparator.comparingLong(query -> query.endsAt));

    /** The folds that have more to do at the end of this epoch. */
    private final Set<FoldState> unsettled = new LinkedHashSet<>();

    /** Those of the queries that have been freed since the last checkpoint. */
    private final List<QueryStop> endedStops = new ArrayList<>();

    /** Every window that ends at or before this has been closed. */
    private long closedThrough = Long.MIN_VALUE;

    /** Whether a partial has come since the last advance. */
    private boolean merging;

    /** Made for the first alarm on records. */
    private @Nullable QuietAlarms quietAlarms;

    private LongConsumer beforeClosing = end -> {};
    private Consumer<PartialEntry> lateEntries = entry -> {};
    private long mergedEpochEnd;
    private long preparedFor;

    public Shard(Lane lane, ShardScope scope) {
        this.lane = lane;
        keys = scope.keys();
        room = scope.room();
        writer = new WindowWriter(room);
        results = new Results(scope.limits(), room);
    }

    public void changeRulesAt(Edition edition, long time) {
        results.rules.setTime(edition, time);
        results.alarms.resetTimers();
    }

    /** For the owner of a shard on measured time to set. */
    public CloseTimes closeTimes() {
        return results.closeTimes;
    }

    public List<Long> holdingBack() {
        return results.alarms.holdingBack();
    }

    public void add(RegisteredQuery registered, QueryPlan whole) {
        QueryPlan plan = whole.source();
        FoldShape shape = FoldShape.of(plan);
        Projection projection =
                plan instanceof QueryPlan.Windowed windowed ? writer.projectionOf(windowed, shape) : null;
        FoldState fold = folds.computeIfAbsent(
                new FoldIdentity(registered, plan, shape),
                identity -> projection == null
                        ? new AlertState(identity)
                        : new PaneState(identity, projection.foldRows(), writer, results.limits));
        StandingQuery query =
                new StandingQuery(registered, grids.share(WindowGrid.of(plan), Function.identity()), fold, projection);
        Invariants.check(queries.put(query.id, query) == null, "a query is added once");
        unwatch(fold);
        fold.queries.add(query);
        if (whole instanceof QueryPlan.Alarm alarm) {
            results.alarms.add(query, registered, alarm);
            quietAlarms = quietAlarms == null && projection == null ? new QuietAlarms() : quietAlarms;
        } else if (whole instanceof QueryPlan.Sequence sequence) {
            results.alarms.add(query, registered, sequence);
        } else if (whole instanceof QueryPlan.Latest latest) {
            results.alarms.add(query, registered, latest);
        }
        watch(fold);
    }

    public void end(long queryId, long endsAt) {
        StandingQuery query = queries.get(queryId);
        if (query != null && query.endsAt == Long.MAX_VALUE) {
            query.endsAt = endsAt;
            ending.add(query);
        }
    }

    /** It passes over the ids that are not its own. */
    public void shed(LongSet queryIds) {
        results.dropWindows(queryIds);
        for (long queryId : queryIds.toLongArray()) {
            StandingQuery query = queries.get(queryId);
            if (query != null) {
                query.stopped = true;
                query.shed = true;
                release(query);
            }
        }
    }

    /** For the results that have yet to close. It passes over an id that is not its own. */
    public void changeRule(long queryId, QueryPlan.Alarm plan, boolean keepsHolds) {
        StandingQuery query = queries.get(queryId);
        if (query != null) {
            unwatch(query.fold);
            results.alarms.changeRule(queryId, plan, keepsHolds, closedThrough);
            watch(query.fold);
        }
    }

    public void useWatermark(long queryId, Watermark watermark) {
        results.alarms.useWatermark(queryId, watermark);
    }

    /** As {@link #changeRule}. The time is the log's. */
    public void handle(long queryId, AlarmAction action, long time) {
        results.alarms.handle(queryId, action, time, closedThrough);
    }

    public void gap(Gap gap) {
        markWindows(gap);
        results.alarms.outages.add(gap);
    }

    public void markLoss(int streamId, Gap accepted) {
        long epochStart = lane.epochStart(accepted.from());
        if (closedThrough < epochStart && results.rules.appliesToRecord(Edition.SIXTH, accepted.from())) {
            // An earlier loss must be told first, whether or not an advance has come between the two.
            closeThrough(epochStart);
        }
        markWindows(accepted);
        for (StandingQuery query : queries.values()) {
            if (query.fold.identity.example().streamId() == streamId && query.startsAt <= accepted.from()) {
                if (accepted.to() - accepted.from() > 1
                        && results.rules.appliesToRecord(Edition.THIRD, accepted.to())) {
                    results.losses.addJoining(query, accepted.from(), accepted.to() - 1, accepted.to() - 1);
                } else {
                    results.losses.addAsOne(query, accepted);
                }
            }
        }
    }

    /** The query's windows that hold any instant from {@code from} through {@code through} give a result, even with no rows. Those that end by {@code joinedThrough} give one together. */
    public void tellOfLoss(long queryId, long from, long joinedThrough, long through) {
        StandingQuery query = queries.get(queryId);
        if (query != null) {
            results.losses.addJoining(query, from, joinedThrough, through);
        }
    }

    /** For a clock that can jump over any number of windows. The empty ones that an advance passes are told as one loss. */
    public void joinLostWindows() {
        results.losses.joinWindows();
    }

    /** See {@link LossNotices#joinThrough}. */
    public void joinLostWindowsThrough(LongUnaryOperator lastTogether) {
        results.losses.joinThrough(lastTogether);
    }

    /** For windows that give no rows, the owner tells of the loss when it is reached. */
    public void markMissed(long queryId, List<Gap> stamps) {
        results.missed.put(queryId, stamps);
    }

    public void markDelay(int streamId, Gap span) {
        results.delays.add(streamId, span, closedThrough);
        results.alarms.noteMarks(closedThrough);
    }

    /** For the owner's checkpoint. */
    public List<Delays.Saved> delays() {
        return results.delays.before(closedThrough);
    }

    public void markWindows(Gap span) {
        results.gaps.add(span);
        results.alarms.noteMarks(closedThrough);
    }

    /** See {@link Gaps#spare}. */
    public void spareFromGaps(LongPredicate queryIds, Gaps instead) {
        results.gaps.spare(queryIds, instead);
    }

    public void moveWatermark(int streamId, long time, long watermark) {
        results.alarms.moveWatermark(streamId, time, watermark, closedThrough);
    }

    public void markTimers(int streamId, Holds.Hold spell) {
        results.alarms.markTimers(streamId, spell, closedThrough);
    }

    public void hold(int streamId, Holds.Hold hold) {
        results.alarms.hold(streamId, hold, closedThrough);
    }

    public void useTable(FollowedTable table) {
        results.alarms.useTable(table);
    }

    public void merge(long epochEnd, Bytes partial) {
        Invariants.check(epochEnd > closedThrough, "a partial comes before its windows close");
        long epochStart = lane.epochStart(epochEnd - 1);
        if (epochEnd != mergedEpochEnd) {
            endTick();
        }
        // Windows that ended in the empty epochs since the last advance must not see these rows.
        closeThrough(epochStart);
        merging = true;
        mergedEpochEnd = epochEnd;
        QueryRun run = new QueryRun();
        for (ByteReader in = new ByteReader(partial); in.remaining() > 0; ) {
            int count = run.read(in, queries, writer.tallies, quietAlarms, epochStart, lateEntries);
            for (int i = 0; i < count; i++) {
                merge(
                        run.entries[i].within(keys),
                        run.queries[i].fold,
                        Math.max(epochStart, run.queries[i].startsAt),
                        epochStart);
            }
        }
    }

    /**
     * Takes in a pane that has ended already. No window of its queries has ended since, and none of their later panes has come. An advance
     * must follow.
     */
    public void mergeBehind(long paneEnd, Bytes partial) {
        mergedEpochEnd = closedThrough + 1;
        for (ByteReader in = new ByteReader(partial); in.remaining() > 0; ) {
            PartialEntry entry = PartialEntry.read(in);
            merge(entry, queries.get(entry.queryId()).fold, paneEnd - 1, paneEnd - 1);
        }
    }

    public WindowGrid gridOf(long queryId) {
        return queries.get(queryId).grid;
    }

    /** The unshed queries of this one's fold that started no later. None if it is not its own. */
    public List<FoldReader> readersWith(long queryId) {
        StandingQuery newest = queries.get(queryId);
        return newest == null
                ? List.of()
                : newest.fold.queries.stream()
                        .filter(query -> !query.shed && query.startsAt <= newest.startsAt)
                        .map(query -> new FoldReader(query.id, 0, query.endsAt, Long.MAX_VALUE))
                        .toList();
    }

    public void prepare(long epochEnd) {
        if (!merging && schedule.firstEnd() == epochEnd) {
            long epochStart = lane.epochStart(epochEnd - 1);
            preparedFor = epochEnd;
            QueryRun.forEachWarmed(schedule.first(), false, query -> {
                query.fold.prepareWindow(query, epochStart, results);
                query.fold.recount(room);
            });
        }
    }

    /** The windows wait for {@link #takeWindows}. */
    public void advanceTo(long time) {
        endTick();
        for (FoldState fold : unsettled) {
            fold.endEpoch(results, results.hasFixedLimits(mergedEpochEnd));
            fold.recount(room);
            fold.queries.stream().filter(query -> query.stopped).forEach(this::unschedule);
        }
        unsettled.clear();
        closeThrough(time);
        merging = false;
        results.gaps.passTime(time);
        writer.release();
    }

    public long closedThrough() {
        return closedThrough;
    }

    /** The action hears of each end before its windows close, and may take those that wait. */
    public void beforeClosing(LongConsumer action) {
        beforeClosing = action;
    }

    /** The action takes the entries that name a twin. */
    public void passLateEntriesTo(Consumer<PartialEntry> action) {
        lateEntries = action;
    }

    /** Of those that wait for {@link #takeWindows}. */
    public long windowBytes() {
        return results.windowBytes();
    }

    public ResultBlock takeWindows() {
        return results.takeWindows();
    }

    public long nextWindowEnd() {
        if (results.hasWindows() || !unsettled.isEmpty() || (quietAlarms != null && quietAlarms.isHolding())) {
            return closedThrough;
        }
        return Math.min(
                Math.min(nextDue(), results.losses.nextEnd()),
                ending.isEmpty() ? Long.MAX_VALUE : ending.element().endsAt);
    }

    public @Nullable RaisedNow raised(long queryId) {
        return results.alarms.raised(queryId, closedThrough);
    }

    public @Nullable RaisedNow latest(long queryId, Lookup lookup) {
        return results.alarms.latest(queryId, lookup);
    }

    public List<QueryStop> stops() {
        return endedStops.isEmpty()
                ? results.stops()
                : Stream.concat(endedStops.stream(), results.stops().stream()).toList();
    }

    public Map<Long, Long> arithmeticFaults() {
        return results.faults();
    }

    public List<FoldCost> costs(long leastWork, long leastStateBytes) {
        return folds.values().stream()
                .filter(fold -> fold.hasCost() && (fold.allWork() >= leastWork || fold.stateBytes >= leastStateBytes))
                .map(FoldState::cost)
                .filter(cost -> cost.queryIds().length > 0)
                .toList();
    }

    /** Of the fold that the query has, unless it has left. */
    public @Nullable FoldCost costOf(long queryId) {
        StandingQuery query = queries.get(queryId);
        return query == null ? null : query.fold.cost();
    }

    public void restartCosts() {
        folds.values().forEach(FoldState::restartCost);
    }

    /** Adds the bytes of each query's windows that wait for the next advance. */
    public void countOutput(Long2LongOpenHashMap byQuery) {
        results.countOutput(byQuery);
    }

    /** Shows the groups of the query's fold. */
    public void sampleKeys(long queryId, KeyBounds into) {
        StandingQuery query = queries.get(queryId);
        if (query != null) {
            query.fold.sampleKeys(into);
        }
    }

    public void checkpoint(ByteWriter out) {
        Invariants.check(!results.hasWindows(), "a checkpoint follows an advance");
        endedStops.clear();
        ShardCheckpoint.write(closedThrough, results, folds.values(), out);
        writer.release();
    }

    public void restore(Bytes bytes) {
        ShardCheckpoint checkpoint = ShardCheckpoint.CODEC.decode(bytes);
        checkpoint.restoreMishaps(results, queries, keys);
        checkpoint.forEachFold(queries, results.losses, (fold, state) -> {
            if (wake(fold, checkpoint.time())) {
                fold.read(state, keys);
                fold.recount(room);
            }
        });
        results.alarms.restore(checkpoint.alarms(), checkpoint.time());
        closeThrough(checkpoint.time());
        writer.release();
    }

    private void endTick() {
        if (quietAlarms != null) {
            quietAlarms.endTick(this::mergeHeld);
        }
    }

    private void watch(FoldState fold) {
        if (quietAlarms != null) {
            quietAlarms.watch(fold);
        }
    }

    private void unwatch(FoldState fold) {
        if (quietAlarms != null) {
            quietAlarms.unwatch(fold, this::mergeHeld);
        }
    }

    private void mergeHeld(PartialEntry entry) {
        StandingQuery query = queries.get(entry.queryId());
        long epochStart = lane.epochStart(mergedEpochEnd - 1);
        merge(entry, query.fold, Math.max(epochStart, query.startsAt), epochStart);
    }

    private void merge(PartialEntry entry, FoldState fold, long time, long epochStart) {
        if (entry.faults() > 0 && keys.isFirst()) {
            for (StandingQuery query : fold.queries) {
                results.addFaults(query, query.startsAt <= time ? entry.faults() : 0);
            }
        }
        if (entry.body().length() == 0) {
            return;
        }
        fold.work += entry.body().length() / WindowShard.MERGED_BYTES_PER_UNIT;
        if (fold.wokenFor != time) {
            fold.wokenFor = time;
            wake(fold, time);
        }
        if (fold.scheduledCount > 0 && fold.merge(entry, time, epochStart)) {
            unsettled.add(fold);
        }
        fold.recount(room);
        room.check();
    }

    /** Schedules the fold's idle queries that see rows of this time. Returns whether any query wants rows. */
    private boolean wake(FoldState fold, long time) {
        for (int i = 0; fold.scheduledCount < fold.queries.size() && i < fold.queries.size(); i++) {
            StandingQuery query = fold.queries.get(i);
            if (!query.isScheduled() && !query.stopped && query.startsAt <= time) {
                schedule.add(query, query.grid.firstEndAfter(time));
                fold.scheduledCount++;
            }
        }
        return fold.scheduledCount > 0;
    }

    private long nextDue() {
        return Math.min(schedule.firstEnd(), results.alarms.nextEnd());
    }

    private void closeThrough(long time) {
        results.closeTimes.beginClosing(time);
        for (long end = nextDue(); end <= time && end != StandingQuery.IDLE; end = nextDue()) {
            beforeClosing.accept(end);
            results.alarms.outages.passTime(end);
            if (schedule.firstEnd() == end) {
                QueryRun.forEachWarmed(schedule.takeFirst(), end == preparedFor, this::closeWindow);
            }
            results.alarms.close(end, this::unschedule);
        }
        results.losses.tellThrough(time);
        room.check();
        while (!ending.isEmpty() && ending.element().endsAt <= time) {
            free(ending.remove());
        }
        closedThrough = Math.max(closedThrough, time);
    }

    private void closeWindow(StandingQuery query) {
        boolean staysOpen = !query.shed && query.nextEnd <= query.endsAt && query.fold.closeWindow(query, results);
        // A close that was broken off has left its fold over a limit, so this comes before anything is freed.
        room.check();
        if (staysOpen && !query.stopped) {
            schedule.add(query, query.grid.firstEndAfter(query.nextEnd));
            query.fold.recount(room);
        } else {
            unschedule(query);
        }
    }

    private void unschedule(StandingQuery query) {
        if (query.isScheduled()) {
            schedule.remove(query);
            if (--query.fold.scheduledCount == 0) {
                query.fold.clear();
            }
            query.fold.recount(room);
        }
    }

    private void release(StandingQuery query) {
        unschedule(query);
        results.forget(query);
        results.alarms.remove(query);
    }

    private void free(StandingQuery query) {
        queries.remove(query.id);
        grids.release(query.grid);
        if (query.projection != null) {
            writer.forget(query.projection);
        }
        if (query.stopped) {
            results.stops().stream().filter(stop -> stop.queryId() == query.id).forEach(endedStops::add);
        }
        release(query);
        unwatch(query.fold);
        query.fold.queries.remove(query);
        watch(query.fold);
        if (query.fold.queries.isEmpty()) {
            folds.remove(query.fold.identity);
        }
    }
}
