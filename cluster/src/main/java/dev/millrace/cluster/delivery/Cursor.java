package dev.millrace.cluster.delivery;

import org.jspecify.annotations.Nullable;

/**
 * Where a subscription to a query begins: after this window end, or from now if there is none.
 *
 * @param raised the query is an alarm, and its first line is to say what it has raised. There is then no {@code after}
 * @param ended the subscriber has heard of the end of the name's last query. See {@link AwaitedNames}
 */
public record Cursor(String name, @Nullable Long after, boolean raised, boolean ended) {
    public Cursor(String name, @Nullable Long after) {
        this(name, after, false);
    }

    public Cursor(String name, @Nullable Long after, boolean raised) {
        this(name, after, raised, false);
    }
}
