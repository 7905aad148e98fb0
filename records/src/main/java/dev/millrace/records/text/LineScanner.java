package dev.millrace.records.text;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a body of InfluxDB line protocol into points, and each point into its parts. It checks the syntax, and knows
 * nothing of streams.
 *
 * <pre>
 * measurement[,tag=text]... field=value[,field=value]... [timestamp]
 * </pre>
 *
 * A string value may hold line breaks. A point whose syntax is bad is given up with the lines inside its strings, which
 * are text and never points. A quote that is not closed where a value can end opens no string, and so costs no other point.
 */
final class LineScanner {
    enum Kind {
        TAG,
        STRING,
        /** A number or a boolean. */
        BARE
    }

    /** A piece of the body, with its escapes. */
    static final class Span {
        int start;
        int end;

        boolean isEmpty() {
            return start == end;
        }
    }

    static final class Pair {
        final Span key = new Span();
        final Span value = new Span();
        Kind kind = Kind.TAG;
    }

    final byte[] bytes;
    final Span measurement = new Span();
    final Span stamp = new Span();

    private final int limit;
    private final List<Pair> pairs = new ArrayList<>();
    private int pairCount;
    private int pointStart;
    private int at;
    private boolean wellFormed;

    /** Lines that each open a string which runs far would otherwise take quadratic time. */
    private long mayReadAgain;

    LineScanner(Bytes body) {
        bytes = body.array();
        at = body.offset();
        limit = at + body.length();
        mayReadAgain = 8L * body.length();
    }

    /** Passes blank lines and comments, and reads the next point's measurement. False at the end of the body. */
    boolean nextPoint() {
        for (; at < limit; at++) {
            if (bytes[at] == '#') {
                // In a body whose lines end in a bare CR, it would otherwise hide every point.
                while (at < limit && bytes[at] != '\n' && bytes[at] != '\r') {
                    at++;
                }
            } else if (bytes[at] != '\n' && bytes[at] != '\r' && bytes[at] != ' ' && bytes[at] != '\t') {
                pointStart = at;
                readName(measurement, ' ');
                return true;
            }
        }
        return false;
    }

    void skipLine() {
        int position = at;
        while (position < limit && bytes[position] != '\n') {
            position++;
        }
        at = position;
    }

    /** Reads what follows the measurement. Returns what is wrong with it, or null. */
    @Nullable
    String readRest() {
        String fault = readParts();
        wellFormed = fault == null;
        if (fault != null) {
            int reached = at;
            reached = Math.max(reached, skipBadPoint());
            mayReadAgain -= Math.max(0, reached - at);
            if (mayReadAgain < 0) {
                throw new MillraceException(ErrorCode.LIMIT_EXCEEDED, "too many lines leave a quote open");
            }
        }
        return fault;
    }

    /** Goes to the end of the point's last line. Returns how far it had to look. */
    private int skipBadPoint() {
        int furthest = pointStart;
        at = pointStart;
        Span string = new Span();
        while (at < limit && bytes[at] != '\n') {
            if (bytes[at++] == '=' && take('"')) {
                int opened = at;
                if (!readString(string)) {
                    // Nothing shows where a point with a quote that never closes was meant to end.
                    at = pointStart;
                    skipLine();
                    return limit;
                }
                boolean isString = at == limit || (bytes[at] & 0xFF) <= ' ' || bytes[at] == ',';
                furthest = Math.max(furthest, at);
                at = isString ? at : opened;
            }
        }
        return furthest;
    }

    /** Goes to a well-formed point that starts here, and reads it. */
    void readAgain(int start) {
        at = start;
        nextPoint();
        readRest();
    }

    /** All of the point that was last read. */
    Bytes point() {
        return new Bytes(bytes, pointStart, pointEnd() - pointStart);
    }

    int pointEnd() {
        return at - (bytes[at - 1] == '\r' ? 1 : 0);
    }

    boolean isWellFormed() {
        return wellFormed;
    }

    /** Where the first field's value begins, with any quote. The point must be well formed. */
    int firstValueAt() {
        int index = 0;
        while (pair(index).kind == Kind.TAG) {
            index++;
        }
        return pair(index).key.end + 1;
    }

    int pairCount() {
        return pairCount;
    }

    Pair pair(int index) {
        return pairs.get(index);
    }

    boolean matches(Span span, byte[] expected) {
        return Arrays.equals(bytes, span.start, span.end, expected, 0, expected.length);
    }

    byte[] copy(Span span) {
        return Arrays.copyOfRange(bytes, span.start, span.end);
    }

    /**
     * A measurement, a key or a tag's value. Clients differ on whether to double a backslash, so two count as one only where
     * they must: before a delimiter.
     */
    String name(Span span) {
        return unescape(span, ", =", true);
    }

