package dev.millrace.client;

import java.util.OptionalLong;

/**
 * Where to start following a query.
 *
 * @param after the last window end or progress that has been handled, or empty for "from now"
 * @param raised whether to begin with what the query, an alarm, has raised
 * @param noticesAfter how far late notices have been handled. If it is empty, they begin where {@code after} closed
 * @param life the {@code starts_at} of the query that {@code after} came from. It tells apart the queries that have had this name
 * @param witness of the last progress that has been handled. If the cluster's disks have been rolled back since, it brings a notice
 */
public record Cursor(
        String query,
        OptionalLong after,
        boolean raised,
        OptionalLong noticesAfter,
        OptionalLong life,
        OptionalLong witness) {
    public Cursor(String query, OptionalLong after, boolean raised, OptionalLong noticesAfter, OptionalLong life) {
        this(query, after, raised, noticesAfter, life, OptionalLong.empty());
    }

    public Cursor(String query, OptionalLong after, boolean raised) {
        this(query, after, raised, OptionalLong.empty(), OptionalLong.empty());
    }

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

    public Cursor withNoticesAfter(long handledUpTo) {
        return new Cursor(query, after, raised, OptionalLong.of(handledUpTo), life, witness);
    }

    public Cursor withLife(long startsAt) {
        return new Cursor(query, after, raised, noticesAfter, OptionalLong.of(startsAt), witness);
    }

    public Cursor withWitness(OptionalLong heardOf) {
        return new Cursor(query, after, raised, noticesAfter, life, heardOf);
    }
}
