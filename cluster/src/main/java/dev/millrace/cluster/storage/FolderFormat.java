package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;

/**
 * The version of a data folder as a whole. Each file has one too, but a node meets those only as it reads them, by when
 * it has changed others, and it would never look at a kind of file that it does not know.
 */
public final class FolderFormat {
    /** Raise this with the version of any file, or with a new kind of file that an older release must not ignore. */
    private static final int VERSION = 2;

    private FolderFormat() {}

    /**
     * Marks the folder as this release's. Call it before anything else is read or written.
     *
     * @throws NewerFormatException if a later release has marked it
     */
    public static void claim(Disk disk) {
        SealedFile mark = new SealedFile(disk, "format", VERSION);
        mark.read();
        mark.write();
    }
}
