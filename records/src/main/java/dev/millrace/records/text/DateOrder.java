package dev.millrace.records.text;

import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** The order of the numbers in a date such as 01/02/03. */
public enum DateOrder {
    DMY,
    MDY,
    YMD;

    private static final int SEARCHED_BYTES = 1 << 16;
    private static final Pattern YEAR_LAST = Pattern.compile("(?<![\\d.])\\d\\d?([-/.])\\d\\d?\\1\\d\\d");
    private static final Pattern SHORT_YEAR = Pattern.compile(YEAR_LAST.pattern() + "(?!\\d)");

    /** Whether the text's first records have anything like a date whose order is in doubt. */
    public static boolean mayMatterIn(Bytes text) {
        return YEAR_LAST.matcher(openingOf(text)).find();
    }

    /** Whether they have one whose year has two digits, and so could be at either end. */
    public static boolean mayHaveYearFirst(Bytes text) {
        return SHORT_YEAR.matcher(openingOf(text)).find();
    }

    private static String openingOf(Bytes text) {
        return new String(
                text.array(), text.offset(), Math.min(text.length(), SEARCHED_BYTES), StandardCharsets.ISO_8859_1);
    }
}
