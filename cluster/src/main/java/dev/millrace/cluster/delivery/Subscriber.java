package dev.millrace.cluster.delivery;

import java.util.List;

/** The far end of a subscription. It is called on the loop, and must not block. */
public interface Subscriber {
    /** Takes the lines in order. Once they have left this node, it calls {@code sent} from any thread. */
    void deliver(List<ResultLine> lines, Runnable sent);

    /** The limits on subscriptions are for users. The node's own are bounded by the limits on what they serve. */
    default boolean isUser() {
        return true;
    }

    /** A sink hears all that a user would, but no crowd of users may keep it out. */
    default boolean mayBeRefused() {
        return isUser();
    }
}
