package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.BackupRequest;
import dev.millrace.cluster.backup.Dialect;
import dev.millrace.cluster.backup.Inventory;
import dev.millrace.cluster.backup.Stock;
import dev.millrace.cluster.control.BackupProgress;
import dev.millrace.cluster.control.CutHolds;
import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster that is being backed up. Whatever is asked of it, it takes stock every few seconds, which keeps the hold on its log. */
final class Source {
    private static final long RENEW_AFTER_MS = 3000;

    private final NodeLine line;
    private final Asker asker;
    private final long backupId;
    private final List<String> seeds;
    private long clusterId;
    private long holdAt = CutHolds.NONE;
    private BackupProgress progress = BackupProgress.NONE;
    private long stockAtMs;
    private @Nullable Inventory inventory;

    /** The cluster's id is 0 if any will do. */
    Source(NodeLine line, Asker asker, List<String> seeds, long clusterId, long backupId) {
        this.line = line;
        this.asker = asker;
        this.seeds = seeds;
        this.clusterId = clusterId;
        this.backupId = backupId;
    }

    /** The newest that was taken. */
    Stock stock() {
        return Objects.requireNonNull(inventory).stock();
    }

    Stock takeStock() {
        return takeInventory().stock();
    }

    Inventory takeInventory() {
        BackupRequest request = new BackupRequest.TakeInventory(new BackupRequest.TakeStock(holdAt, progress));
        Inventory taken = asker.fromAny(contacts(), address -> call(address, request, Inventory.class));
        if (taken.level() > Build.THIS.level()) {
            throw Dialect.outdated();
        } else if (taken.level() < Build.THIS.lowestLevel()) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST,
                    "the cluster is at level " + taken.level() + "; use the command of the release that the nodes run");
        }
        inventory = taken;
        stockAtMs = line.steadyMs();
        clusterId = taken.stock().clusterId();
        return taken;
    }

    /** Whether the cluster has gone on without this tick, which it made before the newest stock was taken. */
    boolean hasLost(long tickIndex, long tickTime) {
        return tickIndex > stock().head().index()
                || (tickIndex >= stock().cut().firstKeptTick()
                        ? readTicks(tickIndex, tickIndex).get(0).time() != tickTime
                        : Objects.requireNonNull(inventory).hasNoTickAt(tickTime));
    }

    List<Tick> readTicks(long fromIndex, long throughIndex) {
        return ask(new BackupRequest.ReadTicks(fromIndex, throughIndex), BackupRequest.TicksRead.class)
                .ticks();
    }

    /** From the next stock on. */
    void holdCutAt(long time) {
        holdAt = time;
    }

    /** For the cluster's status, from the next stock on. */
    void tell(BackupProgress reached) {
        progress = reached;
    }

    /** For what any node can give. */
    <R> R ask(BackupRequest request, Class<R> replyType) {
        renewIfDue();
        return asker.fromAny(contacts(), address -> call(address, request, replyType));
    }

    <R> R ask(String address, BackupRequest request, Class<R> replyType) {
        renewIfDue();
        return call(address, request, replyType);
    }

    void renewIfDue() {
        if (line.steadyMs() - stockAtMs >= RENEW_AFTER_MS) {
            takeStock();
        }
    }

    private <R> R call(String address, BackupRequest request, Class<R> replyType) {
        return asker.insist(() -> asker.ask(
                address, new BackupRequest.Addressed(clusterId, backupId, request), request.getClass(), replyType));
    }

    private List<String> contacts() {
        return inventory == null
                ? seeds
                : Stream.concat(stock().voters().stream(), seeds.stream()).toList();
    }
}
