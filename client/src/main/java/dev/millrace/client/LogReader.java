package dev.millrace.client;

import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.LineFeed;
import dev.millrace.client.transport.Refusal;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Route;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/** Reads a stream's log as lines. Offsets have no gaps, so counting the lines says where to resume. Only late rows keep those of another stream. */
final class LogReader implements LineFeed.Reader {
    private static final long SILENCE_MS = 5000;
    private static final byte[] ERROR_LINE = "{\"error\":{".getBytes(StandardCharsets.UTF_8);

    private final String path;
    private final Consumer<String> records;
    private final long timeoutNs;
    private final boolean maySkipOffsets;
    private final LineFeed feed;
    private long offset;
    private long advancedAtNs = System.nanoTime();

    LogReader(Route route, String stream, long from, Consumer<String> records, Duration timeout) {
        this.records = records;
        path = Request.streamPath(stream) + "/records?from=";
        offset = from;
        maySkipOffsets = Watermark.ownerOf(Name.unquoted(stream)) != null;
        timeoutNs = timeout.toNanos();
        feed = new LineFeed(route, this, SILENCE_MS);
    }

    /** Returns the offset after the last record. */
    long readToEnd() {
        feed.runToEnd();
        return offset;
    }

    @Override
    public Request nextRequest() {
        return Request.get(path + offset);
    }

    @Override
    public boolean onLines(Bytes lines) {
        int start = 0;
        for (int end = 0; end < lines.length(); end++) {
            if (lines.array()[lines.offset() + end] != '\n') {
                continue;
            }
            Bytes line = lines.slice(start, end - start);
            start = end + 1;
            // No column's value is an object, so this cannot be a record with a column named "error".
            if (line.length() > ERROR_LINE.length
                    && line.slice(0, ERROR_LINE.length).equals(Bytes.of(ERROR_LINE))) {
                feed.onRefused(Refusal.of(Json.field(Json.parseObject(line), "error", Map.class)));
                return false;
            }
            if (line.length() > 0) {
                records.accept(new String(line.array(), line.offset(), line.length(), StandardCharsets.UTF_8));
                offset = 1 + (maySkipOffsets ? Json.field(Json.parseObject(line), "_offset", Long.class) : offset);
                advancedAtNs = System.nanoTime();
            }
        }
        return true;
    }

    @Override
    public boolean onEnd() {
        return true;
    }

    @Override
    public void onInterrupted(String reason) {
        if (System.nanoTime() - advancedAtNs > timeoutNs) {
            throw new MillraceException(ErrorCode.UNAVAILABLE, "gave up at offset " + offset + ": " + reason);
        }
    }
}
