package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.log.TickHistory;
import dev.millrace.cluster.placement.ShardBudget;
import dev.millrace.cluster.reruns.Chaser;
import dev.millrace.cluster.reruns.RerunRequests;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.cluster.view.Topology;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Invariants;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard going forward from one checkpoint. It reads ticks to learn which batches each epoch has, and closes the epochs in
 * order as their partials come to cover them.
 */
final class ShardRun {
    private static final int MOST_TICKS_AHEAD = 400;

    /** So far into a long epoch, the last one's results are out. Partitions then prepare their windows in turn. */
    static final long LULL_MS = 300;

    private static final long PROGRESS_STEP_MS = 200;

    /** One advance gives no more than this much time's windows, however long the stretch with no records. */
    private static final long LONGEST_STEP_MS = 1000;

    /** What a run needs of its replica. */
    interface Host extends Windows.Output {
        boolean hasRoomForResults();

        /** If so, one is taken. */
        boolean admitCheckpoint(long stateBytes);

        /** Begins again from a checkpoint. See {@link StepLimits}. */
        void restart();
    }

    private final ShardId shard;
    private final Ticks ticks;
    private final TickHistory history;
    private final Chaser chaser;
    private final CheckpointSchedule checkpoints;
    private final Inbox inbox;
    private final Windows windows;
    private final ExpectedTables tables;
    private final ShardContext context;
    private final ShardMap map;
    private final @Nullable Fork fork;
    private final Host host;
    private final Departures departures;
    private final StepLimits limiter;
    private final Leeway leeway;
    private final CostMeter meter;

    /** The times of the ticks that have been read and are later than {@code advancedTo}. */
    private final Deque<Long> openTickTimes = new ArrayDeque<>();

    private final long startedAt;
    private long nextTickIndex;
    private long readThrough;

    /** Earlier than that while a stall is in doubt. See {@link Change.Unsealed}. */
    private long sealedThrough;

    /** Whether it has had windows, or timers, that a stall would mark. If not, it does not wait for the verdict. */
    private boolean awaitsSeal;

    private long advancedTo;

    /** Where dropped queries' twins have their last windows. Those may be inside an epoch, and come only once it is over. */
    private final NavigableSet<Long> twinEnds = new TreeSet<>();

    /** The end of the last epoch that the windows have any records of. */
    private long mergedThrough;

    private long queryVersion = -1;
    private long mapChangedAt;
    private long emptyFrom = Long.MAX_VALUE;

    /** A fork's only. */
    private long alarmCount;

    private boolean readingHistory;
    private boolean awaitsTable;
    private boolean stopped;
    private boolean hasTurn;

    /** The view must have reached the checkpoint's time, and the log must not be cut past it. */
    ShardRun(ShardId shard, Checkpoint start, Inbox inbox, ShardContext context, Leeway leeway, Host host) {
        this.context = context;
        this.host = host;
        this.leeway = leeway;
        this.shard = shard;
        this.inbox = inbox;
        ticks = context.ticks();
        history = context.history();
        tables = new ExpectedTables(ticks.view(), context.tables());
        checkpoints = new CheckpointSchedule(shard.partition(), start.time());
        chaser = new Chaser(shard, ticks, inbox.epochs(), inbox::takes);
        map = ticks.view().shardMap();
        fork = map.fork(shard);
        departures = new Departures(shard, ticks.view());
        limiter = new StepLimits(shard, context, leeway, host::restart);
        windows = new Windows(shard, context, limiter, departures, start.time(), host, this::run);
        meter = new CostMeter(shard, context, windows, start.time(), checkpoints::hasten);
        startedAt = start.time();
        awaitsSeal = shard.lane().hasWindows();
        nextTickIndex = start.nextTickIndex();
        readThrough = sealedThrough = advancedTo = start.time();
        inbox.closeThrough(start.time());
        ticks.view().editions().forEach(windows::changeRulesAt);
        for (StreamInfo stream : ticks.view().catalog().streams()) {
            ticks.view().spells(stream.id()).holds().all().stream()
                    .filter(hold -> hold.until() >= start.time())
                    .forEach(hold -> windows.hold(stream.id(), hold));
            ticks.view().spells(stream.id()).markedTimers().forEach(spell -> windows.markTimers(stream.id(), spell));
        }
        for (QueryInfo query : map.queriesOf(shard)) {
            if (query.registration().startsAt() <= start.time() && start.time() < namedUntil(query)) {
                add(query, ticks.view().catalog().replacedRules().asOf(query.registration(), start.time()));
                tables.add(query.registration(), start.nextTickIndex() - 1);
            }
        }
        ticks.view().catalog().stops().stream()
                .filter(stop -> isOurs(stop.queryId(), stop.shard()) && stop.time() <= start.time())
                .forEach(windows::stop);
        departures.refresh();
        // Those that leave at this very time stay for now, since a checkpoint of it must have them.
        departures.takeDue(start.time() - 1, windows::shed);
        if (start.state().length() > 0) {
            windows.restore(start);
        }
    }

