package dev.millrace.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.Refusal;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields of any kind of line of a subscription. */
final class ResultLine {
    static final long ABSENT = Long.MIN_VALUE;

    @Nullable
    String query;

    String stream = "";

    @Nullable
    Refusal error;

    long windowStart = ABSENT;
    long windowEnd = ABSENT;
    long asOf = ABSENT;
    long progress = ABSENT;
    long logProgress = ABSENT;
    Map<String, Object> after = Map.of();
    Map<String, Object> lost = Map.of();
    Map<String, Object> lives = Map.of();
    Map<String, Object> noticesAfter = Map.of();
    long noticeProgress = ABSENT;
    long witness = ABSENT;
    Map<String, Object> shortfall = Map.of();
    long at;

    /** Those that a stream's notice concerns, or none for all. */
    final List<String> queries = new ArrayList<>();

    long endsAt = ABSENT;

    /** Tells the stops of a name's queries apart. */
    long life = ABSENT;

    final List<String> goingOn = new ArrayList<>();
    boolean partial;
    boolean gap;
    int heldBack;
    boolean hasRows;

    /** Reads the object at which the parser stands. Its rows, if any, go to the window. */
    static ResultLine read(JsonParser parser, Window window) throws IOException {
        ResultLine line = new ResultLine();
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            JsonToken value = parser.nextToken();
            switch (field) {
                case "query" -> line.query = parser.getText();
                case "window_start" -> line.windowStart = parser.getLongValue();
                case "window_end" -> line.windowEnd = parser.getLongValue();
                case "partial" -> line.partial = value == JsonToken.VALUE_TRUE;
                case "going_on" -> readNames(parser, line.goingOn);
                case "queries" -> readNames(parser, line.queries);
                case "stream" -> line.stream = parser.getText();
                case "short" -> line.shortfall = Json.readObject(parser);
                case "at" -> line.at = parser.getLongValue();
                case "lives" -> line.lives = Json.readObject(parser);
                case "notices_after" -> line.noticesAfter = Json.readObject(parser);
                case "notice_progress" -> line.noticeProgress = parser.getLongValue();
                case "witness" -> line.witness = parser.getLongValue();
                case "gap" -> line.gap = value == JsonToken.VALUE_TRUE;
                case "as_of" -> line.asOf = parser.getLongValue();
                case "held_back" -> line.heldBack = parser.getIntValue();
                case "progress" -> line.progress = parser.getLongValue();
                case "log_progress" -> line.logProgress = parser.getLongValue();
                case "after" -> line.after = Json.readObject(parser);
                case "lost" -> line.lost = Json.readObject(parser);
                case "ends_at" -> line.endsAt = parser.getLongValue();
                case "life" -> line.life = parser.getLongValue();
                case "error" ->
                    line.error = Refusal.of(
                            value == JsonToken.VALUE_STRING
                                    ? Map.of("message", parser.getText())
                                    : Json.readObject(parser));
                case "rows", "raised" -> {
                    window.readRows(parser);
                    line.hasRows = true;
                }
                default -> parser.skipChildren();
            }
        }
        return line;
    }

    private static void readNames(JsonParser parser, List<String> names) throws IOException {
        for (String name = parser.nextTextValue(); name != null; name = parser.nextTextValue()) {
            names.add(name);
        }
    }

    Notice notice() {
        return new Notice(
                Notice.Cause.ofWord(Json.field(shortfall, "cause", String.class)),
                Json.field(shortfall, "from", Long.class),
                Json.field(shortfall, "to", Long.class),
                shortfall.get("count") instanceof Long count ? count : 0,
                at,
                shortfall.get("onward") instanceof Boolean onward && onward);
    }

    static MillraceException stopped(String query, MillraceException cause) {
        return new MillraceException(cause.code(), "query " + query + " has stopped: " + cause.getMessage());
    }
}
