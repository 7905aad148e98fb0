package dev.millrace.cluster.log;

import dev.millrace.engine.LoggedRows;
import java.util.List;

/**
 * Consecutive records of a stream. The first batch may begin before the offset that was asked for.
 *
 * @param endOffset the stream's next offset, at a moment after the request came
 */
public record LogPage(List<LoggedRows> batches, long nextOffset, long endOffset) {}
