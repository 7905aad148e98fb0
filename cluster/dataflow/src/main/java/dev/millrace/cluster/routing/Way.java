package dev.millrace.cluster.routing;

import dev.millrace.cluster.routing.Forwarding.Reason;
import dev.millrace.cluster.view.Member;
import org.jspecify.annotations.Nullable;

/**
 * Where a request goes from this node.
 *
 * @param to null if it is taken here
 * @param sinceMs when it was chosen, for this request or for the first of those that it follows
 */
record Way(@Nullable Member to, Reason reason, long sinceMs) {
    static Way here(long nowMs) {
        return new Way(null, Reason.HOME, nowMs);
    }

    Way from(long nowMs) {
        return new Way(to, reason, nowMs);
    }

    boolean leadsWhere(Way other) {
        return to == null ? other.to == null : other.to != null && to.id() == other.to.id();
    }
}
