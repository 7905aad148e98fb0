package dev.millrace.cluster.overview;

import dev.millrace.cluster.control.Reports;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The leader's work for one spell of being watched. It makes at most about one overview a second, however many ask. */
final class Survey {
    private static final long KEPT_MS = 900;
    private static final long LAPSES_AFTER_MS = 10_000;

    private final Clock clock;
    private final Ticks ticks;
    private final ClusterView view;
    private final Reports reports;
    private final Supplier<ClusterStatus> status;
    private final NodeRates rates = new NodeRates();
    private final Rankings rankings;
    private @Nullable Overview latest;
    private long madeAtMs;

    Survey(Messenger messenger, Clock clock, Ticks ticks, Reports reports, Supplier<ClusterStatus> status) {
        this.clock = clock;
        this.ticks = ticks;
        this.reports = reports;
        this.status = status;
        view = ticks.view();
        rankings = new Rankings(messenger, clock, view);
    }

    boolean hasLapsed() {
        return clock.steadyMs() - madeAtMs > LAPSES_AFTER_MS;
    }

    Overview current() {
        if (latest == null || clock.steadyMs() - madeAtMs >= KEPT_MS) {
            madeAtMs = clock.steadyMs();
            rankings.refresh();
            latest = make(status.get());
        }
        return latest;
    }

    private Overview make(ClusterStatus cluster) {
        List<Member> members = List.copyOf(view.members());
        List<Overview.NodeLoad> nodes = IntStream.range(0, members.size())
                .mapToObj(index -> describe(members.get(index), cluster.nodes().get(index)))
                .toList();
        long[] alarmStarts = view.catalog().queries().stream()
                .filter(query -> !query.isDropped() && query.registration().isAlarm())
                .mapToLong(alarm -> Lives.createdAt(alarm, view))
                .toArray();
        return new Overview(
                cluster.leader(),
                cluster.time(),
                ticks.silenceMs(),
                cluster.ready(),
                cluster.streams(),
                cluster.queries(),
                alarmStarts.length,
                Math.max(view.alarmHandledAt(), Arrays.stream(alarmStarts).max().orElse(0)),
                view.catalog().queryVersion(),
                behindMs(),
                rates.takeDelays(),
                nodes,
                rankings.hottest(),
                rankings.slowest(),
                cluster.backfills(),
                cluster.problems());
    }

    private Overview.NodeLoad describe(Member member, ClusterStatus.NodeStatus node) {
        NodeReport report = member.up() ? reports.of(member) : null;
        long partitions = report == null
                ? 0
                : report.health().shards().stream()
                        .mapToInt(progress -> progress.shard().partition())
                        .distinct()
                        .count();
        return new Overview.NodeLoad(
                node.address(),
                node.rack(),
                node.state(),
                node.roles(),
                report != null,
                node.backlogMs(),
                node.copiesShort(),
                (int) partitions,
                report == null ? null : rates.update(report));
    }

    /** A replica that has yet to give any results counts its lag from time 0, and its node is not ready. */
    private long behindMs() {
        return view.lanes().stream()
                .flatMap(ShardId::allOf)
                .mapToLong(shard -> reports.lagMs(shard, view).orElse(0))
                .filter(lagMs -> lagMs < view.time() / 2)
                .max()
                .orElse(0);
    }
}
