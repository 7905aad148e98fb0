package dev.millrace.server.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/**
 * A witness of {@link CopySigns} or its twin, held open to be lengthened in place. It keeps its name, so a copy that is being made cannot miss
 * it. It is all a hole, so it fits on a full disk, and only metadata changes, which a file system saves in order.
 */
final class OpenWitness implements Closeable {
    /** The length then begins again at 1, since some tools leave empty files out of a copy. */
    private static final int LONGEST = 1 << 16;

    private final Path path;
    private final long timeMs;
    private final RandomAccessFile file;
    private long length;

    /** Makes it, with this time, if it is missing. */
    OpenWitness(Path path, long timeMs) throws IOException {
        this.path = path;
        this.timeMs = timeMs;
        file = new RandomAccessFile(path.toFile(), "rw");
        length = file.length();
        if (length == 0) {
            lengthen();
        }
    }

    static long lengthAfter(long length) {
        return length % LONGEST + 1;
    }

    /** Between its two steps the file has the wrong time. */
    void lengthen() throws IOException {
        file.setLength(lengthAfter(length));
        length = lengthAfter(length);
        if (!path.toFile().setLastModified(timeMs)) {
            throw new IOException("could not set the time of " + path);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
