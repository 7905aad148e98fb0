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
import dev.millrace.engine.RowPlace;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.alarm.CloseTimes;
import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.time.Delays;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Gaps;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Landed;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.records.Invariants;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmAction;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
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
    private final Folds folds;
    private final Long2ObjectOpenHashMap<StandingQuery> queries;
    private final Merging merging;
    private final QueryRun run = new QueryRun();
    private final PriorityQueue<StandingQuery> ending =
            new PriorityQueue<>(Comparator.comparingLong(query -> query.endsAt));

    /** Those of the queries that have been freed since the last checkpoint. */
    private final List<QueryStop> endedStops = new ArrayList<>();

    /** Every window that ends at or before this has been closed. */
    private long closedThrough = Long.MIN_VALUE;

    /** Whether a partial has come since the last advance. */
    private boolean hasMerged;

    private LongConsumer beforeClosing = end -> {};
    private long mergedEpochEnd;

    public Shard(Lane lane, ShardScope scope) {
        this.lane = lane;
        keys = scope.keys();
        room = scope.room();
        results = new Results(scope.limits(), room);
        folds = new Folds(results, scope.scratch());
        queries = folds.queries;
        merging = new Merging(folds, results, keys);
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

    /** {@code acceptedFrom} is the query's start in the log's time, which a shard on measured time does not otherwise know. */
    public void add(RegisteredQuery registered, QueryPlan whole, long acceptedFrom) {
        StandingQuery query = folds.create(registered, whole.source());
        merging.change(query.fold, () -> {
            folds.join(query);
            if (whole instanceof QueryPlan.Alarm alarm) {
                results.alarms.add(query, registered, alarm);
                if (query.projection == null) {
                    merging.expectAlarmsOnRecords();
                }
            } else if (whole instanceof QueryPlan.Sequence sequence) {
                results.alarms.add(query, registered, sequence);
            } else if (whole instanceof QueryPlan.Latest latest) {
                results.alarms.add(query, registered, latest);
            } else if (whole instanceof QueryPlan.Matches matches) {
                results.alarms.add(query, registered, matches, acceptedFrom, keys);
            }
        });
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
        merging.dropUnwanted();
    }

    /** For the results that have yet to close. It passes over an id that is not its own. */
    public void changeRule(long queryId, QueryPlan.Alarm plan, boolean keepsHolds) {
        StandingQuery query = queries.get(queryId);
        if (query != null) {
            merging.change(query.fold, () -> results.alarms.changeRule(queryId, plan, keepsHolds, closedThrough));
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
        if (closedThrough < epochStart
                && results.rules.appliesToRecord(Level6.LOSSES_ARE_TOLD_IN_ORDER, accepted.from())) {
            // An earlier loss must be told first, whether or not an advance has come between the two.
            closeThrough(epochStart);
        }
        markWindows(accepted);
        results.alarms.markLoss(streamId, accepted);
        for (StandingQuery query : queries.values()) {
            if (query.fold.identity.example().streamId() == streamId && query.startsAt < accepted.to()) {
                if (accepted.to() - accepted.from() > 1
                        && results.rules.appliesToRecord(Level3.LONG_LOSSES_ARE_TOLD_WHOLE, accepted.to())) {
                    // Only a backfill starts inside a loss.
                    results.losses.addJoining(
                            query, Math.max(accepted.from(), query.startsAt), accepted.to() - 1, accepted.to() - 1);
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

    public void doubtStart(long queryId, long before) {
        results.missed.doubtStart(queryId, before);
    }

    public void readPartialRows(long queryId, Leans rows) {
        results.alarms.readPartialRows(queryId, rows);
    }

    public void skipPartialWindows(long queryId, long through) {
        results.missed.skipPartialWindows(queryId, through);
    }

    public void noteLanded(int streamId, Landed delays) {
        results.delays.add(streamId, delays, closedThrough);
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

    public void markWeakly(int streamId, Gap span) {
        results.weakMarks.add(streamId, span, closedThrough);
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

    public void keepStreams(IntPredicate streamIds) {
        results.delays.keep(streamIds);
        results.weakMarks.keep(streamIds);
        results.alarms.keepStreams(streamIds);
    }

    public void merge(long epochEnd, Bytes partial) {
        Invariants.check(epochEnd > closedThrough, "a partial comes before its windows close");
        long epochStart = lane.epochStart(epochEnd - 1);
        merging.beginEpoch(epochStart);
        // Windows that ended in the empty epochs since the last advance must not see these rows.
        closeThrough(epochStart);
        hasMerged = true;
        mergedEpochEnd = epochEnd;
        merging.merge(partial);
    }

    /**
     * Takes in a pane that has ended already. No window of its queries has ended since, and none of their later panes has come. An advance
     * must follow.
     */
    public void mergeBehind(long paneEnd, Bytes partial) {
        mergedEpochEnd = closedThrough + 1;
        merging.beginEpoch(paneEnd - 1);
        merging.merge(partial);
    }

    /** See {@link WindowShard#judgeBefore}. */
    public void judgeBefore(long end, RowPlace place) {
        merging.holdNoMore();
        results.alarms.outages.passTime(end);
        List<FoldState> all = queries.values().stream()
                .filter(query -> !query.shed && query.nextEnd == end)
                .map(query -> query.fold)
                .distinct()
                .toList();
        for (FoldState fold : all) {
            if (fold instanceof AlertState rows && fold.scheduledCount > 0) {
                room.takeInHand(fold.queries.get(0).id);
                rows.judgeBefore(end, place, results);
                room.putDown();
                fold.recount(room);
                room.check();
                fold.giveUpIfItLacksRows(room);
            }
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
                        .map(query -> new FoldReader(query.id, 0, query.endsAt, Long.MAX_VALUE, 1))
                        .toList();
    }

    public void prepare(long epochEnd) {
        if (!hasMerged && folds.schedule.firstEnd() == epochEnd) {
            folds.commons.worthPreparing.forEach(
                    fold -> fold.prepare(lane.epochStart(epochEnd - 1), epochEnd, results));
        }
    }

    /** The windows wait for {@link #takeWindows}. */
    public void advanceTo(long time) {
        merging.endEpoch(results.hasFixedLimits(mergedEpochEnd));
        closeThrough(time);
        merging.onClosed();
        hasMerged = false;
        results.gaps.passTime(time);
        folds.commons.release();
    }

    public long closedThrough() {
        return closedThrough;
    }

    /** The action hears of each end before its windows close, and may take those that wait. */
    public void beforeClosing(LongConsumer action) {
        beforeClosing = action;
    }

    /** The action takes the entries that name none of its queries. */
    public void passOtherEntriesTo(Consumer<PartialEntry> action) {
        merging.passOtherEntriesTo(action);
    }

    /** Of those that wait for {@link #takeWindows}. */
    public long windowBytes() {
        return results.windowBytes();
    }

    public ResultBlock takeWindows() {
        return results.takeWindows();
    }

    public long nextWindowEnd() {
        if (results.hasWindows() || merging.isUnsettled()) {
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
        return folds.costs(leastWork, leastStateBytes);
    }

    /** Of the fold that the query has, unless it has left. */
    public @Nullable FoldCost costOf(long queryId) {
        StandingQuery query = queries.get(queryId);
        return query == null ? null : query.fold.cost();
    }

    /** Whether it is one of its own, and the {@link Room} has its fold in hand. */
    public boolean isInHand(long queryId) {
        StandingQuery query = queries.get(queryId);
        StandingQuery inHand = queries.get(room.idInHand());
        return query != null && inHand != null && query.fold.equals(inHand.fold);
    }

    public void restartCosts() {
        folds.restartCosts();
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
        ShardCheckpoint.write(closedThrough, results, folds, out);
        folds.commons.release();
    }

    public void restore(Bytes bytes) {
        ShardCheckpoint checkpoint = ShardCheckpoint.CODEC.decode(bytes);
        checkpoint.restoreMishaps(results, queries, keys);
        checkpoint.forEachFold(folds, results, (fold, state) -> {
            if (folds.wake(fold, checkpoint.time())) {
                room.takeInHand(fold.queries.get(0).id);
                fold.read(state, keys);
                room.putDown();
                fold.recount(room);
            }
        });
        results.alarms.restore(checkpoint.alarms(), checkpoint.time());
        closeThrough(checkpoint.time());
        folds.commons.release();
    }

    private long nextDue() {
        return Math.min(folds.schedule.firstEnd(), results.alarms.nextEnd());
    }

    private void closeThrough(long time) {
        results.closeTimes.beginClosing(time);
        for (long end = nextDue(); end <= time && end != StandingQuery.IDLE; end = nextDue()) {
            beforeClosing.accept(end);
            results.alarms.outages.passTime(end);
            if (folds.schedule.firstEnd() == end) {
                closeWindows(folds.schedule.takeFirst());
            }
            results.alarms.close(end, folds::unschedule);
        }
        results.losses.tellThrough(time);
        room.check();
        while (!ending.isEmpty() && ending.element().endsAt <= time) {
            free(ending.remove());
        }
        closedThrough = Math.max(closedThrough, time);
    }

    private void closeWindows(StandingQuery[] due) {
        for (int from = 0; from < due.length; from += QueryRun.LENGTH) {
            int to = Math.min(due.length, from + QueryRun.LENGTH);
            run.warmForClose(due, from, to);
            for (int i = from; i < to; i++) {
                closeWindow(due[i]);
            }
        }
    }

    private void closeWindow(StandingQuery query) {
        room.takeInHand(query.id);
        boolean staysOpen = !query.shed && query.nextEnd <= query.endsAt && query.fold.closeWindow(query, results);
        room.putDown();
        // A close that was broken off has left its fold over a limit, so this comes before anything is freed.
        room.check();
        query.fold.giveUpIfItLacksRows(room);
        if (staysOpen && !query.stopped) {
            folds.schedule.add(query, query.grid.firstEndAfter(query.nextEnd));
            query.fold.recount(room);
        } else {
            folds.unschedule(query);
        }
    }

    private void release(StandingQuery query) {
        folds.unschedule(query);
        results.forget(query);
        results.alarms.remove(query);
    }

    private void free(StandingQuery query) {
        if (query.stopped) {
            results.stops().stream().filter(stop -> stop.queryId() == query.id).forEach(endedStops::add);
        }
        release(query);
        merging.change(query.fold, () -> folds.remove(query));
    }
}
