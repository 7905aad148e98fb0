package dev.millrace.cli.run;

import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.input.Parts;
import dev.millrace.cli.input.Progress;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.cli.output.Terminal;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One file's records in the order in which {@code run} takes them, for a cluster to be sent the same. */
public final class SortedFile implements Parts<EncodedRows> {
    private static final int PART_BYTES = 4 << 20;

    private final Timeline timeline = new Timeline();
    private Timeline.Span span = new Timeline.Span();
    private long rowsGiven;
    private long partTime;

    public SortedFile() throws IOException {}

    /** Reads the whole file, and so finds any bad record before a part is given. */
    public void read(Path path, Schema schema, InputFlags flags, Progress progress) throws IOException {
        Script.Source source = new Script.Source(0, Name.unquoted("file"), schema);
        timeline.read(path, Arrivals.byStampsAlone(source), flags, progress);
        span = Objects.requireNonNull(timeline.spans().get(source));
    }

    /** Negative if no record has a stamp. */
    public long lastStamp() {
        return span.last;
    }

    @Override
    public RecordFile.@Nullable Part<EncodedRows> next() throws IOException {
        Timeline.Tick tick = timeline.next(Long.MAX_VALUE, PART_BYTES);
        if (tick == null) {
            return null;
        }
        EncodedRows rows = tick.rows();
        partTime = tick.first();
        rowsGiven += rows.rowCount();
        return new RecordFile.Part<>(rows, rows.rowCount(), rows.bytes().checksum());
    }

    @Override
    public String place() {
        return "the part that begins at " + Terminal.time(partTime);
    }

    @Override
    public double shareRead() {
        return (double) rowsGiven / Math.max(1, span.rows);
    }

    @Override
    public void close() throws IOException {
        timeline.close();
    }
}
