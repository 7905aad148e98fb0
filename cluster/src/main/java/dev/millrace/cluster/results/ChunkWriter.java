package dev.millrace.cluster.results;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sorts windows into a {@link Chunk}. */
final class ChunkWriter {
    /** A reader of one query reads about this much of each chunk. */
    private static final int PAGE_BYTES = 16 << 10;

    /** Besides its rows, and with its part of the directories. */
    static final long MOST_BYTES_PER_WINDOW = 64;

    private static final class Run {
        final ByteWriter windows = new ByteWriter();
        long lastEnd;
    }

    private final SegmentFile file;
    private final Spans.Span span;
    private final Long2ObjectMap<Run> runs = new Long2ObjectOpenHashMap<>();
    private final ByteWriter note = new ByteWriter();

    ChunkWriter(SegmentFile file, Spans.Span span) {
        this.file = file;
        this.span = span;
    }

    /** Each query's windows must come in order. */
    void add(StoredWindow window) {
        Run run = runs.computeIfAbsent(window.queryId(), queryId -> new Run());
        run.lastEnd = window.end();
        Bytes body = window.length() > StoredWindow.LARGE_BYTES
                ? window.lyingAt(file.appendInBlocks(window.body())).body()
                : window.body();
        note.truncate(0);
        if (window.note() != null) {
            window.note().write(note);
        }
        run.windows
                .putUnsigned(window.place() - span.from())
                .putUnsigned(window.rowCount())
                .putUnsigned(note.size() + body.length())
                .putRaw(note.view())
                .putRaw(body);
    }

    Chunk finish() {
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
