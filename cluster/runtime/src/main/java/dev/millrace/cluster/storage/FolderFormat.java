package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.runtime.Disk;

/**
 * The level of a data folder as a whole. Each file has a version too, but a node meets those only as it reads them, by when
 * it has changed others, and it would never look at a kind of file that it does not know.
 */
public final class FolderFormat {
    private FolderFormat() {}

    /**
     * Only reads.
     *
     * @throws NewerFormatException if a later release has marked it
     */
    public static void check(Disk disk) {
        markOn(disk, Build.THIS.level()).read();
    }

    /** Whether it is new, or below every level that this build speaks. Only reads. */
    public static boolean isEarlier(Disk disk) {
        return isBelow(disk, Build.THIS.lowestLevel());
    }

    /** Checks the folder, and shuts out the releases that this one cannot run beside. */
    public static void claim(Disk disk) {
        check(disk);
        raise(disk, Build.THIS.lowestLevel());
    }

    /** No build of a lower level will open the folder again. */
    public static void raise(Disk disk, int level) {
        if (isBelow(disk, level)) {
            markOn(disk, level).write();
        }
    }

    private static boolean isBelow(Disk disk, int level) {
        try {
            markOn(disk, level - 1).read();
            return true;
        } catch (NewerFormatException reached) {
            return false;
        }
    }

    private static SealedFile markOn(Disk disk, int level) {
        return new SealedFile(disk, "format", level);
    }
}
