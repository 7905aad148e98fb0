package dev.millrace.cluster.results;

import dev.millrace.cluster.results.Manifest.Segment;
import dev.millrace.cluster.results.SegmentFile.DamagedException;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page from the disk. It visits the chunks of all segments in order of their starts, so on reaching one it
 * has seen every earlier result. Chunks may overlap after a repair, and each query's cursor then skips the repeats.
 */
final class ArchiveScan implements AutoCloseable {
    /** Keeps a read of rare results from holding up the shard's other disk work. */
    private static final int CHUNKS_PER_READ = 64;

    private record OpenChunk(SegmentFile file, Chunk chunk) {}

    private final ReadResults request;
    private final long start;
    private final long end;
    private final LongFunction<SegmentFile> opener;
    private final PriorityQueue<Segment> segments = new PriorityQueue<>(Comparator.comparingLong(Segment::from));
    private final PriorityQueue<OpenChunk> chunks =
            new PriorityQueue<>(Comparator.comparingLong(open -> open.chunk().from()));
    private final List<SegmentFile> files = new ArrayList<>();
    private final BlockBuilder results = new BlockBuilder();
    private final long[] throughs;

    /** The segments must hold everything from the request's start through {@code end}. */
    ArchiveScan(ReadResults request, long end, List<Segment> allSegments, LongFunction<SegmentFile> opener) {
        this.request = request;
        this.start = request.start();
        this.end = end;
        this.opener = opener;
        throughs = request.afters().clone();
        allSegments.stream()
                .filter(segment -> matters(segment.from(), segment.to()))
                .forEach(segments::add);
    }

    ReadReply.Page run(LastWindows deleted) throws DamagedException {
        long reached = end;
        int visited = 0;
        for (OpenChunk next = nextChunk(); next != null; next = nextChunk()) {
            boolean enough = ++visited > CHUNKS_PER_READ && next.chunk().from() > start;
            if (enough || !read(next.file(), next.chunk())) {
                reached = next.chunk().from();
                break;
            }
        }
        for (int query = 0; query < throughs.length; query++) {
            throughs[query] = Math.max(throughs[query], reached);
        }
        long[] lastDeleted = Arrays.stream(request.queryIds()).map(deleted::of).toArray();
        return new ReadReply.Page(results.build(), throughs, lastDeleted, List.of());
    }

    @Override
    public void close() {
        files.forEach(SegmentFile::close);
    }

    private boolean matters(long from, long to) {
        return to > start && from < end;
    }

    private @Nullable OpenChunk nextChunk() throws DamagedException {
        while (!segments.isEmpty()
                && (chunks.isEmpty()
                        || segments.element().from() <= chunks.element().chunk().from())) {
            Segment segment = segments.remove();
            SegmentFile file = opener.apply(segment.id());
            files.add(file);
            for (Chunk chunk : file.read(Chunk.Index.class, segment.chunks()).chunks()) {
                if (matters(chunk.from(), chunk.to())) {
                    chunks.add(new OpenChunk(file, chunk));
                }
            }
        }
        return chunks.poll();
    }

    /** False if the page became full before the chunk's end. */
    private boolean read(SegmentFile file, Chunk chunk) throws DamagedException {
        long through = Math.min(chunk.to(), end);
        long[] queryIds = request.queryIds();
        int query = 0;
        for (Chunk.Page page :
                file.read(Chunk.Directory.class, chunk.directory()).pages()) {
            while (query < queryIds.length && (queryIds[query] < page.firstQueryId() || throughs[query] >= through)) {
                query++;
            }
            if (query < queryIds.length && queryIds[query] <= page.lastQueryId()) {
                if (results.bytes() >= request.maxBytes()) {
                    return false;
                }
                readRuns(new ByteReader(file.read(page.runs())), chunk.from(), through);
            }
        }
        return true;
    }

    private void readRuns(ByteReader page, long chunkFrom, long through) {
        while (page.remaining() > 0) {
            long queryId = page.getUnsigned();
            Bytes run = page.getBytes();
            int query = request.indexOf(queryId);
            if (query < 0 || throughs[query] >= through) {
                continue;
            }
            for (ByteReader windows = new ByteReader(run); windows.remaining() > 0; ) {
                long windowEnd = chunkFrom + windows.getUnsigned();
                int rowCount = (int) windows.getUnsigned();
                Bytes rows = windows.getBytes();
                if (windowEnd > throughs[query] && windowEnd <= through) {
                    results.add(queryId, windowEnd, rowCount, rows);
                }
            }
            throughs[query] = through;
        }
    }
}
