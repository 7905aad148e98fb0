package dev.millrace.cli.client;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cli.output.JsonText;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.Raised;
import dev.millrace.client.Window;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.Notice;
import dev.millrace.records.text.WindowJson;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A window as {@code tail} prints it. */
final class WindowText {
    /** What follows the name in a late notice, whose line begins with its position. */
    static final String LATE = "  [late]  ";

    /** The same in any other notice, which has no position. */
    static final String SHORT = "  [short]  ";

    private WindowText() {}

    /** One line for each row. Values other than times are spelt as in JSON, so that the text "null" is not taken for NULL. */
    static String forPeople(Window window, TimeColumns times) {
        String head = Terminal.time(window.end()) + "  " + window.query() + (window.partial() ? "  [partial]" : "")
                + (window.gap() ? "  [gap]" : "");
        return forPeople(head, window.rows(), times.of(window.query()));
    }

    static String forPeople(Raised raised, TimeColumns times) {
        String head = Terminal.time(raised.asOf()) + "  " + raised.query();
        String rows = forPeople(
                head + "  [raised now]" + (raised.gap() ? "  [gap]" : ""), raised.rows(), times.of(raised.query()));
        return raised.heldBack() == 0
                ? rows
                : rows + Terminal.plain(head) + "  [holding back]  keys that a gap leaves in doubt: "
                        + raised.heldBack() + "\n";
    }

    static String lossForPeople(String query, long from, long to) {
        return Terminal.plain(Terminal.time(to) + "  " + query + "  [lost]  results since " + Terminal.time(from)
                        + " may be missing")
                + "\n";
    }

    static String forPeople(String query, Notice notice) {
        String head = notice.at() == 0
                ? Terminal.time(notice.to()) + "  " + query + SHORT
                : Terminal.time(notice.at()) + "  " + query + LATE;
        return Terminal.plain(head + notice.reason() + ", so results from " + Terminal.time(notice.from()) + " to "
                        + Terminal.time(notice.to()) + " may be short or missing" + notice.beyondSpan())
                + "\n";
    }

    private static String forPeople(String head, List<Map<String, @Nullable Object>> rows, Set<String> times) {
        StringBuilder text = new StringBuilder();
        for (Map<String, @Nullable Object> row : rows) {
            StringBuilder line = new StringBuilder(head);
            row.forEach((column, value) -> line.append("  ")
                    .append(column)
                    .append('=')
                    .append(
                            value instanceof Long time
                                            && (times.contains(column) || RaisedNow.HANDLING_COLUMNS.contains(column))
                                    ? Terminal.time(time)
                                    : JsonText.of(out -> out.writeObject(value))));
            text.append(Terminal.plain(line.toString())).append('\n');
        }
        return text.toString();
    }

    /** The line that the HTTP API gives. */
    static String asJson(Window window) {
        return JsonText.of(out -> {
            WindowJson.startWindow(window.query(), window.start(), window.end(), window.partial(), window.gap(), out);
            endWithRows("rows", window.rows(), out);
        });
    }

    static String asJson(Raised raised) {
        return JsonText.of(out -> {
            WindowJson.startRaised(raised.query(), raised.asOf(), raised.gap(), raised.heldBack(), out);
            endWithRows("raised", raised.rows(), out);
        });
    }

    static String asJson(String query, Notice notice) {
        return JsonText.of(out -> WindowJson.writeNotice(query, notice, out)) + "\n";
    }

    static String lossAsJson(String query, long from, long to) {
        return JsonText.of(out -> WindowJson.writeLoss(query, from, to, out)) + "\n";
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
}
