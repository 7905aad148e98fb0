package dev.millrace.cluster.status;

import dev.millrace.cluster.runtime.Timings;
import dev.millrace.cluster.sinks.SinkHost;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.List;

/**
 * One node's figures for monitoring. They need no leader, so they are still there when the cluster is not.
 *
 * @param health as of its latest report, a few times a second
 *
 * @param tickSilenceMs how long ago it last had a tick
 * @param overloaded the windows are so far behind that all nodes refuse ingest
 */
public record Vitals(
        NodeReport.Health health,
        boolean isLeader,

        long tickSilenceMs,
        boolean overloaded,
        int activeNodes,
        int nodesDown,
        int streams,
        int queries,
        long stoppedQueries,
        long recordsLate,
        long recordsRejected,
        DelayMeter.Counts resultDelays,
        SinkHost.Counts sinks,
        Waiting waiting,
        Timings timings) {

    public static Vitals of(
            NodeReport.Health health,
            boolean isLeader,
            Ticks ticks,
            long recordsLate,
            long recordsRejected,
            DelayMeter delays,
            SinkHost.Counts sinks,
            Waiting waiting,
            Timings timings) {
        ClusterView view = ticks.view();
        List<Member> active = view.topology().active();
        return new Vitals(
                health,
                isLeader,
                ticks.silenceMs(),
                view.isOverloaded(),
                active.size(),
                (int) active.stream().filter(member -> !member.up()).count(),
                view.catalog().liveStreams().size() - view.derived().all().size(),
                view.catalog().liveQueryCount(),
                view.catalog().standingStops().count(),
                recordsLate,
                recordsRejected,
                delays.counts(),
                sinks,
                waiting,
                timings);
    }
}
