package dev.millrace.cluster.runtime;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bugs that fail one client, and not the node. */
public final class Bugs {
    private static final Logger LOG = LoggerFactory.getLogger(Bugs.class);

    private Bugs() {}

    /** What to tell the client of anything that was thrown while it was served. A bug is logged. */
    public static MillraceException failureOf(Throwable thrown) {
        if (thrown instanceof MillraceException refusal) {
            return refusal;
        }
        LOG.error("A request failed because of a bug", thrown);
        return new MillraceException(
                ErrorCode.INTERNAL,
                "a bug kept this node from answering, and nothing was applied; its log has the details of the "
                        + thrown.getClass().getSimpleName());
    }
}
