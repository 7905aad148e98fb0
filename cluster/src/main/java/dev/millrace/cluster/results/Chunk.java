package dev.millrace.cluster.results;

import java.util.List;

/**
 * All results with {@code from < window_end <= to} of the queries in one class of retention, sorted by query.
 *
 * <pre>
 * page   = run*
 * run    = query id | length | window*
 * window = end - from | row count | length | rows
 * </pre>
 *
 * @param directory points to a {@link Directory}
 * @param lastWindows points to the {@link LastWindows} of its queries, which are needed when it is deleted
 */
record Chunk(long from, long to, SegmentFile.Extent directory, SegmentFile.Extent lastWindows) {
    /** The chunks of a segment, in order of time. */
    record Index(List<Chunk> chunks) {}

    record Directory(List<Page> pages) {}

    /** Whole runs, in rising order of query id. */
    record Page(long firstQueryId, long lastQueryId, SegmentFile.Extent runs) {}
}
