package dev.millrace.records.text;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Finds the stretches of a body of line protocol that may be one string, whose writer did not escape the quotes in it. Such a string
 * seems to end early, so its later lines pass for points. Its last line gives it away: that is no point, and closes a string that it
 * did not open.
 */
final class BrokenStrings {
    private static final int NONE = -1;
    private static final Pattern ONLY_A_STAMP = Pattern.compile(" *+(-?[0-9]++)?\\s*+");

    /** From the first point of each stretch to its last, by where they start. */
    private final NavigableMap<Integer, Integer> stretches = new TreeMap<>();

    /** The point in which a string that is closed now would have begun. */
    private int opener = NONE;

    /** Whether that point broke off, so that no later one takes its place until a string is closed. */
    private boolean awaitsClose;

    boolean isEmpty() {
        return stretches.isEmpty();
    }

    /** Whether the point that was last read lies in a stretch. */
    boolean holds(LineScanner line) {
        Map.Entry<Integer, Integer> stretch = stretches.floorEntry(line.measurement.start);
        return stretch != null && line.measurement.start <= stretch.getValue();
    }

    /** Without a stamp, its last quote may be one that ended a line of the text. */
    void noteTaken(LineScanner line) {
        if (line.stamp.isEmpty() && line.pair(line.pairCount() - 1).kind == LineScanner.Kind.STRING) {
            noteOpener(line, false);
        }
    }

    void noteRejected(LineScanner line) {
        String text = new String(line.point().toArray(), StandardCharsets.ISO_8859_1);
        boolean isPoint = line.isWellFormed()
                && (line.stamp.isEmpty() || isOnlyAStamp(text, line.stamp.start - line.measurement.start));
        // Names and tags may hold quotes, but only good syntax shows where they end.
        int from = isPoint ? line.firstValueAt() - line.measurement.start : 0;
        if (closesUnopened(text, from)) {
            if (opener != NONE) {
                stretches.put(opener, line.measurement.start);
            }
            awaitsClose = false;
        } else if (text.contains("=\"")) {
            noteOpener(line, !isPoint && !isOnlyAStamp(text, text.lastIndexOf('"') + 1));
        }
    }

    private void noteOpener(LineScanner line, boolean brokeOff) {
        if (!awaitsClose) {
            opener = line.measurement.start;
            awaitsClose = brokeOff;
        }
    }

    private static boolean closesUnopened(String text, int from) {
        for (int at = from; at < text.length(); at += text.charAt(at) == '\\' ? 2 : 1) {
            if (text.charAt(at) == '"') {
                if (at > 0 && text.charAt(at - 1) == '=') {
                    return isOnlyAStamp(text, at + 1);
                }
                if (at + 1 == text.length() || text.charAt(at + 1) <= ' ' || text.charAt(at + 1) == ',') {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isOnlyAStamp(String text, int from) {
        return ONLY_A_STAMP.matcher(text).region(from, text.length()).matches();
    }
}
