package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;

/**
 * A {@link SealedFile} with a twin beside it, for content that no other node can give back. It is corrupt only if
 * neither can be read.
 */
public final class MirroredFile {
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

    public SealedFile.Content read() {
        SealedFile.Content content = first.read();
        if (content instanceof SealedFile.Content.Intact) {
            return content;
        }
        SealedFile.Content spare = twin.read();
        return spare instanceof SealedFile.Content.Missing ? content : spare;
    }

    /** Reads both, and writes them again unless they agree. Gives what {@link #read} would. */
    public SealedFile.Content scrub() {
        SealedFile.Content content = first.read();
        if (!content.equals(twin.read())) {
            content = read();
            if (content instanceof SealedFile.Content.Intact intact) {
                write(intact.bytes());
            }
        }
        return content;
    }

    /** The twin goes first, so that a crash cannot bring back older content. */
    public void delete() {
        twin.delete();
        first.delete();
    }
}
