package dev.millrace.cluster.sequencer.watermarks;

/**
 * How a stream's sources keep back a watermark that follows its data.
 *
 * @param through the least time that any has stated
 * @param movedAt when that source last stated a later one
 * @param lagMs by how much the watermark would be further on without them
 */
public record SourceWait(long through, long movedAt, long lagMs) {}
