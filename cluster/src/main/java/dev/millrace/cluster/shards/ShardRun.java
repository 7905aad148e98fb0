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
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard going forward from one checkpoint. It reads ticks to learn which batches each epoch has, and closes the epochs in
 * order as their partials come to cover them.
 */
final class ShardRun {
    private static final int MOST_TICKS_AHEAD = 400;

    /** How much later each turn closes an epoch. It is about as long as the first takes to close and deliver it. */
    private static final long TURN_MS = 80;

    /** So far into a long epoch, the last one's results are out. Partitions then prepare their windows in turn. */
    static final long LULL_MS = 300;

    private static final long PROGRESS_STEP_MS = 200;

    private final ShardId shard;
    private final Ticks ticks;
    private final TickHistory history;
    private final Chaser chaser;
    private final CheckpointSchedule checkpoints;
    private final Inbox inbox;
    private final Windows windows;
    private final ExpectedTables tables;

    /** The times of the ticks that have been read and are later than {@code advancedTo}. */
    private final Deque<Long> openTickTimes = new ArrayDeque<>();

    private long nextTickIndex;
    private long sealedThrough;
    private long advancedTo;
    private boolean readingHistory;
    private boolean awaitsTable;
    private boolean stopped;

    /** The view must have reached the checkpoint's time, and the log must not be cut past it. */
    ShardRun(ShardId shard, Checkpoint start, Inbox inbox, ShardContext context, Windows.Output output) {
        this.shard = shard;
        this.inbox = inbox;
        ticks = context.ticks();
        history = context.history();
        tables = new ExpectedTables(ticks.view(), context.tables());
        checkpoints = new CheckpointSchedule(shard.partition());
        chaser = new Chaser(shard, ticks, inbox);
        WorkQueue queue = shard.lane().isHeavy()
                ? context.environment().newBackgroundQueue()
                : context.environment().newCpuQueue();
        windows =
                new Windows(queue, shard.lane(), new CostMeter(context.shardBudget()), start.time(), output, this::run);
        nextTickIndex = start.nextTickIndex();
        sealedThrough = advancedTo = start.time();
        inbox.closeThrough(start.time());
        windows.changeRulesAt(ticks.view().rulesChangedAt());
        for (StreamInfo stream : ticks.view().catalog().streams()) {
            ticks.view().spells(stream.id()).holds().all().stream()
                    .filter(hold -> hold.until() >= start.time())
                    .forEach(hold -> windows.hold(stream.id(), hold));
            ticks.view().spells(stream.id()).marks().all().forEach(spell -> windows.markTimers(stream.id(), spell));
        }
        for (QueryInfo query : ticks.view().catalog().queries()) {
            if (isOurs(query.registration())
                    && query.registration().startsAt() <= start.time()
                    && start.time() < ticks.view().catalog().worksUntil(query)) {
                windows.add(query.registration());
                tables.add(query.registration(), start.nextTickIndex() - 1);
            }
        }
        ticks.view().catalog().stops().stream()
                .filter(stop -> stop.shard().equals(shard) && stop.time() <= start.time())
                .forEach(windows::stop);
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

    List<Long> holdingBack() {
        return windows.holdingBack();
    }

    List<NodeReport.QueryCount> costs() {
        return windows.costs();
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
        if (asOf < request.notBefore() || !windows.hasRoom()) {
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

    /** See {@link Chaser#chase}. */
    boolean chase(RerunRequests reruns) {
        return chaser.chase(sealedThrough, reruns);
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
            } else if (change instanceof Change.RulesChanged changed) {
                windows.changeRulesAt(changed.time());
            } else if (change instanceof Change.QueryStopped stop
                    && stop.shard().equals(shard)) {
                windows.stop(stop);
                ended.add(stop.queryId());
            } else if (change instanceof Change.TimeSkipped skipped) {
                windows.gap(skipped.gap());
            } else if (change instanceof Change.TimeBent bent) {
                windows.markWindows(bent.span());
            } else if (change instanceof Change.WatermarkHeld held) {
                windows.hold(held.streamId(), held.hold());
            } else if (change instanceof Change.WindowsMarked marked) {
                windows.markOpenWindows(marked);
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
        if (covered) {
            epoch.lost().forEach(windows::markLoss);
        }
        return covered && advanceIfLater(end);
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
        Long checkpointTickIndex =
                checkpoints.takeIfDue(time, ticks.view().cut().time()) ? nextTickIndex - openTickTimes.size() : null;
        long from = advancedTo;
        advancedTo = time;
        inbox.closeThrough(time);
        windows.advance(from, time, checkpointTickIndex);
        return true;
    }

    private boolean isOurs(RegisteredQuery query) {
        return query.lane() == shard.lane() && query.partition() == shard.partition();
    }
}
