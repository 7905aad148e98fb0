package dev.millrace.cluster.view;

import org.jspecify.annotations.Nullable;

/** The reply to one SQL statement. */
public record StatementResult(
        String name, @Nullable Long startsAt, @Nullable Long endsAt) {}
