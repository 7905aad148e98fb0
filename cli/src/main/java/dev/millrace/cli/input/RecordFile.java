package dev.millrace.cli.input;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.text.CsvLayout;
import dev.millrace.records.text.CsvStyle;
import dev.millrace.records.text.DateOrder;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.FileTimes;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file or standard input, as parts of some megabytes in their order. A few parts are read ahead on other threads.
 *
 * @param <T> what is made of each part's rows, on the thread that parsed them
 */
public final class RecordFile<T> implements Parts<T> {
    private static final int PART_BYTES = 4 << 20;
    private static final int MOST_READ_AHEAD = 6;
    private static final int BUFFER_BYTES = 1 << 16;

    /** The checksum is of the part's text. */
    public record Part<T>(T content, int rowCount, int checksum) {}

    private record Parsed<T>(RecordSplitter.Piece piece, Part<T> part, CsvStyle style) {}

    private record Pending<T>(long firstLine, CompletableFuture<Parsed<T>> part) {}

    private final @Nullable Path path;
    private final InputStream in;
    private final @Nullable FileChannel regularFile;
    private final RecordFormat format;
    private final RecordSplitter splitter;
    private final Function<EncodedRows, T> prepare;
    private final Deque<Pending<T>> ahead = new ArrayDeque<>();
    private final CsvStyle earlierStyle;
    private Schema schema;
    private Dialect dialect;
    private RecordSplitter.@Nullable Piece newest;
    private long line = 1;
    private boolean begun;
    private boolean ended;

    /** Opens a file, or standard input for null or "-". */
    public RecordFile(@Nullable Path path, Schema stream, InputFlags flags, Function<EncodedRows, T> prepare)
            throws IOException {
        this.prepare = prepare;
        String name = path == null ? "-" : path.toString().toLowerCase(Locale.ROOT);
        this.path = path;
        InputStream raw = open(path);
        regularFile = isRegular(path) ? ((FileInputStream) raw).getChannel() : null;
        try {
            checkPacking();
        } catch (MillraceException damage) {
            raw.close();
            throw damage;
        }
        in = new BufferedInputStream(unpacked(path, raw));
        schema = flags.readAs(stream);
        dialect = flags.dialectFor(schema);
        earlierStyle = new CsvStyle(dialect);
        format = isCsv(flags, name) ? RecordFormat.CSV : RecordFormat.NDJSON;
        splitter = new RecordSplitter(in, schema, format, dialect, regularFile == null, PART_BYTES);
        if (flags.header != null && format == RecordFormat.CSV) {
            splitter.supplyHeader(flags.header);
        }
    }

    static InputStream open(@Nullable Path path) throws IOException {
        return path == null || path.toString().equals("-") ? System.in : new FileInputStream(path.toFile());
    }

    /** The JDK's own reader takes a damaged later member for the end of the file. */
    private static InputStream unpacked(@Nullable Path path, InputStream raw) throws IOException {
        return isPacked(path)
                ? GzipCompressorInputStream.builder()
                        .setInputStream(new BufferedInputStream(raw, BUFFER_BYTES))
                        .setDecompressConcatenated(true)
                        .get()
                : raw;
    }

