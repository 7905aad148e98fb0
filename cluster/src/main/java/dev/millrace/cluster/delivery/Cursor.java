package dev.millrace.cluster.delivery;

import org.jspecify.annotations.Nullable;

/** Where a subscription to a query begins: after this window end, or from now if there is none. */
public record Cursor(String name, @Nullable Long after) {}
