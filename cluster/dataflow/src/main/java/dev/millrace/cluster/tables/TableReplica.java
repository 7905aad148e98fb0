package dev.millrace.cluster.tables;

import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.log.history.TickHistory;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.FileFetch;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.ticks.WindowsClaim;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableSizes;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one table. It starts from its disk, or from another node's if the log has been cut past that, and
 * then follows the ticks. One step is under way at a time, and a step that fails is tried again after a rest.
 */
final class TableReplica {
    private static final long RETRY_MS = 200;
    private static final long AWAIT_STAGED_MS = 5;

    /** Each try that fails costs a full collection. */
    private static final long NO_MEMORY_RETRY_MS = 2000;

    /** An alarm holds a value of the table until its next step, and with it the pages that packing is to free. */
    private static final long PACKING_GAP_MS = 1000;

    private static final long REPORT_AFTER_MS = 10_000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final int PEERS_TO_ASK = 5;

    /** So many rows are fetched and applied in a step, unless one tick has more. */
    private static final int ROWS_IN_STEP = 100_000;

    private static final int MOST_SHARES_AT_PEAK = 3;
    private static final long BYTES_IN_STEP = 8 << 20;
    private static final int MOST_TICKS_IN_STEP = 1024;

    /** Asks for a piece of a saved copy that reaches this time. */
    record TableRequest(int tableId, long through, Piece.Wanted wanted) {}

    /** What all the replicas of a node share. {@code onProgress} is told when one has moved on other than with a tick. */
    record Context(
            Environment environment,
            Ticks ticks,
            TickHistory history,
            BatchSource batches,
            Messenger messenger,
            IntFunction<@Nullable TableReplica> replicas,
            Runnable onProgress) {}

    private final Context node;
    private final ClusterView view;
    private final StreamInfo stream;
    private final LoadRoom room;
    private final TableSaver saver;
    private final TableHistory history;
    private final WorkQueue writer;
    private final Position beginning;
    private volatile Table table;
    private Position through;
    private boolean busy = true;
    private volatile boolean stopped;

    /** Its own saved copy did not fit, or has made way for another that did not. It is read again once it may be. */
    private boolean isUnread;

    /** Whether the other nodes were asked in vain, and the log has not failed since. */
    private boolean peersLackIt;

    private long movedAtMs;

    /** When a step first failed, and when one last did, since it last moved. */
    private long firstFailedAtMs = NEVER;

    private long lastFailedAtMs = NEVER;

    /** What it took when it was last rebuilt. */
    private long leanBytes;

    private long mayPackAtMs = Long.MIN_VALUE;

    /** What the step under way may add. */
    private long growingBytes;

    /** What the next step would add, if the heap has no room for that. */
    private long unfitBytes;

    /** The last step found no memory, and may have left some of its rows in the table's store. */
    private boolean isBrokenOff;

    TableReplica(Context node, TableInfo info) {
        this.node = node;
        view = node.ticks().view();
        stream = view.catalog().stream(info.id());
        table = Table.empty(schema());
        through = beginning = new Position(info.createdByTick() - 1, stream.createdAt() - 1);
        room = new LoadRoom(memory());
        saver = new TableSaver(node.environment(), info.id(), through.time(), room);
        history = new TableHistory(node.ticks(), stream);
        writer = node.environment().newCpuQueue();
        movedAtMs = nowMs();
        readOwn();
    }

    /** As the view has it. The table takes these columns in its next step, and they are NULL at every earlier instant. */
    private Schema schema() {
        return view.catalog().stream(stream.id()).schema();
    }

    private long rowBytes() {
        return TableSizes.rowBytes(schema());
    }

    /** A saved copy may be ahead of the view, and have columns that this node has yet to hear of. */
    private boolean lacksColumns() {
        return through.tickIndex() <= view.tickIndex() && !table.schema().equals(schema());
    }

