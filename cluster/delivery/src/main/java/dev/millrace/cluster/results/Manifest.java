package dev.millrace.cluster.results;

import dev.millrace.engine.QueryStop;
import java.util.List;

/**
 * The root of one shard's results on disk. Immutable.
 *
 * @param held the spans whose every result is in the segments, unless retention deleted it
 * @param deleted each query's last window that retention deleted
 */
record Manifest(Spans held, List<Segment> segments, long nextSegmentId, LastWindows deleted, List<QueryStop> stops) {
    static final Manifest EMPTY = new Manifest(Spans.NONE, List.of(), 0, LastWindows.NONE, List.of());

    /**
     * A file of chunks.
     *
     * @param retentionClassMs the highest power of two in the retention that each of its queries had when it was written
     * @param expiresAt when the last of its results is past retention
     * @param chunks points to a {@link Chunk.Index}
     */
    record Segment(
            long id,
            long retentionClassMs,
            long from,
            long to,
            long expiresAt,
            int chunkCount,
            SegmentFile.Extent chunks) {
        Segment expiringAt(long time) {
            return new Segment(id, retentionClassMs, from, to, time, chunkCount, chunks);
        }
    }
}
