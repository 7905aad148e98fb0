package dev.millrace.client;

import java.util.OptionalLong;

/**
 * Where to start following a query.
 *
 * @param after the last window end or progress that has been handled, or empty for "from now"
 * @param raised whether to begin with what the query, an alarm, has raised
 */
public record Cursor(String query, OptionalLong after, boolean raised) {
    public Cursor(String query, OptionalLong after) {
        this(query, after, false);
    }

    /** Begins with one call of {@link SubscriptionListener#onRaised}, and goes on with every change since. */
    public static Cursor fromRaised(String alarm) {
        return new Cursor(alarm, OptionalLong.empty(), true);
    }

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
