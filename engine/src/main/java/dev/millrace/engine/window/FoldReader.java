package dev.millrace.engine.window;

/** One of the queries that share a fold. Its end is in the log's time. */
public record FoldReader(long queryId, long endsAt) {}
