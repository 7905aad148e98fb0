package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Reach;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import java.util.List;
import java.util.function.Consumer;

/** Moves a shard's floor as its replicas ask. It reads only the view, so every voter comes to the same. */
public final class FloorRule {
    private FloorRule() {}

    public static void apply(Submission.RaiseFloor raise, ShardMap map, Consumer<Change> make) {
        if (raise.time() > map.floorOf(raise.shard()) && map.mayRaiseFloor(raise.shard(), raise.time())) {
            make.accept(new Change.FloorRaised(raise.shard(), raise.time()));
        }
    }

    /** Windows may have been given through the old floor, so the reach takes its place. */
    public static void apply(Submission.LowerFloor lower, ClusterView view, Consumer<Change> make) {
        ShardId shard = lower.shard();
        if (lower.from() == view.shardMap().floorOf(shard) && lower.to() >= Math.max(1, view.cutOf(shard))) {
            view.shardMap().raiseReaches(List.of(new Reach(shard, lower.from())), make);
            make.accept(new Change.FloorRaised(shard, lower.to()));
        }
    }
}
