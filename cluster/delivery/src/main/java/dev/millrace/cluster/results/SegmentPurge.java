package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Disk;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies a segment without some queries' windows. Calls block. */
final class SegmentPurge {
    /** A purge may use the room that is kept for ticks, since it frees more. */
    private static final long LEAST_FREE_BYTES = 128 << 10;

    private final Disk disk;
    private final Map<Long, Long> throughByQuery;
    private final SegmentFile source;
    private final List<Chunk> chunks;
    private final Long2LongSortedMap lastDeleted = new Long2LongAVLTreeMap();

    SegmentPurge(Disk disk, Map<Long, Long> throughByQuery, SegmentFile source, Manifest.Segment segment)
            throws SegmentFile.DamagedException {
        this.disk = disk;
        this.throughByQuery = throughByQuery;
        this.source = source;
        chunks = source.read(Chunk.Index.class, segment.chunks()).chunks();
    }

    boolean isNeeded() throws SegmentFile.DamagedException {
        for (Chunk chunk : chunks) {
            for (long queryId :
                    source.read(LastWindows.class, chunk.lastWindows()).queryIds()) {
                if (throughByQuery.getOrDefault(queryId, 0L) > chunk.from()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Gives the chunks that are left, or null if the disk has no room for them. */
    @Nullable
    List<Chunk> copyTo(SegmentFile target) throws SegmentFile.DamagedException {
        List<Chunk> kept = new ArrayList<>();
        for (Chunk chunk : chunks) {
            ChunkWriter writer = new ChunkWriter(target, new Spans.Span(chunk.from(), chunk.to()));
            long bytes = 0;
            long roomBytes = disk.freeBytes() - LEAST_FREE_BYTES;
            for (Chunk.Page page : chunk.pages(source)) {
                for (StoredWindow window : chunk.read(source, page, queryId -> true)) {
                    if (window.place() <= throughByQuery.getOrDefault(window.queryId(), 0L)) {
                        lastDeleted.put(window.queryId(), window.end());
                        continue;
                    }
                    bytes += ChunkWriter.MOST_BYTES_PER_WINDOW + window.length();
                    if (bytes > roomBytes) {
                        return null;
                    }
                    writer.add(
                            window.isStub() ? window.with(source.read(window.blocks(), 0, window.length())) : window);
                }
            }
            if (bytes > 0) {
                kept.add(writer.finish());
            }
        }
        return kept;
    }

    LastWindows deleted() {
        return new LastWindows(
                lastDeleted.keySet().toLongArray(), lastDeleted.values().toLongArray());
    }
}