    private void add(QueryInfo query, RegisteredQuery registration) {
        List<Gap> missed = new ArrayList<>(ticks.view().losses().missedBy(query, ticks.view()));
        missed.addAll(ticks.view().missedRows().spansOf(query));
        windows.add(registration, missed);
        ticks.view().catalog().tookOverAt(query).ifPresent(time -> windows.takeOver(query.id(), time));
        if (registration.keepsLatestRows()) {
            Optional.ofNullable(ticks.view().catalog().stream(registration.streamId())
                            .schema()
                            .watermark())
                    .ifPresent(watermark -> windows.useWatermark(query.id(), watermark));
        }
        awaitsSeal = awaitsSeal || registration.timesArrivals();
    }

    /** Saves what it has taken from its parent's checkpoint. Call it before the first {@link #run}. */
    void checkpointStart() {
        windows.checkpoint(advancedTo, nextTickIndex);
    }

    /** Runs the action once the steps so far are done. */
    void afterSteps(Runnable action) {
        windows.inspect(engine -> true, done -> action.run());
    }

    /** Whether every query has left it for good, so that nobody is waiting for it. */
    boolean isEmptied() {
        return advancedTo >= emptyFrom;
    }

    /** Whether a query is to leave it once it has given the windows that others may have given. That frees room, so it must not wait for any. */
    boolean owesWindows() {
        return departures.nextEdge() != Long.MAX_VALUE;
    }

    long retainedBytes() {
        return windows.retainedBytes();
    }

    boolean awaitsSeal() {
        return awaitsSeal;
    }

    long advancedTo() {
        return advancedTo;
    }

    Map<Long, Long> arithmeticFaults() {
        return windows.arithmeticFaults();
    }

    List<Long> holdingBack() {
        return windows.holdingBack();
    }

    NodeReport.Usage usage(long through) {
        return meter.usage(through);
    }

    @Nullable
    QueryTally takeTally(Clock clock) {
        return windows.takeTally(clock);
    }

    List<QueryStop> unrecordedStops() {
        Catalog catalog = ticks.view().catalog();
        return windows.stops().stream()
                .filter(stop -> catalog.stop(stop.queryId()) == null && catalog.query(stop.queryId()) != null)
                .toList();
    }

    void answer(AskRaised request, Consumer<AskRaised.Reply> reply) {
        long asOf = advancedTo;
        boolean hasLeft = Arrays.stream(request.queryIds()).anyMatch(id -> map.departure(shard, id) != null);
        if (hasLeft || asOf < request.notBefore() || !windows.hasRoom()) {
            reply.accept(new AskRaised.NotNow());
        } else {
            windows.answer(request, asOf, reply);
        }
    }

    void checkpointSoon() {
        checkpoints.hasten();
    }

    void onCheckpointSize(int bytes) {
        checkpoints.onSize(bytes);
    }

    void onTableProgress() {
        if (awaitsTable) {
            run();
        }
    }

    void stop() {
        stopped = true;
        context.oversized().leave(this);
        windows.close();
    }

    /** Returns how many calls on end have found the same step under way. */
    int countStall() {
        return windows.countStall();
    }

