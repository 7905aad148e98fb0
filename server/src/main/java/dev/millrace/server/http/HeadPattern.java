package dev.millrace.server.http;

import dev.millrace.records.Condition;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a producer's heads have in common: every line but those of the body's length and the producer's numbers. A head that has
 * the same other lines, byte for byte, means what the first did, and needs no decoding. This refuses nothing. Whatever it does not
 * match is left to Netty's decoder.
 */
final class HeadPattern {
    static final int LONGEST_HEAD_BYTES = 1024;

    private static final int LENGTH = 0;
    private static final int SEQUENCE = 1;
    private static final int AFTER = 2;
    private static final int ID = 3;
    private static final List<AsciiString> VARYING = List.of(
            HttpHeaderNames.CONTENT_LENGTH,
            Requests.PRODUCER_SEQ.toLowerCase(),
            AsciiString.of(Condition.After.HEADER).toLowerCase(),
            Requests.PRODUCER_ID.toLowerCase());
    private static final byte[][] PREFIXES = VARYING.stream()
            .map(name -> (name + ": ").getBytes(StandardCharsets.US_ASCII))
            .toArray(byte[][]::new);

    /** With these, the length does not say all there is to know about the body. */
    private static final List<AsciiString> BODY_HEADERS =
            List.of(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderNames.CONTENT_ENCODING, HttpHeaderNames.EXPECT);

    /** So many cannot overflow. */
    private static final int MOST_DIGITS = 18;

    private static final int NO_LINE = -1;

    /** A head that fits the pattern. */
    record Match(int headBytes, long bodyBytes, @Nullable ProducerNumber number) {}

    private byte[] fixedLines = {};

    // What the varying lines of the latest head said. The id is kept while it stays the same, and with it its hash.
    private int linesSeen;
    private final long[] numbers = new long[ID];
    private String id = "";

    private HeadPattern() {}

    /** Null unless these bytes begin with a whole head that has a length, and whose lines are plain. */
    static @Nullable HeadPattern of(byte[] bytes, int end) {
        HeadPattern pattern = new HeadPattern();
        ByteArrayOutputStream fixed = new ByteArrayOutputStream();
        for (int at = 0; at < end; ) {
            int next = at == 0 ? NO_LINE : pattern.readVaryingLine(bytes, at, end);
            if (next == NO_LINE) {
                next = pastLineEnd(bytes, firstBelow(' ', bytes, at, end), end);
                if (next == NO_LINE || bytes[at] == ' ') {
                    return null;
                }
                fixed.write(bytes, at, next - at);
                if (bytes[at] == '\r') {
                    pattern.fixedLines = fixed.toByteArray();
                    return pattern.saw(LENGTH) ? pattern : null;
                }
            }
            at = next;
        }
        return null;
    }

    /** Whether the decoder found the same varying lines in the first head, and no others of those names. */
    boolean agreesWith(HttpHeaders decoded) {
        for (int line = 0; line < VARYING.size(); line++) {
            if (decoded.getAll(VARYING.get(line)).size() != (saw(line) ? 1 : 0)) {
                return false;
            }
        }
        return BODY_HEADERS.stream().noneMatch(decoded::contains);
    }

    @Nullable
    Match match(byte[] bytes, int end) {
        linesSeen = 0;
        for (int at = 0, fixedAt = 0; at != NO_LINE; at = readVaryingLine(bytes, at, end)) {
            int rest = fixedLines.length - fixedAt;
            int same = Arrays.mismatch(bytes, at, Math.min(end, at + rest), fixedLines, fixedAt, fixedLines.length);
            if (same < 0) {
                return matchEndingAt(at + rest);
            }
            while (same > 0 && bytes[at + same - 1] != '\n') {
                same--;
            }
            at += same;
            fixedAt += same;
            if (at == 0) {
                return null;
            }
        }
        return null;
    }

    private @Nullable Match matchEndingAt(int headBytes) {
        if (linesSeen == 1 << LENGTH) {
            return new Match(headBytes, numbers[LENGTH], null);
        }
        if (!saw(LENGTH) || !saw(ID) || !saw(SEQUENCE) || (saw(AFTER) && numbers[AFTER] >= numbers[SEQUENCE])) {
            return null;
        }
        Condition after = saw(AFTER) ? new Condition.After(numbers[AFTER], null, null) : null;
        return new Match(headBytes, numbers[LENGTH], new ProducerNumber(id, numbers[SEQUENCE], after));
    }

    private boolean saw(int line) {
        return (linesSeen & (1 << line)) != 0;
    }

    /** Gives the start of the next line, if this is a varying one that has not been seen yet. */
    private int readVaryingLine(byte[] bytes, int at, int end) {
        for (int line = 0; line < PREFIXES.length; line++) {
            if (!saw(line) && startsWith(PREFIXES[line], bytes, at, end)) {
                int from = at + PREFIXES[line].length;
                int to = firstBelow('!', bytes, from, end);
                int next = pastLineEnd(bytes, to, end);
                if (next == NO_LINE
                        || to == from
                        || !(line == ID ? readId(bytes, from, to) : readNumber(line, bytes, from, to))) {
                    return NO_LINE;
                }
                linesSeen |= 1 << line;
                return next;
            }
        }
        return NO_LINE;
    }

    private boolean readNumber(int line, byte[] bytes, int from, int to) {
        long number = 0;
        for (int at = from; at < to; at++) {
            if (bytes[at] < '0' || bytes[at] > '9') {
                return false;
            }
            number = 10 * number + bytes[at] - '0';
        }
        numbers[line] = number;
        return to - from <= MOST_DIGITS;
    }

    private boolean readId(byte[] bytes, int from, int to) {
        boolean isSame = id.length() == to - from;
        for (int at = from; isSame && at < to; at++) {
            isSame = id.charAt(at - from) == bytes[at];
        }
        if (!isSame) {
            id = new String(bytes, from, to - from, StandardCharsets.US_ASCII);
        }
        return to - from <= Limits.NAME_CHARS;
    }

    private static boolean startsWith(byte[] lowerCase, byte[] bytes, int at, int end) {
        if (end - at < lowerCase.length) {
            return false;
        }
        for (int index = lowerCase.length - 1; index >= 0; index--) {
            if (AsciiString.toLowerCase((char) bytes[at + index]) != lowerCase[index]) {
                return false;
            }
        }
        return true;
    }

    /** It also stops at any byte past printable ASCII. */
    private static int firstBelow(char least, byte[] bytes, int from, int end) {
        int at = from;
        while (at < end && bytes[at] >= least && bytes[at] <= '~') {
            at++;
        }
        return at;
    }

    private static int pastLineEnd(byte[] bytes, int at, int end) {
        return end - at >= 2 && bytes[at] == '\r' && bytes[at + 1] == '\n' ? at + 2 : NO_LINE;
    }
}
