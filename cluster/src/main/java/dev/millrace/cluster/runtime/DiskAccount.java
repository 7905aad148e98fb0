package dev.millrace.cluster.runtime;

import java.util.Collections;
import java.util.List;

/**
 * A node's disk, shared among its {@linkplain DiskUse uses}. It goes by the free space, since other programs may use the same disk.
 * Safe from any thread.
 */
public final class DiskAccount {
    /** The folders of the data folder that are reported apart. */
    public static final List<String> FOLDERS = List.of("batches", "results", "checkpoints", "ticks", "tables");

    private static final long LARGEST_RESERVE_BYTES = 1 << 30;
    private static final long SMALL_DISK_RESERVE_BYTES = 64 << 20;

    private final Disk disk;
    private final long reserveBytes;
    private volatile long freeBytes;
    private volatile List<Long> folderBytes = Collections.nCopies(FOLDERS.size(), 0L);

    public DiskAccount(Disk disk, MemoryAccount memory) {
        this.disk = disk;
        freeBytes = disk.freeBytes();
        reserveBytes = Math.min(
                Math.min(memory.plannedBytes() / 2, LARGEST_RESERVE_BYTES),
                Math.max(SMALL_DISK_RESERVE_BYTES, freeBytes / 8));
    }

    /** The bytes are all that the use has yet to write. */
    public boolean hasRoom(DiskUse use, long bytes) {
        return freeBytes - bytes >= use.sixteenthsLeft * reserveBytes / 16;
    }

    /** Whether the first use is about to give way. */
    public boolean isShort() {
        return freeBytes < 2 * reserveBytes;
    }

    public long freeBytes() {
        return freeBytes;
    }

    /** With less free, records are refused. */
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
}
