package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.EpochMillis;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.encoding.Words;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a body as programs usually write it, straight from its bytes into columns. A scanner refuses nothing and explains
 * nothing. At anything irregular it gives up, and the format's full parser reads the body from its start. So it needs only
 * to agree with that parser on what it does accept.
 */
abstract class RegularScanner {
    private static final double[] POWERS_OF_TEN = {
        1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
    };

    /** A double holds any whole number of so many digits. */
    private static final int EXACT_DIGITS = 15;

    private static final int LONG_DIGITS = 18;
    private static final long ZEROS = '0' * Words.ONES;

    final byte[] text;
    final int end;
    final ColumnType[] types;
    final RowsWriter rows;
    final Dialect dialect;

    /** The next byte to read. */
    int at;

    /** What {@link #readDigits} has gathered. */
    private long digits;

    private int lastTimeFrom;
    private int lastTimeTo;
    private long lastTime;

    /** The body must be UTF-8. */
    RegularScanner(Schema schema, Bytes body, Dialect dialect) {
        this.dialect = dialect;
        text = body.array();
        at = body.offset();
        end = at + body.length();
        List<ColumnType> typeList = schema.types();
        types = typeList.toArray(new ColumnType[0]);
        rows = new RowsWriter(typeList);
    }

    /** Null if the body is irregular or at fault. */
    final @Nullable EncodedRows scan() {
        try {
            readRecords();
            return TextBody.finish(rows);
        } catch (MillraceException irregular) {
            return null;
        }
    }

    abstract void readRecords();

    /** Whether a value that is not in quotes can end before this byte, which is 0 at the body's end. */
    abstract boolean endsValue(int next);

