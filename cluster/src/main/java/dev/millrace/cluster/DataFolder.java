package dev.millrace.cluster;

import dev.millrace.cluster.consensus.RaftConsensus;
import dev.millrace.cluster.results.ResultStore;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.storage.FolderFormat;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Makes a data folder fit to start on, even if its disk is full. A node must be able to write ticks, or it could never take the DROP
 * and the PURGE that free the disk.
 */
public final class DataFolder {
    /** A file that is there only to be deleted. */
    private static final String BALLAST = "ballast";

    private static final int BALLAST_BYTES = 4 << 20;

    /** The ballast is made only where this much is free. With less, its place is left to ticks. */
    private static final long ROOMY_BYTES = 4L * BALLAST_BYTES;

    private static final List<String> FOLDERS_WITH_DRAFTS = List.of("checkpoints", "tables", "raft");

    private static final int ROOM_FORMAT = 1;

    private DataFolder() {}

    /**
     * Call it before anything else is read or written.
     *
     * @throws NewerFormatException if a later release has used the folder
     * @throws MillraceException if a build that was no release has
     */
    public static void prepare(Disk disk) {
        FolderFormat.check(disk);
        if (FolderFormat.isEarlier(disk)) {
            checkLog(disk);
        }
        FOLDERS_WITH_DRAFTS.forEach(folder -> SealedFile.deleteDrafts(disk, folder));
        if (disk.freeBytes() < BALLAST_BYTES) {
            disk.delete(BALLAST);
            ResultStore.dropUncommitted(disk);
        }
        FolderFormat.claim(disk);
        if (disk.freeBytes() >= ROOMY_BYTES) {
            makeBallast(disk);
        }
    }

    /** Builds between 0.1.0 and 0.2.0 marked their folders as 0.2.0 does, but stored a decision otherwise. */
    private static void checkLog(Disk disk) {
        try {
            RaftConsensus.forEachStoredCommand(disk, Sequencer::checkReadable);
        } catch (MalformedBytesException unknown) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST,
                    "its log is in the format of no release. Nothing was changed, so the build that wrote it can still"
                            + " export its definitions and records");
        }
    }

    /** Tells the account how much room the node has had at earlier starts, and notes that for later ones. */
    static void keepReserve(Disk disk, DiskAccount account) {
        SealedFile file = new SealedFile(disk, "room", ROOM_FORMAT);
        Bytes stored = file.readIfIntact();
        long hadBytes = stored == null ? 0 : new ByteReader(stored).getUnsigned();
        long roomBytes = account.keepReserve(hadBytes);
        if (roomBytes != hadBytes && account.hasRoom(DiskUse.SMALL_SAVES, 0)) {
            file.write(new ByteWriter().putUnsigned(roomBytes).view());
        }
    }

    /** Its bytes are random, since a file system may compress zeros away. */
    private static void makeBallast(Disk disk) {
        try (Disk.File ballast = disk.open(BALLAST)) {
            if (ballast.size() < BALLAST_BYTES) {
                byte[] bytes = new byte[BALLAST_BYTES - (int) ballast.size()];
                new SplittableRandom(0).nextBytes(bytes);
                ballast.append(Bytes.of(bytes));
            }
        }
    }
}
