package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;

/**
 * The version of a data folder as a whole. Each file has one too, but a node meets those only as it reads them, by when
 * it has changed others, and it would never look at a kind of file that it does not know.
 */
public final class FolderFormat {
    /** Raise this with the version of any file, or with a new kind of file that an older release must not ignore. */
    public static final int VERSION = 7;

    private FolderFormat() {}

    /**
     * Only reads.
     *
     * @throws NewerFormatException if a later release has marked it
     */
    public static void check(Disk disk) {
        markOn(disk).read();
    }

    /** Whether an earlier release used it last, or none. Only reads. */
    public static boolean isEarlier(Disk disk) {
        try {
            new SealedFile(disk, "format", VERSION - 1).read();
            return true;
        } catch (NewerFormatException ours) {
            return false;
        }
    }

    /** Checks the folder, and marks it as this release's. */
    public static void claim(Disk disk) {
        check(disk);
        markOn(disk).write();
    }

    private static SealedFile markOn(Disk disk) {
        return new SealedFile(disk, "format", VERSION);
    }
}
