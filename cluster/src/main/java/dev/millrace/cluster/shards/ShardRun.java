package dev.millrace.cluster.shards;

import dev.millrace.cluster.alarms.AskRaised;
import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.coverage.RerunRequests;
import dev.millrace.cluster.log.TickHistory;
import dev.millrace.cluster.overview.QueryTally;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Duties;
import dev.millrace.cluster.view.HeavyLane;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard going forward from one checkpoint. It reads ticks to learn which batches each epoch has, closes the epochs in
 * order as their partials come to cover them, and says what is overdue.
 */
final class ShardRun {
    private static final long CHECKPOINT_GAP_MS = 10_000;

    /** Where a lane's epochs allow, checkpoints keep away from whole seconds, when most windows close. */
    private static final long CHECKPOINT_PHASE_MS = 600;

    /** Partitions save in turn. All at once, they made every tenth second the slowest. */
    private static final long CHECKPOINT_STAGGER_MS = 1000;

    /** A large state is saved less often, so that saving it stays a small share of the work. */
    private static final long CHECKPOINT_BYTES_PER_GAP = 32 << 20;

    private static final int MOST_TICKS_AHEAD = 400;

    private static final int MOST_EPOCHS_CHASED = 64;

    /** An epoch of a large cluster has hundreds, and all that are chased are gone through on every tick. */
    private static final int MOST_BATCHES_CHASED = 800;

    /**
     * How eagerly a shard asks for reruns.
     *
     * @param overdueAfterMs by then a healthy node has long since sent its partials
     */
    private record Pace(long overdueAfterMs, long mostRowsChased) {}

    private static final Pace ORDINARY = new Pace(100, 3_000_000);
    private static final Pace HEAVY = new Pace(400, 500_000);

    /** How much later each turn closes an epoch. It is about as long as the first takes to close and deliver it. */
    private static final long TURN_MS = 80;

    /** So far into a long epoch, the last one's results are out. Partitions then prepare their windows in turn. */
    private static final long LULL_MS = 300;

    private static final long PROGRESS_STEP_MS = 200;

    private final ShardId shard;
    private final Ticks ticks;
    private final TickHistory history;
    private final Pace pace;
    private final Inbox inbox;
    private final Windows windows;
    private final ExpectedTables tables;

    /** The times of the ticks that have been read and are later than {@code advancedTo}. */
    private final Deque<Long> openTickTimes = new ArrayDeque<>();

    private long nextTickIndex;
    private long sealedThrough;
    private long advancedTo;
    private long checkpointAt;
    private long scheduledCheckpointTime;
    private long checkpointGapMs = CHECKPOINT_GAP_MS;
    private boolean readingHistory;
    private boolean awaitsTable;
    private boolean stopped;

    /** The view must have reached the checkpoint's time, and the log must not be cut past it. */
    ShardRun(ShardId shard, Checkpoint start, Inbox inbox, Replica.Context context, Windows.Output output) {
        this.shard = shard;
        this.inbox = inbox;
        ticks = context.ticks();
        history = context.history();
        tables = new ExpectedTables(ticks.view(), context.tables());
        pace = shard.lane().isHeavy() ? HEAVY : ORDINARY;
        WorkQueue queue = shard.lane().isHeavy()
                ? context.environment().newBackgroundQueue()
                : context.environment().newCpuQueue();
        windows =
                new Windows(queue, shard.lane(), new CostMeter(context.shardBudget()), start.time(), output, this::run);
        nextTickIndex = start.nextTickIndex();
        sealedThrough = advancedTo = start.time();
        inbox.closeThrough(start.time());
        for (QueryInfo query : ticks.view().catalog().queries()) {
            if (isOurs(query.registration())
                    && query.registration().startsAt() <= start.time()
                    && start.time() < query.endsAt()) {
                windows.add(query.registration());
                tables.add(query.registration(), start.nextTickIndex() - 1);
            }
        }
        if (start.state().length() > 0) {
            windows.restore(start.state());
        }
    }

    long advancedTo() {
        return advancedTo;
    }

    Map<Long, Long> arithmeticFaults() {
        return windows.arithmeticFaults();
    }

