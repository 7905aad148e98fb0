package dev.millrace.cli.client;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.client.Raised;
import dev.millrace.client.Window;
import dev.millrace.records.text.JsonValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A window as {@code tail} prints it. */
final class WindowText {
    private WindowText() {}

    /** One line for each row. Values are spelt as in JSON, so that the text "null" is not taken for NULL. */
    static String forPeople(Window window) {
        String head = Terminal.time(window.end()) + "  " + window.query() + (window.partial() ? "  [partial]" : "")
                + (window.gap() ? "  [gap]" : "");
        return forPeople(head, window.rows());
    }

    static String forPeople(Raised raised) {
        return forPeople(Terminal.time(raised.asOf()) + "  " + raised.query() + "  [raised now]", raised.rows());
    }

    private static String forPeople(String head, List<Map<String, @Nullable Object>> rows) {
        StringBuilder text = new StringBuilder();
        for (Map<String, @Nullable Object> row : rows) {
            StringBuilder line = new StringBuilder(head);
            row.forEach((column, value) ->
                    line.append("  ").append(column).append('=').append(json(out -> out.writeObject(value))));
            text.append(Terminal.plain(line.toString())).append('\n');
        }
        return text.toString();
    }

    /** The line that the HTTP API gives. */
    static String asJson(Window window) {
        return json(out -> {
            out.writeStartObject();
            out.writeStringField("query", window.query());
            out.writeNumberField("window_start", window.start());
            out.writeNumberField("window_end", window.end());
            if (window.partial()) {
                out.writeBooleanField("partial", true);
            }
            if (window.gap()) {
                out.writeBooleanField("gap", true);
            }
            endWithRows("rows", window.rows(), out);
        });
    }

    static String asJson(Raised raised) {
        return json(out -> {
            out.writeStartObject();
            out.writeStringField("query", raised.query());
            out.writeNumberField("as_of", raised.asOf());
            endWithRows("raised", raised.rows(), out);
        });
    }

    private static void endWithRows(String name, List<Map<String, @Nullable Object>> rows, JsonGenerator out)
            throws IOException {
        out.writeArrayFieldStart(name);
        for (Map<String, @Nullable Object> row : rows) {
            out.writeStartObject();
            for (Map.Entry<String, @Nullable Object> field : row.entrySet()) {
                out.writeObjectField(field.getKey(), field.getValue());
            }
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeEndObject();
        out.writeRaw('\n');
    }

    private interface Writing {
        void writeTo(JsonGenerator out) throws IOException;
    }

    private static String json(Writing writing) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = JsonValues.newGenerator(bytes)) {
            writing.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toString(StandardCharsets.UTF_8);
    }
}
