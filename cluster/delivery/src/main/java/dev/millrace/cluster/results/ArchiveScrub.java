package dev.millrace.cluster.results;

import dev.millrace.cluster.results.Manifest.Segment;
import dev.millrace.cluster.results.SegmentFile.DamagedException;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;

/** Rereads an archive a little at a time, round and round, to find damage while other replicas can still mend it. */
final class ArchiveScrub {
    private static final int STEP_BYTES = 256 << 10;

    /** A small read still costs the disk this much. */
    private static final int LEAST_READ_BYTES = 4096;

    private final LongFunction<SegmentFile> opener;
    private long segmentId;
    private int chunkNumber;
    private long bytesLeft;

    ArchiveScrub(LongFunction<SegmentFile> opener) {
        this.opener = opener;
    }

    /** It reads whole chunks, and makes up for a large one by reading nothing in the next steps. */
    void step(List<Segment> segments) throws DamagedException {
        bytesLeft = Math.min(0, bytesLeft) + STEP_BYTES;
        List<Segment> ahead = segments.stream()
                .filter(segment -> segment.id() >= segmentId)
                .sorted(Comparator.comparingLong(Segment::id))
                .toList();
        for (Segment segment : ahead) {
            if (bytesLeft <= 0 || !finish(segment)) {
                return;
            }
        }
        segmentId = 0;
    }

    private boolean finish(Segment segment) throws DamagedException {
        if (segment.id() != segmentId) {
            segmentId = segment.id();
            chunkNumber = 0;
        }
        try (SegmentFile file = opener.apply(segment.id())) {
            List<Chunk> chunks = file.read(Chunk.Index.class, segment.chunks()).chunks();
            for (; chunkNumber < chunks.size(); chunkNumber++) {
                if (bytesLeft <= 0) {
                    return false;
                }
                check(chunks.get(chunkNumber), file);
            }
        }
        segmentId++;
        chunkNumber = 0;
        return true;
    }

    void check(Chunk chunk, SegmentFile file) throws DamagedException {
        bytesLeft -= LEAST_READ_BYTES + file.read(chunk.lastWindows()).length();
        for (Chunk.Page page : chunk.pages(file)) {
            bytesLeft -= page.runs().length();
            for (StoredWindow window : chunk.read(file, page, queryId -> true)) {
                for (int at = 0; window.isStub() && at < window.length(); at += STEP_BYTES) {
                    bytesLeft -= file.read(window.blocks(), at, Math.min(STEP_BYTES, window.length() - at))
                            .length();
                }
            }
        }
    }
}
