package dev.millrace.cluster.status;

import static dev.millrace.cluster.ticks.NodeReport.ShardProgress.LEVEL_LAG_MS;

import dev.millrace.cluster.control.Reports;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Redundancy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says what the leader knows of why nodes are not ready. {@link Redundancy} names those that are down. */
final class UnreadyNodes {
    private UnreadyNodes() {}

    static List<String> problems(ClusterView view, Reports reports) {
        if (view.topology().active().isEmpty()) {
            return List.of("The cluster is not ready, since no node has joined yet.");
        }
        List<String> problems = new ArrayList<>();
        for (Member member : view.topology().active()) {
            NodeReport report = reports.of(member);
            if (member.up() && (report == null || !report.health().ready())) {
                problems.add(member.address() + ": it is not ready, since " + reason(report));
            }
        }
        return problems;
    }

    private static String reason(@Nullable NodeReport report) {
        if (report == null) {
            return "the leader has had no report from it";
        }
        if (report.health().copiesShort() > 0) {
            return "it has yet to fetch copies of batches: " + report.health().copiesShort();
        }
        boolean late = report.health().shards().stream()
                .anyMatch(shard -> !shard.shard().isForked() && shard.lagMs() >= LEVEL_LAG_MS);
        return late
                ? "its results are at least " + LEVEL_LAG_MS
                        + " ms behind; if that lasts, give it more cores, or add nodes"
                : "it is warming up, or catching up with the log, tables or checkpoints";
    }
}
