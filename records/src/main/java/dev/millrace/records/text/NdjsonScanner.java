package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.Words;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Regular NDJSON has flat objects, none of them empty. The text between two values, such as {@code ,"kw":}, is a joint. Each
 * joint remembers which one followed it last, so in a body whose records are alike one comparison passes all of it.
 */
final class NdjsonScanner extends RegularScanner {
    private static final int MOST_JOINTS = 2048;
    private static final int LONGEST_TOKEN = 500;
    private static final String ESCAPES = "\"\\/bfnrt";
    private static final String ESCAPED = "\"\\/\b\f\n\r\t";

    /** It is in the body at {@code from}. Its first sixteen bytes are here too, with the masks that cut them to length. */
    private final class Joint {
        final int from;
        final int length;
        final boolean endsRecord;
        final int column;
        final long head;
        final long headMask;
        final long rest;
        final long restMask;

        @Nullable
        Joint next;

        Joint(int from, int to, boolean endsRecord, int column) {
            this.from = from;
            this.endsRecord = endsRecord;
            this.column = column;
            length = to - from;
            head = Words.at(text, from, to);
            headMask = maskOf(length);
            rest = Words.at(text, from + Long.BYTES, to);
            restMask = maskOf(length - Long.BYTES);
        }

        boolean isAt(int position) {
            int known = 2 * Long.BYTES;
            return length <= end - position
                    && (Words.at(text, position, end) & headMask) == head
                    && (Words.at(text, position + Long.BYTES, end) & restMask) == rest
                    && (length <= known
                            || Arrays.equals(
                                    text, from + known, from + length, text, position + known, position + length));
        }
    }

    private final ColumnFinder finder;
    private final boolean ignoresUnknownFields;
    private final Map<String, Joint> joints = new HashMap<>();

    /** For each column, the number of the last record that named it, from 1. */
    private final int[] lastNamedIn;

    NdjsonScanner(Schema schema, Bytes body) {
        super(schema, body, Dialect.PLAIN);
        finder = new ColumnFinder(schema, Dialect.PLAIN);
        ignoresUnknownFields = schema.ignoresUnknownFields();
        lastNamedIn = new int[types.length];
    }

    @Override
    void readRecords() {
        expect('{');
        int record = 1;
        Joint joint = readName(at, false, 0);
        while (joint != null) {
            if (joint.endsRecord) {
                TextBody.endRow(rows);
                record++;
            }
            if (joint.column != ColumnFinder.NONE) {
                require(lastNamedIn[joint.column] != record);
                lastNamedIn[joint.column] = record;
            }
            readValue(joint.column);
            joint = readJointAfter(joint);
        }
        TextBody.endRow(rows);
    }

    /** Null at the body's end. */
    private @Nullable Joint readJointAfter(Joint last) {
        Joint likely = last.next;
        if (likely != null && likely.isAt(at)) {
            at += likely.length;
            return likely;
        }
        int from = at;
        skipSpace();
        boolean endsRecord = byteAt(at) == '}';
        expect(endsRecord ? '}' : ',');
        if (endsRecord) {
            skipSpace();
            if (at == end) {
                return null;
            }
            expect('{');
        }
        last.next = readName(from, endsRecord, endsRecord ? 0 : last.column + 1);
        return last.next;
    }

    /** Reads the rest of the joint that began at a position. */
    private Joint readName(int from, boolean endsRecord, int likelyColumn) {
        expect('"');
        int nameFrom = at;
        boolean escaped = skipString();
        int nameTo = at - 1;
        expect(':');
        skipSpace();
        String whole = stringOf(from, at);
        Joint joint = joints.get(whole);
        if (joint == null) {
            require(joints.size() < MOST_JOINTS && nameTo - nameFrom <= LONGEST_TOKEN);
            int column = finder.find(escaped ? unescape(nameFrom, nameTo) : stringOf(nameFrom, nameTo), likelyColumn);
            require(column != ColumnFinder.NONE || (ignoresUnknownFields && !escaped));
            joint = new Joint(from, at, endsRecord, column);
            joints.put(whole, joint);
        }
        return joint;
    }

