package dev.millrace.cluster.results;

import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Sorts windows into a {@link Chunk}. */
final class ChunkWriter {
    /** A reader of one query reads about this much of each chunk. */
    private static final int PAGE_BYTES = 16 << 10;

    /** Besides its rows, and with its part of the directories. */
    static final long MOST_BYTES_PER_WINDOW = 64;

    private final SegmentFile file;
    private final Spans.Span span;
    private final List<StoredWindow> windows = new ArrayList<>();
    private final ByteWriter note = new ByteWriter();

    ChunkWriter(SegmentFile file, Spans.Span span) {
        this.file = file;
        this.span = span;
    }

    /** Each query's windows must come in order. Small ones are not copied until the end. */
    void add(StoredWindow window) {
        windows.add(
                window.length() > StoredWindow.LARGE_BYTES
                        ? window.lyingAt(file.appendInBlocks(window.body()))
                        : window);
    }

    Chunk finish() {
        windows.sort((one, other) -> Long.compare(one.queryId(), other.queryId()));
        LongArrayList queryIds = new LongArrayList();
        LongArrayList lastEnds = new LongArrayList();
        List<Chunk.Page> pages = new ArrayList<>();
        ByteWriter page = new ByteWriter();
        ByteWriter run = new ByteWriter();
        for (int next = 0; next < windows.size(); page.truncate(0)) {
            long first = windows.get(next).queryId();
            for (; next < windows.size() && page.size() < PAGE_BYTES; run.truncate(0)) {
                long queryId = windows.get(next).queryId();
                while (next < windows.size() && windows.get(next).queryId() == queryId) {
                    write(windows.get(next++), run);
                }
                page.putUnsigned(queryId).putBytes(run.view());
                queryIds.add(queryId);
                lastEnds.add(windows.get(next - 1).end());
            }
            pages.add(new Chunk.Page(first, queryIds.topLong(), file.append(page.view())));
        }
        return new Chunk(
                span.from(),
                span.to(),
                file.append(Chunk.Directory.class, new Chunk.Directory(pages)),
                file.append(LastWindows.class, new LastWindows(queryIds.toLongArray(), lastEnds.toLongArray())));
    }

    private void write(StoredWindow window, ByteWriter run) {
        note.truncate(0);
        if (window.note() != null) {
            window.note().write(note);
        }
        run.putUnsigned(window.place() - span.from())
                .putUnsigned(window.rowCount())
                .putUnsigned(note.size() + window.body().length())
                .putRaw(note.view())
                .putRaw(window.body());
    }
}
