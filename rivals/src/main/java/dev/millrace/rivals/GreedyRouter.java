package dev.millrace.rivals;

import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.view.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rule of the mega graph papers: every request goes to the node, of all nodes, whose report promises the least delay.
 * The cluster's first node gathers the reports, which adds about 50 ms to their set age.
 */
final class GreedyRouter implements Router {
    private static final long EXCHANGE_GAP_MS = 50;
    private static final long ROUTING_FOR_MS = 1000;

    /** Only a node that has requests to route asks for everybody's reports. */
    record DelayReport(int memberId, double delayMs, boolean wantsAll) {}

    record DelayReports(List<DelayReport> reports) {}

    private final Context node;
    private final PastDelay past;
    private final Map<Integer, DelayReport> reports = new TreeMap<>();
    private long routingUntilMs = Long.MIN_VALUE;

    GreedyRouter(Context node, long ageMs) {
        this.node = node;
        past = new PastDelay(node, ageMs);
        node.messenger().on(DelayReport.class, this::gather);
        node.messenger().on(DelayReports.class, (from, all) -> all.reports().forEach(this::keep));
        node.environment().loop().every(EXCHANGE_GAP_MS, this::exchange);
    }

    @Override
    public @Nullable Member choose(Job job) {
        if (job.hops() > 0) {
            return null;
        }
        routingUntilMs = node.environment().clock().steadyMs() + ROUTING_FOR_MS;
        Member best = null;
        double bestMs = job.ownDelayMs();
        for (Member member : node.homes().sound()) {
            DelayReport report = reports.get(member.id());
            if (report != null
                    && report.delayMs() < bestMs
                    && !member.address().equals(node.environment().address())) {
                best = member;
                bestMs = report.delayMs();
            }
        }
        return best;
    }

    private void exchange() {
        Member self = node.ticks().self();
        List<Member> sound = node.homes().sound();
        if (self != null && !sound.isEmpty()) {
            boolean routing = node.environment().clock().steadyMs() < routingUntilMs;
            node.messenger().send(sound.get(0).address(), new DelayReport(self.id(), past.ms(), routing));
        }
    }

    private void gather(String from, DelayReport report) {
        keep(report);
        if (report.wantsAll()) {
            node.messenger().send(from, new DelayReports(List.copyOf(reports.values())));
        }
    }

    private void keep(DelayReport report) {
        reports.put(report.memberId(), report);
    }
}
