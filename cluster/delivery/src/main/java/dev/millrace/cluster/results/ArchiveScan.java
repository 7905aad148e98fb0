package dev.millrace.cluster.results;

import dev.millrace.cluster.results.Manifest.Segment;
import dev.millrace.cluster.results.SegmentFile.DamagedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page from the disk. It visits the chunks of all segments in order of their starts, so on reaching one it
 * has seen every earlier result. Chunks may overlap after a repair, and each query's cursor then skips the repeats.
 */
final class ArchiveScan implements AutoCloseable {
    /** Keeps a read of rare results from holding up the shard's other disk work. */
    static final int CHUNKS_PER_READ = 64;

    /** A whole chunk, or all the parts of one. */
    private record OpenChunk(long segmentId, SegmentFile file, List<Chunk> parts) {
        Chunk chunk() {
            return parts.get(0);
        }

        boolean isInParts() {
            return parts.size() > 1;
        }
    }

    private final ReadResults request;
    private final long start;
    private final long end;
    private final LongFunction<SegmentFile> opener;
    private final PriorityQueue<Segment> segments = new PriorityQueue<>(Comparator.comparingLong(Segment::from));
    private final PriorityQueue<OpenChunk> chunks =
            new PriorityQueue<>(Comparator.comparingLong(open -> open.chunk().from()));
    private final List<SegmentFile> files = new ArrayList<>();

    /** The segments must hold everything from the request's start through {@code end}. */
    ArchiveScan(ReadResults request, long end, List<Segment> allSegments, LongFunction<SegmentFile> opener) {
        this.request = request;
        this.start = request.start();
        this.end = end;
        this.opener = opener;

        allSegments.stream()
                .filter(segment -> matters(segment.from(), segment.to()))
                .forEach(segments::add);
    }

    ReadReply.Page run(LastWindows deleted) throws DamagedException {
        PageBuilder results = new PageBuilder(request);
        int visited = 0;
        for (OpenChunk next = nextChunk(); next != null; next = nextChunk()) {
            boolean enough = ++visited > CHUNKS_PER_READ && next.chunk().from() > start;
            if (enough || !(next.isInParts() ? readPart(next, results) : read(next.file(), next.chunk(), results))) {
                return results.build(next.chunk().from(), deleted);
            }
        }
        return results.build(end, deleted);
    }

    /** For a scan of the window's place alone. */
    KeptRuns.@Nullable Found find(ReadRows wanted, KeptRuns kept) throws DamagedException {
        for (OpenChunk next = nextChunk(); next != null; next = nextChunk()) {
            Chunk chunk = partWith(wanted, next);
            for (Chunk.Page page : chunk.pages(next.file())) {
                if (page.firstQueryId() > wanted.queryId() || page.lastQueryId() < wanted.queryId()) {
                    continue;
                }
                WindowRun run = new WindowRun(chunk.read(next.file(), page, id -> id == wanted.queryId()));
                StoredWindow window = run.find(wanted);
                if (window != null) {
                    kept.offer(next.segmentId(), run);
                    return new KeptRuns.Found(next.segmentId(), window);
                }
            }
        }
        return null;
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
            file.read(Chunk.Index.class, segment.chunks()).chunks().stream()
                    .filter(chunk -> matters(chunk.from(), chunk.to()))
                    .collect(Collectors.groupingBy(Chunk::from, TreeMap::new, Collectors.toList()))
                    .values()
                    .forEach(parts -> chunks.add(new OpenChunk(segment.id(), file, parts)));
        }
        return chunks.poll();
    }

    private static Chunk partWith(ReadRows wanted, OpenChunk open) throws DamagedException {
        for (int part = 0; part < open.parts().size() - 1; part++) {
            Chunk chunk = open.parts().get(part);
            if (open.file().read(LastWindows.class, chunk.lastWindows()).of(wanted.queryId()) >= wanted.end()) {
                return chunk;
            }
        }
        return open.parts().get(open.parts().size() - 1);
    }

    /** Reads the first part that takes a query forward. False if a later one may too. */
    private boolean readPart(OpenChunk open, PageBuilder results) throws DamagedException {
        long through = Math.min(open.chunk().to(), end);
        boolean hasMoved = false;
        for (Chunk part : open.parts()) {
            if (!results.mayWant(open.file().read(LastWindows.class, part.lastWindows()), through)) {
                continue;
            }
            if (hasMoved || results.isFull()) {
                return false;
            }
            for (Chunk.Page page : part.pages(open.file())) {
                for (StoredWindow window : part.read(open.file(), page, queryId -> request.indexOf(queryId) >= 0)) {
                    hasMoved |= window.place() <= through
                            && results.offerFromPart(request.indexOf(window.queryId()), window);
                }
            }
        }
        return true;
    }

    /** False if the page became full before the chunk's end. */
    private boolean read(SegmentFile file, Chunk chunk, PageBuilder results) throws DamagedException {
        long through = Math.min(chunk.to(), end);
        long[] queryIds = request.queryIds();
        int next = 0;
        for (Chunk.Page page : chunk.pages(file)) {
            while (next < queryIds.length
                    && (queryIds[next] < page.firstQueryId() || results.through(next) >= through)) {
                next++;
            }
            if (next == queryIds.length || queryIds[next] > page.lastQueryId()) {
                continue;
            }
            if (results.isFull()) {
                return false;
            }
            for (StoredWindow window : chunk.read(file, page, queryId -> request.indexOf(queryId) >= 0)) {
                int query = request.indexOf(window.queryId());
                if (window.place() > results.through(query) && window.place() <= through) {
                    results.offer(query, window);
                }
            }
            if (results.hasRefused()) {
                return false;
            }
            results.passThoseTaken(through);
        }
        return true;
    }
}
