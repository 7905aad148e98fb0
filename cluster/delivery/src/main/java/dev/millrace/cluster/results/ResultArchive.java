package dev.millrace.cluster.results;

import dev.millrace.cluster.results.Manifest.Segment;
import dev.millrace.cluster.results.SegmentFile.DamagedException;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.AskLastWindows;
import dev.millrace.cluster.view.ResultRetentions;
import dev.millrace.cluster.view.RunningTime;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's results on disk. Every call blocks, and all come from one queue. Changes last from {@link #commit}. */
final class ResultArchive {
    private static final Logger LOG = LoggerFactory.getLogger(ResultArchive.class);
    /** Bounds a segment's index, which each save writes again. */
    private static final int CHUNKS_PER_SEGMENT = 256;
    /** A segment spans at most this fraction of its retention, and so outlives its first result by no more. */
    private static final int SEGMENTS_PER_RETENTION = 8;

    private static final long SMALL_SEGMENT_BYTES = 1 << 20;

    private final Disk disk;
    private final DiskAccount account;
    private final ResultFolder folder;

    /** Forgotten at each commit, and so before any segment goes. */
    private final KeptRuns keptRuns;

    private final List<Segment> segments = new ArrayList<>();
    private final ArchiveScrub scrub;
    private final TwinReaches twinReaches;

    /** By id, the segments that are past retention and have only results that are still to be read. */
    private Map<Long, LastWindows> overdue = Map.of();

    private Spans held = Spans.NONE;
    private long nextSegmentId;
    private LastWindows deleted = LastWindows.NONE;
    private List<QueryStop> stops = List.of();
    private long knownAt;
    private long purgedAt;
    private long lossesKnownAt;
    private boolean hasStrayFiles;

    ResultArchive(Environment environment, String name) {
        disk = environment.disk();
        account = environment.diskAccount();
        keptRuns = new KeptRuns(environment.memory().share(MemoryUse.RESULTS));
        folder = new ResultFolder(disk, name);
        scrub = new ArchiveScrub(folder::open);
        twinReaches = new TwinReaches(folder::open);
    }

    void load() {
        Bytes stored = folder.manifest().readIfIntact();
        ByteReader in = new ByteReader(stored == null ? Bytes.EMPTY : stored);
        Manifest manifest =
                stored == null ? Manifest.EMPTY : Codec.of(Manifest.class).read(in);
        knownAt = in.remaining() > 0 ? in.getUnsigned() : 0;
        purgedAt = in.remaining() > 0 ? in.getUnsigned() : 0;
        lossesKnownAt = in.remaining() > 0 ? in.getUnsigned() : 0;
        held = manifest.held();
        segments.addAll(manifest.segments());
        nextSegmentId = manifest.nextSegmentId();
        deleted = manifest.deleted();
        stops = manifest.stops();
        for (Segment segment : manifest.segments()) {
            try (SegmentFile file = folder.open(segment.id())) {
                if (!file.reaches(segment.chunks())) {
                    dropDamaged(segment.id());
                }
            }
        }
        deleteStrayFiles();
    }

    Manifest manifest() {
        return new Manifest(held, List.copyOf(segments), nextSegmentId, deleted, stops);
    }

    /** See {@link ReadReply.Page}. It outlasts a restart, after which the node's view may be older for a while. */
    long knownAt() {
        return knownAt;
    }

    /** Every PURGE through this time has been carried out. */
    long purgedAt() {
        return purgedAt;
    }

    /**
     * Takes from the blocks, which have all results in the span, whatever it does not hold yet.
     *
     * @param purged see {@link Purges#through}
     * @return how much the wordier queries have added
     */
    Long2LongMap store(Spans.Span span, List<ResultBlock> blocks, Long2LongMap retentionsMs, Long2LongMap purged) {
        Long2LongOpenHashMap bytesByQuery = new Long2LongOpenHashMap();
        Long2LongSortedMap lastPurged = new Long2LongAVLTreeMap();
        for (Spans.Span gap : held.gapsIn(span.from(), span.to())) {
            Map<Long, List<StoredWindow>> byClass = new TreeMap<>();
            for (ResultBlock block : blocks) {
                for (int index = 0; index < block.windowCount(); index++) {
                    StoredWindow window = StoredWindow.of(block, index);
                    if (window.place() <= gap.from() || window.place() > gap.to()) {
                        continue;
                    }
                    if (window.place() <= purged.get(window.queryId())) {
                        lastPurged.put(window.queryId(), window.end());
                    } else {
                        byClass.computeIfAbsent(
                                        Long.highestOneBit(retentionsMs.get(window.queryId())),
                                        classMs -> new ArrayList<>())
                                .add(window);
                        bytesByQuery.addTo(window.queryId(), window.body().length());
                    }
                }
            }
            byClass.forEach((classMs, windows) -> append(classMs, gap, windows, retentionsMs));
            held = held.plus(gap.from(), gap.to());
        }
        noteDeleted(new LastWindows(
                lastPurged.keySet().toLongArray(), lastPurged.values().toLongArray()));
        bytesByQuery.values().removeIf((long bytes) -> bytes < RecentWrites.LEAST_BYTES);
        return bytesByQuery;
    }