    private void readOwn() {
        saver.read(schema(), saved -> {
            isUnread = saved == null && room.neededBytes() > 0;
            if (isUnread) {
                restFor(NO_MEMORY_RETRY_MS);
            } else if (saved == null) {
                resume();
            } else {
                restore(saved);
            }
        });
    }

    /** Null unless it has every change through the tick, and still has the instant. */
    @Nullable
    Table asOf(long tickIndex, long time) {
        return through.tickIndex() >= tickIndex && table.horizon() <= time && !isOfALostEnd() && !lacksColumns()
                ? table
                : null;
    }

    /** Whether this earlier value's memory is still the replica's own. Safe from any thread. */
    boolean keeps(Table earlier) {
        return !stopped && table.storage().equals(earlier.storage());
    }

    boolean hasEveryKeyOf(Bytes rows) {
        return table.hasEveryKeyOf(rows);
    }

    Table table() {
        return table;
    }

    long lagMs() {
        return view.time() - through.time();
    }

    long retainedBytes() {
        return table.retainedBytes() + growingBytes;
    }

    /** With the rows that it has yet to apply, as far as this node has their ticks. */
    long loggedBytes() {
        TableStep rest = new TableStep(stream.id(), view);
        recentTicks().forEach(rest::add);
        return table.retainedBytes() + rest.rowCount() * rowBytes();
    }

    /** Whether it has long tried in vain to get further. One that is only slow to load has not. */
    boolean isStuck() {
        return lastFailedAtMs - firstFailedAtMs >= REPORT_AFTER_MS;
    }

    boolean isDropped() {
        return !view.catalog().isLive(stream);
    }

    long savedThrough() {
        return saver.savedThrough();
    }

    @Nullable
    String problem() {
        if (room.neededBytes() > 0) {
            return node.environment().address() + " has no room in its heap for table "
                    + stream.name().written()
                    + "; give it more memory, or drop the table and run 'millrace accept-loss'";
        }
        if (unfitBytes > 0 || isBrokenOff) {
            return node.environment().address() + " has no room for a change of "
                    + (Math.max(unfitBytes, growingBytes) >> 20) + " MiB to table "
                    + stream.name().written() + "; drop the table, or give the nodes more memory";
        }
        if (saver.lacksRoom() && !isDropped()) {
            return node.environment().address() + " has no room on its disk to save table "
                    + stream.name().written() + ", so no record can expire; free some space, or drop the table";
        }
        return lagMs() <= 0 || nowMs() - movedAtMs < REPORT_AFTER_MS
                ? null
                : node.environment().address() + " cannot bring table "
                        + stream.name().written()
                        + " up to date: no node that answers has a saved copy, or its changes";
    }

    void serve(TableRequest request, Consumer<Piece> then) {
        saver.serve(request, then);
    }

    /** Stops for good, and deletes its files. */
    void discard() {
        stopped = true;
        saver.delete();
    }

    /** Takes the next step, unless one is under way. Ticks that do not change the table are passed at once. */
    void run() {
        if (busy || stopped) {
            return;
        }
        if (room.isShort()) {
            busy = true;
            rest();
            return;
        }
        if (isUnread) {
            busy = true;
            readOwn();
            return;
        }
        if (isOfALostEnd()) {
            table = Table.empty(schema());
            moveTo(beginning);
            saver.disown(beginning.time());
        }
        boolean lacksTicks = through.tickIndex() + 1 < view.cut().firstKeptTick();
        if (through.time() < view.cut().time() && (!peersLackIt || lacksTicks)) {
            askPeers();
        } else if (!table.isPacked() && nowMs() >= mayPackAtMs && !saver.isSaving() && !isBrokenOff) {
            pack();
        } else if (through.tickIndex() < view.tickIndex()) {
            readTicks();
        }
        saver.saveIfDue(table, through, view.cut().time(), isDropped());
    }

    /** Whether it was saved with changes that the log has since gone on without. */
    private boolean isOfALostEnd() {
        return !through.equals(beginning) && view.losses().hasNoTickAt(through.time());
    }

