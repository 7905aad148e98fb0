package dev.millrace.cluster.results;

import dev.millrace.cluster.results.Manifest.Segment;
import dev.millrace.cluster.results.SegmentFile.DamagedException;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * How far each twin's rows reach in each of an archive's segments, so that a {@link Skim} opens only those that concern it. It is not stored.
 * What was written before a restart is studied a little at each read.
 */
final class TwinReaches {
    /** @param stamps by twin, the greatest {@link LateRows#to} in the segment's first chunks, and at least 1 */
    private record Known(int chunkCount, LastWindows stamps) {
        static final Known NOTHING = new Known(0, LastWindows.NONE);
    }

    private final LongFunction<SegmentFile> opener;
    private final Map<Long, Known> bySegment = new HashMap<>();

    TwinReaches(LongFunction<SegmentFile> opener) {
        this.opener = opener;
    }

    /** The windows include all that twins have in the segment's chunk with this index. */
    void add(long segmentId, int chunk, List<StoredWindow> windows) {
        Known known = bySegment.getOrDefault(segmentId, Known.NOTHING);
        if (known.chunkCount != chunk) {
            return;
        }
        Long2LongSortedMap stamps = new Long2LongAVLTreeMap();
        for (StoredWindow window : windows) {
            if (Twin.isTwin(window.queryId())) {
                LateRows rows = LateRows.read(window.body()).plus(LateRows.readEarlier(window.body()));
                stamps.mergeLong(window.queryId(), Math.max(1, rows.to()), Math::max);
            }
        }
        LastWindows more =
                new LastWindows(stamps.keySet().toLongArray(), stamps.values().toLongArray());
        bySegment.put(segmentId, new Known(chunk + 1, known.stamps.merge(more)));
    }

    void forgetAllBut(List<Segment> segments) {
        bySegment.keySet().retainAll(segments.stream().map(Segment::id).collect(Collectors.toSet()));
    }

    /** The request's cursors, each moved past what its skim does not want. The segments hold everything from its start through {@code end}. */
    long[] skip(ReadResults request, List<Skim> skims, long end, List<Segment> segments) throws DamagedException {
        long[] afters = request.afters().clone();
        if (!skims.isEmpty()) {
            study(segments, request.start());
        }
        for (int query = 0; query < skims.size(); query++) {
            Skim skim = skims.get(query);
            long through = Math.min(skim.through(), end);
            // A second's windows make one notice, so they are passed over together or not at all.
            for (Segment segment : segments) {
                if (segment.to() > Twin.windowStart(afters[query])
                        && mayReachPast(segment, request.queryIds()[query], skim.stamp())) {
                    through = Math.min(through, segment.from());
                }
            }
            afters[query] = Math.max(afters[query], Twin.windowStart(through));
        }
        return afters;
    }

    private boolean mayReachPast(Segment segment, long twinId, long stamp) {
        Known known = bySegment.getOrDefault(segment.id(), Known.NOTHING);
        return known.chunkCount < segment.chunkCount() || known.stamps.of(twinId) > Math.max(0, stamp);
    }

    private void study(List<Segment> segments, long after) throws DamagedException {
        int left = ArchiveScan.CHUNKS_PER_READ;
        for (Segment segment : segments) {
            int next = bySegment.getOrDefault(segment.id(), Known.NOTHING).chunkCount;
            if (left > 0 && next < segment.chunkCount() && segment.to() > after) {
                try (SegmentFile file = opener.apply(segment.id())) {
                    List<Chunk> chunks =
                            file.read(Chunk.Index.class, segment.chunks()).chunks();
                    for (; left > 0 && next < chunks.size(); left--, next++) {
                        add(segment.id(), next, chunks.get(next).readTwins(file));
                    }
                }
            }
        }
    }
}
