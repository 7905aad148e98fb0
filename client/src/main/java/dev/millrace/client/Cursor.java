package dev.millrace.client;

import java.util.OptionalLong;

/**
 * Where to start following a query.
 *
 * @param after the last window end or progress that has been handled, or empty for "from now"
 */
public record Cursor(String query, OptionalLong after) {
    public static Cursor fromStart(String query) {
        return after(query, 0);
    }

    public static Cursor fromNow(String query) {
        return new Cursor(query, OptionalLong.empty());
    }

    public static Cursor after(String query, long handledUpTo) {
        return new Cursor(query, OptionalLong.of(handledUpTo));
    }
}
