package dev.millrace.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Measure;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.bench.workload.StormQuery;
import dev.millrace.client.ProducerOptions;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Heavy queries in the storm's region. After its onset the storm has three equal phases: none, one, and far more than
 * can keep up. Each time the storm moves, the phase's queries are created for its new region. None is dropped.
 */
final class Cascade extends OneCoreNodes {
    private static final int ONSET_SECONDS = 10;
    private static final int DEFAULT_SECONDS = 70;
    private static final int FLOOD_QUERIES = 120;

    /** So many of them give every meter's sum, which is about all that one driver can read. */
    private static final int GIVING_ALL_ROWS = 24;

    private static final int SLIDE_MS = 200;
    private static final int SIZE_MS = 1000;
    private static final long MOST_GAINED_MS = 25;
    private static final long BEHIND_MS = 2000;

    private enum Phase {
        ALONE,
        ONE,
        FLOOD;

        @SuppressWarnings("EnumOrdinal") // They come in this order.
        long firstSecond(Load load) {
            return ONSET_SECONDS + ordinal() * seconds(load);
        }

        long startMs(Load load) {
            return load.warmupMs() + firstSecond(load) * 1000;
        }

        Percentiles others(Measured run) {
            return run.delays().ofSeconds(firstSecond(run.load()), seconds(run.load()));
        }

        /** Whole stays of the storm in a region, and at least one. */
        private static long seconds(Load load) {
            long stays = (load.stormMs() - ONSET_SECONDS * 1000) / values().length / Schedule.STORM_MOVES_EVERY_MS;
            return Math.max(1, stays) * Schedule.STORM_MOVES_EVERY_MS / 1000;
        }
    }

    Cascade() {
        super("cascade", 10_000_000, DEFAULT_SECONDS);
    }

    @Override
    public NavigableMap<Long, List<Query>> lateQueries(Schedule schedule, Subject subject) {

        NavigableMap<Long, List<Query>> byTime = new TreeMap<>();
        long floodFromMs = Phase.FLOOD.startMs(schedule.load());
        int id = FIRST_LATE_ID;
        for (long atMs = Phase.ONE.startMs(schedule.load());
                atMs < schedule.load().stormEndMs();
                atMs += Schedule.STORM_MOVES_EVERY_MS) {
            int region = schedule.stormRegionAt(atMs);
            QueryKind kind = atMs < floodFromMs ? QueryKind.METER_WATCH : QueryKind.METER_FLOOD;
            List<Query> queries = new ArrayList<>();
            for (int made = 0; made < (atMs < floodFromMs ? 1 : FLOOD_QUERIES); made++) {
                int leftOutMeter = region * Grid.METERS_PER_REGION + made;
                queries.add(new StormQuery(
                        id++,
                        made < GIVING_ALL_ROWS ? kind : QueryKind.METER_LEADER,
                        region,
                        Measure.KW,
                        leftOutMeter,
                        SLIDE_MS,
                        SIZE_MS));
            }
            byTime.put(atMs, queries);
        }
        return byTime;
    }

    @Override
    public boolean readsMeters() {
        return true;
    }

    @Override
    public ProducerOptions producerOptions(int region, Schedule schedule, List<URI> nodes) {
        return super.producerOptions(region, schedule, nodes).withRetryOnRefusal(false);
    }

    @Override
    public Map<String, Percentiles> ownClasses(Measured run) {
        Map<String, Percentiles> classes = new LinkedHashMap<>();
        classes.put("others_alone", Phase.ALONE.others(run));
        classes.put("others_by_one", Phase.ONE.others(run));
        classes.put("others_by_flood", Phase.FLOOD.others(run));
        classes.put("one_heavy", run.delays().of(QueryKind.METER_WATCH.label()));
        classes.put("flood", run.delays().of(QueryKind.METER_FLOOD.label()));
        classes.put("flood_leaders", run.delays().of(QueryKind.METER_LEADER.label()));
        return classes;
    }

    @Override
    public List<String> shortfalls(Measured run) {
        List<String> shortfalls = new ArrayList<>(run.usualShortfalls());
        long watchMs = run.delays().of(QueryKind.METER_WATCH.label()).p99();
        if (watchMs >= Delays.BOUND_MS) {
            shortfalls.add("p99 of the one heavy query is %d ms, not under %d".formatted(watchMs, Delays.BOUND_MS));
        }
        shortfalls.addAll(
                Measured.gainOver(MOST_GAINED_MS, "the flood", Phase.ALONE.others(run), Phase.FLOOD.others(run)));
        if (run.delays().of(QueryKind.METER_FLOOD.label()).p99() < BEHIND_MS
                && run.delays().of(QueryKind.METER_LEADER.label()).p99() < BEHIND_MS) {
            shortfalls.add("the flood kept up, so the run shows nothing; raise the rate or lengthen the storm");
        } else if (run.nodes().all().stream().noneMatch(sample -> namesCulprit(sample.status()))) {
            shortfalls.add("the status never named a query of the flood as behind");
        }
        return shortfalls;
    }

    /** The driver names each query after its id. */
    private static boolean namesCulprit(JsonNode status) {
        return status.path("problems").toString().contains("q" + FIRST_LATE_ID / 1000);
    }
}
