package dev.millrace.cli.output;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Text for people to read. */
public final class Terminal {
    public static final String EXAMPLES = "%nExamples:%n";

    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern(
                    "yyyy-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

    private Terminal() {}

    /** Spells out control characters, so that users' text can neither break a line nor steer the terminal. */
    public static String plain(String text) {
        return CONTROL.matcher(text)
                .replaceAll(
                        found -> String.format("\\\\u%04x", (int) found.group().charAt(0)));
    }

    public static String time(long epochMs) {
        return TIME.format(Instant.ofEpochMilli(epochMs));
    }

    /** A double in the fewest digits that restore it, and a time as in ISO 8601. */
    public static String spell(Object value) {
        if (value instanceof Double number) {
            return NumberOutput.toString(number, true);
        }
        return value instanceof Instant time ? TIME.format(time) : value.toString();
    }

    public static boolean givesInput() {
        return isTerminal('0');
    }

    public static boolean showsOutput() {
        return isTerminal('1');
    }

    public static boolean showsErrors() {
        return isTerminal('2');
    }

    /** Java cannot tell, so the launcher lists the descriptors that are. */
    private static boolean isTerminal(char descriptor) {
        return System.getProperty("millrace.terminals", "").indexOf(descriptor) >= 0;
    }

    /** Lines the cells up in columns, with numbers to the right. */
    public static void table(List<String> headings, List<List<Object>> rows, PrintWriter out) {
        int[] widths =
                headings.stream().map(Terminal::plain).mapToInt(String::length).toArray();
        boolean[] numeric = new boolean[widths.length];
        for (List<Object> row : rows) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], cell(row.get(column)).length());
                numeric[column] |= row.get(column) instanceof Number;
            }
        }
        printRow(headings, widths, numeric, out);
        rows.forEach(row -> printRow(row, widths, numeric, out));
    }

    private static void printRow(List<?> row, int[] widths, boolean[] numeric, PrintWriter out) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < widths.length; column++) {
            String text = cell(row.get(column));
            String padding = " ".repeat(widths[column] - text.length());
            line.append(numeric[column] ? padding + text : text + padding).append("  ");
        }
        out.print(line.toString().stripTrailing() + "\n");
    }

    private static String cell(Object value) {
        return value instanceof Long number
                ? number.toString().replaceAll("(?<=\\d)(?=(\\d{3})+$)", ",")
                : plain(spell(value));
    }
}
