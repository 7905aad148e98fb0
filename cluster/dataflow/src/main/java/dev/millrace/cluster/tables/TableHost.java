package dev.millrace.cluster.tables;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.fold.TableSource;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.OwedCut;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's tables. It must hear each tick before the parts that read them do. Every method is called on the loop. */
public final class TableHost implements Ticks.Listener, TableSource {

    /** Past this lag, changes are coming faster than they can be applied, and the joins are waiting for them. */
    private static final long MOST_LAG_MS = 100;

    private static final long CAUGHT_UP_LAG_MS = 1000;

    /** On the loop. */
    private static final int MOST_BYTES_LOOKED_UP = 1 << 20;

    private final Ticks ticks;
    private final ClusterView view;
    private final TableReplica.Context context;
    private final MemoryAccount.Share memory;
    private final MemoryAccount.Share.Holding held;
    private final Map<Integer, TableReplica> replicas = new TreeMap<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private final TableReaders readers;
    private final OwedCut owedCut = new OwedCut();
    private boolean caughtUp;

    public TableHost(Environment environment, Ticks ticks, Log log, Messenger messenger) {
        this.ticks = ticks;
        view = ticks.view();
        memory = environment.memory().share(MemoryUse.TABLES);
        held = memory.newHolding();
        readers = new TableReaders(ticks);
        log.findKeysIn(this::addsNoKey);
        log.tryJoinsOn(this::allHeld);
        context = new TableReplica.Context(
                environment, ticks, log.history(), log.batches(), messenger, replicas::get, () -> {
                    measure();
                    List.copyOf(listeners).forEach(Runnable::run);
                });
        messenger.answer(TableReplica.TableRequest.class, Piece.class, (from, request, reply) -> {
            TableReplica replica = replicas.get(request.tableId());
            if (replica == null) {
                reply.accept(Piece.NONE);
            } else {
                replica.serve(request, reply);
            }
        });
    }

    @Override
    public void onTick(Tick tick) {
        if (!tick.changes().isEmpty()) {
            followCatalog();
        } else if (replicas.isEmpty()) {
            return;
        }
        replicas.values().forEach(TableReplica::run);
        measure();
    }

    @Override
    public void onViewReplaced() {
        followCatalog();
        replicas.values().forEach(TableReplica::run);
        // Some may have been dropped while this node was down.
        Set<Integer> needed = Set.copyOf(replicas.keySet());
        int nextId = view.catalog().nextStreamId();
        Disk disk = context.environment().disk();
        context.environment()
                .io()
                .execute(() -> TableFiles.idsOn(disk)
                        .filter(id -> id < nextId && !needed.contains(id))
                        .forEach(id -> new TableFiles(disk, id).delete()));
    }

    public boolean isAnyStuck() {
        return !replicas.isEmpty() && replicas.values().stream().anyMatch(TableReplica::isStuck);
    }

    /** Has the queries that read a stuck table leave those founding shards that are held up. It may be called on every tick. */
    public void splitOffStuckReaders(Predicate<ShardId> isHeldUp) {
        readers.splitOff(replicas.keySet().stream().filter(this::isStuck).toList(), isHeldUp);
    }

    /** Nothing will read a dropped table that no query ever joined. */
    public static boolean isNeeded(TableInfo table) {
        return !table.givenUp()
                && (table.droppedAt() == Long.MAX_VALUE || !table.joinedBy().isEmpty());
    }

    private void followCatalog() {
        for (int id : List.copyOf(replicas.keySet())) {
            TableInfo table = view.catalog().table(id);
            if (table == null || !isNeeded(table)) {
                Objects.requireNonNull(replicas.remove(id)).discard();
            }
        }
        for (TableInfo table : view.catalog().tables()) {
            if (isNeeded(table)) {
                replicas.computeIfAbsent(table.id(), id -> new TableReplica(context, table));
            }
        }
    }

    /** Null until this node has the table's changes through the tick, or if it no longer has the instant. */
    public @Nullable Table asOf(int tableId, long tickIndex, long time) {
        TableReplica replica = replicas.get(tableId);
        if (replica != null) {
            return replica.asOf(tickIndex, time);
        }
        TableInfo table = view.catalog().table(tableId);
        return table != null && table.givenUp()
                ? Table.empty(view.catalog().stream(tableId).schema())
                : null;
    }

    @Override
    public @Nullable Tables joinedTo(BatchRef batch, Predicate<ShardId> shards) {
        return chosenFor(
                batch,
                info -> info.createdByTick() < batch.tickIndex()
                        && info.joinedBy().contains(batch.batch().streamId())
                        && (!isStuck(info.id()) || readers.anyJoins(info, batch, shards)));
    }

    @Override
    public @Nullable Tables joinedTo(BatchRef batch, Backfill backfill) {
        return chosenFor(batch, info -> backfill.tableIds().contains(info.id()));
    }

