package dev.millrace.client;

import dev.millrace.client.transport.LineFeed;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Route;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Consumer;

/** Reads a table's rows as lines. Another node would give a later version, so it cannot resume once it has had a row. */
final class TableReader implements LineFeed.Reader {
    private static final long SILENCE_MS = 5000;

    private final Request request;
    private final Consumer<String> rows;
    private final long deadlineNs;
    private final LineFeed feed;
    private boolean begun;

    TableReader(Route route, String table, Consumer<String> rows, Duration timeout) {
        this.rows = rows;
        request = Request.get(Request.tablePath(table) + "/rows");
        deadlineNs = System.nanoTime() + timeout.toNanos();
        feed = new LineFeed(route, this, SILENCE_MS);
    }

    void readToEnd() {
        feed.runToEnd();
    }

    @Override
    public Request nextRequest() {
        return request;
    }

    @Override
    public boolean onLines(Bytes lines) {
        begun = true;
        new String(lines.array(), lines.offset(), lines.length(), StandardCharsets.UTF_8)
                .lines()
                .forEach(rows);
        return true;
    }

    @Override
    public boolean onEnd() {
        return true;
    }

    @Override
    public void onInterrupted(String reason) {
        if (begun || System.nanoTime() - deadlineNs > 0) {
            throw new MillraceException(ErrorCode.UNAVAILABLE, "the table was not read to its end: " + reason);
        }
    }
}
