package dev.millrace.cluster.archive;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The root of an archive. One with no end has no whole backup yet.
 *
 * <pre>object = checksum of the rest (4 bytes) | level (4 bytes) | the rest of this record</pre>
 *
 * @param level the cluster's at the end, and not the command's, so that the older release can restore what was copied before an upgrade was
 *     finalized
 * @param writer the run of the backup that may change the archive
 * @param indexes each points to an {@link Index}
 */
record Manifest(
        int level, long clusterId, long writer, @Nullable Head end, List<Blob> indexes) {
    static final String NAME = "manifest";

    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    record Stored(long clusterId, long writer, @Nullable Head end, List<Blob> indexes) {}

    record Index(List<Entry> entries) {}

    /** Null if the store has none. */
    static @Nullable Manifest in(ArchiveStore store) {
        Bytes stored = store.get(NAME);
        if (stored == null) {
            return null;
        }
        ByteReader in = checked(stored, NAME, store);
        int level = in.getInt();
        if (level > Build.THIS.level()) {
            throw ArchiveReader.refusal(store, "was written by a later release");
        }
        Stored rest = CODEC.decodeRest(in);
        return new Manifest(level, rest.clusterId(), rest.writer(), rest.end(), rest.indexes());
    }

    /** Null only if the store is empty, so that an archive may begin there. */
    static @Nullable Manifest unlessEmpty(ArchiveStore store) {
        Manifest found = in(store);
        if (found == null && !store.list().isEmpty()) {
            throw ArchiveReader.refusal(store, "has no " + NAME + ", and is not empty; back up to an empty place");
        }
        return found;
    }

    /** For a store that is known to have had one. Its volume may be away, so a missing one is a failure of the store. */
    static Manifest stillIn(ArchiveStore store) {
        Manifest found = in(store);
        if (found == null) {
            throw ArchiveStore.away(store.place());
        }
        return found;
    }

    /** Everything that was put before is durable first. */
    void saveIn(ArchiveStore store) {
        ByteWriter checked = new ByteWriter().putInt(level);
        CODEC.write(new Stored(clusterId, writer, end, indexes), checked);
        store.flush();
        store.put(NAME, withChecksum(checked.view()));
        store.flush();
    }

    static Bytes withChecksum(Bytes content) {
        return new ByteWriter().putInt(content.checksum()).putRaw(content).view();
    }

    /** Reads what follows the object's checksum. */
    static ByteReader checked(Bytes stored, String name, ArchiveStore store) {
        ByteReader in = new ByteReader(stored);
        if (stored.length() <= Integer.BYTES
                || in.getInt() != stored.slice(Integer.BYTES, in.remaining()).checksum()) {
            throw ArchiveReader.damage(store, name, "fails its checksum");
        }
        return in;
    }
}
