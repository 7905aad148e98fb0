package dev.millrace.client.transport;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The nodes that served one thread's last few requests. When a rack fails, these are the only ones known to have outlived it. */
final class RecentServers {
    private final @Nullable Node[] ring = new Node[16];
    private int next;

    void add(Node node) {
        ring[next] = node;
        next = (next + 1) % ring.length;
    }

    /** Callers with different turns find different ones. */
    @Nullable
    Node find(int turn, Predicate<Node> suits) {
        for (int step = 0; step < ring.length; step++) {
            Node node = ring[(turn + step) % ring.length];
            if (node != null && suits.test(node)) {
                return node;
            }
        }
        return null;
    }
}
