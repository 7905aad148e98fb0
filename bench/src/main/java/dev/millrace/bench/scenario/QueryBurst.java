package dev.millrace.bench.scenario;

import dev.millrace.bench.workload.StormQuery;
import dev.millrace.bench.workload.Workload;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Every 10 s of the storm, one request creates thousands more queries of the mix. Every class must keep the bound. */
final class QueryBurst implements Scenario {
    private static final int QUERIES = 5000;
    private static final long GAP_MS = 10_000;

    /** Clear of the standing and the passing queries. */
    private static final int FIRST_ID = 1_000_000_000;

    @Override
    public String name() {
        return "query-burst";
    }

    @Override
    public Defaults defaults() {
        return new PlainStorm().defaults();
    }

    @Override
    public NavigableMap<Long, List<StormQuery>> lateQueries(Workload workload) {
        NavigableMap<Long, List<StormQuery>> byTime = new TreeMap<>();
        for (long atMs = workload.load().warmupMs() + GAP_MS / 2;
                atMs < workload.load().stormEndMs();
                atMs += GAP_MS) {
            int firstId = FIRST_ID + byTime.size() * QUERIES;
            byTime.put(
                    atMs,
                    IntStream.range(firstId, firstId + QUERIES)
                            .mapToObj(workload.queries()::passing)
                            .toList());
        }
        return byTime;
    }
}
