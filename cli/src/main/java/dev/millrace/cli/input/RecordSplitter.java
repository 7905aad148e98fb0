package dev.millrace.cli.input;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.Words;
import dev.millrace.records.text.CsvLayout;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Cuts NDJSON or CSV of any length into bodies, at the ends of records. Each CSV body gets the header. It reads no values.
 */
final class RecordSplitter {
    /** A file is known by its opening, which is this share of a piece. The first body holds it all, or is bad, so it is never mended. */
    static final int OPENINGS_IN_A_PIECE = 64;

    private static final long LINGER_NANOS = 50_000_000;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);
    private static final Pattern LINE_NUMBER = Pattern.compile("^line (\\d+)");

    /** A body whose first record is on this line of the input, after so many lines of header. */
    record Piece(Bytes body, long firstLine, int headerLines) {
        /** Rewrites a message that begins with a line of this body so that it names the input's line. */
        String locate(String message) {
            return LINE_NUMBER.matcher(message).replaceFirst(found -> {
                long line = Long.parseLong(found.group(1));
                return "line " + (line <= headerLines ? line : firstLine + line - headerLines - 1);
            });
        }
    }

    private final InputStream in;
    private final Schema schema;
    private final Dialect dialect;
    private final boolean csv;
    private final boolean live;
    private final int pieceBytes;
    private byte[] buffer;
    private int filled;
    private int scanned;

    /** Where the buffer's last whole record ends. */
    private int cut;

    private boolean inQuotes;
    private boolean quoteMayOpen = true;
    private boolean begun;
    private boolean ended;
    private CsvLayout layout = CsvLayout.HEADLESS;
    private byte[] header = {};
    private boolean awaitsHeader;
    private long nextLine = 1;

    /** A live input, such as a pipe, may pause. Then what has come so far is not kept waiting. */
    RecordSplitter(InputStream in, Schema schema, RecordFormat format, Dialect dialect, boolean live, int pieceBytes) {
        this.in = in;
        this.dialect = dialect;
        this.schema = schema;
        this.csv = format == RecordFormat.CSV;
        this.live = live;
        this.pieceBytes = pieceBytes;
        buffer = new byte[pieceBytes];
        awaitsHeader = csv;
    }

    /** Takes this as a line 0 of the input, before anything is read. */
    void supplyHeader(String line) throws IOException {
        byte[] text = (line + "\n").getBytes(StandardCharsets.UTF_8);
        buffer = Arrays.copyOf(text, text.length + buffer.length);
        filled = text.length;
        nextLine = 0;
        in.mark(BYTE_ORDER_MARK.length);
        if (!Arrays.equals(in.readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
            in.reset();
        }
    }

    /** The line that a message begins with, or 0. */
    static long lineOf(String message) {
        Matcher found = LINE_NUMBER.matcher(message);
        return found.find() ? Long.parseLong(found.group(1)) : 0;
    }

    /** Null at the end of the input. */
    @Nullable
    Piece next() throws IOException {
        long sendAtNanos = System.nanoTime() + LINGER_NANOS;
        int least = live || begun ? 1 : Math.max(1, pieceBytes / OPENINGS_IN_A_PIECE);
        begun = true;
        while (!ended && (cut < least || (filled < pieceBytes && moreComesBefore(sendAtNanos)))) {
            readMore();
        }
        int length = ended ? filled : cut;
        if (length == 0) {
            return null;
        }
        byte[] body = Arrays.copyOf(header, header.length + length);
        System.arraycopy(buffer, 0, body, header.length, length);
        Piece piece = new Piece(Bytes.of(body), nextLine, countLines(header, header.length));
        consume(length);
        return piece;
    }

    private boolean moreComesBefore(long deadlineNanos) throws IOException {
        while (live && in.available() == 0) {
            if (System.nanoTime() > deadlineNanos) {
                return false;
            }
            LockSupport.parkNanos(100_000);
        }
        return true;
    }

    private void readMore() throws IOException {
        if (filled > Limits.INGEST_BODY_BYTES) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "line " + (nextLine + countLines(buffer, cut)) + ": a record is over the limit of "
                            + (Limits.INGEST_BODY_BYTES >> 20) + " MiB");
        }
        if (filled == buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * filled);
        }
        int count = in.read(buffer, filled, Math.min(pieceBytes, buffer.length - filled));
        ended = count < 0;
        filled += Math.max(count, 0);
        if (awaitsHeader) {
            takeHeader();
        }
        if (!awaitsHeader) {
            findLastRecord();
        }
    }

    /** Before the first quote, every line is a record. */
    private void findLastRecord() {
        int lineStart = inQuotes ? scanned : csv ? Words.indexOf(buffer, scanned, filled, '"') : filled;
        while (lineStart > scanned && buffer[lineStart - 1] != layout.lineEnd()) {
            lineStart--;
        }
        for (scanned = Math.max(scanned, lineStart - 1); scanned < filled; ) {
            if (endsRecord(buffer[scanned++])) {
                cut = scanned;
            }
        }
    }

    private void takeHeader() {
        // A CR at the very end may be half of a CRLF.
        int whole = filled > 0 && buffer[filled - 1] == '\r' ? filled - 1 : filled;
        while (whole > 0 && buffer[whole - 1] != '\n' && buffer[whole - 1] != '\r') {
            whole--;
        }
        CsvLayout found = CsvLayout.of(schema, dialect, Bytes.of(buffer).slice(0, whole));
        if (found != null) {
            layout = found;
            header = Arrays.copyOf(buffer, found.headerBytes());
            awaitsHeader = false;
            scanned = header.length;
            consume(header.length);
        }
    }

    /** In CSV a quote opens only at the start of a field, or right after one that closed, which is how "" is read. */
    private boolean endsRecord(byte next) {
        if (csv && next == '"' && (inQuotes || quoteMayOpen)) {
            inQuotes = !inQuotes;
            quoteMayOpen = true;
            return false;
        }
        boolean endsField = next == layout.separator() || next == '\n' || next == '\r';
        quoteMayOpen = endsField || (quoteMayOpen && layout.padded() && (next == ' ' || next == '\t'));
        return next == layout.lineEnd() && !inQuotes;
    }

    private void consume(int length) {
        nextLine += countLines(buffer, length);
        System.arraycopy(buffer, length, buffer, 0, filled - length);
        filled -= length;
        scanned -= length;
        cut = 0;
    }

    private int countLines(byte[] text, int length) {
        return Words.count(text, length, layout.lineEnd());
    }
}
