package dev.millrace.bench.mix;

import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.reference.Reference;
import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Tries each record of a region on the queries that name its site, one by one. */
public final class MixReference implements Reference {
    /** Longer than a watermark can be held, so that no row of a window on measured time can still come. */
    private static final long MEASURED_WAIT_MS = 60_000;

    private final Layout layout;
    private final int region;
    private final ReadingGenerator generator;
    private final long startedAt;
    private final Consumer<ExpectedWindow> out;
    private final List<List<Answer>> bySite = new ArrayList<>();
    private final List<WindowsAnswer> windowed = new ArrayList<>();
    private final List<InstantAnswer> withRows = new ArrayList<>();
    private final Readings readings = new Readings();
    private final Row row;
    private long time = Long.MIN_VALUE;

    public MixReference(
            Layout layout,
            int region,
            List<LiveQuery> queries,
            ReadingGenerator generator,
            long startedAt,
            Consumer<ExpectedWindow> out) {
        this.layout = layout;
        this.region = region;
        this.generator = generator;
        this.startedAt = startedAt;
        this.out = out;
        row = layout.newRow();
        while (bySite.size() < Grid.FEEDERS_PER_REGION) {
            bySite.add(new ArrayList<>());
        }
        queries.forEach(this::addQuery);
    }

    private void addQuery(LiveQuery live) {
        MixQuery query = (MixQuery) live.query();
        if (query.sites.length == 0) {
            return;
        }
        Answer answer;
        Output read = query.output instanceof Output.WindowAlarm alarm ? alarm.readings() : query.output;
        if (read instanceof Output.Windows windows) {
            WindowsAnswer ofWindows = new WindowsAnswer(live, windows);
            windowed.add(ofWindows);
            answer = ofWindows;
        } else {
            answer = new InstantAnswer(live, withRows::add);
        }
        for (int site : query.sites) {
            bySite.get(site - region * Grid.FEEDERS_PER_REGION).add(answer);
        }
    }

    @Override
    public void add(AcceptedRequest accepted) {
        advanceTo(accepted.acceptedAt());
        long dueMs = accepted.request().dueMs();
        row.watermark = accepted.late() > 0 ? LateRecords.watermarkOf(accepted) : Long.MIN_VALUE;
        row.sentOnTime = accepted.sentOnTime();
        generator.forEachBlock(accepted.request(), region, readings, () -> {
            for (int at = 0; at < readings.count; at++) {
                layout.draw(region, readings.meter[at], readings.bits[at], startedAt + dueMs, row);

                for (Answer answer : bySite.get(row.site % Grid.FEEDERS_PER_REGION)) {
                    if (answer.sees(row, time)) {
                        answer.add(row, time, dueMs);
                    }
                }
            }
        });
    }

    @Override
    public void advanceTo(long newTime) {
        if (newTime <= time) {
            return;
        }
        withRows.forEach(answer -> out.accept(answer.close(time)));
        withRows.clear();
        if (Math.floorDiv(newTime, PANE_MS) != Math.floorDiv(time, PANE_MS)) {
            windowed.forEach(
                    answer -> answer.closeUntil(newTime - (answer.query.waitMs() > 0 ? MEASURED_WAIT_MS : 0), out));
        }
        time = newTime;
    }

    @Override
    public void finish(long endTime) {
        advanceTo(endTime);
        windowed.forEach(answer -> answer.closeUntil(endTime, out));
    }
}
