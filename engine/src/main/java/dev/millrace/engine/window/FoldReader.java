package dev.millrace.engine.window;

/** One of the queries that share a fold. Its twin tells of the rows that are accepted between the two times. */
public record FoldReader(long queryId, long tellsFrom, long endsAt) {}
