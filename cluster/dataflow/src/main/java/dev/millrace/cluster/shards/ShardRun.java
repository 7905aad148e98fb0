package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.reruns.Chaser;
import dev.millrace.cluster.reruns.RerunRequests;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Topology;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Invariants;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard going forward from one checkpoint. Its {@link TickReader} tells which batches each epoch has, and it closes the epochs in
 * order as their partials come to cover them.
 */
final class ShardRun {
    /** A pattern's rows come packed, and its keys are larger, so it may grow as much as several alarms. */
    private static final long ALARMS_IN_A_PATTERN = 6;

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
    private final TickReader reader;
    private final Chaser chaser;
    private final ClosingTurn turn;
    private final CheckpointSchedule checkpoints;
    private final Inbox inbox;
    private final Windows windows;
    private final ShardContext context;
    private final ShardMap map;
    private final @Nullable Fork fork;
    private final Host host;
    private final Departures departures;
    private final StepLimits limiter;
    private final Leeway leeway;
    private final Deferral deferral;
    private final StepParts parts;
    private final CostMeter meter;

    private final long startedAt;

    private long advancedTo;

    /** The end of the last epoch that the windows have any records of. */
    private long mergedThrough;

    /**
     * The empty windows of a stretch of missing log are told as one, from the last that had rows. Slices that were split off inside it
     * would not agree on which that was, so no checkpoint, and thus no split, is dated there.
     */
    private long logMissingUntil;

    private long queryVersion = -1;
    private long mapChangedAt;
    private long emptyFrom = Long.MAX_VALUE;

    /** A fork's only. Its patterns count too. */
    private long alarmCount;

    private boolean stopped;
    private boolean hasTurn;

    /** The view must have reached the checkpoint's time, and the log must not be cut past it. */
    ShardRun(
            ShardId shard,
            Checkpoint start,
            Inbox inbox,
            Chaser chaser,
            ShardContext context,
            Leeway leeway,
            Deferral deferral,
            Host host) {
        this.context = context;
        this.host = host;
        this.leeway = leeway;
        this.deferral = deferral;
        this.shard = shard;
        this.inbox = inbox;
        ticks = context.ticks();
        checkpoints = new CheckpointSchedule(shard.partition(), start.time());
        this.chaser = chaser;
        chaser.onNewRun();
        turn = new ClosingTurn(shard, ticks, context.health());
        map = ticks.view().shardMap();
        fork = map.fork(shard);
        departures = new Departures(shard, ticks.view());
        Surges surges = new Surges();
        limiter = new StepLimits(shard, context, leeway, surges, host::restart);
        windows = new Windows(shard, context, limiter, departures, start.time(), host, this::run);
        parts = new StepParts(shard, context, windows, this::run);
        meter = new CostMeter(shard, context, windows, start.time(), checkpoints::hasten);
        startedAt = start.time();
        advancedTo = start.time();
        inbox.closeThrough(start.time());
        reader = new TickReader(shard, start, context, inbox, windows, departures, surges, this::run);
        departures.refresh();
        // Those that leave at this very time stay for now, since a checkpoint of it must have them.
        departures.takeDue(start.time() - 1, windows::shed);
        if (start.state().length() > 0) {
            windows.restore(start);
        }
    }

    /** Saves what it has taken from its parent's checkpoint. Call it before the first {@link #run}. */
    void checkpointStart() {
        windows.checkpoint(advancedTo, reader.nextTickIndex());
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
        return reader.awaitsSeal();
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
        if (hasLeft || asOf < request.notBefore() || !windows.hasRoom() || parts.isUnderWay()) {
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
        if (reader.awaitsTable() || parts.isUnderWay()) {
            run();
        }
    }

    void stop() {
        stopped = true;
        reader.stop();
        parts.stop();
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
            if (isEmptied()) {
                reader.skipAll();
            } else {
                reader.readOn();
            }
            departures.takeDue(advancedTo, windows::shed);
        } while (windows.hasRoom() && host.hasRoomForResults() && mayStep() && closeNext());
        endTurnIfIdle();
        windows.flush();
        meter.review(advancedTo);
        // Few windows end inside an epoch, so subscribers can be told of progress through a long one.
        long nextEnd = Math.min(shard.lane().nextPlaceAfter(advancedTo), reader.nextTwinEnd());
        long quietThrough = Math.min(reader.sealedThrough(), nextEnd - 1);
        windows.passTime(quietThrough - Math.floorMod(quietThrough, PROGRESS_STEP_MS));
        long epochEnd = shard.lane().epochEnd(advancedTo);
        if (reader.sealedThrough()
                        >= advancedTo + LULL_MS + shard.partition() % ClusterView.PARTITIONS * Topology.TURN_MS
                && reader.sealedThrough() < epochEnd) {
            windows.prepare(epochEnd);
        }
    }

