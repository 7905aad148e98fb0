package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Names a shard's alarms that are holding back. */
final class HeldAlarms {
    private static final int MOST_NAMED = 10;

    private HeldAlarms() {}

    /** Every replica knows, so only the first that is up tells. */
    static @Nullable String problem(List<Long> alarmIds, ShardId shard, ShardContext context) {
        ClusterView view = context.view();
        boolean tells = !alarmIds.isEmpty()
                && view.replicaMembers(shard.partition()).stream()
                        .filter(Member::up)
                        .limit(1)
                        .anyMatch(member ->
                                member.address().equals(context.environment().address()));
        if (!tells) {
            return null;
        }
        String names = alarmIds.stream()
                .map(view.catalog()::query)
                .filter(Objects::nonNull)
                .limit(MOST_NAMED)
                .map(alarm -> alarm.name().written())
                .collect(Collectors.joining(", "));
        return "alarms are holding back, since a gap in their windows could explain the verdict: " + names
                + (alarmIds.size() > MOST_NAMED ? " and others" : "");
    }
}
