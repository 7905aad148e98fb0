package dev.millrace.cluster.results;

import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowNote;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sorts windows into a {@link Chunk}. */
final class ChunkWriter {
    /** A reader of one query reads about this much of each chunk. */
    private static final int PAGE_BYTES = 16 << 10;

    private static final class Run {
        final ByteWriter windows = new ByteWriter();
        long lastEnd;
    }

    private final Spans.Span span;
    private final Long2ObjectMap<Run> runs = new Long2ObjectOpenHashMap<>();
    private long expiresAt;

    ChunkWriter(Spans.Span span) {
        this.span = span;
    }

    /** Each query's windows must come in order. */
    void add(ResultBlock block, int window, long retentionMs) {
        Run run = runs.computeIfAbsent(block.queryIds()[window], queryId -> new Run());
        long place = block.windowEnds()[window];
        WindowNote note = block.noteOf(window);
        run.lastEnd = note == null ? place : note.end();
        run.windows
                .putUnsigned(place - span.from())
                .putUnsigned(block.rowCounts()[window])
                .putBytes(block.storedOf(window));
        expiresAt = Math.max(expiresAt, place + Math.min(retentionMs, Long.MAX_VALUE - place));
    }

    long expiresAt() {
        return expiresAt;
    }

    Chunk writeTo(SegmentFile file) {
        long[] queryIds = runs.keySet().toLongArray();
        Arrays.sort(queryIds);
        List<Chunk.Page> pages = new ArrayList<>();
        for (int next = 0; next < queryIds.length; ) {
            long first = queryIds[next];
            ByteWriter page = new ByteWriter();
            for (; next < queryIds.length && page.size() < PAGE_BYTES; next++) {
                page.putUnsigned(queryIds[next])
                        .putBytes(runs.get(queryIds[next]).windows.view());
            }
            pages.add(new Chunk.Page(first, queryIds[next - 1], file.append(page.view())));
        }
        long[] lastEnds =
                Arrays.stream(queryIds).map(id -> runs.get(id).lastEnd).toArray();
        return new Chunk(
                span.from(),
                span.to(),
                file.append(Chunk.Directory.class, new Chunk.Directory(pages)),
                file.append(LastWindows.class, new LastWindows(queryIds, lastEnds)));
    }
}
