package dev.millrace.simulator.delivery;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import dev.millrace.records.Limits;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Some scripted nodes, of which the first three begin as the replicas of every shard. */
final class Rig {
    static final ShardId ALERTS = new ShardId(Lane.ALERTS, 0);
    static final ShardId WINDOWS = new ShardId(Lane.LONG_PANES, 1);
    static final List<ShardId> SHARDS = List.of(ALERTS, WINDOWS, new ShardId(Lane.SHORT_PANES, 1));
    static final long DAY_MS = Limits.DEFAULT_RETENTION_MS;

    final World world;
    final Script script = new Script(World.START_WALL_MS);
    final List<ScriptedNode> nodes = new ArrayList<>();

    Rig(long seed, int nodeCount) {
        this(seed, nodeCount, 64 << 20);
    }

    Rig(long seed, int nodeCount, long memoryBytes) {
        world = new World(seed);
        for (int id = 0; id < nodeCount; id++) {
            String address = "node" + id + ":1";
            script.change(new Change.MemberChanged(
                    new Member(id, address, address, id, id, Member.Standing.ACTIVE, true, false)));
            nodes.add(new ScriptedNode(world.machine(address), script, memoryBytes));
        }
        setReplicas(IntStream.range(0, Math.min(3, nodeCount)).boxed().toList());
        script.tick();
        nodes.forEach(ScriptedNode::start);
        world.runFor(1);
        world.every(Script.TICK_MS, () -> {
            script.tick();
            nodes.forEach(node -> node.machine.execute(node::catchUp));
        });
    }

    ScriptedNode node(int id) {
        return nodes.get(id);
    }

    long time() {
        return script.view.time();
    }

    void setReplicas(List<Integer> ids) {
        script.change(new Change.ReplicasChanged(0, ids));
        script.change(new Change.ReplicasChanged(1, ids));
    }

    /** Keeps the cut this far behind the time. */
    void cutEverySecond(long lagMs) {
        world.every(1_000, () -> script.change(new Change.Cut(time() - lagMs, 1)));
    }

    /** Spread over the shards. Returns their names once the nodes know them. */
    List<String> createQueries(int count) {
        List<String> names =
                IntStream.range(0, count).mapToObj(index -> "q" + index).toList();
        for (int index = 0; index < count; index++) {
            script.create(names.get(index), SHARDS.get(index % SHARDS.size()), DAY_MS);
        }
        world.runFor(2 * Script.TICK_MS);
        return names;
    }

    Reader read(int node, List<String> names, Long after) {
        return new Reader(this, names, after).connect(node);
    }
}
