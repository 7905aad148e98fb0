package dev.millrace.cluster.runtime;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A node's disk, shared among its {@linkplain DiskUse uses}. It goes by the free space, since other programs may use the same disk.
 * Safe from any thread.
 */
public final class DiskAccount {
    /** The folders of the data folder that are reported apart. */
    public static final List<String> FOLDERS = List.of("batches", "results", "checkpoints", "ticks", "tables", "raft");

    /** Of a write that counts as {@link DiskUse#FEW_RESULTS} or {@link DiskUse#SMALL_SAVES}. */
    public static final long FEW_BYTES = 64 << 10;

    private static final long LARGEST_RESERVE_BYTES = 1 << 30;
    private static final long SMALL_DISK_RESERVE_BYTES = 64 << 20;

    private record Rewrite(long storedBytes, long nextBytes) {}

    private final Disk disk;
    private final SlowSyncs slowSyncs = new SlowSyncs();
    private final long mostReserveBytes;

    /** Guarded by this. Only summed. */
    private final Map<String, Rewrite> rewrites = new HashMap<>();

    private volatile long reserveBytes;
    private volatile long asideBytes;
    private volatile long bookedBytes;
    private volatile long freeBytes;
    private volatile List<Long> folderBytes = Collections.nCopies(FOLDERS.size(), 0L);

    public DiskAccount(Disk disk, MemoryAccount memory) {
        this.disk = disk;
        freeBytes = disk.freeBytes();
        mostReserveBytes = Math.min(memory.plannedBytes() / 2, LARGEST_RESERVE_BYTES);
        reserveBytes = reserveFor(freeBytes);
    }

    /**
     * Sizes the reserve by the most that the node has ever had for its data, so that a start on a full disk does not shrink it. It blocks.
     *
     * @param hadBytes what this returned at the last start, or 0
     */
    public long keepReserve(long hadBytes) {
        survey();
        long roomBytes = Math.min(disk.capacityBytes(), Math.max(hadBytes, totalBytes()));
        reserveBytes = reserveFor(roomBytes);
        return roomBytes;
    }

    public SlowSyncs slowSyncs() {
        return slowSyncs;
    }

    /** The bytes are all that the use has yet to write. */
    public boolean hasRoom(DiskUse use, long bytes) {
        return bytes <= roomFor(use);
    }

    /** Negative once it has given way. */
    public long roomFor(DiskUse use) {
        return freeBytes - bookedBytes - levelOf(use);
    }

    /** With less free, the use gives way. */
    public long levelOf(DiskUse use) {
        return use.partsLeft * reserveBytes / DiskUse.PARTS + (use.givesWayToSaves() ? asideBytes : 0);
    }

    /** Whether the first use is about to give way. */
    public boolean isShort() {
        return freeBytes < 2 * reserveBytes + asideBytes;
    }

    /** Keeps room for the next save of a file, which exists beside the stored one until it is whole. Both 0 for one that is gone. */
    public synchronized void setAside(String file, long storedBytes, long nextBytes) {
        boolean changed = nextBytes > FEW_BYTES
                ? !new Rewrite(storedBytes, nextBytes).equals(rewrites.put(file, new Rewrite(storedBytes, nextBytes)))
                : rewrites.remove(file) != null;
        if (changed) {
            long growth = 0;
            long largest = 0;
            for (Rewrite rewrite : rewrites.values()) {
                growth += Math.max(0, rewrite.nextBytes() - rewrite.storedBytes());
                largest = Math.max(largest, Math.min(rewrite.nextBytes(), rewrite.storedBytes()));
            }
            asideBytes = growth + largest;
        }
    }

    public boolean hasRoomToSave(long bytes) {
        return hasRoom(bytes <= FEW_BYTES ? DiskUse.SMALL_SAVES : DiskUse.SAVES, bytes);
    }

    /** Takes room for a save, if there is some. Follow it with {@link #endSave}. */
    public synchronized boolean beginSave(long bytes) {
        boolean fits = hasRoomToSave(bytes);
        bookedBytes += fits ? bytes : 0;
        return fits;
    }

    /** The file that it replaced had {@code replacedBytes}. */
    public synchronized void endSave(long bytes, long replacedBytes) {
        bookedBytes -= bytes;
        freeBytes -= Math.max(0, bytes - replacedBytes);
    }

    /** Runs the write if there is room for so many bytes, and says whether it did. It blocks. */
    public boolean trySave(long bytes, Runnable write) {
        measureFree();
        if (!beginSave(bytes)) {
            return false;
        }
        write.run();
        measureFree();
        endSave(bytes, bytes);
        return true;
    }

    public long freeBytes() {
        return freeBytes;
    }

    /** Without what is set aside. */
    public long reserveBytes() {
        return reserveBytes;
    }

    /** In the order of {@link #FOLDERS}, as of the last survey. */
    public List<Long> folderBytes() {
        return folderBytes;
    }

    /** What the node has stored, and could store besides. */
    public long totalBytes() {
        return freeBytes + folderBytes.stream().mapToLong(Long::longValue).sum();
    }

    /** Call it after a large write or deletion. It blocks. */
    public void measureFree() {
        freeBytes = disk.freeBytes();
    }

    /** Measures every file. It blocks. */
    public void survey() {
        folderBytes = FOLDERS.stream().map(disk::bytesIn).toList();
        measureFree();
    }

    private long reserveFor(long roomBytes) {
        return Math.min(mostReserveBytes, Math.max(SMALL_DISK_RESERVE_BYTES, roomBytes / 8));
    }
}