    /**
     * As the other, for a spill that has all results in the span, and perhaps earlier ones. Each of its files becomes a segment, so damage
     * takes all of a chunk's parts or none.
     */
    Long2LongMap store(Spans.Span span, Spill spill, Map<Long, Long> purged) {
        if (held.gapsIn(span.from(), span.to()).isEmpty()) {
            spill.delete();
            return Long2LongMaps.EMPTY_MAP;
        }
        held = held.plus(span.from(), span.to());
        spill.drafts().forEach((classMs, draft) -> {
            long id = nextSegmentId++;
            SegmentFile.Extent index = spill.finish(draft, span.to(), folder.pathOf(id));
            long expiresAt = span.to() + Math.min(spill.longestRetentionMs(classMs), Long.MAX_VALUE - span.to());
            segments.add(new Segment(
                    id,
                    classMs,
                    spill.from(),
                    span.to(),
                    expiresAt,
                    draft.parts().size(),
                    index));
            if (!purged.isEmpty()) {
                purge(id, purged);
            }
        });
        return spill.bytesByQuery();
    }

    /** Deletes the queries' windows from one segment, and commits. False if there is no room yet to copy its other windows. */
    boolean purge(long segmentId, Map<Long, Long> throughByQuery) {
        Segment old = segments.stream()
                .filter(segment -> segment.id() == segmentId)
                .findAny()
                .orElse(null);
        boolean done = true;
        try {
            done = old == null || purge(old, throughByQuery);
        } catch (DamagedException e) {
            dropDamaged(e.segmentId());
        }
        if (hasStrayFiles) {
            commit(stops, knownAt);
        }
        return done;
    }

    /** Deletes what was stored with no knowledge of a loss that makes it void. The function says through when the rest is sound. */
    void forgetVoid(LongUnaryOperator soundThrough, long nowKnownAt) {
        long through = soundThrough.applyAsLong(lossesKnownAt);
        lossesKnownAt = Math.max(lossesKnownAt, nowKnownAt);
        if (held.end() <= through) {
            return;
        }
        keptRuns.clear();
        twinReaches.forgetAllBut(List.of());
        held = held.minus(through, Long.MAX_VALUE);
        for (Segment segment : List.copyOf(segments)) {
            try {
                if (segment.to() > through) {
                    shorten(segment, through);
                }
            } catch (DamagedException e) {
                dropDamaged(e.segmentId());
            }
        }
        commit(stops, knownAt);
    }

    /** A scan passes over whatever a chunk holds past its end. */
    private void shorten(Segment old, long through) throws DamagedException {
        try (SegmentFile file = folder.open(old.id())) {
            List<Chunk> chunks = file.read(Chunk.Index.class, old.chunks()).chunks().stream()
                    .filter(chunk -> chunk.from() < through)
                    .map(chunk -> new Chunk(
                            chunk.from(), Math.min(chunk.to(), through), chunk.directory(), chunk.lastWindows()))
                    .toList();
            if (chunks.isEmpty()) {
                hasStrayFiles = true;
            } else {
                SegmentFile.Extent index = file.append(Chunk.Index.class, new Chunk.Index(chunks));
                file.sync();
                segments.add(new Segment(
                        old.id(), old.retentionClassMs(), old.from(), through, old.expiresAt(), chunks.size(), index));
            }
            segments.remove(old);
        }
    }

    void onPurged(long at) {
        purgedAt = at;
        commit(stops, knownAt);
    }

    /** Notes results that another replica had already deleted, and so could not pass on. */
    void noteDeleted(LastWindows windows) {
        deleted = deleted.merge(windows);
    }

    void forgetQueries(LongSet queryIds) {
        if (!queryIds.isEmpty()) {
            deleted = deleted.without(queryIds::contains);
        }
    }

