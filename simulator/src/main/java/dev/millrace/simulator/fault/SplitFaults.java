package dev.millrace.simulator.fault;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Waits for the next step of a split, and strikes a node that has a part in it, before that step can have been acted on in full. */
final class SplitFaults {
    private static final long LOOK_GAP_MS = 2;
    private static final long PATIENCE_MS = 4000;

    private final Fleet fleet;
    private final Dice dice;
    private final Consumer<Host> blow;
    private boolean waiting;
    private boolean stopped;

    SplitFaults(Fleet fleet, Consumer<Host> blow) {
        this.fleet = fleet;
        this.blow = blow;
        dice = fleet.dice();
    }

    void strikeAtNextStep(Host lookout) {
        if (!waiting && lookout.node() instanceof Node node) {
            waiting = true;
            Map<Integer, String> steps = new TreeMap<>();
            node.view()
                    .shardMap()
                    .forks()
                    .forEach(fork -> steps.put(fork.shard().partition(), stepOf(fork, node.view())));
            look(node.view(), steps, fleet.world().nowMs() + PATIENCE_MS);
        }
    }

    void stop() {
        stopped = true;
    }

    private void look(ClusterView view, Map<Integer, String> before, long untilMs) {
        Fork changed = view.shardMap().forks().stream()
                .filter(fork ->
                        !stepOf(fork, view).equals(before.get(fork.shard().partition())))
                .findFirst()
                .orElse(null);
        if (changed == null) {
            waiting = fleet.world().nowMs() < untilMs;
            if (waiting) {
                fleet.world().after(LOOK_GAP_MS, () -> look(view, before, untilMs));
            }
            return;
        }
        waiting = false;
        ShardId shard = dice.chance(0.5) ? changed.shard() : changed.parent();
        List<String> replicas = view.replicaMembers(shard.partition()).stream()
                .map(Member::address)
                .toList();
        for (Host host : fleet.hosts()) {
            if (replicas.contains(host.address()) && dice.chance(0.6)) {
                fleet.world().after(dice.anyScale(1, 100) - 1, () -> {
                    if (!stopped && fleet.hosts().contains(host)) {
                        blow.accept(host);
                    }
                });
            }
        }
    }

    /** It changes with the stage, with a floor that the fork or its parent raises, and with each replica added or removed. */
    private static String stepOf(Fork fork, ClusterView view) {
        ShardMap map = view.shardMap();
        return map.stageOf(fork) + " " + map.floorOf(fork.parent()) + " " + map.floorOf(fork.shard()) + " "
                + view.replicas(fork.shard().partition());
    }
}