    String string(Span span) {
        return unescape(span, "\"\\", false);
    }

    private String unescape(Span span, String escaped, boolean isName) {
        String raw = new String(bytes, span.start, span.end - span.start, StandardCharsets.UTF_8);
        if (raw.indexOf('\\') < 0) {
            return raw;
        }
        StringBuilder text = new StringBuilder(raw.length());
        for (int index = 0; index < raw.length(); index++) {
            if (isName && raw.startsWith("\\\\", index)) {
                int end = index;
                while (end < raw.length() && raw.charAt(end) == '\\') {
                    end++;
                }
                int pairs = (end - index) / 2;
                boolean doubled = end == raw.length() || escaped.indexOf(raw.charAt(end)) >= 0;
                text.append("\\".repeat(doubled ? pairs : 2 * pairs));
                index += 2 * pairs - 1;
                continue;
            }
            if (raw.charAt(index) == '\\' && index + 1 < raw.length() && escaped.indexOf(raw.charAt(index + 1)) >= 0) {
                index++;
            }
            text.append(raw.charAt(index));
        }
        return text.toString();
    }

    private @Nullable String readParts() {
        pairCount = 0;
        if (measurement.isEmpty()) {
            return "the line has no measurement";
        }
        while (take(',')) {
            String fault = readPair(true);
            if (fault != null) {
                return fault;
            }
        }
        skipSpaces();
        do {
            String fault = readPair(false);
            if (fault != null) {
                return fault;
            }
        } while (take(','));
        boolean spaced = skipSpaces();
        readBare(stamp);
        skipSpaces();
        take('\r');
        boolean ended = at == limit || bytes[at] == '\n';
        return ended && (spaced || stamp.isEmpty()) ? null : "expected a space and a timestamp, or the end of the line";
    }

    private @Nullable String readPair(boolean isTag) {
        if (pairCount == Limits.LINE_PAIRS) {
            return "the line has over " + Limits.LINE_PAIRS + " tags and fields";
        }
        if (pairCount == pairs.size()) {
            pairs.add(new Pair());
        }
        Pair pair = pairs.get(pairCount++);
        readName(pair.key, '=');
        if (pair.key.isEmpty() || !take('=')) {
            return isTag ? "expected a tag, as key=value" : "expected a field, as key=value";
        }
        if (isTag) {
            pair.kind = Kind.TAG;
            readName(pair.value, ' ');
            if (hidesPair(pair.value)) {
                return "tag " + TextBody.quote(name(pair.key))
                        + " runs into the next key. Double a backslash at the end"
                        + " of a tag, or put one before an = that is part of it";
            }
        } else if (take('"')) {
            pair.kind = Kind.STRING;
            return readString(pair.value) ? null : "a string has no closing quote";
        } else {
            pair.kind = Kind.BARE;
            readBare(pair.value);
        }
        return pair.value.isEmpty() ? TextBody.quote(name(pair.key)) + " has no value" : null;
    }

    private void readName(Span span, char alsoEndedBy) {
        int position = at;
        for (boolean escaped = false; position < limit; position++) {
            byte next = bytes[position];
            boolean delimits = next == ',' || next == ' ' || next == alsoEndedBy;
            if (next == '\n' || (delimits && !escaped)) {
                break;
            }
            escaped = next == '\\' && !escaped;
        }
        advance(span, position);
    }

    /** Whether a bare = follows an escaped delimiter, as it does when a tag such as {@code D:\} swallows the next. */
    private boolean hidesPair(Span tag) {
        boolean delimited = false;
        for (int position = tag.start; position < tag.end; position++) {
            if (delimited && bytes[position] == '=' && bytes[position - 1] != '\\') {
                return true;
            }
            delimited |= bytes[position] == ',' || bytes[position] == ' ';
        }
        return false;
    }

    private void readBare(Span span) {
        int position = at;
        while (position < limit && (bytes[position] & 0xFF) > ' ' && bytes[position] != ',') {
            position++;
        }
        advance(span, position);
    }

    private boolean readString(Span span) {
        int position = at;
        while (position < limit && bytes[position] != '"') {
            position += bytes[position] == '\\' ? 2 : 1;
        }
        advance(span, Math.min(position, limit));
        return take('"');
    }

    private void advance(Span span, int end) {
        span.start = at;
        span.end = end;
        at = end;
    }

    private boolean skipSpaces() {
        int from = at;
        while (at < limit && bytes[at] == ' ') {
            at++;
        }
        return at > from;
    }

    private boolean take(char expected) {
        boolean found = at < limit && bytes[at] == expected;
        at += found ? 1 : 0;
        return found;
    }
}
