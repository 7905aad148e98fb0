package dev.millrace.records.text;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads numbers and booleans from text. Errors name the value and the cause, and the caller adds the place. */
public final class TextValues {
    /** A stamp in nanoseconds has this many. They fit in 64 bits with no sign, so an overflow shows as a negative sum. */
    private static final int SAFE_DIGITS = 19;

    /** Spreadsheets and data frames write 17 as 17.0. Three zeros are left out, since 17.000 may mean thousands. */
    private static final Pattern WHOLE_NUMBER = Pattern.compile("[+-]?[0-9]+(\\.00?)?");

    private static final Pattern WITH_EXPONENT =
            Pattern.compile("[+-]?[0-9]{1,20}(\\.[0-9]{1,20})?[eE][+-]?[0-9]{1,2}");

    /** Past this, a double is no longer the whole number that its writer had. */
    private static final BigDecimal MOST_EXACT = BigDecimal.valueOf(1L << 53);

    private static final Set<String> TRUE = Set.of("true", "t", "yes", "y", "on", "1");
    private static final Set<String> FALSE = Set.of("false", "f", "no", "n", "off", "0");

    private TextValues() {}

    public static long parseLong(char[] text, int offset, int length) {
        boolean negative = length > 1 && text[offset] == '-';
        if (length == 0 || length > SAFE_DIGITS) {
            return parseUnusualLong(new String(text, offset, length));
        }
        long value = 0;
        for (int i = negative ? offset + 1 : offset; i < offset + length; i++) {
            if (!isDigit(text[i])) {
                return parseUnusualLong(new String(text, offset, length));
            }
            value = 10 * value + (text[i] - '0');
        }
        if (value < 0) {
            return parseUnusualLong(new String(text, offset, length));
        }
        return negative ? -value : value;
    }

    /** Writes out 1.25e2, which has all its digits. A spreadsheet's 1.23457E+11 has lost some, and stays as it is. */
    static String withoutExponent(String text) {
        boolean isComplete = WITH_EXPONENT.matcher(text).matches() && new BigDecimal(text).scale() >= 0;
        return isComplete ? new BigDecimal(text).stripTrailingZeros().toPlainString() : text;
    }

    /** Writes out a number that a program printed from a double, which leaves out only zeros. */
    static String ofDouble(String text) {
        boolean isExact = WITH_EXPONENT.matcher(text).matches()
                && new BigDecimal(text).abs().compareTo(MOST_EXACT) <= 0;
        return isExact ? new BigDecimal(text).stripTrailingZeros().toPlainString() : text;
    }

    private static long parseUnusualLong(String written) {
        String text = withoutExponent(written);
        if (!WHOLE_NUMBER.matcher(text).matches()) {
            throw refuse(written, "is not a whole number written out in digits");
        }
        int point = text.indexOf('.');
        try {
            return Long.parseLong(text, 0, point < 0 ? text.length() : point, 10);
        } catch (NumberFormatException e) {
            throw refuse(text, "does not fit in 64 bits");
        }
    }

    public static double parseDouble(char[] text, int offset, int length) {
        double value;
        try {
            value = isDecimal(text, offset, length) ? JavaDoubleParser.parseDouble(text, offset, length) : Double.NaN;
        } catch (NumberFormatException e) {
            value = Double.NaN;
        }
        if (!Double.isFinite(value)) {
            throw refuse(new String(text, offset, length), "is not a finite number");
        }
        return value;
    }

    /** Rules out the rest of Java's syntax, in which 5d, 5f and 0x5p0 are numbers. */
    private static boolean isDecimal(char[] text, int offset, int length) {
        return length > 0
                && (isDigit(text[offset + length - 1]) || text[offset + length - 1] == '.')
                && (length < 3 || (text[offset + 1] <= 'e' && text[offset + 1] != 'X'))
                && (length < 4 || (text[offset + 2] <= 'e' && text[offset + 2] != 'X'));
    }

    public static boolean parseBoolean(String text) {
        String word = text.toLowerCase(Locale.ROOT);
        if (!TRUE.contains(word) && !FALSE.contains(word)) {
            throw refuse(text, "is not true or false");
        }
        return TRUE.contains(word);
    }

    static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    static MillraceException refuse(String value, String cause) {
        return new MillraceException(ErrorCode.BAD_RECORD, TextBody.quote(value) + " " + cause);
    }
}
