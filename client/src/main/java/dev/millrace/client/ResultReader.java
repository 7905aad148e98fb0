package dev.millrace.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.LineFeed;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Route;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads a subscription's lines, keeps its positions, and calls its listener. */
final class ResultReader implements LineFeed.Reader {
    /** Four missed progress lines. */
    private static final long SILENCE_MS = 400;

    private final Positions positions;
    private final SubscriptionListener listener;
    private final LineFeed feed;
    private final Window window = new Window();
    private volatile boolean stale;
    private long logProgress = ResultLine.ABSENT;

    ResultReader(Route route, Positions positions, SubscriptionListener listener) {
        this.positions = positions;
        this.listener = listener;
        feed = new LineFeed(route, this, SILENCE_MS);
    }

    LineFeed feed() {
        return feed;
    }

    boolean isStale() {
        return stale;
    }

    @Override
    public Request nextRequest() {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.FACTORY.createGenerator(body)) {
            json.writeStartObject();
            json.writeArrayFieldStart("queries");
            for (Cursor cursor : positions.cursors()) {
                json.writeStartObject();
                json.writeStringField("name", cursor.query());
                if (cursor.raised()) {
                    json.writeBooleanField("raised", true);
                } else if (cursor.after().isPresent()) {
                    json.writeNumberField("after", cursor.after().getAsLong());
                }
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Request.post("/v1/subscribe", "application/json", Bytes.of(body.toByteArray()));
    }

    @Override
    public boolean onLines(Bytes lines) throws IOException {
        boolean news = false;
        try (JsonParser parser = Json.FACTORY.createParser(lines.array(), lines.offset(), lines.length())) {
            while (!feed.done().isDone() && parser.nextToken() == JsonToken.START_OBJECT) {
                ResultLine line = ResultLine.read(parser, window);
                if (line.query != null) {
                    news |= onQueryLine(positions.indexOf(line.query), line);
                } else if (line.progress != ResultLine.ABSENT) {
                    news |= onProgress(line);
                } else if (line.error != null) {
                    feed.onRefused(line.error);
                    break;
                }
            }
        }
        return news;
    }

    private boolean onQueryLine(int index, ResultLine line) {
        String query = positions.name(index);
        if (line.asOf != ResultLine.ABSENT) {
            markLive();
            listener.onRaised(new Raised(query, line.asOf, window.rows(), line.gap, line.heldBack));
            positions.onWindowHandled(index, line.asOf);
            return true;
        }
        if (line.hasRows) {
            if (!positions.isNew(index, line.windowEnd)) {
                listener.onRepeatedWindow(query, line.windowEnd);
                return false;
            }
            markLive();
            window.describe(query, index, line.windowStart, line.windowEnd, line.partial, line.gap);
            listener.onWindow(window);
            positions.onWindowHandled(index, line.windowEnd);
            return true;
        }
        if (!line.lost.isEmpty()) {
            return onLoss(index, Json.field(line.lost, "from", Long.class), Json.field(line.lost, "to", Long.class));
        }
        if ((line.error == null && line.endsAt == ResultLine.ABSENT) || !positions.end(index)) {
            return false;
        }
        if (line.error != null) {
            listener.onQueryError(query, line.error.error());
        } else {
            listener.onQueryEnded(query, line.endsAt);
        }
        if (positions.allEnded()) {
            feed.done().complete(null);
        }
        return true;
    }

    private boolean onLoss(int index, long from, long to) {
        if (!positions.isNew(index, to)) {
            return false;
        }
        markLive();
        listener.onLoss(positions.name(index), from, to);
        positions.onWindowHandled(index, to);
        return true;
    }

    /** A watermark may stand still while all is well, so the log's own progress is news too. */
    private boolean onProgress(ResultLine line) {
        for (String query : line.after.keySet()) {
            positions.skipThrough(positions.indexOf(query), Json.field(line.after, query, Long.class));
        }
        boolean further = positions.onProgress(line.progress) || line.logProgress > logProgress;
        logProgress = Math.max(logProgress, line.logProgress);
        if (further) {
            markLive();
        }
        listener.onProgress(positions.progress());
        return further;
    }

    private void markLive() {
        if (stale) {
            stale = false;
            listener.onLive();
        }
    }

    @Override
    public boolean onEnd() {
        return positions.allEnded();
    }

    @Override
    public void onInterrupted(String reason) {
        if (!stale) {
            stale = true;
            listener.onStale(reason);
        }
    }
}
