package dev.millrace.simulator.fleet;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The person at the console, who watches the status and knows no more than it says. */
public final class Operator {
    private static final long LOOK_GAP_MS = 250;

    private final Fleet fleet;
    private @Nullable ClusterStatus status;

    public Operator(Fleet fleet) {
        this.fleet = fleet;
        fleet.world()
                .every(
                        LOOK_GAP_MS,
                        () -> fleet.call(
                                "status", fleet.anyHost(), NodeApi::status, seen -> status = seen, error -> {}));
    }

    /** The last one seen, which may be old. */
    public @Nullable ClusterStatus status() {
        return status;
    }

    /** Waits until each host has said that it is ready, and then the cluster that all are up and nothing is short. */
    public void whenReady(Runnable then) {
        whenEachIsReady(new ArrayDeque<>(fleet.hosts()), () -> whenStatus(this::isAllReady, then));
    }

    /** Only a status that was asked for after this call counts. */
    public void whenStatus(Predicate<ClusterStatus> condition, Runnable then) {
        whenStatusEvery(LOOK_GAP_MS, condition, then);
    }

    public void whenStatusEvery(long gapMs, Predicate<ClusterStatus> condition, Runnable then) {
        Runnable again = () -> fleet.world().after(gapMs, () -> whenStatusEvery(gapMs, condition, then));
        fleet.call(
                "status",
                fleet.anyHost(),
                NodeApi::status,
                seen -> (condition.test(seen) ? then : again).run(),
                error -> again.run());
    }

    /** Tries node after node until one says that it is done. */
    public void setStanding(Host host, Member.Standing standing, Runnable then) {
        fleet.call(
                "set standing",
                fleet.anyHost(),
                node -> node.setStanding(host.address(), standing),
                done -> then.run(),
                error -> fleet.world().after(LOOK_GAP_MS, () -> setStanding(host, standing, then)));
    }

    /** As {@link #setStanding}. A drain that is refused is called off, in case an earlier try is still on its way. */
    public void drain(Host host, Runnable then, Runnable onRefused) {
        fleet.call(
                "drain",
                fleet.anyHost(),
                node -> node.setStanding(host.address(), Member.Standing.DRAINING),
                done -> then.run(),
                error -> {
                    if (error != null && error.code() == ErrorCode.BAD_REQUEST) {
                        fleet.note(error.getMessage());
                        setStanding(host, Member.Standing.ACTIVE, onRefused);
                    } else {
                        fleet.world().after(LOOK_GAP_MS, () -> drain(host, then, onRefused));
                    }
                });
    }

    /** Puts the last status in the run's story. */
    public void noteStatus() {
        if (status != null) {
            fleet.note("at " + status.time() + " the leader was " + status.leader() + ", with the problems "
                    + status.problems());
            status.nodes()
                    .forEach(node -> fleet.note(node.address() + " was " + node.state() + " as " + node.roles()
                            + ", short of " + node.copiesShort() + " copies"));
            status.shards().stream().filter(shard -> shard.lagMs() != 0).forEach(shard -> fleet.note(shard.toString()));
        }
    }

    public static String stateOf(Host host, ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> node.address().equals(host.address()))
                .map(ClusterStatus.NodeStatus::state)
                .findAny()
                .orElse("unknown");
    }

    private boolean isAllReady(ClusterStatus seen) {
        return seen.ready()
                && fleet.hosts().stream().noneMatch(host -> stateOf(host, seen).equals("unknown"));
    }

    private void whenEachIsReady(Deque<Host> hosts, Runnable then) {
        hosts.retainAll(fleet.hosts());
        Host host = hosts.poll();
        if (host == null) {
            then.run();
            return;
        }
        Runnable next = () -> whenEachIsReady(hosts, then);
        Runnable again = () -> {
            hosts.addFirst(host);
            fleet.world().after(LOOK_GAP_MS, next);
        };
        fleet.call("ready", host, NodeApi::isReady, ready -> (ready ? next : again).run(), error -> again.run());
    }
}
