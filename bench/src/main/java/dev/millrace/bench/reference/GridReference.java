package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.GridQuery;
import dev.millrace.bench.workload.Measure;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import java.util.List;
import java.util.function.Consumer;

/** The storm's reference for queries on the whole grid. */
public final class GridReference implements Reference {
    private final ReadingGenerator generator;
    private final Consumer<ExpectedWindow> out;
    private final List<Totals> all;
    private final Readings readings = new Readings();
    private final WindowDigest digest = new WindowDigest();

    private static final class Totals {
        final LiveQuery live;
        final GridQuery query;
        final RunningSums sums;
        long nextEdge;

        Totals(LiveQuery live) {
            this.live = live;
            query = (GridQuery) live.query();
            sums = new RunningSums(Measure.KW, Grid.METERS, query.sizeMs());
            nextEdge = live.startsAt();
        }
    }

    public GridReference(List<LiveQuery> queries, ReadingGenerator generator, Consumer<ExpectedWindow> out) {
        this.generator = generator;
        this.out = out;
        all = queries.stream().map(Totals::new).toList();
    }

    @Override
    public void add(AcceptedRequest accepted) {
        advanceTo(accepted.acceptedAt());
        for (int done = 0; done < accepted.request().rows(); done += readings.count) {
            generator.fill(accepted.request(), done, readings);
            for (Totals totals : all) {
                for (int row = 0; row < readings.count; row++) {
                    totals.sums.add(
                            readings.region[row] * Grid.METERS_PER_REGION + readings.meter[row], readings.kw[row]);
                }
            }
        }
    }

    @Override
    public void advanceTo(long time) {
        for (Totals totals : all) {
            while (totals.nextEdge <= Math.min(time, totals.live.endsAt())) {
                long edge = totals.nextEdge;
                totals.sums.mark(edge);
                if (edge > totals.live.startsAt()) {
                    close(totals, edge);
                }
                totals.nextEdge = edge - edge % totals.query.slideMs() + totals.query.slideMs();
            }
        }
    }

    private void close(Totals totals, long end) {
        long start = end - totals.query.sizeMs();
        digest.begin(start, start < totals.live.startsAt());
        RunningSums.Span span = totals.sums.since(Math.max(start, totals.live.startsAt()));
        RegionTotals.sums(span, 0, Grid.METERS, 0, Double.NEGATIVE_INFINITY, digest);
        if (digest.values() > 0) {
            out.accept(ExpectedWindow.of(totals.query, end, digest, List.of()));
        }
    }
}
