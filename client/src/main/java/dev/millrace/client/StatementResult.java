package dev.millrace.client;

import java.util.OptionalLong;

/**
 * The outcome of one SQL statement.
 *
 * @param startsAt present for a created query
 * @param endsAt present for a dropped query
 */
public record StatementResult(String name, OptionalLong startsAt, OptionalLong endsAt) {}