    private @Nullable Tables chosenFor(BatchRef batch, Predicate<TableInfo> isJoined) {
        if (view.catalog().tables().isEmpty()) {
            return Tables.NONE;
        }
        Map<String, Table> byName = new HashMap<>();
        boolean lacksRows = false;
        for (TableInfo info : view.catalog().tables()) {
            if (isJoined.test(info)) {
                Table table = asOf(info.id(), batch.tickIndex() - 1, batch.acceptedAt());
                if (table == null) {
                    return null;
                }
                byName.put(view.catalog().stream(info.id()).name().key(), table);
                lacksRows |= info.givenUp() && batch.acceptedAt() < info.droppedAt();
            }
        }
        return new Tables(byName, lacksRows);
    }

    @Override
    public boolean isStuckFor(BatchRef batch, Predicate<ShardId> shards) {
        return view.catalog().tables().stream()
                .anyMatch(info -> isStuck(info.id()) && readers.anyJoins(info, batch, shards));
    }

    private boolean isStuck(int tableId) {
        TableReplica replica = replicas.get(tableId);
        return replica != null && replica.isStuck();
    }

    @Override
    public void onProgress(Runnable listener) {
        listeners.add(listener);
    }

    /** Why a request for this stream must be refused, if it is a table. */
    public @Nullable MillraceException refusal(String stream) {
        StreamInfo named = replicas.isEmpty() ? null : view.catalog().findStream(stream);
        TableReplica replica = named == null ? null : replicas.get(named.id());
        if (replica == null) {
            return null;
        }
        if (replica.lagMs() > MOST_LAG_MS) {
            return new MillraceException(
                    ErrorCode.OVERLOADED, "this node is still applying earlier changes to the table", MOST_LAG_MS);
        }
        return null;
    }

    /** About what the tables will take once they have every change that is in the log. */
    public long loggedBytes() {
        return replicas.values().stream().mapToLong(TableReplica::loggedBytes).sum();
    }

    /** This node's copy, however far it has come, if there is such a table. */
    public @Nullable Table held(Name table) {
        StreamInfo stream = view.catalog().stream(table);
        TableReplica replica = stream == null ? null : replicas.get(stream.id());
        return replica == null ? null : replica.table();
    }

    private Tables allHeld() {
        Map<String, Table> byName = new HashMap<>();
        // Of two with one name, the later has the higher id.
        replicas.forEach(
                (id, replica) -> byName.put(view.catalog().stream(id).name().key(), replica.table()));
        return new Tables(byName);
    }

    private boolean addsNoKey(int tableId, Bytes rows) {
        TableReplica replica = replicas.get(tableId);
        return replica != null && rows.length() <= MOST_BYTES_LOOKED_UP && replica.hasEveryKeyOf(rows);
    }

    private void measure() {
        held.resize(replicas.values().stream()
                .mapToLong(TableReplica::retainedBytes)
                .sum());
    }

    /** Gives the table with every change that was acknowledged before this call. */
    public void read(String name, CompletableFuture<TableVersion> reply) {
        ticks.answerAfterFreshTick(
                () -> {
                    StreamInfo stream = view.catalog().findStream(name);
                    if (stream == null || !stream.schema().isTable()) {
                        reply.completeExceptionally(
                                new MillraceException(ErrorCode.UNKNOWN_STREAM, "there is no table named " + name));
                    } else {
                        readOnceThrough(stream.id(), view.tickIndex(), view.time(), reply);
                    }
                },
                reply::completeExceptionally);
    }

    /** This disk has every table through this time. */
    public long savedThrough() {
        return replicas.values().stream().mapToLong(TableReplica::savedThrough).reduce(view.time(), Math::min);
    }

    /** The same for one, or 0 if this node does not keep it. */
    public long savedThrough(int tableId) {
        TableReplica replica = replicas.get(tableId);
        return replica == null ? 0 : replica.savedThrough();
    }

    /** Read in this order, a table's files reach as far as they did at first, whatever is saved in between. */
    public static List<SealedFile> filesOf(Disk disk, int tableId) {
        return new TableFiles(disk, tableId).markAndRows();
    }

    /** The same for those that have not been dropped. */
    public long liveSavedThrough() {
        return replicas.values().stream()
                .filter(replica -> !replica.isDropped())
                .mapToLong(TableReplica::savedThrough)
                .reduce(view.time(), Math::min);
    }

    public boolean isCaughtUp() {
        caughtUp = savedThrough() >= owedCut.review(view, caughtUp)
                && replicas.values().stream().allMatch(replica -> replica.lagMs() < CAUGHT_UP_LAG_MS);
        return caughtUp;
    }

    public List<String> problems() {
        return replicas.values().stream()
                .map(TableReplica::problem)
                .filter(Objects::nonNull)
                .toList();
    }

    private void readOnceThrough(int id, long tickIndex, long time, CompletableFuture<TableVersion> reply) {
        Table table = asOf(id, tickIndex, time);
        if (table != null) {
            TableReplica replica = replicas.get(id);
            reply.complete(new TableVersion(table, time, () -> replica != null && replica.keeps(table)));
        } else if (view.time() - time > CAUGHT_UP_LAG_MS || ticks.silenceMs() > CAUGHT_UP_LAG_MS) {
            reply.completeExceptionally(
                    new MillraceException(ErrorCode.UNAVAILABLE, "this node is still loading the table"));
        } else {
            context.environment().loop().schedule(MOST_LAG_MS / 10, () -> readOnceThrough(id, tickIndex, time, reply));
        }
    }
}