    private static boolean isPacked(@Nullable Path path) {
        return String.valueOf(path).toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    /** A member's checksum comes last, so no record of a compressed file can be trusted until this has passed. */
    private void checkPacking() throws IOException {
        if (regularFile != null && isPacked(path)) {
            try (InputStream raw = open(path)) {
                try (InputStream text = unpacked(path, raw)) {
                    text.transferTo(OutputStream.nullOutputStream());
                } catch (IOException damage) {
                    throw new MillraceException(
                            ErrorCode.BAD_RECORD,
                            "the file is not whole, valid gzip data: "
                                    + Objects.requireNonNullElse(damage.getMessage(), "it is cut off"));
                }
            }
        }
    }

    /** The first of a regular file's text. */
    public static byte[] openingOf(Path path) throws IOException {
        try (InputStream raw = open(path);
                InputStream text = unpacked(path, raw)) {
            return text.readNBytes(PART_BYTES / RecordSplitter.OPENINGS_IN_A_PIECE);
        }
    }

    /**
     * Reads a pipe's last part again, and those after it, into other columns. Null if it cannot: a file is read ahead, and times that
     * are settled by their order can be read only once.
     */
    public @Nullable Part<T> readAgain(Schema readAs) {
        if (regularFile != null || newest == null || times().needsFileOrder()) {
            return null;
        }
        schema = readAs;
        return inTurn(parse(newest));
    }

    /** Whether a regular file has a header of its own, with all of the table's columns. An export that failed has none. */
    public boolean hasWholeHeader() throws IOException {
        return format == RecordFormat.CSV
                && CsvLayout.namesEveryColumn(schema, dialect, Bytes.of(openingOf(Objects.requireNonNull(path))));
    }

    /** Whether the input is at its end, so that a fault is not one of its last part. */
    public boolean hasEnded() {
        return ended;
    }

    /** Whether it is cut into the same parts each time, as a pipe is not. */
    public static boolean isRegular(@Nullable Path path) {
        return path != null && !path.toString().equals("-") && Files.isRegularFile(path);
    }

    /**
     * Null at the end.
     *
     * @throws MillraceException naming the file's line, if the part has a bad record
     */
    @Override
    public @Nullable Part<T> next() throws IOException {
        int wanted = regularFile == null || times().needsFileOrder()
                ? 1
                : Math.min(MOST_READ_AHEAD, Runtime.getRuntime().availableProcessors());
        while (!ended && ahead.size() < wanted) {
            readAhead();
        }
        if (ahead.isEmpty()) {
            checkSourcesMet();
            return null;
        }
        line = ahead.element().firstLine;
        if (times().needsFileOrder()) {
            settleRepeatedHour();
        }
        Part<T> part = inTurn(Futures.join(ahead.remove().part));
        if (regularFile != null) {
            seekUnmetSources();
        }
        return part;
    }

    /** A part that ends in a repeated hour waits until the rows after it have proved its times. */
    private void settleRepeatedHour() throws IOException {
        Futures.join(ahead.getLast().part);
        while (!ended && times().isInDoubt()) {
            readAhead();
            Futures.join(ahead.getLast().part);
        }
        if (ended) {
            times().checkEnd();
        }
    }

    /** JSON has no header, so a misspelt field shows only when no record has it. That must be known before any is used. */
    private void seekUnmetSources() throws IOException {
        if (format == RecordFormat.NDJSON && !dialect.unmet().isEmpty()) {
            try (InputStream raw = open(path);
                    InputStream again = unpacked(path, raw)) {
                RecordSplitter pieces = new RecordSplitter(again, schema, format, dialect, false, PART_BYTES);
                Schema untimed = new Schema(
                        schema.columns().stream()
                                .map(column -> new Column(column.name(), ColumnType.VARCHAR))
                                .toList(),
                        true);
                for (RecordSplitter.Piece piece = pieces.next();
                        piece != null && !dialect.unmet().isEmpty();
                        piece = pieces.next()) {
                    parse(piece, untimed, dialect.forOnly(times()));
                }
            }
            checkSourcesMet();
        }
    }

    private void checkSourcesMet() {
        for (Dialect.Source source : dialect.sources()) {
            if (begun && format == RecordFormat.NDJSON && dialect.unmet().contains(source)) {
                throw new MillraceException(
                        ErrorCode.BAD_RECORD,
                        "--column names the field '" + source.field() + "', and no record has it");
            }
        }
    }

    @Override
    public String place() {
        return "line " + line;
    }

    @Override
    public double shareRead() throws IOException {
        return regularFile == null ? Double.NaN : (double) regularFile.position() / Math.max(1, regularFile.size());
    }

    @Override
    public void close() throws IOException {
        in.close();
    }

    private boolean isCsv(InputFlags flags, String name) throws IOException {
        if (flags.format != null) {
            return flags.format == InputFlags.Format.CSV;
        } else if (name.matches(".*\\.([ct]sv|(nd)?json|jsonl)(\\.gz)?")) {
            return name.matches(".*sv(\\.gz)?");
        }
        in.mark(BUFFER_BYTES);
        int first = in.read();
        // Past white space, and the bytes of a byte order mark.
        for (int count = 1; count < BUFFER_BYTES && (Character.isWhitespace(first) || first > 0x7F); count++) {
            first = in.read();
        }
        in.reset();
        return first != '{' && first != '[';
    }

    private void readAhead() throws IOException {
        try {
            RecordSplitter.Piece piece = splitter.next();
            ended = piece == null;
            if (piece != null) {
                newest = piece;
                if (!begun) {
                    begun = true;
                    settleDateOrder(piece);
                }
                ahead.add(new Pending<>(piece.firstLine(), CompletableFuture.supplyAsync(() -> parse(piece))));
            }
        } catch (MillraceException error) {
            ended = true;
            ahead.add(new Pending<>(RecordSplitter.lineOf(error.getMessage()), CompletableFuture.failedFuture(error)));
        }
    }

    /** A day past the 12th shows the order of all the file's dates, if it comes in the first part and cannot be a year. */
    private void settleDateOrder(RecordSplitter.Piece piece) {
        if (!times().hasOrder()
                && schema.types().contains(ColumnType.TIMESTAMP)
                && DateOrder.mayMatterIn(piece.body())) {
            long dayFirst = linesRead(piece, DateOrder.DMY);
            long monthFirst = linesRead(piece, DateOrder.MDY);
            // Where both orders fail, either lets the real fault be named.
            if (Math.min(dayFirst, monthFirst) < Long.MAX_VALUE
                    && (linesRead(piece, DateOrder.YMD) < Math.max(dayFirst, monthFirst)
                            || !DateOrder.mayHaveYearFirst(piece.body()))) {
                dialect = dialect.withTimes(times().withOrder(dayFirst > monthFirst ? DateOrder.DMY : DateOrder.MDY));
            }
        }
    }

    private long linesRead(RecordSplitter.Piece piece, DateOrder order) {
        try {
            format.parse(new Schema(schema.columns(), true), piece.body(), dialect.forOnly(times().toTry(order)));
            return Long.MAX_VALUE;
        } catch (MillraceException error) {
            return RecordSplitter.lineOf(error.getMessage());
        }
    }

    private Parsed<T> parse(RecordSplitter.Piece piece) {
        CsvStyle style = new CsvStyle(dialect);
        EncodedRows rows = parse(piece, schema, dialect.gathering(style));
        return new Parsed<>(
                piece,
                new Part<>(prepare.apply(rows), rows.rowCount(), piece.body().checksum()),
                style);
    }

    /** Parts are parsed side by side, but their styles must be judged in order. */
    private Part<T> inTurn(Parsed<T> parsed) {
        try {
            parsed.style.checkUnambiguous(earlierStyle);
            return parsed.part;
        } catch (MillraceException error) {
            throw located(error, parsed.piece);
        }
    }

    private static MillraceException located(MillraceException error, RecordSplitter.Piece piece) {
        return new MillraceException(error.code(), piece.locate(error.getMessage()));
    }

    private EncodedRows parse(RecordSplitter.Piece piece, Schema columns, Dialect spelling) {
        try {
            return format.parse(columns, piece.body(), spelling);
        } catch (MillraceException error) {
            throw located(error, piece);
        }
    }

    private FileTimes times() {
        return Objects.requireNonNull(dialect.fileTimes());
    }
}
