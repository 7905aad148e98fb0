package dev.millrace.cluster.ticks;

import dev.millrace.cluster.view.ClusterView;

/** The newest tick that some node has, by which two nodes can tell whether they have had the same log. */
public record Head(long index, long time, long checksum) {
    public static Head of(ClusterView view) {
        return new Head(view.tickIndex(), view.time(), view.checksum());
    }
}
