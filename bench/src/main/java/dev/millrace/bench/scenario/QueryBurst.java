package dev.millrace.bench.scenario;

import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Schedule;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Every 10 s of the storm, one request creates thousands more queries of the mix. Every class must keep the bound. */
final class QueryBurst implements Scenario {
    private static final int QUERIES = 5000;
    private static final long GAP_MS = 10_000;

    @Override
    public String name() {
        return "query-burst";
    }

    @Override
    public Defaults defaults() {
        return new PlainStorm().defaults();
    }

    @Override
    public NavigableMap<Long, List<Query>> lateQueries(Schedule schedule, Subject subject) {
        NavigableMap<Long, List<Query>> byTime = new TreeMap<>();
        for (long atMs = schedule.load().warmupMs() + GAP_MS / 2;
                atMs < schedule.load().stormEndMs();
                atMs += GAP_MS) {
            int firstId = FIRST_LATE_ID + byTime.size() * QUERIES;
            byTime.put(
                    atMs,
                    IntStream.range(firstId, firstId + QUERIES)
                            .mapToObj(subject::passing)
                            .toList());
        }
        return byTime;
    }
}
