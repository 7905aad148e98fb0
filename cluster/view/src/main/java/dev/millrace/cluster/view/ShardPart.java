package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which shards there are, and which members compute each. */
final class ShardPart implements ViewPart {
    final Map<Integer, List<Integer>> replicas = new TreeMap<>();
    final Map<Lane, HeavyLane> heavyLanes = new EnumMap<>(Lane.class);
    final ShardMap map;
    private final ClusterView view;

    ShardPart(ClusterView view) {
        this.view = view;
        map = new ShardMap(view);
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.ReplicasChanged.class, changed -> replicas.put(changed.partition(), changed.memberIds()));
        changes.on(Change.ShardSplit.class, split -> map.add(split.child()));
        changes.on(Change.ForkStaged.class, staged -> {
            map.setStage(staged.shard(), staged.stage());
            if (staged.stage() == Fork.Stage.RETIRED) {
                replicas.remove(staged.shard().partition());
            }
        });
        changes.on(Change.HeavyLaneChanged.class, changed -> {
            if (heavyLanes.put(changed.lane().lane(), changed.lane()) == null) {
                view.onLayoutChanged();
            }
        });
        changes.on(Change.FloorRaised.class, raised -> map.raiseFloor(raised.shard(), raised.time()));
        changes.on(Change.ReachesRaised.class, raised -> raised.reaches().forEach(map::raise));
        changes.on(Change.QueryStopped.class, stopped -> map.noteChange(stopped.time()));
        changes.on(Change.LeaseRenewed.class, renewed -> map.leases().put(renewed.lease()));
        changes.on(Change.Cut.class, cut -> map.forgetRetired());
        changes.on(Change.Cut.class, cut -> map.leases().forgetThrough(cut.time()));
    }

    @Override
    public void snapshot(List<Change> changes) {
        changes.addAll(map.toChanges());
        replicas.forEach((partition, ids) -> changes.add(new Change.ReplicasChanged(partition, ids)));
        heavyLanes.values().forEach(lane -> changes.add(new Change.HeavyLaneChanged(lane)));
    }

    @Override
    public void clear() {
        heavyLanes.clear();
        map.clear();
        replicas.clear();
    }
}
