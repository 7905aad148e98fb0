package dev.millrace.cluster.ticks;

/**
 * A fork tells the voters that it has long had no room for some rows of the stream. If the watermark waits, the leader ends that wait.
 *
 * @param at how far the fork had come. A later hold is not what keeps those rows back
 */
public record RowsOverdue(int streamId, long at) {}
