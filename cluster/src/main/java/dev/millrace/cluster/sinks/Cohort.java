package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.Lane;
import java.util.List;
import java.util.Locale;

/**
 * The alarms that keep pace with each other, so that they can share a subscription or a read and none waits for another.
 *
 * @param derivedId the derived stream that they read, or -1
 */
record Cohort(ShardId shard, WindowClock clock, int derivedId, boolean hasEnded) {
    /** For the names whose alarms are gone. */
    static final Cohort NONE = new Cohort(new ShardId(Lane.ALERTS, -1), new WindowClock.Behind(0), -1, true);

    static Cohort of(QueryInfo alarm, ClusterView view) {
        List<Stay> stays = view.shardMap().at(alarm, view.time() + 1);
        return new Cohort(
                stays.isEmpty() ? alarm.shard() : stays.get(0).shard(),
                alarm.clock(),
                view.catalog().isReader(alarm) ? alarm.registration().streamId() : -1,
                view.catalog().worksUntil(alarm) != QueryInfo.NOT_DROPPED);
    }

    /** What finds a name in a subscription's lines. No two of its names may have the same, since it would then spell them otherwise. */
    static String tagOf(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
