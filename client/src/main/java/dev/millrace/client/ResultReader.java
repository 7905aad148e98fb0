package dev.millrace.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.LineFeed;
import dev.millrace.client.transport.Refusal;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Route;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a subscription's lines, keeps its positions, and calls its listener. */
final class ResultReader implements LineFeed.Reader {
    /** Four missed progress lines. */
    private static final long SILENCE_MS = 400;

    private final Positions positions;
    private final SubscriptionListener listener;
    private final LineFeed feed;
    private final Window window = new Window();
    private volatile boolean stale;

    /** The fields of any kind of line. */
    private static final class Line {
        static final long ABSENT = Long.MIN_VALUE;

        @Nullable
        String query;

        @Nullable
        Refusal error;

        long windowStart = ABSENT;
        long windowEnd = ABSENT;
        long progress = ABSENT;
        long endsAt = ABSENT;
        boolean partial;
        boolean gap;
        boolean hasRows;
    }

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
                if (cursor.after().isPresent()) {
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
                Line line = read(parser);
                if (line.query != null) {
                    news |= onQueryLine(positions.indexOf(line.query), line);
                } else if (line.progress != Line.ABSENT) {
                    news |= onProgress(line.progress);
                } else if (line.error != null) {
                    feed.onRefused(line.error);
                    break;
                }
            }
        }
        return news;
    }

    private Line read(JsonParser parser) throws IOException {
        Line line = new Line();
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            JsonToken value = parser.nextToken();
            switch (field) {
                case "query" -> line.query = parser.getText();
                case "window_start" -> line.windowStart = parser.getLongValue();
                case "window_end" -> line.windowEnd = parser.getLongValue();
                case "partial" -> line.partial = value == JsonToken.VALUE_TRUE;
                case "gap" -> line.gap = value == JsonToken.VALUE_TRUE;
                case "progress" -> line.progress = parser.getLongValue();
                case "ends_at" -> line.endsAt = parser.getLongValue();
                case "error" ->
                    line.error = Refusal.of(
                            value == JsonToken.VALUE_STRING
                                    ? Map.of("message", parser.getText())
                                    : Json.readObject(parser));
                case "rows" -> {
                    window.readRows(parser);
                    line.hasRows = true;
                }
                default -> parser.skipChildren();
            }
        }
        return line;
    }

    private boolean onQueryLine(int index, Line line) {
        String query = positions.name(index);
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
        if ((line.error == null && line.endsAt == Line.ABSENT) || !positions.end(index)) {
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

    private boolean onProgress(long time) {
        boolean further = positions.onProgress(time);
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