    List<NodeReport.QueryCount> costs() {
        return windows.costs();
    }

    @Nullable
    QueryTally takeTally(Clock clock) {
        return windows.takeTally(clock);
    }

    List<Long> stoppedQueryIds() {
        return windows.stoppedQueryIds();
    }

    void answer(AskRaised request, Consumer<AskRaised.Reply> reply) {
        long asOf = advancedTo;
        if (asOf < request.notBefore() || !windows.hasRoom()) {
            reply.accept(new AskRaised.NotNow());
        } else {
            windows.read(state -> request.answerFrom(state, asOf), reply);
        }
    }

    void checkpointSoon() {
        checkpointAt = 0;
    }

    void onCheckpointSize(int bytes) {
        checkpointGapMs = CHECKPOINT_GAP_MS * (1 + bytes / CHECKPOINT_BYTES_PER_GAP);
    }

    void onTableProgress() {
        if (awaitsTable) {
            run();
        }
    }

    void stop() {
        stopped = true;
    }

    /** Goes as far as the ticks and partials at hand allow. */
    void run() {
        if (stopped) {
            return;
        }
        do {
            readTicks();
        } while (windows.hasRoom() && closeNext());
        windows.flush();
        // No window ends inside an epoch, so subscribers can be told of progress through a long one.
        long quietThrough = Math.min(sealedThrough, shard.lane().epochEnd(advancedTo) - 1);
        windows.passTime(quietThrough - Math.floorMod(quietThrough, PROGRESS_STEP_MS));
        long epochEnd = shard.lane().epochEnd(advancedTo);
        if (sealedThrough >= advancedTo + LULL_MS + shard.partition() * TURN_MS && sealedThrough < epochEnd) {
            windows.prepare(epochEnd);
        }
    }

    /** Asks for the batches that are overdue, oldest first. Returns whether one of them seems lost for good. */
    boolean chase(RerunRequests reruns) {
        if (mustYield()) {
            return false;
        }
        long overdueThrough = Math.min(
                sealedThrough,
                ticks.view().time()
                        - pace.overdueAfterMs()
                        - ticks.view().roles().extraPatienceMs()
                        - (isBack() ? 2 * Duties.BACK_MAIL_MS : 0));
        boolean lost = false;
        long rows = 0;
        int count = 0;
        int batches = 0;
        for (Map.Entry<Long, Epoch> epoch :
                inbox.epochs().headMap(overdueThrough, true).entrySet()) {
            List<BatchRef> missing = epoch.getValue().settle();
            if (!missing.isEmpty() && !inbox.takes(epoch.getKey())) {
                break;
            }
            lost |= reruns.want(shard, missing);
            rows += BatchRef.rowsIn(missing);
            batches += missing.size();
            if (rows > pace.mostRowsChased() || batches > MOST_BATCHES_CHASED || ++count == MOST_EPOCHS_CHASED) {
                break;
            }
        }
        return lost;
    }

