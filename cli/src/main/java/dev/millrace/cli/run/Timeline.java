package dev.millrace.cli.run;

import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.input.Progress;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** All the files' rows in order of arrival, by a merge sort through a scratch file. A file that is in order is one run. */
final class Timeline implements AutoCloseable {
    /**
     * Rows of one stream that arrive from {@code first} through {@code last}, and are accepted together at the last.
     *
     * @param goesOn the next has more rows of that stream and instant
     */
    record Tick(Script.Source source, long first, long last, EncodedRows rows, boolean goesOn) {}

    /** Rows are encoded together only if they are of one source, and their files' headers leave out the same of a table's columns. */
    private record Layout(int sourceId, List<Integer> leftOut) {}

    private record Read(Arrivals.Sorted rows, Layout layout) {}

    /** What the files showed of one stream's times. */
    static final class Span {
        long rows;
        long first = Long.MAX_VALUE;
        long last = Arrivals.NO_TIME;
        boolean byLog;

        boolean hasTimes() {
            return last != Arrivals.NO_TIME;
        }
    }

    private final FileChannel scratch;
    private final PriorityQueue<SortedRun> runs = new PriorityQueue<>(SortedRun.BY_NEXT_ROW);
    private final Map<Script.Source, Span> spans = new LinkedHashMap<>();
    private final Map<Layout, RowsWriter> writers = new HashMap<>();
    private final Map<SortedRun, Layout> layouts = new HashMap<>();

    Timeline() throws IOException {
        scratch = FileChannel.open(
                Files.createTempFile("millrace-run", ".rows"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    void read(Path path, Arrivals arrivals, InputFlags flags, Progress progress) throws IOException {
        Span span = spans.computeIfAbsent(arrivals.source, source -> new Span());
        long rowsBefore = span.rows;
        progress.begin("Reading " + path);
        SortedRun run = null;
        long above = Arrivals.NO_TIME;
        try (RecordFile<Read> file = new RecordFile<>(
                path, arrivals.fileSchema(), flags, rows -> new Read(arrivals.sort(rows), layoutOf(rows, arrivals)))) {
            for (RecordFile.Part<Read> part = file.next(); part != null; part = file.next()) {
                Arrivals.Sorted rows = arrivals.below(above, part.content().rows());
                if (part.rowCount() > 0) {
                    above = rows.bottom();
                    if (run == null || !run.mayGoOnWith(rows)) {
                        run = new SortedRun(arrivals, scratch, rows.first());
                        runs.add(run);
                        layouts.put(run, part.content().layout());
                    }
                    run.append(rows);
                    span.rows += part.rowCount();
                    span.first = rows.first() == Arrivals.NO_TIME ? span.first : Math.min(span.first, rows.first());
                    span.last = Math.max(span.last, rows.last());
                    span.byLog |= rows.byLog();
                }
                progress.show(span.rows - rowsBefore, file.shareRead());
            }
        } catch (MillraceException error) {
            throw new MillraceException(error.code(), path + ", " + error.getMessage());
        }
    }

    private static Layout layoutOf(EncodedRows rows, Arrivals arrivals) {
        return new Layout(
                arrivals.source.id(),
                RowsReader.leftOutOf(rows.bytes()).stream()
                        .filter(column -> column < arrivals.arrivalColumn())
                        .toList());
    }

    Map<Script.Source, Span> spans() {
        return spans;
    }

    /** The next rows of one stream that share a multiple of the grain, up to about so many bytes, or null at the end. */
    @Nullable
    Tick next(long grainMs, int mostBytes) throws IOException {
        if (runs.isEmpty()) {
            return null;
        }
        Script.Source source = runs.element().arrivals.source;
        Layout layout = Objects.requireNonNull(layouts.get(runs.element()));
        RowsWriter rows = writers.computeIfAbsent(
                layout, none -> new RowsWriter(source.schema().types()));
        layout.leftOut().forEach(rows::leaveOut);
        long first = runs.element().nextTime();
        long through = source.schema().isTable() ? first : first - Math.floorMod(first, grainMs) + grainMs - 1;
        long last = first;
        SortedRun.Room room = new SortedRun.Room(mostBytes);
        while (room.isLeft() && isNext(source, through) && layout.equals(layouts.get(runs.element()))) {
            SortedRun run = runs.remove();
            // A tie with the next run goes back through the queue, unless this one has just won it.
            long rival = runs.isEmpty()
                    ? Long.MAX_VALUE
                    : Math.max(run.nextTime(), runs.element().nextTime() - 1);
            last = run.moveRows(Math.min(through, rival), rows, room);
            if (!run.isSpent()) {
                runs.add(run);
            } else {
                layouts.remove(run);
            }
        }
        return new Tick(source, first, last, rows.finish(), isNext(source, last));
    }

    @Override
    public void close() throws IOException {
        scratch.close();
    }

    private boolean isNext(Script.Source source, long through) {
        SortedRun run = runs.peek();
        return run != null && run.arrivals.source.id() == source.id() && run.nextTime() <= through;
    }
}