    private void readValue(int column) {
        if (column != ColumnFinder.NONE && tryNumber(column)) {
            return;
        }
        skipSpace();
        if (byteAt(at) == '"') {
            readString(column);
        } else {
            readToken(column);
        }
    }

    private void readString(int column) {
        int from = ++at;
        boolean escaped = skipString();
        boolean isText = column != ColumnFinder.NONE && types[column] == ColumnType.VARCHAR;
        if (escaped) {
            String value = unescape(from, at - 1);
            require(isText || column == ColumnFinder.NONE);
            if (isText) {
                rows.putText(column, value);
            }
        } else if (isText) {
            rows.putText(column, text, from, at - 1);
        } else if (column != ColumnFinder.NONE) {
            putSpelled(column, from, at - 1);
        }
    }

    /** A word or a number. */
    private void readToken(int column) {
        int from = at;
        boolean isTrue = takes("true");
        if (isTrue || takes("false")) {
            if (column != ColumnFinder.NONE) {
                require(types[column] == ColumnType.BOOLEAN);
                rows.putLong(column, isTrue ? 1 : 0);
            }
        } else if (!takes("null")) {
            boolean whole = skipNumber();
            if (column == ColumnFinder.NONE) {
                return;
            }
            require(isNumeric(types[column]));
            require(whole || types[column] == ColumnType.DOUBLE || (text[at - 2] == '.' && text[at - 1] == '0'));
            putSpelled(column, from, at);
        }
    }

    private boolean takes(String word) {
        for (int index = 0; index < word.length(); index++) {
            if (byteAt(at + index) != word.charAt(index)) {
                return false;
            }
        }
        at += word.length();
        return true;
    }

    /** Returns whether it has only digits. */
    private boolean skipNumber() {
        int from = at;
        takes("-");
        if (!takes("0")) {
            skipDigits();
        }
        int wholeEnd = at;
        if (takes(".")) {
            skipDigits();
        }
        if (takes("e") || takes("E")) {
            at += byteAt(at) == '+' || byteAt(at) == '-' ? 1 : 0;
            skipDigits();
        }
        require(at - from <= LONGEST_TOKEN);
        return at == wholeEnd;
    }

    private void skipDigits() {
        int from = at;
        while (TextValues.isDigit((char) byteAt(at))) {
            at++;
        }
        require(at > from);
    }

    /** Moves past the closing quote, and returns whether there were escapes. */
    private boolean skipString() {
        boolean escaped = false;
        for (at = find(at, '"', '\\'); byteAt(at) == '\\'; at = find(Math.min(end, at + 2), '"', '\\')) {
            escaped = true;
        }
        require(byteAt(at++) == '"');
        return escaped;
    }

    private String unescape(int from, int to) {
        String written = stringOf(from, to);
        StringBuilder value = new StringBuilder(written.length());
        int done = 0;
        for (int slash = written.indexOf('\\'); slash >= 0; slash = written.indexOf('\\', done)) {
            value.append(written, done, slash);
            char letter = written.charAt(slash + 1);
            done = slash + 2;
            if (letter == 'u') {
                int unit = 0;
                for (int last = done + 4; done < last; done++) {
                    require(done < written.length() && HexFormat.isHexDigit(written.charAt(done)));
                    unit = 16 * unit + HexFormat.fromHexDigit(written.charAt(done));
                }
                value.append((char) unit);
            } else {
                require(ESCAPES.indexOf(letter) >= 0);
                value.append(ESCAPED.charAt(ESCAPES.indexOf(letter)));
            }
        }
        return value.append(written, done, written.length()).toString();
    }

    @Override
    boolean endsValue(int next) {
        return next == ',' || next == '}' || isSpace(next);
    }

    private void expect(char character) {
        skipSpace();
        require(byteAt(at++) == character);
    }

    private void skipSpace() {
        while (isSpace(byteAt(at))) {
            at++;
        }
    }

    private static boolean isSpace(int character) {
        return character == ' ' || character == '\n' || character == '\r' || character == '\t';
    }

    private static long maskOf(int bytes) {
        return bytes >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, bytes))) - 1;
    }
}
