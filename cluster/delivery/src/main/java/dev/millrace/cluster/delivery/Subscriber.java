package dev.millrace.cluster.delivery;

import java.util.List;

/** The far end of a subscription. It is called on the loop, and must not block. */
public interface Subscriber {
    /** Takes the lines in order. Once they have left this node, it calls {@code sent} from any thread. */
    void deliver(List<ResultLine> lines, Runnable sent);

    /** Whether lines that have not left are waiting for it. If not, they wait only for this node's own threads. */
    default boolean holdsLinesUp() {
        return true;
    }

    /** Whether its leave to read may have been withdrawn without this node knowing. Its lines then wait. */
    default boolean isInDoubt() {
        return false;
    }

    /** The limits on subscriptions are for users. The node's own are bounded by the limits on what they serve. */
    default boolean isUser() {
        return true;
    }

    /** A sink hears all that a user would, but no crowd of users may keep it out. */
    default boolean mayBeRefused() {
        return isUser();
    }
}