    /**
     * Deletes the segments that are wholly past retention and before the cut, but for the results that another query has yet to read, and those
     * whose retention has been lengthened.
     *
     * @param readThroughs see {@link Unread#readThroughs}
     * @param lengthenedMs see {@link ResultRetentions#lengthenedMs}
     */
    void expire(
            long now, long cutTime, RunningTime running, Map<Long, Long> readThroughs, Map<Long, Long> lengthenedMs) {
        Map<Long, LastWindows> known = overdue;
        overdue = new TreeMap<>();
        for (Segment segment : List.copyOf(segments)) {
            long nowLessSkips = segment.from() + running.between(segment.from(), now);
            if (segment.expiresAt() < nowLessSkips && segment.to() < cutTime) {
                try {
                    LastWindows last = known.get(segment.id());
                    expire(
                            segment,
                            last != null ? last : folder.lastWindowsIn(segment),
                            readThroughs,
                            queryId -> lengthenedMs.containsKey(queryId) ? segment.to() + lengthenedMs.get(queryId) : 0,
                            nowLessSkips);
                } catch (DamagedException e) {
                    dropDamaged(e.segmentId());
                }
            }
        }
    }

    /** The ids of some queries whose results the last {@link #expire} had to keep. */
    List<Long> keptForReaders() {
        return overdue.values().stream()
                .limit(1)
                .flatMap(last -> Arrays.stream(last.queryIds()).boxed())
                .toList();
    }

    void scrubALittle() {
        try {
            scrub.step(segments);
        } catch (DamagedException e) {
            dropDamaged(e.segmentId());
        }
    }

    void commit(List<QueryStop> allStops, long nowKnownAt) {
        keptRuns.clear();
        stops = allStops;
        knownAt = Math.max(knownAt, nowKnownAt);
        folder.manifest()
                .write(
                        Codec.of(Manifest.class).encode(manifest()),
                        new ByteWriter()
                                .putUnsigned(knownAt)
                                .putUnsigned(purgedAt)
                                .putUnsigned(lossesKnownAt)
                                .view());
        if (hasStrayFiles) {
            deleteStrayFiles();
        }
        account.measureFree();
    }

    ReadReply read(ReadResults request, List<Skim> skims) {
        while (true) {
            Spans.Span gap = held.firstGapAfter(request.start());
            if (gap.from() == request.start()) {
                return new ReadReply.Missing(gap.to());
            }
            try (ArchiveScan scan = new ArchiveScan(request, gap.from(), segments, folder::open)) {
                long[] afters = twinReaches.skip(request, skims, gap.from(), segments);
                if (Arrays.equals(afters, request.afters())) {
                    return scan.run(deleted);
                }
                return new PageBuilder(
                                new ReadResults(request.shard(), request.queryIds(), afters, request.partEnds(), 0))
                        .build(0, deleted);
            } catch (DamagedException e) {
                dropDamaged(e.segmentId());
            }
        }
    }

    ReadReply read(ReadRows request) {
        ReadResults place =
                new ReadResults(request.shard(), new long[] {request.queryId()}, new long[] {request.place() - 1}, 0);
        try (ArchiveScan scan = new ArchiveScan(place, request.place(), segments, folder::open)) {
            KeptRuns.Found found = keptRuns.find(request);
            found = found != null ? found : scan.find(request, keptRuns);
            return found == null ? new ReadReply.NotNow() : new ReadReply.Piece(folder.rowsOf(found, request));
        } catch (DamagedException e) {
            dropDamaged(e.segmentId());
            return new ReadReply.NotNow();
        }
    }

    /** The queries' results are in these classes of retention. */
    AskLastWindows.Reply answer(AskLastWindows request, LongPredicate classesMs) {
        long[] ends = Arrays.stream(request.queryIds()).map(deleted::of).toArray();
        for (Segment segment : List.copyOf(segments)) {
            if (classesMs.test(segment.retentionClassMs())
                    && segment.from() < request.through()
                    && segment.to() > request.from()) {
                try {
                    LastWindows last = folder.lastWindowsIn(segment);
                    Arrays.setAll(ends, query -> Math.max(ends[query], last.of(request.queryIds()[query])));
                } catch (DamagedException e) {
                    dropDamaged(e.segmentId());
                }
            }
        }
        return held.gapsIn(request.from(), request.through()).isEmpty()
                ? new AskLastWindows.Reply(ends)
                : AskLastWindows.Reply.UNKNOWN;
    }

    void deleteAll() {
        keptRuns.clear();
        if (folder.delete()) {
            account.measureFree();
        }
    }

