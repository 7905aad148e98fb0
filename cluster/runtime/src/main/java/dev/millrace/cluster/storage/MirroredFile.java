package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.records.wire.Bytes;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link SealedFile} with a twin beside it, for content that no other node can give back. It is corrupt only if
 * neither can be read.
 */
public final class MirroredFile {
    private static final Logger LOG = LoggerFactory.getLogger(MirroredFile.class);

    public record Copy(SealedFile file, SealedFile.Check check) {
        static Copy of(SealedFile file) {
            return new Copy(file, file.check());
        }
    }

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

    /**
     * As {@link SealedFile#writeFrom}, and says whether it wrote. On a full disk the twin gives up its room until a scrub finds some.
     *
     * @param isForced the owner has seen to the room for one copy
     */
    public boolean writeIfRoom(Consumer<Consumer<Bytes>> source, DiskAccount account, boolean isForced) {
        SealedFile.Write write = first.prepare(source);
        long bytes = write.fileBytes();
        if (!account.trySave(bytes, write.action())) {
            long storedBytes = first.check().fileBytes();
            boolean twinWouldDo = storedBytes > 0
                    && account.hasRoomToSave(bytes - twin.check().fileBytes());
            if (!twinWouldDo && !isForced) {
                account.setAside(first.path(), storedBytes, 2 * bytes - storedBytes);
                return false;
            }
            if (storedBytes > 0) {
                twin.delete();
            }
            write.action().run();
        }
        if (!account.trySave(bytes, () -> first.copyTo(twin))) {
            twin.delete();
        }
        account.setAside(first.path(), bytes, bytes);
        return true;
    }

    public SealedFile.Content read() {
        return best().file().read();
    }

    /** The one to read. An I/O error is thrown only if the other cannot stand in. It may pass, so it never counts as corruption. */
    public Copy best() {
        Copy copy;
        try {
            copy = Copy.of(first);
        } catch (UncheckedIOException unreadable) {
            Copy spare = Copy.of(twin);
            if (spare.check().isIntact()) {
                LOG.warn("Using the twin of a file: {}", unreadable.getMessage());
                return spare;
            }
            throw unreadable;
        }
        if (copy.check().isIntact()) {
            return copy;
        }
        Copy spare = Copy.of(twin);
        return spare.check().health() == SealedFile.Health.MISSING ? copy : spare;
    }

    /** Reads both, and copies the best over the other unless they agree. Gives what it found of the best. */
    public SealedFile.Check scrub() {
        return scrub((bytes, write) -> write.run());
    }

    /** The same for a large file. A copy that finds no room is left for the next scrub. */
    public SealedFile.Check scrub(DiskAccount account) {
        return scrub(account::trySave);
    }

    private SealedFile.Check scrub(BiConsumer<Long, Runnable> writer) {
        Copy best = best();
        SealedFile other = best.file().equals(first) ? twin : first;
        if (best.check().isIntact() && !agrees(other, best.check())) {
            writer.accept(best.check().fileBytes(), () -> best.file().copyTo(other));
        }
        return best.check();
    }

    /** The one that is written first. After a {@link #scrub} it is as good as its twin. */
    public SealedFile first() {
        return first;
    }

    /** The twin goes first, so that a crash cannot bring back older content. */
    public void delete() {
        twin.delete();
        first.delete();
    }

    private static boolean agrees(SealedFile file, SealedFile.Check best) {
        try {
            return file.check().equals(best);
        } catch (UncheckedIOException unreadable) {
            return false;
        }
    }
}
