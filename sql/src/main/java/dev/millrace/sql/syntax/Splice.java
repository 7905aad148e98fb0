package dev.millrace.sql.syntax;

import dev.millrace.records.MillraceException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request that is put together from pieces of other texts. It turns the place that an error names back into the piece's own. */
public final class Splice {
    private static final Pattern PLACE = Pattern.compile("line (\\d{1,9})(?:, column (\\d{1,9}))?: ");

    /**
     * Where a piece began.
     *
     * @param source such as a file's name, or empty
     * @param indent how many characters came before it on its line
     */
    public record Origin(String source, int line, int indent) {}

    private final StringBuilder text = new StringBuilder();
    private final NavigableMap<Integer, Origin> byFirstLine = new TreeMap<>();
    private int lines;

    /** Each piece has its lines to itself, so a comment at its end hides nothing. */
    public void add(String piece, Origin origin) {
        byFirstLine.put(lines + 1, origin);
        text.append(piece).append('\n');
        lines += 1 + (int) piece.chars().filter(each -> each == '\n').count();
    }

    public boolean isEmpty() {
        return lines == 0;
    }

    public String text() {
        return text.toString();
    }

    /** One that names no place is given back as it is. */
    public MillraceException traced(MillraceException error) {
        String message = String.valueOf(error.getMessage());
        Matcher place = PLACE.matcher(message);
        int line = place.lookingAt() ? Integer.parseInt(place.group(1)) : 0;
        Map.Entry<Integer, Origin> piece = byFirstLine.floorEntry(line);
        if (piece == null) {
            return error;
        }
        Origin origin = piece.getValue();
        int linesIn = line - piece.getKey();
        String column = place.group(2) == null
                ? ""
                : ", column " + (Integer.parseInt(place.group(2)) + (linesIn == 0 ? origin.indent : 0));
        return new MillraceException(
                error.code(),
                (origin.source.isEmpty() ? "" : origin.source + ", ") + "line " + (origin.line + linesIn) + column
                        + ": " + message.substring(place.end()),
                error.retryAfterMs());
    }
}
