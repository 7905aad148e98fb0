package dev.millrace.cluster.delivery;

import org.jspecify.annotations.Nullable;

/**
 * Where a subscription to a query begins: after this window end, or from now if there is none.
 *
 * @param raised the query is an alarm, and its first line is to say what it has raised. A user then gives no {@code after}
 * @param ended the subscriber has heard of the end of the name's last query. See {@link AwaitedNames}
 * @param noticesAfter the last notice or notice progress that was handled. Without it, notices begin where {@code after} closed
 * @param life the {@code starts_at} of the query that {@code after} came from, if the subscriber kept it
 * @param witness that of the last progress line, which shows whether the log has been rolled back since
 */
public record Cursor(
        String name,
        @Nullable Long after,
        boolean raised,
        boolean ended,
        @Nullable Long noticesAfter,
        @Nullable Long life,
        @Nullable Long witness) {
    /** The life of a time that was chosen, and came from no query. It is taken to be in whichever life has it. */
    public static final long ANY_LIFE = -1;

    public Cursor(String name, @Nullable Long after) {
        this(name, after, false);
    }

    public Cursor(String name, @Nullable Long after, boolean raised) {
        this(name, after, raised, false, null, null);
    }

    public Cursor(
            String name,
            @Nullable Long after,
            boolean raised,
            boolean ended,
            @Nullable Long noticesAfter,
            @Nullable Long life) {
        this(name, after, raised, ended, noticesAfter, life, null);
    }

    public Cursor withWitness(@Nullable Long heardOf) {
        return new Cursor(name, after, raised, ended, noticesAfter, life, heardOf);
    }

    public Cursor withNoticesAfter(@Nullable Long at) {
        return new Cursor(name, after, raised, ended, at, life, witness);
    }

    public Cursor withLife(@Nullable Long startsAt) {
        return new Cursor(name, after, raised, ended, noticesAfter, startsAt, witness);
    }
}
