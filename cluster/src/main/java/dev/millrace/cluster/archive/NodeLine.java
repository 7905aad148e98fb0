package dev.millrace.cluster.archive;

import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;

/** How a command reaches nodes, and passes time. */
public interface NodeLine {
    /** Throws the node's refusal as a {@link MillraceException}, or a retryable one if it does not answer in time. */
    Bytes call(String address, Bytes request, long timeoutMs) throws MillraceException;

    long steadyMs();

    void sleep(long ms);
}
