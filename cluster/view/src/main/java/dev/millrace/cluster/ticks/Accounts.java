package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * How full a node's memory and disk are.
 *
 * @param memoryUsed in the order of {@link MemoryUse}, as are the limits
 * @param diskUsed in the order of {@link DiskAccount#FOLDERS}
 * @param diskHogs the queries that it would stop to save its disk, the costliest first
 * @param diskHogBytes the most that one of them would come to store
 */
public record Accounts(
        long[] memoryUsed,
        long[] memoryLimits,
        List<Long> diskUsed,
        long diskFree,
        long diskReserve,
        StatementRoom diskRoom,
        long[] diskHogs,
        long diskHogBytes) {
    public static final Accounts UNKNOWN =
            new Accounts(new long[0], new long[0], List.of(), 0, 0, StatementRoom.UNKNOWN, new long[0], 0);

    private static final List<MemoryUse> USES = List.of(MemoryUse.values());

    /** The bytes left above three levels of the disk: that of statements, of saves, and of small saves. */
    public record StatementRoom(long usual, long atAll, long toFreeRoom) {
        static final StatementRoom UNKNOWN = new StatementRoom(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    public record Share(String use, long usedBytes, long limitBytes) {}

    public record Folder(String use, long usedBytes) {}

    /** With less free than the reserve, the node takes no records. */
    public record DiskUsage(long freeBytes, long reserveBytes, List<Folder> uses) {}

    public static Accounts of(Environment environment, long[] diskHogs, long diskHogBytes) {
        Collection<MemoryAccount.Share> shares = environment.memory().shares();
        DiskAccount disk = environment.diskAccount();
        return new Accounts(
                shares.stream().mapToLong(MemoryAccount.Share::usedBytes).toArray(),
                shares.stream().mapToLong(MemoryAccount.Share::limitBytes).toArray(),
                disk.folderBytes(),
                disk.freeBytes(),
                disk.levelOf(DiskUse.RECORDS),
                new StatementRoom(
                        disk.roomFor(DiskUse.STATEMENTS),
                        disk.roomFor(DiskUse.SAVES),
                        disk.roomFor(DiskUse.SMALL_SAVES)),
                diskHogs,
                diskHogBytes);
    }

    /** What it could store before its disk was short. Negative if that is so already. */
    public long diskSpareBytes() {
        return diskFree - 2 * diskReserve;
    }

    public boolean isOverHalfFull(MemoryUse use) {
        int index = USES.indexOf(use);
        return index < memoryUsed.length && memoryUsed[index] > memoryLimits[index] / 2;
    }

    public long stateBesideWindows() {
        return memoryUsed.length < USES.size()
                ? 0
                : memoryUsed[USES.indexOf(MemoryUse.CATALOG)] + memoryUsed[USES.indexOf(MemoryUse.TABLES)];
    }

    public WindowsClaim windowsClaim() {
        return memoryUsed.length < USES.size()
                ? new WindowsClaim(0, 0, 0, 0)
                : new WindowsClaim(
                        memoryUsed[USES.indexOf(MemoryUse.WINDOWS)],
                        memoryLimits[USES.indexOf(MemoryUse.WINDOWS)],
                        memoryUsed[USES.indexOf(MemoryUse.CATALOG)],
                        memoryUsed[USES.indexOf(MemoryUse.TABLES)]);
    }

    public List<Share> memory() {
        return IntStream.range(0, memoryUsed.length)
                .mapToObj(use ->
                        new Share(USES.get(use).name().toLowerCase(Locale.ROOT), memoryUsed[use], memoryLimits[use]))
                .toList();
    }

    public DiskUsage disk() {
        return new DiskUsage(
                diskFree,
                diskReserve,
                IntStream.range(0, diskUsed.size())
                        .mapToObj(folder -> new Folder(DiskAccount.FOLDERS.get(folder), diskUsed.get(folder)))
                        .toList());
    }
}
