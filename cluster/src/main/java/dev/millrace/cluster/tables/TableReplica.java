package dev.millrace.cluster.tables;

import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.log.TickHistory;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Transfers;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.table.JoinTimes;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one table. It starts from its disk, or from another node's if the log has been cut past that, and
 * then follows the ticks. One step is under way at a time, and a step that fails is tried again after a rest.
 */
final class TableReplica {
    private static final long RETRY_MS = 200;
    private static final long REPORT_AFTER_MS = 10_000;
    private static final int PEERS_TO_ASK = 5;

    /** So many rows are fetched and applied in a step, unless one tick has more. */
    private static final int ROWS_IN_STEP = 100_000;

    private static final int MOST_TICKS_IN_STEP = 4096;

    /** Asks for a saved copy that reaches this time. */
    record TableRequest(int tableId, long through) {}

    /** What all the replicas of a node share. {@code onProgress} is told when one has moved on other than with a tick. */
    record Context(
            Environment environment,
            Ticks ticks,
            TickHistory history,
            BatchSource batches,
            Transfers transfers,
            Runnable onProgress) {}

    private final Context node;
    private final ClusterView view;
    private final StreamInfo stream;
    private final TableSaver saver;
    private final WorkQueue writer;
    private volatile Table table;
    private Position through;
    private boolean busy = true;
    private volatile boolean stopped;

    /** Whether the other nodes were asked in vain, and the log has not failed since. */
    private boolean peersLackIt;

    private long movedAtMs;

    TableReplica(Context node, TableInfo info) {
        this.node = node;
        view = node.ticks().view();
        stream = view.catalog().stream(info.id());
        table = Table.empty(stream.schema());
        through = new Position(info.createdByTick() - 1, stream.createdAt() - 1);
        saver = new TableSaver(node.environment(), info.id(), through.time());
        writer = node.environment().newCpuQueue();
        movedAtMs = nowMs();
        saver.read(saved -> {
            if (saved == null) {
                resume();
            } else {
                restore(saved);
            }
        });
    }

    /** Null unless it has every change through the tick, and still has the instant. */
    @Nullable
    Table asOf(long tickIndex, long time) {
        return through.tickIndex() >= tickIndex && table.horizon() <= time ? table : null;
    }

    /** Whether this earlier value's memory is still the replica's own. Safe from any thread. */
    boolean keeps(Table earlier) {
        return !stopped && table.storage().equals(earlier.storage());
    }

    long lagMs() {
        return view.time() - through.time();
    }

    long retainedBytes() {
        return table.retainedBytes();
    }

    long savedThrough() {
        return saver.savedThrough();
    }

    @Nullable
    String problem() {
        return lagMs() <= 0 || nowMs() - movedAtMs < REPORT_AFTER_MS
                ? null
                : node.environment().address() + " cannot bring table "
                        + stream.name().written()
                        + " up to date: no node that answers has a saved copy, or its changes";
    }

    void serve(TableRequest request, Consumer<@Nullable Bytes> then) {
        if (saver.isBusy()) {
            then.accept(null);
            return;
        }
        saver.read(saved -> then.accept(
                saved == null || saved.through().time() < request.through()
                        ? null
                        : TableFiles.SavedTable.CODEC.encode(saved)));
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
        boolean lacksTicks = through.tickIndex() + 1 < view.cut().firstKeptTick();
        if (through.time() < view.cut().time() && (!peersLackIt || lacksTicks)) {
            askPeers();
        } else if (through.tickIndex() < view.tickIndex()) {
            readTicks();
        }
        saver.saveIfDue(table, through, view.cut().time(), !view.catalog().isLive(stream));
    }

    private void askPeers() {
        busy = true;
        List<String> peers = new ArrayList<>();
        view.members().stream().filter(Member::up).map(Member::address).forEach(peers::add);
        peers.remove(node.environment().address());
        Collections.rotate(peers, node.environment().random().nextInt(Math.max(1, peers.size())));
        TableRequest request = new TableRequest(stream.id(), view.cut().time());
        node.transfers().search(peers.subList(0, Math.min(PEERS_TO_ASK, peers.size())), request, outcome -> {
            if (outcome instanceof Transfers.Search.Found found) {
                restore(TableFiles.SavedTable.CODEC.decode(found.value()));
            } else {
                peersLackIt = true;
                rest();
            }
        });
    }

    private void restore(TableFiles.SavedTable saved) {
        writer.submit(() -> Table.decode(stream.schema(), saved.table()), restored -> {
            table = restored;
            saver.noteChange();
            moveTo(saved.through());
            resume();
        });
    }

    private void readTicks() {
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
        TableStep step = new TableStep(stream.id());
        for (Tick tick : ticks) {
            // History may run ahead of the view, which then does not know the holders of its batches.
            if (step.rowCount() < ROWS_IN_STEP && tick.index() <= view.tickIndex()) {
                step.add(tick);
            }
        }
        long horizon = Math.min(view.cut().time(), through.time()) - (isJoinedToResults() ? JoinTimes.MOST_LAG_MS : 0);
        if (step.isEmpty() && !table.wouldShrinkFrom(horizon)) {
            moveTo(step.through());
            return;
        }
        busy = true;
        Table before = table;
        step.load(
                node.batches(),
                changes -> writer.submit(() -> applied(before, horizon, changes), changed -> {
                    table = changed;
                    saver.noteChange();
                    moveTo(step.through());
                    resume();
                }),
                this::onLogFailed);
    }

    private boolean isJoinedToResults() {
        TableInfo info = view.catalog().table(stream.id());
        return info != null
                && info.joinedBy().stream()
                        .anyMatch(id -> view.catalog().stream(id).schema().isDerived());
    }

    private static Table applied(Table before, long horizon, List<TableChange> changes) {
        Table table = before.forgettingBefore(horizon);
        for (TableChange change : changes) {
            table = table.with(change);
        }
        return table;
    }

    private void moveTo(Position position) {
        through = position;
        movedAtMs = nowMs();
    }

    private void onLogFailed() {
        peersLackIt = false;
        rest();
    }

    private void rest() {
        node.environment().loop().schedule(RETRY_MS, this::resume);
    }

    private void resume() {
        busy = false;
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
