package dev.millrace.simulator.fault;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.History;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Records when a damaged disk and another node's restart give the voters cause to doubt their log. */
final class BadDisks {
    private final Fleet fleet;
    private final History history;
    private List<NodeApi> runningWhenMended = List.of();
    private @Nullable Host victim;
    private long damagedAt;

    BadDisks(Fleet fleet, History history) {
        this.fleet = fleet;
        this.history = history;
    }

    /** Its node starts again on it, or is declared lost. */
    void onDamage(Host host) {
        victim = host;
        damagedAt = logTime();
    }

    /** Its node runs on, and may come upon the damage at any later start. */
    void onHiddenDamage() {
        history.causesOfDoubt.add(new History.CauseOfDoubt(logTime(), Long.MAX_VALUE));
    }

    void onMended() {
        if (victim != null && fleet.hosts().stream().anyMatch(host -> !host.equals(victim) && hasRestarted(host))) {
            history.causesOfDoubt.add(new History.CauseOfDoubt(damagedAt, logTime()));
        }
        victim = null;
        runningWhenMended =
                fleet.hosts().stream().map(Host::node).filter(Objects::nonNull).toList();
    }

    private boolean hasRestarted(Host host) {
        NodeApi node = host.node();
        return node == null || !runningWhenMended.contains(node);
    }

    /** The latest that a running node knows. */
    private long logTime() {
        return fleet.hosts().stream()
                .mapToLong(
                        host -> host.node() instanceof Node node ? node.view().time() : 0)
                .max()
                .orElse(0);
    }
}
