package dev.millrace.cluster.delivery;

import org.jspecify.annotations.Nullable;

/**
 * Where a subscription to a query begins: after this window end, or from now if there is none.
 *
 * @param raised the query is an alarm, and its first line is to say what it has raised. There is then no {@code after}
 */
public record Cursor(String name, @Nullable Long after, boolean raised) {
    public Cursor(String name, @Nullable Long after) {
        this(name, after, false);
    }
}