    static void require(boolean regular) {
        if (!regular) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "left to the full parser");
        }
    }

    final int byteAt(int position) {
        return position < end ? text[position] : 0;
    }

    /**
     * Takes a number with no exponent and no leading zero, if the column holds numbers, and one is next and is all of the value. Most
     * have no sign and end within a word.
     */
    final boolean tryNumber(int column) {
        ColumnType type = types[column];
        long word = Words.at(text, at, end) ^ ZEROS;
        if (type == ColumnType.DOUBLE) {
            return tryShortDecimal(column, word) || tryLongNumber(column);
        }
        if (type == ColumnType.TIMESTAMP && dialect.fileTimes() != null) {
            return false;
        }
        return isNumeric(type) && (tryShortWhole(column, word) || tryLongNumber(column));
    }

    private boolean tryShortWhole(int column, long word) {
        int length = Words.before(nonDigits(word));
        if (!isShortNumber(word, length, length)) {
            return false;
        }
        at += length;
        putWhole(column, valueOf(word, length));
        return true;
    }

    private void putWhole(int column, long value) {
        rows.putLong(column, types[column] == ColumnType.TIMESTAMP ? EpochMillis.checkedInText(value) : value);
    }

    private boolean tryShortDecimal(int column, long word) {
        long marks = nonDigits(word);
        int point = Words.before(marks);
        boolean hasPoint = (byte) (word >>> (Byte.SIZE * point)) == ('.' ^ '0');
        int length = hasPoint ? Words.before(marks & (marks - 1)) : point;
        if (length == point + 1 || !isShortNumber(word, point, length)) {
            return false;
        }
        at += length;
        int count = hasPoint ? length - 1 : length;
        rows.putDouble(column, decimal(valueOf(without(word, point), count), count - point));
        return true;
    }

    private boolean isShortNumber(long word, int wholeDigits, int length) {
        return wholeDigits > 0
                && length < Long.BYTES
                && ((byte) word != 0 || wholeDigits == 1)
                && endsValue((byte) (word >>> (Byte.SIZE * length)) ^ '0');
    }

    private static long without(long word, int position) {
        long before = (1L << (Byte.SIZE * position)) - 1;
        return (word & before) | ((word >>> Byte.SIZE) & ~before);
    }

    /** Both sides are exact, so the division rounds as reading the decimal does. */
    private static double decimal(long digits, int decimals) {
        return (double) digits / POWERS_OF_TEN[decimals];
    }

    private boolean tryLongNumber(int column) {
        int start = at;
        boolean negative = byteAt(start) == '-';
        int first = negative ? start + 1 : start;
        digits = 0;
        int point = readDigits(first);
        int last = point;
        ColumnType type = types[column];
        if (type == ColumnType.DOUBLE && byteAt(point) == '.') {
            last = readDigits(point + 1);
        }
        boolean regular = point > first
                && last != point + 1
                && last - first <= (type == ColumnType.DOUBLE ? EXACT_DIGITS : LONG_DIGITS)
                && (text[first] != '0' || point == first + 1)
                && endsValue(byteAt(last));
        if (!regular) {
            return false;
        }
        long value = negative ? -digits : digits;
        if (type == ColumnType.DOUBLE) {
            rows.putDouble(column, decimal(value, Math.max(0, last - point - 1)));
        } else {
            putWhole(column, value);
        }
        at = last;
        return true;
    }

    /** Appends a run of digits to {@link #digits}, up to eight in a step, and returns where it ends. */
    private int readDigits(int from) {
        int position = from;
        int count;
        do {
            long word = Words.at(text, position, end) ^ ZEROS;
            count = Words.before(nonDigits(word));
            if (count > 0) {
                digits = digits * (long) POWERS_OF_TEN[count] + valueOf(word, count);
            }
            position += count;
        } while (count == Long.BYTES);
        return position;
    }

    /** Marks the bytes over 9. The marks are right up to the first byte that is not ASCII. */
    private static long nonDigits(long word) {
        return ((word + (0x80 - 10) * Words.ONES) | word) & Words.HIGH_BITS;
    }

    /** The number that a word's first bytes make, each of them a digit's value. */
    private static long valueOf(long word, int count) {
        long sums = word << (Long.SIZE - Byte.SIZE * count);
        sums = (sums * 10 + (sums >>> 8)) & 0x00FF00FF00FF00FFL;
        sums = (sums * 100 + (sums >>> 16)) & 0x0000FFFF0000FFFFL;
        return (sums * 10_000 + (sums >>> 32)) & 0xFFFFFFFFL;
    }

    /** The first position from here that holds one of two bytes or a control character, or else the body's end. */
    final int find(int from, int one, int other) {
        for (int position = from; ; position += Long.BYTES) {
            long word = Words.at(text, position, end);
            long marks = Words.equal(word, one) | Words.equal(word, other) | Words.below(word, ' ');
            if (marks != 0) {
                return position + Words.before(marks);
            }
        }
    }

    /** Takes any other spelling of a value that is not text, by the full parsers' own rules. */
    final void putSpelled(int column, int from, int to) {
        if (types[column] == ColumnType.TIMESTAMP) {
            // Many devices report at each instant, so a time is often the one above it.
            if (to == from || !Arrays.equals(text, from, to, text, lastTimeFrom, lastTimeTo)) {
                lastTime = dialect.parseTime(column, charsOf(from, to), 0, to - from);
                lastTimeFrom = from;
                lastTimeTo = to;
            }
            rows.putLong(column, lastTime);
            return;
        }
        char[] spelled = charsOf(from, to);
        if (types[column] == ColumnType.DOUBLE) {
            rows.putDouble(column, TextValues.parseDouble(spelled, 0, spelled.length));
        } else if (types[column] == ColumnType.BOOLEAN) {
            rows.putLong(column, TextValues.parseBoolean(new String(spelled)) ? 1 : 0);
        } else {
            rows.putLong(column, TextValues.parseLong(spelled, 0, spelled.length));
        }
    }

    /** Only for ASCII with no space around it. */
    final char[] charsOf(int from, int to) {
        require(to > from && text[from] > ' ' && text[to - 1] > ' ');
        char[] chars = new char[to - from];
        for (int index = 0; index < chars.length; index++) {
            require(text[from + index] > 0);
            chars[index] = (char) text[from + index];
        }
        return chars;
    }

    final String stringOf(int from, int to) {
        return new String(text, from, to - from, StandardCharsets.UTF_8);
    }

    static boolean isNumeric(ColumnType type) {
        return type != ColumnType.VARCHAR && type != ColumnType.BOOLEAN;
    }
}
