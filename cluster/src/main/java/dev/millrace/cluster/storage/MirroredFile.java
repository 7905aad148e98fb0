package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link SealedFile} with a twin beside it, for content that no other node can give back. It is corrupt only if
 * neither can be read.
 */
public final class MirroredFile {
    private static final Logger LOG = LoggerFactory.getLogger(MirroredFile.class);

    private final SealedFile first;
    private final SealedFile twin;

    public MirroredFile(Disk disk, String path, int version) {
        first = new SealedFile(disk, path, version);
        twin = new SealedFile(disk, path + ".twin", version);
    }

    /** Both are durable when this returns. After a crash in between, the first is the newer. */
    public void write(Bytes content) {
        first.write(content);
        twin.write(content);
    }

    /** An I/O error is thrown only if the other file cannot stand in. It may pass, so it never counts as corruption. */
    public SealedFile.Content read() {
        SealedFile.Content content;
        try {
            content = first.read();
        } catch (UncheckedIOException unreadable) {
            if (twin.read() instanceof SealedFile.Content.Intact spare) {
                LOG.warn("Using the twin of a file: {}", unreadable.getMessage());
                return spare;
            }
            throw unreadable;
        }
        if (content instanceof SealedFile.Content.Intact) {
            return content;
        }
        SealedFile.Content spare = twin.read();
        return spare instanceof SealedFile.Content.Missing ? content : spare;
    }

    /** Reads both, and writes them again unless they agree. Gives what {@link #read} would. */
    public SealedFile.Content scrub() {
        SealedFile.Content content = read();
        if (content instanceof SealedFile.Content.Intact intact && !(holds(first, intact) && holds(twin, intact))) {
            write(intact.bytes());
        }
        return content;
    }

    /** The twin goes first, so that a crash cannot bring back older content. */
    public void delete() {
        twin.delete();
        first.delete();
    }

    private static boolean holds(SealedFile file, SealedFile.Content.Intact content) {
        try {
            return file.holds(content.bytes());
        } catch (UncheckedIOException unreadable) {
            return false;
        }
    }
}