    /** Goes as far as the ticks and partials at hand allow. */
    void run() {
        if (!stopped) {
            followView();
        }
        // Following the view may have ended this run.
        if (stopped) {
            return;
        }
        do {
            readTicks();
            departures.takeDue(advancedTo, windows::shed);
        } while (windows.hasRoom() && host.hasRoomForResults() && mayStep() && closeNext());
        endTurnIfIdle();
        windows.flush();
        meter.review(advancedTo);
        // But for those of twins, no window ends inside an epoch, so subscribers can be told of progress through a long
        // one.
        twinEnds.headSet(advancedTo, true).clear();
        long nextEnd =
                Math.min(shard.lane().epochEnd(advancedTo), twinEnds.isEmpty() ? Long.MAX_VALUE : twinEnds.first());
        long quietThrough = Math.min(sealedThrough, nextEnd - 1);
        windows.passTime(quietThrough - Math.floorMod(quietThrough, PROGRESS_STEP_MS));
        long epochEnd = shard.lane().epochEnd(advancedTo);
        if (sealedThrough >= advancedTo + LULL_MS + shard.partition() % ClusterView.PARTITIONS * Topology.TURN_MS
                && sealedThrough < epochEnd) {
            windows.prepare(epochEnd);
        }
    }

    /** See {@link Chaser#chase}. */
    boolean chase(RerunRequests reruns) {
        return chaser.chase(readThrough, shard.isForked() ? turnDelayMs() : 0, reruns);
    }

    private boolean mayStep() {
        if (!leeway.stepsAlone(advancedTo)) {
            return true;
        }
        if (hasTurn) {
            endTurnIfIdle();
        }
        boolean may = !hasTurn && windows.isIdle() && context.oversized().join(this);
        hasTurn |= may;
        return may;
    }

    /** One whose turn has come, and that cannot use it, must not keep the others waiting. */
    private void endTurnIfIdle() {
        if (windows.isIdle() && (hasTurn || context.oversized().isTurnOf(this))) {
            hasTurn = false;
            context.oversized().leave(this);
        }
    }

    private void followView() {
        departures.refresh();
        long version = ticks.view().catalog().queryVersion();
        if (fork != null && (version != queryVersion || map.changedAt() != mapChangedAt)) {
            queryVersion = version;
            mapChangedAt = map.changedAt();
            List<QueryInfo> queries = map.queriesOf(shard);
            List<QueryInfo> live = queries.stream()
                    .filter(query -> map.foldsUntil(shard, query) > advancedTo)
                    .toList();
            emptyFrom = queries.stream()
                    .mapToLong(query -> map.foldsUntil(shard, query))
                    .max()
                    .orElse(0);
            long firstStart = queries.stream()
                    .mapToLong(query -> query.registration().startsAt())
                    .min()
                    .orElse(0);
            inbox.narrow(firstStart, emptyFrom, live.size());
            limiter.onQueriesChanged(live);
            alarmCount = live.stream()
                    .filter(query -> query.registration().isAlarm())
                    .count();
        }
        limiter.review();
    }

    private void readTicks() {
        if (isEmptied()) {
            // Nothing in them can matter any more, and a thousand dropped forks would each decode them all.
            nextTickIndex = ticks.view().tickIndex() + 1;
            readThrough = sealedThrough = ticks.view().time();
            openTickTimes.clear();
            return;
        }
        while (nextTickIndex <= ticks.view().tickIndex() && openTickTimes.size() < MOST_TICKS_AHEAD) {
            Tick tick = ticks.recent(nextTickIndex);
            if (tick == null) {
                readHistory();
                return;
            }
            if (!hasTablesFor(tick)) {
                return;
            }
            read(tick);
        }
    }

    private void readHistory() {
        if (readingHistory) {
            return;
        }
        readingHistory = true;
        history.read(nextTickIndex, old -> {
            readingHistory = false;
            for (Tick tick : old) {
                if (!stopped
                        && tick.index() == nextTickIndex
                        && tick.index() <= ticks.view().tickIndex()
                        && hasTablesFor(tick)) {
                    read(tick);
                }
            }
            if (!old.isEmpty() && !awaitsTable) {
                run();
            }
        });
    }

    private boolean hasTablesFor(Tick tick) {
        for (Change change : tick.changes()) {
            if (change instanceof Change.QueryCreated created && map.hasHad(shard, created.query())) {
                tables.add(created.query().registration(), tick.index());
            }
        }
        awaitsTable = !tables.areReady(advancedTo, tick.index());
        return !awaitsTable;
    }

