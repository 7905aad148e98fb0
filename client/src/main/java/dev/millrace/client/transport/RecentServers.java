package dev.millrace.client.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The nodes that have lately served one thread's requests. They are warm, and when a rack fails they are the only ones known to have outlived it. */
final class RecentServers {
    private static final int MOST = 32;

    private final List<Node> nodes = new ArrayList<>();

    /** A newcomer takes the place of the one that has been idle longest. */
    void add(Node node) {
        if (nodes.contains(node)) {
            return;
        }
        if (nodes.size() < MOST) {
            nodes.add(node);
            return;
        }
        int idlest = 0;
        for (int place = 1; place < MOST; place++) {
            if (nodes.get(place).service().servedAtMs()
                    < nodes.get(idlest).service().servedAtMs()) {
                idlest = place;
            }
        }
        nodes.set(idlest, node);
    }

    /** Callers with different turns are spread evenly over those that suit. */
    @Nullable
    Node find(int turn, Predicate<Node> suits) {
        List<Node> suiting = nodes.stream().filter(suits).toList();
        return suiting.isEmpty() ? null : suiting.get(turn % suiting.size());
    }
}
