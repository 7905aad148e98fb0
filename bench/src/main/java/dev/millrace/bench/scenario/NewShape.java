package dev.millrace.bench.scenario;

import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** In the middle of the storm, one request creates 10,000 queries of a shape that the cluster has not seen. */
final class NewShape implements Scenario {
    private static final int QUERIES = 10_000;
    private static final int COMPARED_SECONDS = 5;
    private static final long MOST_GAINED_MS = 50;

    @Override
    public String name() {
        return "new-shape";
    }

    @Override
    public Defaults defaults() {
        return new PlainStorm().defaults();
    }

    @Override
    public NavigableMap<Long, List<Query>> lateQueries(Schedule schedule, Subject subject) {
        Load load = schedule.load();
        List<Query> queries = IntStream.range(FIRST_LATE_ID, FIRST_LATE_ID + QUERIES)
                .mapToObj(subject::ofNewShape)
                .toList();
        return new TreeMap<>(Map.of(load.warmupMs() + secondOfCreation(load) * 1000, queries));
    }

    @Override
    public Map<String, Percentiles> ownClasses(Measured run) {
        return new TreeMap<>(Map.of(
                "others_before",
                before(run),
                "others_after",
                after(run),
                Query.NEW_SHAPE,
                run.delays().of(Query.NEW_SHAPE)));
    }

    @Override
    public List<String> shortfalls(Measured run) {
        List<String> shortfalls = new ArrayList<>(run.usualShortfalls());
        shortfalls.addAll(Measured.gainOver(MOST_GAINED_MS, "the new queries", before(run), after(run)));
        return shortfalls;
    }

    private static Percentiles before(Measured run) {
        return run.delays().ofSeconds(secondOfCreation(run.load()) - COMPARED_SECONDS, COMPARED_SECONDS);
    }

    private static Percentiles after(Measured run) {
        return run.delays().ofSeconds(secondOfCreation(run.load()), COMPARED_SECONDS);
    }

    private static long secondOfCreation(Load load) {
        return load.stormMs() / 2000;
    }
}