    private void askPeers() {
        busy = true;
        List<String> peers = new ArrayList<>();
        view.members().stream().filter(Member::up).map(Member::address).forEach(peers::add);
        peers.remove(node.environment().address());
        Collections.rotate(peers, node.environment().random().nextInt(Math.max(1, peers.size())));
        ask(peers.subList(0, Math.min(PEERS_TO_ASK, peers.size())), view.cut().time());
    }

    private void ask(List<String> peers, long cutTime) {
        if (peers.isEmpty()) {
            peersLackIt = true;
            rest();
            return;
        }
        FileFetch.fetch(
                node.environment(),
                node.messenger(),
                peers.get(0),
                saver.orderFor(
                        schema(),
                        wanted -> new TableRequest(stream.id(), cutTime, wanted),
                        this::letGo,
                        () -> !stopped),
                saved -> {
                    if (saved == null && room.isShort()) {
                        rest();
                    } else if (saved == null) {
                        ask(peers.subList(1, peers.size()), cutTime);
                    } else {
                        saver.noteChange();
                        restore(saved);
                    }
                });
    }

    /** The heap may have no room for two copies. This one is behind the cut, so nothing reads it. */
    private void letGo() {
        table = Table.empty(schema());
        through = beginning;
        isUnread = true;
        isBrokenOff = false;
        node.onProgress().run();
    }

    private void restore(TableFiles.SavedTable saved) {
        table = saved.table();
        isUnread = false;
        room.handOver();
        unfitBytes = 0;
        isBrokenOff = false;
        moveTo(saved.through());
        resume();
    }

    private List<Tick> recentTicks() {
        List<Tick> recent = new ArrayList<>();
        for (long index = through.tickIndex() + 1;
                index <= view.tickIndex() && recent.size() < MOST_TICKS_IN_STEP;
                index++) {
            Tick tick = node.ticks().recent(index);
            if (tick == null) {
                break;
            }
            recent.add(tick);
        }
        return recent;
    }

    private void readTicks() {
        List<Tick> recent = recentTicks();
        if (!recent.isEmpty()) {
            follow(recent);
            return;
        }
        busy = true;
        node.history().read(through.tickIndex() + 1, old -> {
            if (old.isEmpty()) {
                onLogFailed();
            } else {
                busy = false;
                follow(old);
                afterStep();
            }
        });
    }

    private void follow(List<Tick> ticks) {
        TableStep step = new TableStep(stream.id(), view);
        for (Tick tick : ticks) {
            // History may run ahead of the view, which then does not know the holders of its batches.
            if (step.rowCount() >= Math.min(ROWS_IN_STEP, BYTES_IN_STEP / rowBytes())
                    || tick.index() > view.tickIndex()) {
                break;
            }
            int awaited = step.findStaged(tick, id -> stagedThrough(id, tick));
            if (awaited >= 0 && tick.index() == through.tickIndex() + 1) {
                awaitStaged(awaited);
                return;
            } else if (awaited >= 0) {
                break;
            }
            step.add(tick);
        }
        long horizon = history.horizonOf(table, through.time(), isPressed());
        boolean frees = history.frees(table, horizon, isPressed());
        if (step.isEmpty() && !frees && !isBrokenOff && !lacksColumns()) {
            moveTo(step.through());
            return;
        }
        busy = true;
        long bytes = step.rowCount() * rowBytes();
        unfitBytes = wouldEndNode(step.rowCount()) ? bytes : 0;
        if (unfitBytes > 0) {
            rest();
            return;
        }
        growingBytes = bytes;
        step.load(node.batches(), loaded -> apply(loaded, step.rowCount(), horizon, frees), this::onLogFailed);
    }

    private @Nullable Table stagedThrough(int id, Tick tick) {
        TableReplica staged = node.replicas().apply(id);
        return staged == null ? null : staged.asOf(tick.index(), Long.MAX_VALUE);
    }

