package dev.millrace.simulator.fault;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.History;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Records when a damaged disk and another node's restart give the voters cause to doubt their log. */
final class BadDisks {
    private static final long LOOK_EVERY_MS = 50;

    private final Fleet fleet;
    private final History history;
    private List<NodeApi> runningWhenMended = List.of();
    private @Nullable Host victim;
    private long damagedAt;

    /** By the newest view that any node has had, since one that has just restarted may have a much older one. */
    private List<String> voters = List.of();

    private long votersAsOf;

    BadDisks(Fleet fleet, History history) {
        this.fleet = fleet;
        this.history = history;
        fleet.world().every(LOOK_EVERY_MS, this::lookAtVoters);
    }

    /** Its node starts again on it. */
    void onDamage(Host host) {
        victim = host;
        damagedAt = logTime();
    }

    /** It counts as a bad disk only if it votes, and leaves the others a bare majority. */
    void onDeclaredLost(Host host) {
        lookAtVoters();
        if (voters.isEmpty() || (voters.contains(host.address()) && voters.size() - 1 <= voters.size() / 2 + 1)) {
            onDamage(host);
        }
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

    private void lookAtVoters() {
        newestView().filter(view -> view.time() >= votersAsOf).ifPresent(view -> {
            voters = List.copyOf(view.voters());
            votersAsOf = view.time();
        });
    }

    private long logTime() {
        return newestView().map(ClusterView::time).orElse(0L);
    }

    /** Of the running nodes. */
    private Optional<ClusterView> newestView() {
        return fleet.hosts().stream()
                .map(Host::node)
                .filter(Node.class::isInstance)
                .map(node -> ((Node) node).view())
                .max(Comparator.comparingLong(ClusterView::time));
    }
}
