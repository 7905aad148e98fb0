package dev.millrace.sql.plan;

import java.util.Arrays;

/**
 * The case pairs of Unicode 13, whatever the JDK knows, so that nodes on different JDKs agree. Unicode never changes a pair, and
 * a new one has a new letter on at least one side.
 */
public final class LetterCase {
    /** Each span's first code point, and the one after its last. They hold all of Unicode 13's pairs, and no later letter. */
    private static final int[] SPANS = {
        0, 0x1C89, 0x1C90, 0x2C2F, 0x2C30, 0x2C5F, 0x2C60, 0xA7C0, 0xA7C2, 0xA7CB, 0xA7F5, 0xA7F7, 0xAB53, 0xAB54,
        0xAB70, 0xABC0, 0xFF21, 0xFF5B, 0x10400, 0x104FC, 0x10C80, 0x10CF3, 0x118A0, 0x118E0, 0x16E40, 0x16E80, 0x1E900,
        0x1E944
    };

    private LetterCase() {}

    public static int lower(int codePoint) {
        return ifPaired(codePoint, Character.toLowerCase(codePoint));
    }

    public static String lower(String text) {
        StringBuilder lower = new StringBuilder(text.length());
        text.codePoints().forEach(point -> lower.appendCodePoint(lower(point)));
        return lower.toString();
    }

    public static int upper(int codePoint) {
        return ifPaired(codePoint, Character.toUpperCase(codePoint));
    }

    private static int ifPaired(int codePoint, int partner) {
        return partner != codePoint && isInASpan(codePoint) && isInASpan(partner) ? partner : codePoint;
    }

    private static boolean isInASpan(int codePoint) {
        int found = Arrays.binarySearch(SPANS, codePoint);
        return (found >= 0 ? found : -found - 2) % 2 == 0;
    }
}