    /** See {@link Chaser#chase}. */
    boolean chase(RerunRequests reruns) {
        return parts.isUnderWay()
                ? parts.lacksBatch()
                : chaser.chase(reader.readThrough(), turn.heldBackMs(), retainedBytes(), reruns);
    }

    /** Whether the epoch with this end is to be read from the log, as things stand. */
    boolean readsInParts(long end) {
        Epoch epoch = Objects.requireNonNull(inbox.epochs().get(end));
        return parts.hasUnread()
                || epoch.isLeftToParts()
                || leeway.worksInParts(end, epoch.rows())
                || (leeway.mayWorkInParts(end) && retainedBytes() >= deferral.leavesFromBytes(limitsInParts(), 0))
                || deferral.isCalledFor(
                        advancedTo, retainedBytes(), Windows.STATE_PER_PARTIAL_BYTE * epoch.heldBytes());
    }

    boolean awaitsCheckpoint() {
        return chaser.awaitsCheckpoint();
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
                    .map(QueryInfo::registration)
                    .mapToLong(query -> query.findsPatterns() ? ALARMS_IN_A_PATTERN : query.isAlarm() ? 1 : 0)
                    .sum();
        }
        limiter.review();
        if (parts.hasUnread() && !stopped) {
            reviewUnread();
        }
    }

    /** Only a run that begins again can take another replica's checkpoint, or tell of a batch that is gone. */
    private void reviewUnread() {
        if (parts.unreadSince() < ticks.view().cutOf(shard) || parts.lacksBatch()) {
            host.restart();
        } else {
            deferral.review(parts.unreadSince(), advancedTo);
        }
    }

    /** Takes one step: past time with no records, or past the next epoch if it is covered. */
    private boolean closeNext() {
        if (parts.isUnderWay()) {
            return goOnInParts();
        }
        Map.Entry<Long, Epoch> first = inbox.epochs().firstEntry();
        long emptyUntil = shard.lane()
                .epochStart(
                        first == null ? reader.sealedThrough() : Math.min(reader.sealedThrough(), first.getKey() - 1));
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
        Epoch epoch = first.getValue();
        boolean covered = end <= reader.sealedThrough() && epoch.settle().isEmpty();
        if (!turn.hasCome(end, covered)) {
            return advanceIfLater(emptyUntil);
        }
        // Alerts have no windows that could end between two ticks, which spares them a second advance for each.
        boolean mergesEarly = shard.lane().hasWindows() || (!covered && inbox.isBulky());
        if (mergesEarly && advancedTo < emptyUntil) {
            return advanceIfLater(emptyUntil);
        }
        if (readsInParts(end)) {
            return end <= reader.sealedThrough() && beginParts(end, epoch);
        } else if (leeway.mayWorkInParts(end) && end > reader.sealedThrough()) {
            return false;
        }
        if (epoch.heldBytes() > 0 && waitsForRoom(Windows.STATE_PER_PARTIAL_BYTE * epoch.heldBytes())) {
            return false;
        }
        if (mergesEarly) {
            merge(end);
        }
        noteMissingLog(epoch);
        return covered && advanceIfLater(end, epoch.rows(), () -> complete(end, epoch));
    }

    private boolean beginParts(long end, Epoch epoch) {
        if (epoch.isLeftToParts() && !leeway.worksInParts(end, epoch.rows())) {
            leeway.workInParts(end, epoch.rows());
        }
        mergedThrough = end;
        noteMissingLog(epoch);
        parts.begin(end, inbox.handOverParts(end), epoch::onLacksRows, () -> complete(end, epoch));
        return goOnInParts();
    }

    private boolean goOnInParts() {
        if (parts.isDone()) {
            long from = advancedTo;
            return advanceIfLater(parts.time(), 0, () -> parts.onAdvancedFrom(from));
        }
        if (!parts.isBusy() && !waitsForRoom(parts.spanBytes())) {
            StepLimits.Limits limits = limitsInParts();
            boolean mayLeave = deferral.mayLeave(advancedTo, parts.time(), parts.unreadSince());
            parts.goOn(
                    limits,
                    mayLeave ? deferral.leavesFromBytes(limits, advancedTo - parts.unreadSince()) : Long.MAX_VALUE);
        }
        return false;
    }

    private StepLimits.Limits limitsInParts() {
        return limiter.limitsOf(advancedTo, Math.max(advancedTo, parts.time()), retainedBytes(), false);
    }

    private void noteMissingLog(Epoch epoch) {
        Optional.ofNullable(epoch.missingLog()).ifPresent(missing -> logMissingUntil = missing.to());
    }

    /** Only when no step can end before this epoch does, or that step's checkpoint would have records which a replay adds again. */
    private void merge(long end) {
        inbox.drain(end, reader.nextTickIndex(), partial -> {
            mergedThrough = end;
            windows.merge(end, partial, limiter.limitsOf(advancedTo, end, retainedBytes(), true));
        });
    }

    private void complete(long end, Epoch epoch) {
        merge(end);
        epoch.lost().forEach(windows::markLoss);
        Gap missingLog = epoch.missingLog();
        if (missingLog != null) {
            reader.streams().forEach(streamId -> windows.markLoss(streamId, missingLog));
            // The first windows of a later query, on any stream, may reach back to it.
            windows.markWindows(missingLog);
        }
    }

    /** Whether a long stretch is quiet is known only when the queue has caught up, so no second step is queued behind the first. */
    private long farthestStep(long emptyUntil) {
        if (parts.hasUnread()) {
            boolean isShort = leeway.takesShortSteps()
                    || !deferral.mayLeave(advancedTo, advancedTo + LONGEST_STEP_MS, parts.unreadSince());
            long end =
                    isShort ? shard.lane().epochEnd(advancedTo) : shard.lane().epochStart(advancedTo + LONGEST_STEP_MS);
            return emptyUntil <= end ? Long.MAX_VALUE : end;
        }
        long step = leeway.takesShortSteps() ? shard.lane().epochEnd(advancedTo) : advancedTo + LONGEST_STEP_MS;
        if (!shard.lane().hasWindows() || advancedTo == 0 || emptyUntil <= step) {
            return Long.MAX_VALUE;
        }
        return windows.isIdle() ? shard.lane().epochStart(Math.max(step, windows.quietUntil())) : advancedTo;
    }

    /** Alarms grow when an epoch or a window closes, and not when it is merged. Each may keep a key for every row or group. */
    private long alarmGrowth(long heldBytes) {
        if (alarmCount == 0 || (heldBytes == 0 && windows.quietUntil() > reader.sealedThrough())) {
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
        // Work that another replica has done may take what is left of the share, but no more.
        // State is charged only once it exists, so what the steps under way may add is allowed for.
        long growing = context.growingBytes().get();
        return windows.retainedBytes() + growthBytes > budget.stateBytes() / 16
                && ((isNewWork ? budget.isFullWith(room.usedBytes()) : room.isFull() && !owesWindows())
                        || (growing > 0 && budget.isFullWith(room.usedBytes() + growing + growthBytes)));
    }

    private boolean advanceIfLater(long time) {
        if (parts.hasUnread() && time > advancedTo) {
            parts.beginEmpty(time);
            return goOnInParts();
        }
        return advanceIfLater(time, 0, () -> {});
    }

    /** A step may have to wait for a turn to save. {@code first} runs once it is sure to be taken. */
    private boolean advanceIfLater(long time, long wholeRows, Runnable first) {
        if (time <= advancedTo) {
            return false;
        }
        // A fork whose start is too old to establish it must save at its edge, since the next epoch may need a split.
        boolean isAtEdge =
                fork != null && startedAt < fork.needsLogFrom() && advancedTo < fork.edge() && fork.edge() <= time;
        // One that asked only as it stepped might never find a turn free, and would hold the log's cut.
        boolean mustSave = isAtEdge || (fork != null && checkpoints.isOverdue(pacedAt(time)) && maySaveAt(time));
        if (mustSave && !host.admitCheckpoint(windows.retainedBytes())) {
            return false;
        }
        first.run();
        reader.closeThrough(time);
        long cutTime = ticks.view().cut().time();
        Long checkpointTickIndex = null;
        if (mustSave
                || (checkpoints.isDue(pacedAt(time), cutTime)
                        && maySaveAt(time)
                        && host.admitCheckpoint(windows.retainedBytes()))) {
            Invariants.check(mergedThrough <= time, "a checkpoint has no record that is later than itself");
            Invariants.check(!parts.hasUnread(), "a checkpoint has every earlier record");
            checkpoints.onTaken(pacedAt(time));
            checkpointTickIndex = reader.firstOpenTickIndex();
            reader.streams().dropEnded(advancedTo);
        }
        long from = advancedTo;
        advancedTo = time;
        inbox.closeThrough(time);
        windows.advance(from, time, alarmGrowth(0), wholeRows, checkpointTickIndex);
        return true;
    }

    /** A backfill passes hours of the log in seconds, so it saves by the present time. */
    private long pacedAt(long time) {
        ClusterView view = ticks.view();
        return view.backfills().isFarBehind(shard, time) ? view.time() : time;
    }

    private boolean maySaveAt(long time) {
        return time >= logMissingUntil && !parts.leavesUnread() && map.mayRaiseFloor(shard, time);
    }
}
