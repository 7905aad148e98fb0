package dev.millrace.cluster.routing.rivals;

import dev.millrace.cluster.routing.Load;
import dev.millrace.cluster.routing.Neighbour;
import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.view.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The rule of the mega graph papers: every job goes to the node, of all nodes, whose report promises the least delay.
 * The cluster's first node gathers the reports, which adds about 50 ms to their set age.
 */
public final class GreedyRouter implements Router {
    private static final long EXCHANGE_GAP_MS = 50;
    private static final long ROUTING_FOR_MS = 1000;

    /** Only a node that has jobs to route asks for everybody's reports. */
    record LoadReport(int memberId, Load load, boolean wantsAll) {}

    record LoadReports(List<LoadReport> reports) {}

    private final Context context;
    private final PastLoad past;
    private final Map<Integer, LoadReport> reports = new TreeMap<>();
    private long routingUntilMs = Long.MIN_VALUE;

    public GreedyRouter(Context context, long ageMs) {
        this.context = context;
        past = new PastLoad(context, ageMs);
        context.messenger().on(LoadReport.class, this::gather);
        context.messenger().on(LoadReports.class, (from, all) -> all.reports().forEach(this::keep));
        exchange();
    }

    @Override
    public Choice choose(Job job, List<Neighbour> neighbours) {
        routingUntilMs = job.nowMs() + ROUTING_FOR_MS;
        Choice best = Choice.HERE;
        double bestMs = job.ownDelayMs();
        for (Neighbour neighbour : neighbours) {
            LoadReport report = reports.get(neighbour.memberId());
            if (report == null) {
                continue;
            }
            double delayMs =
                    report.load().backlogMs() + job.work() * report.load().msPerRow() + neighbour.oneWayMs();
            if (delayMs < bestMs) {
                best = new Choice.SendTo(neighbour);
                bestMs = delayMs;
            }
        }
        return best;
    }

    @Override
    public boolean hedges() {
        return false;
    }

    @Override
    public int mostNeighbours(long memoryBytes) {
        return Integer.MAX_VALUE;
    }

    private void exchange() {
        Member self = context.ticks().self();
        List<Member> active = context.ticks().view().roles().active();
        if (self != null && !active.isEmpty()) {
            boolean routing = context.environment().clock().steadyMs() < routingUntilMs;
            context.messenger().send(active.get(0).address(), new LoadReport(self.id(), past.get(), routing));
        }
        context.environment().loop().schedule(EXCHANGE_GAP_MS, this::exchange);
    }

    private void gather(String from, LoadReport report) {
        keep(report);
        if (report.wantsAll()) {
            context.messenger().send(from, new LoadReports(List.copyOf(reports.values())));
        }
    }

    private void keep(LoadReport report) {
        reports.put(report.memberId(), report);
    }
}