    private void read(Tick tick) {
        for (int position = 0; position < tick.batches().size(); position++) {
            TickBatch batch = tick.batches().get(position);
            if (map.needs(shard, batch)) {
                inbox.expect(new BatchRef(tick.index(), position, tick.acceptedAt(), batch));
            }
        }
        List<Long> ended = new ArrayList<>(0);
        long sealed = tick.time();
        for (Change change : tick.changes()) {
            if (change instanceof Change.QueryCreated created && map.hasHad(shard, created.query())) {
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
            } else if (change instanceof Change.NewRules changed) {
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
                    && (shard.lane().hasWindows() || tick.time() >= ticks.view().rulesChangedAt(Edition.FIFTH))) {
                windows.markDelay(delayed);
            } else if (change instanceof Change.Unsealed unsealed) {
                sealed = unsealed.sealedThrough();
            } else if (change instanceof Change.TailLost lost) {
                inbox.expectNothingFor(new Gap(lost.since(), tick.time()));
            } else if (change instanceof Change.WatermarkHeld held) {
                windows.hold(held.streamId(), held.hold());
            } else if (change instanceof Change.WindowsMarked marked) {
                windows.markOpenWindows(marked);
            } else if (change instanceof Change.WatermarkMoved moved && followsMoves(moved.streamId())) {
                windows.moveWatermark(moved);
            } else if (change instanceof Change.TimersMarked marked) {
                windows.markTimers(marked.streamId(), marked.spell());
            } else if (change instanceof Change.WindowsLost lost) {
                windows.markOpenWindowsLost(lost);
            }
        }
        tables.supply(advancedTo, tick.index(), windows::useTable);
        ended.forEach(tables::remove);
        nextTickIndex++;
        readThrough = tick.time();
        sealedThrough = Math.max(sealedThrough, awaitsSeal ? sealed : tick.time());
        openTickTimes.add(tick.time());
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

    /** Takes one step: past time with no records, or past the next epoch if it is covered. */
    private boolean closeNext() {
        Map.Entry<Long, Epoch> first = inbox.epochs().firstEntry();
        long emptyUntil =
                shard.lane().epochStart(first == null ? sealedThrough : Math.min(sealedThrough, first.getKey() - 1));
        long heldBytes = first == null ? 0 : first.getValue().heldBytes();
        long alarmBytes = alarmGrowth(heldBytes);
        if (alarmBytes > 0 && waitsForRoom(alarmBytes)) {
            return false;
        }
        // Only what lies behind the floor or the reach is known to fit, so no step goes past one from there.
        long fits = map.floorOf(shard) > advancedTo ? map.floorOf(shard) : map.reachOf(shard);
        long pause = Math.min(
                Math.min(departures.nextEdge(), fits > advancedTo ? fits : Long.MAX_VALUE), farthestStep(emptyUntil));
        if (pause <= emptyUntil) {
            return advanceIfLater(pause);
        }
        if (first == null || advancedTo == 0 || emptyUntil < shard.lane().epochStart(first.getKey() - 1)) {
            return advanceIfLater(emptyUntil);
        }
        long end = first.getKey();
        if (!isOurTurnFor(end)) {
            return advanceIfLater(emptyUntil);
        }
        Epoch epoch = first.getValue();
        boolean covered = end <= sealedThrough && epoch.settle().isEmpty();
        // Alerts have no windows that could end between two ticks, which spares them a second advance for each.
        boolean mergesEarly = shard.lane().hasWindows() || (!covered && inbox.isBulky());
        if (mergesEarly && advancedTo < emptyUntil) {
            return advanceIfLater(emptyUntil);
        }
        if (epoch.heldBytes() > 0 && waitsForRoom(Windows.STATE_PER_PARTIAL_BYTE * epoch.heldBytes())) {
            return false;
        }
        if (mergesEarly) {
            merge(end);
        }
        return covered && advanceIfLater(end, () -> complete(end, epoch));
    }

    /** Only when no step can end before this epoch does, or that step's checkpoint would have records which a replay adds again. */
    private void merge(long end) {
        inbox.drain(end, nextTickIndex, partial -> {
            mergedThrough = end;
            windows.merge(end, partial, limiter.limitsAfter(advancedTo, retainedBytes()));
        });
    }

    private void complete(long end, Epoch epoch) {
        merge(end);
        epoch.lost().forEach(windows::markLoss);
        Gap missingLog = epoch.missingLog();
        if (missingLog != null) {
            ticks.view().catalog().streams().forEach(stream -> windows.markLoss(stream.id(), missingLog));
        }
    }

    /** Whether a long stretch is quiet is known only when the queue has caught up, so no second step is queued behind the first. */
    private long farthestStep(long emptyUntil) {
        long step = leeway.takesShortSteps() ? shard.lane().epochEnd(advancedTo) : advancedTo + LONGEST_STEP_MS;
        if (!shard.lane().hasWindows() || advancedTo == 0 || emptyUntil <= step) {
            return Long.MAX_VALUE;
        }
        return windows.isIdle() ? shard.lane().epochStart(Math.max(step, windows.quietUntil())) : advancedTo;
    }

    /** Alarms grow when an epoch or a window closes, and not when it is merged. Each may keep a key for every row or group. */
    private long alarmGrowth(long heldBytes) {
        if (alarmCount == 0 || (heldBytes == 0 && windows.quietUntil() > sealedThrough)) {
            return 0;
        }
        long readBytes = heldBytes + windows.mergingBytes() + windows.retainedBytes();
        return Math.min(
                context.environment().memory().indivisibleStateBytes(),
                Windows.STATE_PER_PARTIAL_BYTE * alarmCount * readBytes);
    }

    /** The placement controller makes room, by moving shards or stopping queries. Small shards go on meanwhile. */
    private boolean waitsForRoom(long growthBytes) {
        MemoryAccount.Share room = context.share(MemoryUse.WINDOWS);
        ShardBudget budget = context.budget();
        boolean isNewWork = advancedTo >= map.floorOf(shard) && !owesWindows();
        if (!shard.isForked()) {
            return isNewWork && room.isFull() && windows.retainedBytes() > budget.stateBytes();
        }
        // State is charged only once it exists, so what the steps under way may add is allowed for.
        long growing = context.growingBytes().get();
        return windows.retainedBytes() + growthBytes > budget.stateBytes() / 16
                && ((isNewWork && budget.isFullWith(room.usedBytes()))
                        || (growing > 0 && budget.isFullWith(room.usedBytes() + growing + growthBytes)));
    }

    private boolean isOurTurnFor(long epochEnd) {
        long delayMs = turnDelayMs();
        return delayMs == 0 || ticks.view().time() >= epochEnd + delayMs;
    }

    private long turnDelayMs() {
        Member self = ticks.self();
        return self == null ? 0 : ticks.view().topology().turnDelayMs(self.address(), shard);
    }

    private boolean advanceIfLater(long time) {
        return advanceIfLater(time, () -> {});
    }

    /** A step may have to wait for a turn to save. {@code first} runs once it is sure to be taken. */
    private boolean advanceIfLater(long time, Runnable first) {
        if (time <= advancedTo) {
            return false;
        }
        // A fork whose start is too old to establish it must save at its edge, since the next epoch may need a split.
        boolean isAtEdge =
                fork != null && startedAt < fork.needsLogFrom() && advancedTo < fork.edge() && fork.edge() <= time;
        // One that asked only as it stepped might never find a turn free, and would hold the log's cut.
        boolean mustSave = isAtEdge || (fork != null && checkpoints.isOverdue(time) && map.mayRaiseFloor(shard, time));
        if (mustSave && !host.admitCheckpoint(windows.retainedBytes())) {
            return false;
        }
        first.run();
        while (!openTickTimes.isEmpty() && openTickTimes.element() <= time) {
            openTickTimes.remove();
        }
        long cutTime = ticks.view().cut().time();
        Long checkpointTickIndex = null;
        if (mustSave
                || (checkpoints.isDue(time, cutTime)
                        && map.mayRaiseFloor(shard, time)
                        && host.admitCheckpoint(windows.retainedBytes()))) {
            Invariants.check(mergedThrough <= time, "a checkpoint has no record that is later than itself");
            checkpoints.onTaken(time);
            checkpointTickIndex = nextTickIndex - openTickTimes.size();
        }
        long from = advancedTo;
        advancedTo = time;
        inbox.closeThrough(time);
        windows.advance(from, time, alarmGrowth(0), checkpointTickIndex);
        return true;
    }

    private boolean isOurs(long queryId) {
        QueryInfo query = ticks.view().catalog().query(queryId);
        return query != null && isOurs(queryId, query.shard());
    }

    private boolean isOurs(long queryId, ShardId foundingShard) {
        return fork == null ? foundingShard.equals(shard) : fork.has(queryId);
    }

    /** A folder that has yet to hear of a departure goes on naming the query in its partials. */
    private long namedUntil(QueryInfo query) {
        Fork next = map.departure(shard, query.id());
        return Math.min(ticks.view().catalog().worksUntil(query), next == null ? Long.MAX_VALUE : next.splitAt());
    }
}
