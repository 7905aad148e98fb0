package dev.millrace.cluster.runtime;

import dev.millrace.records.wire.Bytes;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The node's data folder. Calls block, so they belong on an I/O queue or in start-up. Paths are relative, with '/'
 * between their parts, and folders come into being as needed.
 *
 * <p>A power cut may lose or garble any part of what was appended to a file since its last sync. Creating, renaming and
 * deleting are durable when they return. A failure throws {@link UncheckedIOException}, which stops the node.
 */
public interface Disk {
    /** Creates the file if it is missing. */
    File open(String path);

    /** The names of the files in a folder, sorted. A missing folder has none. */
    List<String> list(String folder);

    /** The names of the folders in a folder, sorted. One that has been emptied may be among them. */
    List<String> folders(String folder);

    /** The size of all the files under a folder. Others may change them meanwhile. */
    long bytesIn(String folder);

    /** Deletes a folder that has no files left. Nothing else may be using it. */
    void deleteFolder(String folder);

    /** Atomically replaces any file at {@code to}. */
    void rename(String from, String to);

    /** Does nothing if the file is missing. */
    void delete(String path);

    /** Whether the file was put here from a copy, as far as it or its folder still shows. A volume that was rolled back whole does not. */
    boolean isCopy(String path);

    /** Has the files in this folder show any copy that is made from now on, and no longer one that was made before. */
    void markAsOriginal(String folder);

    long freeBytes();

    /** The size of the whole disk, where that is known. */
    default long capacityBytes() {
        return Long.MAX_VALUE;
    }

    /** One thread may change a file while others read it. */
    interface File extends AutoCloseable {
        long size();

        void append(Bytes... parts);

        /** For bytes that will be synced next, and seldom read. It may take as long as the disk does. */
        default void appendUncached(Bytes... parts) {
            append(parts);
        }

        /** Fewer bytes than asked for only where the file ends. */
        byte[] read(long position, int length);

        void truncate(long size);

        void sync();

        /**
         * Writes the bytes from this position on again, in place, and syncs. After a failed sync, Linux goes on showing the
         * pages that it could not write, to later processes too, and a plain sync passes over them.
         */
        void syncAfresh(long position);

        @Override
        void close();
    }
}
