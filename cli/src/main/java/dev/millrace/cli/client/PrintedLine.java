package dev.millrace.cli.client;

import dev.millrace.cli.output.Terminal;
import dev.millrace.client.transport.Json;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The position that a line of {@link WindowText} shows.
 *
 * @param isNotice it is a position among late notices, and not among windows
 * @param mayGoOn further lines may be of the same window
 */
record PrintedLine(String query, long position, boolean isNotice, boolean mayGoOn) {
    /** Null unless it is a line of one of these queries, and has a position. */
    static @Nullable PrintedLine parse(byte[] line, Collection<String> queries) {
        try {
            return line.length > 0 && line[0] == '{'
                    ? ofJson(Json.parseObject(Bytes.of(line)), queries)
                    : ofText(new String(line, StandardCharsets.UTF_8), queries);
        } catch (MillraceException | DateTimeParseException foreign) {
            return null;
        }
    }

    /** Whether a line of either form could begin so. */
    static boolean mayBegin(byte[] part) {
        String text = new String(part, 0, Math.min(part.length, 9), StandardCharsets.UTF_8);
        return "{\"query\":".startsWith(text) || "0000-00-0".startsWith(text.replaceAll("[0-9]", "0"));
    }

    private static @Nullable PrintedLine ofJson(Map<String, Object> fields, Collection<String> queries) {
        Object position = fields.get("lost") instanceof Map<?, ?> lost
                ? lost.get("to")
                : fields.getOrDefault("window_end", fields.getOrDefault("as_of", fields.get("at")));
        return fields.get("query") instanceof String query && queries.contains(query) && position instanceof Long time
                ? new PrintedLine(query, time, fields.containsKey("at"), false)
                : null;
    }

    private static @Nullable PrintedLine ofText(String line, Collection<String> queries) {
        int nameAt = line.indexOf("  ") + 2;
        String query = queries.stream()
                .filter(name -> nameAt >= 2 && line.startsWith(Terminal.plain(name) + "  ", nameAt))
                .max(Comparator.comparingInt(String::length))
                .orElse(null);
        if (query == null) {
            return null;
        }
        long time = Instant.parse(line.substring(0, nameAt - 2)).toEpochMilli();
        String rest = line.substring(nameAt + Terminal.plain(query).length());
        boolean isNotice = rest.startsWith(WindowText.LATE);
        return rest.startsWith(WindowText.SHORT) ? null : new PrintedLine(query, time, isNotice, !isNotice);
    }
}
