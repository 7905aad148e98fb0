package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level5;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads the ticks for one {@link ShardRun}. Their batches go to its inbox, and their changes to its windows. */
final class TickReader {
    private static final int MOST_TICKS_AHEAD = 400;

    private final ShardId shard;
    private final Ticks ticks;
    private final Loop loop;
    private final SharedTicks source;
    private final FollowedStreams streams;
    private final Inbox inbox;
    private final Windows windows;
    private final Departures departures;
    private final ExpectedTables tables;
    private final ShardMap map;
    private final @Nullable Fork fork;
    /** Only in a backfill. */
    private final @Nullable PastTicks past;

    private final Set<Edition> editions;
    private final Runnable resume;
    /** The times of the ticks that have been read and are later than {@code advancedTo}. */
    private final Deque<Long> openTickTimes = new ArrayDeque<>();

    /** Where dropped queries' twins have their last windows. Those may be inside an epoch, and come only once it is over. */
    private final NavigableSet<Long> twinEnds = new TreeSet<>();

    private long nextTickIndex;
    private long readThrough;
    /** Earlier than that while a stall is in doubt. See {@link Change.Unsealed}. */
    private long sealedThrough;

    /** Whether it has had windows, or timers, that a stall would mark. If not, it does not wait for the verdict. */
    private boolean awaitsSeal;

    private boolean readingHistory;
    private boolean isGivingWay;
    private boolean awaitsTable;
    private long advancedTo;
    private boolean stopped;

    /** It first tells the windows all that the ticks before the checkpoint would have. */
    TickReader(
            ShardId shard,
            Checkpoint start,
            ShardContext context,
            Inbox inbox,
            Windows windows,
            Departures departures,
            Surges surges,
            Runnable resume) {
        this.shard = shard;
        this.inbox = inbox;
        this.windows = windows;
        this.departures = departures;
        this.resume = resume;
        ticks = context.ticks();
        loop = context.environment().loop();
        source = context.sharedTicks();
        tables = new ExpectedTables(shard, ticks.view(), context.tables());
        map = ticks.view().shardMap();
        fork = map.fork(shard);
        awaitsSeal = shard.lane().hasWindows();
        nextTickIndex = start.nextTickIndex();
        readThrough = sealedThrough = advancedTo = start.time();
        Map<Edition, Long> editionStarts = ticks.view().editionsOf(shard);
        editionStarts.forEach(windows::changeRulesAt);
        editions = editionStarts.keySet();
        Backfill backfill = ticks.view().backfills().of(shard);
        past = backfill == null ? null : new PastTicks(shard, backfill, start.time(), ticks.view(), windows);
        streams = new FollowedStreams(shard, ticks.view(), windows, surges, start.time());
        for (QueryInfo query : map.queriesByStartOf(shard)) {
            if (query.registration().startsAt() <= start.time()
                    && start.time() < namedUntil(shard, query, ticks.view())) {
                streams.follow(query.registration().streamId(), start.time());
                add(query, ticks.view().catalog().replacedRules().asOf(query.registration(), start.time()));
                tables.add(
                        query.registration(),
                        Math.max(start.nextTickIndex() - 1, past == null ? 0 : past.createdByTick()));
            }
        }
        ticks.view().catalog().stops().stream()
                .filter(stop -> isOurs(stop.queryId(), stop.shard()) && stop.time() <= start.time())
                .forEach(windows::stop);
    }

    FollowedStreams streams() {
        return streams;
    }

    long nextTickIndex() {
        return nextTickIndex;
    }

    /** Where a replay from the last close would begin. */
    long firstOpenTickIndex() {
        return nextTickIndex - openTickTimes.size();
    }

    long readThrough() {
        return readThrough;
    }

    long sealedThrough() {
        return sealedThrough;
    }

    boolean awaitsSeal() {
        return awaitsSeal;
    }

    boolean awaitsTable() {
        return awaitsTable;
    }

    long nextTwinEnd() {
        while (!twinEnds.isEmpty() && twinEnds.first() <= advancedTo) {
            twinEnds.pollFirst();
        }
        return twinEnds.isEmpty() ? Long.MAX_VALUE : twinEnds.first();
    }

    void closeThrough(long time) {
        advancedTo = time;
        while (!openTickTimes.isEmpty() && openTickTimes.element() <= time) {
            openTickTimes.remove();
        }
    }

    void stop() {
        stopped = true;
    }

    /** For when nothing in them can matter any more. A thousand dropped forks would else each decode them all. */
    void skipAll() {
        nextTickIndex = ticks.view().tickIndex() + 1;
        readThrough = sealedThrough = ticks.view().time();
        openTickTimes.clear();
    }

    void readOn() {
        while (nextTickIndex <= ticks.view().tickIndex()
                && !isGivingWay
                && openTickTimes.size() < MOST_TICKS_AHEAD
                && windows.hasRoomForChanges()) {
            boolean isFirstReader = !source.hasIndexed(nextTickIndex);
            IndexedTick tick = source.recent(nextTickIndex);
            if (tick == null) {
                readHistory();
                return;
            }
            if (!readIfTablesAreReady(tick)) {
                return;
            }
            if (isFirstReader && tick.isLarge()) {
                letOthersRead();
            }
        }
    }

