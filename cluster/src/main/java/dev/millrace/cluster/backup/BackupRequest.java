package dev.millrace.cluster.backup;

import dev.millrace.cluster.control.BackupProgress;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.results.LostResults;
import dev.millrace.cluster.storage.CommittedFile;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a backup asks of a node. Any of these may be repeated. */
public sealed interface BackupRequest
        permits BackupRequest.TakeStock,
                BackupRequest.ReadTicks,
                BackupRequest.ReadBatches,
                BackupRequest.ReadCommands,
                BackupRequest.OpenUnit,
                BackupRequest.OpenFile,
                BackupRequest.ReadFile,
                BackupRequest.TakeInventory,
                BackupRequest.OpenShard {
    int MOST_PIECE_BYTES = 1 << 20;

    /** What is sent. A node refuses another cluster's id, and takes 0 for its own. */
    record Addressed(long clusterId, long backupId, BackupRequest request) {}

    /** Gives a {@link Stock}, and asks that the log is not cut past {@code holdAt} for the next few seconds. */
    record TakeStock(long holdAt, BackupProgress progress) implements BackupRequest {}

    /** Gives a {@link TicksRead} with at least the first. */
    record ReadTicks(long fromIndex, long throughIndex) implements BackupRequest {}

    record TicksRead(List<Tick> ticks) {}

    /** Gives a {@link BatchesRead} for at least the first. */
    record ReadBatches(List<TickBatch> batches) implements BackupRequest {}

    /** Each was found, or is gone. */
    record BatchesRead(List<BatchSource.Fetched> batches) {}

    /** Gives a {@link CommandsRead}. A voter keeps commands only once it has been asked for the sequencer's state. */
    record ReadCommands(Head after, long throughIndex) implements BackupRequest {}

    /** The head is of the tick that the last of them made. */
    record CommandsRead(List<Bytes> commands, Head head) {}

    /** Gives an {@link Offer}. It replaces the one that this backup last had of the node. */
    record OpenUnit(Unit unit) implements BackupRequest {}

    /**
     * A unit's files as one node has them.
     *
     * @param through from this time on, the files and the log are enough
     * @param lossesKnownAt as in {@link Stock.Need}
     * @param head the files hold nothing of a later tick
     */
    record Offer(long id, long through, long lossesKnownAt, Head head, List<CommittedFile> files) {}

    /** Checks an offer's file against its checksums, but for what the backup has of it, and gives a {@link FileOpened}. */
    record OpenFile(long offerId, int file, @Nullable CommittedFile had) implements BackupRequest {}

    /** It says whether the file begins with the one that the backup had. */
    record FileOpened(boolean continues) {}

    /** Gives a {@link FilePiece} of the file that was opened last. */
    record ReadFile(long offerId, int file, long position) implements BackupRequest {}

    record FilePiece(Bytes bytes) {}

    /** As {@link TakeStock}, which is answered only until the eighth edition, but it gives an {@link Inventory}. */
    record TakeInventory(TakeStock stock) implements BackupRequest {}

    /** As {@link OpenUnit}, but it gives a {@link ShardOffer}. */
    record OpenShard(Unit.OfShard unit) implements BackupRequest {}

    /** No replica has the lost results, and they have not expired. */
    record ShardOffer(Offer offer, LostResults lost) {}
}
