package dev.millrace.bench.scenario;

import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.GridQuery;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Schedule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Two queries that are each too large for one machine: every meter's sum each second, and over a window of 60 slides that
 * is as long as the warm-up, so that it is full in the storm. After its onset the storm has a half with them and, once
 * they have been dropped, a half without.
 */
final class Whale extends OneCoreNodes {
    private static final String EACH_SECOND = "whale_second";
    private static final String LONG_WINDOW = "whale_long";
    private static final int SLIDES = 60;
    private static final int HOUR_SECONDS = 3600;
    private static final int ONSET_SECONDS = 10;
    private static final long MOST_GAINED_MS = 25;

    Whale() {
        super("whale", 10_000_000, 140);
    }

    @Override
    public Defaults defaults() {
        Defaults usual = super.defaults();
        return new Defaults(
                usual.nodes(),
                usual.rate(),
                usual.seconds(),
                HOUR_SECONDS,
                usual.queries(),
                usual.producers(),
                usual.subscribers());
    }

    @Override
    public boolean readsMeters() {
        return true;
    }

    @Override
    public NavigableMap<Long, List<Query>> lateQueries(Schedule schedule, Subject subject) {
        int slideMs = 1000 * (int) Math.max(1, schedule.load().warmupMs() / 1000 / SLIDES);
        return new TreeMap<>(Map.of(
                0L,
                List.of(
                        new GridQuery(FIRST_LATE_ID, EACH_SECOND, 1000, 1000),
                        new GridQuery(FIRST_LATE_ID + 1, LONG_WINDOW, slideMs, SLIDES * slideMs))));
    }

    @Override
    public OptionalLong lateQueriesEndMs(Load load) {
        return OptionalLong.of(load.warmupMs() + halfSeconds(load) * 1000);
    }

    @Override
    public Map<String, Percentiles> ownClasses(Measured run) {
        Map<String, Percentiles> classes = new LinkedHashMap<>();
        classes.put("others_by_whales", others(run, 0));
        classes.put("others_alone", others(run, 1));
        classes.put(EACH_SECOND, run.delays().of(EACH_SECOND));
        classes.put(LONG_WINDOW, run.delays().of(LONG_WINDOW));
        return classes;
    }

    @Override
    public List<String> shortfalls(Measured run) {
        List<String> shortfalls = new ArrayList<>(run.usualShortfalls());
        shortfalls.addAll(Measured.overBound(Map.of(EACH_SECOND, run.delays().of(EACH_SECOND))));
        shortfalls.addAll(Measured.gainOver(MOST_GAINED_MS, "the whales", others(run, 1), others(run, 0)));
        if (ownClasses(run).values().stream().anyMatch(spread -> spread.samples() == 0)) {
            shortfalls.add("each half of the storm must outlast its first 10 s, and hold a window of each whale");
        }
        return shortfalls;
    }

    /** Each half leaves out its first seconds, in which the storm sets in or the whales go. */
    private static Percentiles others(Measured run, int half) {
        long seconds = halfSeconds(run.load());
        return run.delays().ofSeconds(half * seconds + ONSET_SECONDS, Math.max(0, seconds - ONSET_SECONDS));
    }

    private static long halfSeconds(Load load) {
        return load.stormMs() / 2000;
    }
}