    private void expire(
            Segment segment, LastWindows last, Map<Long, Long> readThroughs, LongUnaryOperator keptUntil, long now)
            throws DamagedException {
        long firstExpiry = Arrays.stream(last.queryIds()).map(keptUntil).min().orElse(0);
        if (firstExpiry >= now) {
            segments.set(segments.indexOf(segment), segment.expiringAt(firstExpiry));
            return;
        }
        LastWindows read = last.without(queryId -> keptUntil.applyAsLong(queryId) >= now
                || last.of(queryId) > readThroughs.getOrDefault(queryId, Long.MAX_VALUE));
        if (read.queryIds().length == last.queryIds().length) {
            noteDeleted(last);
            segments.remove(segment);
            hasStrayFiles = true;
        } else if (read.queryIds().length == 0) {
            overdue.put(segment.id(), last);
        } else {
            purge(
                    segment,
                    Arrays.stream(read.queryIds()).boxed().collect(Collectors.toMap(id -> id, id -> Long.MAX_VALUE)));
        }
    }

    private boolean purge(Segment old, Map<Long, Long> throughByQuery) throws DamagedException {
        try (SegmentFile source = folder.open(old.id())) {
            SegmentPurge purge = new SegmentPurge(disk, throughByQuery, source, old);
            if (!purge.isNeeded()) {
                return true;
            }
            // Either the old file or the new one will be.
            hasStrayFiles = true;
            long id = nextSegmentId++;
            try (SegmentFile target = folder.open(id)) {
                List<Chunk> kept = purge.copyTo(target);
                if (kept == null) {
                    return false;
                }
                if (!kept.isEmpty()) {
                    SegmentFile.Extent index = target.append(Chunk.Index.class, new Chunk.Index(kept));
                    target.sync();
                    segments.add(new Segment(
                            id,
                            old.retentionClassMs(),
                            kept.get(0).from(),
                            old.to(),
                            old.expiresAt(),
                            kept.size(),
                            index));
                }
            }
            segments.remove(old);
            noteDeleted(purge.deleted());
            return true;
        }
    }

    private void append(long classMs, Spans.Span span, List<StoredWindow> windows, Long2LongMap retentionsMs) {
        Segment old = segments.stream()
                .filter(segment -> segment.retentionClassMs() == classMs
                        && hasRoomFor(segment, span)
                        && !overdue.containsKey(segment.id()))
                .max(Comparator.comparingLong(Segment::to))
                .orElse(null);
        long id = old == null ? nextSegmentId++ : old.id();
        try (SegmentFile file = folder.open(id)) {
            List<Chunk> chunks = new ArrayList<>();
            if (old != null) {
                chunks.addAll(file.read(Chunk.Index.class, old.chunks()).chunks());
            }
            ChunkWriter writer = new ChunkWriter(file, span);
            long expiresAt = old == null ? 0 : old.expiresAt();
            for (StoredWindow window : windows) {
                writer.add(window);
                long keptMs = Math.min(retentionsMs.get(window.queryId()), Long.MAX_VALUE - window.place());
                expiresAt = Math.max(expiresAt, window.place() + keptMs);
            }
            chunks.add(writer.finish());
            SegmentFile.Extent index = file.append(Chunk.Index.class, new Chunk.Index(chunks));
            file.sync();

            twinReaches.add(id, chunks.size() - 1, windows);
            segments.remove(old);
            segments.add(new Segment(id, classMs, chunks.get(0).from(), span.to(), expiresAt, chunks.size(), index));
        } catch (DamagedException e) {
            dropDamaged(e.segmentId());
            append(classMs, span, windows, retentionsMs);
        }
    }

    /** A segment is small enough for a purge to copy it when the disk is full. */
    private boolean hasRoomFor(Segment segment, Spans.Span span) {
        return segment.to() <= span.from()
                && segment.chunks().position() < Math.max(SMALL_SEGMENT_BYTES, account.reserveBytes() / 8)
                && segment.chunkCount() < CHUNKS_PER_SEGMENT
                && span.to() - segment.from() <= segment.retentionClassMs() / SEGMENTS_PER_RETENTION;
    }

    /** Turns the segment's span into a gap, to be filled like any other. */
    private void dropDamaged(long segmentId) {
        Segment segment = segments.stream()
                .filter(any -> any.id() == segmentId)
                .findFirst()
                .orElseThrow();
        LOG.warn(
                "{} is damaged, so the results from {} to {} must come from another replica",
                folder.pathOf(segmentId),
                segment.from(),
                segment.to());
        segments.remove(segment);
        keptRuns.clear();
        held = held.minus(segment.from(), segment.to());
        hasStrayFiles = true;
    }

    private void deleteStrayFiles() {
        folder.deleteAllBut(segments);
        twinReaches.forgetAllBut(segments);
        hasStrayFiles = false;
    }
}