    /** Were it to run ahead, each shard would decode the same ticks again. */
    private void letOthersRead() {
        isGivingWay = true;
        loop.execute(() -> {
            isGivingWay = false;
            resume.run();
        });
    }

    private void readHistory() {
        if (readingHistory) {
            return;
        }
        readingHistory = true;
        source.read(nextTickIndex, old -> {
            readingHistory = false;
            for (IndexedTick tick : old) {
                if (!stopped
                        && tick.tick().index() == nextTickIndex
                        && (openTickTimes.size() < MOST_TICKS_AHEAD || inbox.mayReadAhead())
                        && nextTickIndex <= ticks.view().tickIndex()
                        && windows.hasRoomForChanges()) {
                    readIfTablesAreReady(tick);
                }
            }
            if (!old.isEmpty() && !awaitsTable) {
                resume.run();
            }
        });
    }

    private boolean readIfTablesAreReady(IndexedTick indexed) {
        Tick tick = indexed.tick();
        startBackfilled(tick.time());
        for (Change change : indexed.changesFor(IntSet.of())) {
            if (change instanceof Change.QueryCreated created && startsHere(created.query(), tick)) {
                tables.add(created.query().registration(), tick.index());
                streams.follow(created.query().registration().streamId(), advancedTo);
            }
        }
        awaitsTable = !tables.areReady(advancedTo, tick.index());
        if (!awaitsTable) {
            read(tick, streams.changesIn(indexed));
        }
        return !awaitsTable;
    }

    private boolean startsHere(QueryInfo query, Tick creation) {
        return map.hasHad(shard, query) && query.registration().startsAt() == creation.time();
    }

    private void startBackfilled(long through) {
        if (past != null) {
            long createdByTick = past.createdByTick();
            past.startThrough(through, query -> {
                add(query, query.registration());
                departures.check(query.id());
                tables.add(query.registration(), createdByTick);
            });
        }
    }

    private void read(Tick tick, List<Change> changes) {
        if (past != null) {
            past.markEarlierStalls(tick, changes, tick.time() <= readThrough);
            if (tick.time() <= readThrough) {
                nextTickIndex++;
                return;
            }
        }
        for (int position = 0; position < tick.batches().size(); position++) {
            TickBatch logged = tick.batches().get(position);
            TickBatch batch = past == null ? logged : past.asLogged(logged, tick);
            if (map.needs(shard, batch)) {
                inbox.expect(new BatchRef(tick.index(), position, tick.acceptedAt(), batch));
            }
        }
        List<Long> ended = new ArrayList<>(0);
        long sealed = tick.time();
        for (Change change : changes) {
            if (change instanceof Change.QueryCreated created && startsHere(created.query(), tick)) {
                add(created.query(), created.query().registration());
                departures.check(created.query().id());
            } else if (change instanceof Change.ShardSplit split
                    && split.child().parent().equals(shard)) {
                for (long queryId : split.child().queryIds()) {
                    windows.end(queryId, tick.time());
                    ended.add(queryId);
                }
            } else if (change instanceof Change.QueryDropped dropped && isOurs(dropped.queryId(), dropped.shard())) {
                windows.end(dropped.queryId(), dropped.endsAt());
                QueryInfo query = ticks.view().catalog().query(dropped.queryId());
                if (query != null && query.hasTwin()) {
                    twinEnds.add(dropped.endsAt());
                }
                ended.add(dropped.queryId());
            } else if (change instanceof Change.NewRules changed && editions.contains(changed.edition())) {
                windows.changeRulesAt(changed.edition(), changed.time());
            } else if (change instanceof Change.QueryStopped stop && isOurs(stop.queryId(), stop.shard())) {
                windows.stop(stop);
                ended.add(stop.queryId());
            } else if (change instanceof Change.RuleReplaced rule && isOurs(rule.queryId())) {
                windows.changeRule(rule);
                awaitsSeal = awaitsSeal || timesArrivals(rule);
            } else if (change instanceof Change.QueryHandedOver handover && isOurs(handover.understudyId())) {
                windows.takeOver(handover.understudyId(), handover.time());
            } else if (change instanceof Change.HandoverBackdated backdated && isOurs(backdated.queryId())) {
                windows.handOver(backdated, tick.time());
            } else if (change instanceof Change.AlarmHandled handled && isOurs(handled.queryId())) {
                windows.handle(handled);
            } else if (change instanceof Change.TimeSkipped skipped) {
                windows.gap(skipped.gap());
            } else if (change instanceof Change.TimeBent bent) {
                windows.markWindows(bent.span());
            } else if (change instanceof Change.RowsDelayed delayed
                    && (shard.lane().hasWindows()
                            || tick.time() >= ticks.view().rulesChangedAt(Level5.DELAYS_REACH_ALARMS_ON_RECORDS))) {
                windows.markDelay(delayed);
            } else if (change instanceof Change.DelaysLanded landed) {
                windows.noteLanded(landed.streamId(), landed.delays());
            } else if (change instanceof Change.Unsealed unsealed) {
                sealed = unsealed.sealedThrough();
            } else if (change instanceof Change.TailLost lost) {
                Gap missing = new Gap(lost.since(), tick.time());
                inbox.expectNothingFor(past == null ? missing : past.fromFirstStart(missing));
            } else if (change instanceof Change.WatermarkHeld held) {
                streams.hold(held.streamId(), held.hold());
            } else if (change instanceof Change.WindowsMarked marked) {
                windows.markOpenWindows(marked);
            } else if (change instanceof Change.WatermarkMoved moved && followsMoves(moved.streamId())) {
                streams.move(moved);
            } else if (change instanceof Change.TimersMarked marked) {
                windows.markTimers(marked.streamId(), marked.spell());
            } else if (change instanceof Change.WindowsLost lost) {
                windows.markOpenWindowsLost(lost);
            } else if (change instanceof Change.StreamRecalled recalled && isFollowedIn(recalled, tick)) {
                recall(recalled);
            } else if (change instanceof Change.WindowsDoubted doubted) {
                windows.markWeakly(
                        doubted,
                        ticks.view().catalog().stream(doubted.streamId())
                                .schema()
                                .isDerived());
            }
        }
        tables.supply(advancedTo, tick.index(), windows::useTable);
        ended.forEach(tables::remove);
        nextTickIndex++;
        readThrough = tick.time();
        sealedThrough = Math.max(sealedThrough, awaitsSeal ? sealed : tick.time());
        openTickTimes.add(tick.time());
    }

