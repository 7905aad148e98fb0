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
 * <pre>object = checksum of the rest (4 bytes) | format (4 bytes) | this record</pre>
 *
 * @param writer the run of the backup that may change the archive
 * @param indexes each points to an {@link Index}
 */
record Manifest(long clusterId, long writer, @Nullable Head end, List<Blob> indexes) {
    static final String NAME = "manifest";

    /** An archive holds what a data folder does, so it is as new. */
    private static final int FORMAT = Build.THIS.level();

    private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

    record Index(List<Entry> entries) {}

    /** Null if the store has none. */
    static @Nullable Manifest in(ArchiveStore store) {
        Bytes stored = store.get(NAME);
        if (stored == null) {
            return null;
        }
        ByteReader in = new ByteReader(stored);
        if (stored.length() < 2 * Integer.BYTES
                || in.getInt() != stored.slice(Integer.BYTES, in.remaining()).checksum()) {
            throw ArchiveReader.damage(store, NAME, "fails its checksum");
        }
        if (in.getInt() > FORMAT) {
            throw ArchiveReader.refusal(store, "was written by a later release");
        }
        return CODEC.decodeRest(in);
    }

    /** Everything that was put before is durable first. */
    void saveIn(ArchiveStore store) {
        ByteWriter checked = new ByteWriter().putInt(FORMAT);
        CODEC.write(this, checked);
        store.flush();
        store.put(
                NAME,
                new ByteWriter()
                        .putInt(checked.view().checksum())
                        .putRaw(checked.view())
                        .view());
        store.flush();
    }
}
