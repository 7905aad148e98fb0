package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.StormQuery;
import dev.millrace.records.Invariants;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The storm's reference for one region. */
public final class RegionReference implements Reference {

    private record RecentRequest(long acceptedAt, long dueMs, int[] rowsBySubstation) {}

    private final int region;
    private final ReadingGenerator generator;
    private final Consumer<ExpectedWindow> out;
    private final List<LiveQuery> windowed;
    private final RegionTotals totals;
    private final RegionAlerts alerts;
    private final Readings readings = new Readings();
    private final WindowDigest digest = new WindowDigest();
    private final List<RecentRequest> inOpenPane = new ArrayList<>();

    /** The times to come at which totals are marked: the open pane's end, and each query's start. */
    private final TreeSet<Long> edges = new TreeSet<>();

    private long time = Long.MIN_VALUE;

    public RegionReference(
            int region, List<LiveQuery> queries, ReadingGenerator generator, Consumer<ExpectedWindow> out) {
        this.region = region;
        this.generator = generator;
        this.out = out;
        windowed =
                queries.stream().filter(live -> !live.storm().kind().isAlert()).toList();
        totals = new RegionTotals(region, windowed);
        alerts = new RegionAlerts(
                region,
                queries.stream().filter(live -> live.storm().kind().isAlert()).toList());
        for (LiveQuery live : windowed) {
            StormQuery query = live.storm();
            Invariants.check(
                    query.slideMs() % PANE_MS == 0 && query.sizeMs() % PANE_MS == 0, "windows are whole panes");
            edges.add(live.startsAt());
        }
    }

    @Override
    public void add(AcceptedRequest accepted) {
        advanceTo(accepted.acceptedAt());
        Request request = accepted.request();
        int[] rowsBySubstation = new int[Grid.SUBSTATIONS_PER_REGION];
        generator.forEachBlock(request, region, readings, () -> {
            totals.add(readings);
            alerts.add(readings, request.dueMs());
            for (int row = 0; row < readings.count; row++) {
                rowsBySubstation[readings.meter[row] / Grid.METERS_PER_SUBSTATION]++;
            }
        });
        if (!windowed.isEmpty()) {
            inOpenPane.add(new RecentRequest(accepted.acceptedAt(), request.dueMs(), rowsBySubstation));
        }
    }

    @Override
    public void advanceTo(long newTime) {
        if (newTime <= time) {
            return;
        }
        alerts.close(time, out);
        time = newTime;
        while (!edges.isEmpty() && edges.first() <= time) {
            long edge = edges.first();
            edges.remove(edge);
            edges.add(edge - edge % PANE_MS + PANE_MS);
            totals.mark(edge);
            if (edge % PANE_MS == 0) {
                closePane(edge);
            }
        }
    }

    private void closePane(long end) {
        for (LiveQuery live : windowed) {
            StormQuery query = live.storm();
            if (end % query.slideMs() == 0 && live.startsAt() < end && end <= live.endsAt()) {
                long start = end - query.sizeMs();
                digest.begin(start, start < live.startsAt());
                totals.rows(query, Math.max(start, live.startsAt()), digest);
                if (digest.values() > 0) {
                    out.accept(ExpectedWindow.of(query, end, digest, newestRecords(live)));
                }
            }
        }
        inOpenPane.clear();
    }

    private List<ExpectedWindow.Arrival> newestRecords(LiveQuery live) {
        if (live.storm().kind() != QueryKind.LOW_VOLTAGE || live.storm().slideMs() != PANE_MS) {
            return List.of();
        }
        List<ExpectedWindow.Arrival> arrivals = new ArrayList<>();
        for (RecentRequest request : inOpenPane) {
            int records = request.rowsBySubstation[live.storm().targetInRegion()];
            if (records > 0 && request.acceptedAt >= live.startsAt()) {
                arrivals.add(new ExpectedWindow.Arrival(request.dueMs, records));
            }
        }
        return arrivals;
    }
}