    private void readTicks() {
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
            if (change instanceof Change.QueryCreated created
                    && isOurs(created.query().registration())) {
                tables.add(created.query().registration(), tick.index());
            }
        }
        awaitsTable = !tables.areReady(advancedTo, tick.index());
        return !awaitsTable;
    }

    private void read(Tick tick) {
        for (int position = 0; position < tick.batches().size(); position++) {
            TickBatch batch = tick.batches().get(position);
            if (batch.concerns(shard.lane())) {
                inbox.epoch(shard.lane().epochEnd(tick.acceptedAt()))
                        .expect(new BatchRef(tick.index(), position, tick.acceptedAt(), batch));
            }
        }
        List<Long> ended = new ArrayList<>(0);
        for (Change change : tick.changes()) {
            if (change instanceof Change.QueryCreated created
                    && isOurs(created.query().registration())) {
                windows.add(created.query().registration());
            } else if (change instanceof Change.QueryDropped dropped
                    && dropped.shard().equals(shard)) {
                windows.end(dropped.queryId(), dropped.endsAt());
                ended.add(dropped.queryId());
            } else if (change instanceof Change.TimeSkipped skipped) {
                windows.gap(skipped.gap());
            } else if (change instanceof Change.WatermarkMoved moved
                    && (shard.lane() == Lane.LONG_PANES || !shard.lane().hasWindows())) {
                windows.moveWatermark(moved);
            }
        }
        tables.supply(advancedTo, tick.index(), windows::useTable);
        ended.forEach(tables::remove);
        nextTickIndex++;
        sealedThrough = tick.time();
        openTickTimes.add(tick.time());
    }

    /** Takes one step: past time with no records, or past the next epoch if it is covered. */
    private boolean closeNext() {
        Map.Entry<Long, Epoch> first = inbox.epochs().firstEntry();
        long emptyUntil =
                shard.lane().epochStart(first == null ? sealedThrough : Math.min(sealedThrough, first.getKey() - 1));
        if (first == null || emptyUntil < shard.lane().epochStart(first.getKey() - 1)) {
            return advanceIfLater(emptyUntil);
        }
        long end = first.getKey();
        if (!isOurTurnFor(end)) {
            return advanceIfLater(emptyUntil);
        }
        Epoch epoch = first.getValue();
        boolean covered = end <= sealedThrough && epoch.settle().isEmpty();
        // Alerts have no windows that could end between two ticks, which spares them a second advance for each.
        if (shard.lane().hasWindows() && advanceIfLater(emptyUntil)) {
            return true;
        }
        if (covered || shard.lane().hasWindows()) {
            epoch.drainAccepted(nextTickIndex, partial -> windows.merge(end, partial));
        }
        return covered && advanceIfLater(end);
    }

    /** A heavy shard that has fallen behind asks for work only between whole seconds, and not while input is held back. */
    private boolean mustYield() {
        HeavyLane heavy = ticks.view().heavyLane(shard.lane());
        long intoSecondMs = Math.floorMod(ticks.view().time(), 1000);
        Tick newest = ticks.recent(ticks.view().tickIndex());
        return heavy != null
                && heavy.isBehind(shard.partition())
                && ticks.view().roles().duties().areSharedOut()
                && newest != null
                && !newest.batches().isEmpty()
                && (intoSecondMs < LULL_MS
                        || intoSecondMs > 2 * LULL_MS
                        || ticks.view().producerLimit() > 0);
    }

    private boolean isBack() {
        Member self = ticks.self();
        return self != null && ticks.view().roles().duties().isBack(self.address(), shard);
    }

    private boolean isOurTurnFor(long epochEnd) {
        Member self = ticks.self();
        int turn = self == null ? 0 : ticks.view().roles().turnOf(self.address(), shard);
        return turn == 0 || ticks.view().time() >= epochEnd + turn * TURN_MS;
    }

    private boolean advanceIfLater(long time) {
        if (time <= advancedTo) {
            return false;
        }
        while (!openTickTimes.isEmpty() && openTickTimes.element() <= time) {
            openTickTimes.remove();
        }
        Long checkpointTickIndex = null;
        if (time >= checkpointAt || isCutPastCheckpoint(time)) {
            // Only once in a gap, since replicas that answered each other's would never stop.
            scheduledCheckpointTime = time >= checkpointAt ? time : Long.MAX_VALUE;
            checkpointTickIndex = nextTickIndex - openTickTimes.size();
            long phaseMs = CHECKPOINT_PHASE_MS + shard.partition() * CHECKPOINT_STAGGER_MS;
            checkpointAt = time - Math.floorMod(time - phaseMs, CHECKPOINT_GAP_MS) + checkpointGapMs;
        }
        long from = advancedTo;
        advancedTo = time;
        inbox.closeThrough(time);
        windows.advance(from, time, checkpointTickIndex);
        return true;
    }

    /** The others may have saved out of turn. Until this replica follows, its disk could not carry the shard on. */
    private boolean isCutPastCheckpoint(long time) {
        long cutTime = ticks.view().cut().time();
        return scheduledCheckpointTime < cutTime && cutTime <= time;
    }

    private boolean isOurs(RegisteredQuery query) {
        return query.lane() == shard.lane() && query.partition() == shard.partition();
    }
}