    /** One that is gone has been cut, so other nodes have saved this table with its rows. */
    private void awaitStaged(int id) {
        TableReplica staged = node.replicas().apply(id);
        busy = true;
        if (staged == null || staged.isStuck()) {
            onLogFailed();
        } else {
            node.environment().loop().schedule(AWAIT_STAGED_MS, this::resume);
        }
    }

    /**
     * Only what fits is let in, but this heap may be smaller than it was, and release 0.2.0 let in anything. The table then waits,
     * and the node goes on.
     */
    private boolean wouldEndNode(long rows) {
        long peakBytes = memory().usedBytes() + rows * rowBytes() + table.copyBytesFor(rows);
        return rows > 0 && (peakBytes > MOST_SHARES_AT_PEAK * memory().mostBytes() || !room.fits(0));
    }

    /** Near the limit or the windows' room, replaced rows are freed as soon as they may matter, however few they are among the others. */
    private boolean isPressed() {
        return table.retainedBytes() - leanBytes > memory().mostBytes() / 32
                && (memory().usedBytes() > memory().limitBytes() * 3 / 4
                        || WindowsClaim.of(node.environment().memory()).refusalOf(memory().usedBytes()) != null);
    }

    private MemoryAccount.Share memory() {
        return node.environment().memory().share(MemoryUse.TABLES);
    }

    private void apply(TableStep.Loaded loaded, long rows, long horizon, boolean frees) {
        Table before = table;
        growingBytes += loaded.bytes();
        // A store may grow twice in one step. The next try makes one that is large enough at once.
        Supplier<Table> start = isBrokenOff
                ? () -> before.forgettingBefore(horizon, false).rebuilt(Math.toIntExact(rows))
                : () -> before.forgettingBefore(horizon, frees);
        Schema schema = schema();
        Supplier<Table> change = () -> applied(start.get().withSchema(schema), loaded.changes());
        writer.<@Nullable Table>submit(() -> LargeArrays.tryToMake("a table's change", change), changed -> {
            isBrokenOff = changed == null;
            if (changed == null) {
                restFor(NO_MEMORY_RETRY_MS);
                return;
            }
            leanBytes = frees ? changed.retainedBytes() : leanBytes;
            mayPackAtMs = before.isPacked() ? nowMs() + PACKING_GAP_MS : mayPackAtMs;
            table = changed;
            if (loaded.changes().isEmpty()) {
                saver.noteShrunk();
            } else {
                saver.noteChange();
            }
            moveTo(loaded.through());
            resume();
        });
    }

    /** The table's changes do not wait until there is room for this. */
    private void pack() {
        busy = true;
        Table before = table;
        writer.<@Nullable Table>submit(
                () -> LargeArrays.tryToMake("a table's column", before::packedFurther), packed -> {
                    mayPackAtMs = nowMs() + (packed == null ? NO_MEMORY_RETRY_MS : PACKING_GAP_MS);
                    table = packed == null ? before : packed;
                    leanBytes = Math.min(leanBytes, table.retainedBytes());
                    resume();
                });
    }

    private static Table applied(Table before, List<UnaryOperator<Table>> changes) {
        Table table = before;
        for (UnaryOperator<Table> change : changes) {
            table = change.apply(table);
        }
        return table;
    }

    private void moveTo(Position position) {
        through = position;
        firstFailedAtMs = lastFailedAtMs = NEVER;
        movedAtMs = nowMs();
    }

    private void onLogFailed() {
        peersLackIt = false;
        rest();
    }

    private void rest() {
        restFor(RETRY_MS);
    }

    private void restFor(long restMs) {
        lastFailedAtMs = nowMs();
        firstFailedAtMs = Math.min(firstFailedAtMs, lastFailedAtMs);
        node.environment().loop().schedule(restMs, this::resume);
    }

    private void resume() {
        busy = false;
        growingBytes = 0;
        afterStep();
    }

    private void afterStep() {
        run();
        node.onProgress().run();
    }

    private long nowMs() {
        return node.environment().clock().steadyMs();
    }
}
