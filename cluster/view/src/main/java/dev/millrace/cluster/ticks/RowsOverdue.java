package dev.millrace.cluster.ticks;

/** A fork tells the voters that it has long had no room for some rows of the stream. If the watermark waits, the leader ends that wait. */
public record RowsOverdue(int streamId) {}
