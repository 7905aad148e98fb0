package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.BackupRequest;
import dev.millrace.cluster.backup.Stock;
import dev.millrace.cluster.control.BackupProgress;
import dev.millrace.cluster.control.CutHolds;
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
    private @Nullable Stock stock;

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
        return Objects.requireNonNull(stock);
    }

    Stock takeStock() {
        Stock taken = asker.fromAny(
                contacts(), address -> call(address, new BackupRequest.TakeStock(holdAt, progress), Stock.class));
        stock = taken;
        stockAtMs = line.steadyMs();
        clusterId = taken.clusterId();
        return taken;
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

    private void renewIfDue() {
        if (line.steadyMs() - stockAtMs >= RENEW_AFTER_MS) {
            takeStock();
        }
    }

    private <R> R call(String address, BackupRequest request, Class<R> replyType) {
        return asker.ask(
                address, new BackupRequest.Addressed(clusterId, backupId, request), request.getClass(), replyType);
    }

    private List<String> contacts() {
        return stock == null
                ? seeds
                : Stream.concat(stock.voters().stream(), seeds.stream()).toList();
    }
}
