package dev.millrace.cluster.archive;

import dev.millrace.cluster.log.batches.LoggedBatch;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Codec;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers items of the log into packs. A standby commits every second, so a small pack is written again with what follows it, and a quiet
 * day leaves few objects.
 */
final class PackWriter {
    private static final int SMALL_BYTES = 128 << 10;
    /** A pack expires whole, so it must not grow for ever. */
    private static final int MOST_REWRITES = 60;

    private final Entry.Pack.Kind kind;
    private final ArchiveWriter archive;
    private final Set<Entry.Pack> packs;
    private final Set<Integer> streamIds = new TreeSet<>();
    private ByteWriter content = new ByteWriter();
    private Entry.@Nullable Pack written;
    private int rewrites;
    private long lastIndex;
    private long lastTime;

    /** It keeps its own among {@code packs} up to date. */
    PackWriter(Entry.Pack.Kind kind, ArchiveWriter archive, Set<Entry.Pack> packs) {
        this.kind = kind;
        this.archive = archive;
        this.packs = packs;
    }

    void add(long tickIndex, LoggedBatch batch) {
        streamIds.add(batch.batch().streamId());
        add(tickIndex, batch.tickTime(), out -> Codec.of(LoggedBatch.class).write(batch, out));
    }

    void add(long tickIndex, long tickTime, Consumer<ByteWriter> item) {
        item.accept(content);
        lastIndex = tickIndex;
        lastTime = tickTime;
        if (content.size() >= ArchiveWriter.FULL_BYTES) {
            flush();
        }
    }

    /** Afterwards the packs have every item. */
    void flush() {
        if (content.size() == (written == null ? 0 : written.blob().length())) {
            return;
        }
        packs.remove(written);
        written = new Entry.Pack(kind, lastIndex, lastTime, List.copyOf(streamIds), archive.put(content.view()));
        packs.add(written);
        if (content.size() >= SMALL_BYTES || ++rewrites >= MOST_REWRITES) {
            content = new ByteWriter();
            streamIds.clear();
            written = null;
            rewrites = 0;
        }
    }
}
