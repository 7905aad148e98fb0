package dev.millrace.cluster.results;

import dev.millrace.cluster.results.SegmentFile.DamagedException;
import dev.millrace.engine.Twin;
import dev.millrace.records.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * All results with {@code from < window_end <= to} of the queries in one class of retention, sorted by query.
 *
 * <pre>
 * page   = run*
 * run    = query id | length | window*
 * window = end - from | row count | length | rows
 * </pre>
 *
 * Large rows lie before the pages, and their window has a {@linkplain StoredWindow stub}.
 *
 * <p>Chunks of one segment that have the same {@code from} are <em>parts</em>, and have all those results only together. Each query's
 * windows rise from one part to the next. See {@link Spill}.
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

    /** The windows of the wanted queries in one of this chunk's pages. */
    List<StoredWindow> read(SegmentFile file, Page page, LongPredicate wanted) throws DamagedException {
        List<StoredWindow> found = new ArrayList<>();
        for (ByteReader runs = new ByteReader(file.read(page.runs())); runs.remaining() > 0; ) {
            long queryId = runs.getUnsigned();
            ByteReader windows = new ByteReader(runs.getBytes());
            boolean isWanted = wanted.test(queryId);
            while (isWanted && windows.remaining() > 0) {
                found.add(StoredWindow.of(
                        queryId, from + windows.getUnsigned(), (int) windows.getUnsigned(), windows.getBytes()));
            }
        }
        return found;
    }

    List<StoredWindow> readTwins(SegmentFile file) throws DamagedException {
        List<StoredWindow> found = new ArrayList<>();
        for (Page page : pages(file)) {
            if (Twin.isTwin(page.lastQueryId())) {
                found.addAll(read(file, page, Twin::isTwin));
            }
        }
        return found;
    }

    List<Page> pages(SegmentFile file) throws DamagedException {
        return file.read(Directory.class, directory).pages();
    }
}