    /** A backfill's queries start before the ticks that created others, and know of all that those recall. */
    private boolean isFollowedIn(Change.StreamRecalled recalled, Tick tick) {
        return streams.has(recalled.streamId()) && (past == null || tick.index() > past.createdByTick());
    }

    /** To windows that have followed the stream all along, it is no news. */
    private void recall(Change.StreamRecalled recalled) {
        Optional.ofNullable(recalled.lastDelay())
                .ifPresent(span -> windows.markDelay(new Change.RowsDelayed(recalled.streamId(), span)));
        if (!shard.lane().hasWindows() && followsMoves(recalled.streamId())) {
            Optional.ofNullable(recalled.lastMove()).ifPresent(windows::moveWatermark);
        }
    }

    private boolean timesArrivals(Change.RuleReplaced rule) {
        QueryInfo alarm = Objects.requireNonNull(ticks.view().catalog().query(rule.queryId()));
        return alarm.registration().withPlan(rule.encodedPlan()).timesArrivals();
    }

    private boolean followsMoves(int streamId) {
        return ticks.view().catalog().stream(streamId).schema().isDerived()
                ? shard.lane() == Lane.SHORT_PANES
                : shard.lane() == Lane.LONG_PANES || !shard.lane().hasWindows();
    }

    private void add(QueryInfo query, RegisteredQuery registration) {
        List<Gap> missed = new ArrayList<>(ticks.view().losses().missedBy(query, ticks.view()));
        missed.addAll(ticks.view().missedRows().spansOf(query));
        windows.add(registration, missed);
        long doubtedBefore =
                ticks.view().derived().doubtedBefore(query, ticks.view().catalog());
        if (doubtedBefore >= 0 && query.measured() != null) {
            windows.doubtStart(query.id(), doubtedBefore);
        }
        if (registration.isAlarm()) {
            boolean readsWholeRows =
                    ticks.view().derived().givesWholeRowsTo(query, ticks.view().catalog());
            Leans rows = readsWholeRows ? null : ticks.view().derived().leansOf(registration.streamId());
            windows.skipPartialWindows(
                    query.id(), readsWholeRows || rows != null ? query.givesEndsAfter() : Long.MAX_VALUE);
            if (rows != null && query.measured() != null) {
                windows.readPartialRows(query.id(), rows);
            }
        }
        ticks.view().catalog().tookOverAt(query).ifPresent(time -> windows.takeOver(query.id(), time));
        if (registration.keepsLatestRows()) {
            Optional.ofNullable(ticks.view().catalog().stream(registration.streamId())
                            .schema()
                            .watermark())
                    .ifPresent(watermark -> windows.useWatermark(query.id(), watermark));
        }
        awaitsSeal = awaitsSeal || registration.timesArrivals();
    }

    private boolean isOurs(long queryId) {
        QueryInfo query = ticks.view().catalog().query(queryId);
        return query != null && isOurs(queryId, query.shard());
    }

    private boolean isOurs(long queryId, ShardId foundingShard) {
        return fork == null ? foundingShard.equals(shard) : fork.has(queryId);
    }

    /** A folder that has yet to hear of a departure goes on naming the query in its partials. */
    static long namedUntil(ShardId shard, QueryInfo query, ClusterView view) {
        Fork next = view.shardMap().departure(shard, query.id());
        return Math.min(view.catalog().worksUntil(query), next == null ? Long.MAX_VALUE : next.splitAt());
    }
}
