package dev.millrace.bench.measure;

import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Schedule;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Delays by class, never pooled. Every class but the calm holds only what was due in the storm. For one thread. */
public final class Delays {
    public static final long BOUND_MS = 300;

    /** Stands for the infinite delay of a result that never came. */
    public static final long NEVER_MS = 3_600_000;

    private static final int WORST_SECONDS = 5;

    private final Schedule schedule;
    private final long startedAt;
    private final Histogram hot = histogram();
    private final Histogram cold = histogram();
    private final Histogram calm = histogram();
    private final Histogram acks = histogram();
    private final Histogram literalWindows = histogram();
    private final Histogram literalAlerts = histogram();
    private final Map<QueryKind, Histogram> byKind = new EnumMap<>(QueryKind.class);
    private final NavigableMap<Long, Histogram> byStormSecond = new TreeMap<>();
    private final Timeline resultTimeline;
    private final Timeline ackTimeline;

    public Delays(Schedule schedule, long startedAt) {
        this.schedule = schedule;
        this.startedAt = startedAt;
        resultTimeline = new Timeline(schedule.load().durationMs());
        ackTimeline = new Timeline(schedule.load().durationMs());
    }

    /** {@code latenessMs} is the longest from due time to accepted_at among the requests of the newest slide. */
    public void addResult(ExpectedWindow window, long decodedAt, long latenessMs) {
        long lastMs = window.end() - 1 - startedAt;
        long waitMs = Math.max(0, decodedAt - window.end());
        long delayMs = waitMs + latenessMs;
        int stormRegion = schedule.stormRegionAt(lastMs);
        QueryKind kind = window.query().kind();
        if (kind.inFullMix() == 0) {
            // A scenario's own queries are judged apart, and only while the storm is on them.
            if (window.query().region() == stormRegion) {
                ofKind(kind).recordValue(delayMs);
            }
            return;
        }
        resultTimeline.add(lastMs, waitMs, delayMs);
        if (stormRegion == Schedule.NO_REGION) {
            if (lastMs < schedule.load().warmupMs()) {
                calm.recordValue(delayMs);
            }
            return;
        }
        (window.query().region() == stormRegion ? hot : cold).recordValue(delayMs);
        ofKind(kind).recordValue(delayMs);
        ofSecond((lastMs - schedule.load().warmupMs()) / 1000).recordValue(delayMs);
        Histogram literal = kind == QueryKind.ALERT ? literalAlerts : literalWindows;
        for (ExpectedWindow.Arrival arrival : window.newest()) {
            literal.recordValueWithCount(Math.max(0, decodedAt - startedAt - arrival.dueMs()), arrival.records());
        }
    }

    public void addMissing(ExpectedWindow window) {
        addResult(window, window.end() + NEVER_MS, 0);
    }

    public void addAck(long dueAt, long ackedAt) {
        long delayMs = Math.max(0, ackedAt - dueAt);
        ackTimeline.add(dueAt - startedAt, delayMs, delayMs);
        if (schedule.stormRegionAt(dueAt - startedAt) != Schedule.NO_REGION) {
            acks.recordValue(delayMs);
        }
    }

    public void addAll(Delays other) {
        hot.add(other.hot);
        cold.add(other.cold);
        calm.add(other.calm);
        acks.add(other.acks);
        literalWindows.add(other.literalWindows);
        literalAlerts.add(other.literalAlerts);
        other.byKind.forEach((kind, histogram) -> ofKind(kind).add(histogram));
        other.byStormSecond.forEach((second, histogram) -> ofSecond(second).add(histogram));
        resultTimeline.addAll(other.resultTimeline);
        ackTimeline.addAll(other.ackTimeline);
    }

    /** The classes to each of which the bound applies. */
    public Map<String, Percentiles> bounded() {
        Map<String, Percentiles> classes = new LinkedHashMap<>();
        classes.put("hot", Percentiles.of(hot));
        classes.put("cold", Percentiles.of(cold));
        for (QueryKind kind : QueryKind.MIXED) {
            classes.put(kind == QueryKind.ALERT ? "alerts" : kind.label(), Percentiles.of(ofKind(kind)));
        }
        classes.put("worst_5s", worstSeconds());
        classes.put("ack", Percentiles.of(acks));
        return classes;
    }

    /** Classes that are only reported. The literal ones run from a record's due time to its first result. */
    public Map<String, Percentiles> unbounded() {
        Map<String, Percentiles> classes = new LinkedHashMap<>();
        classes.put("first_5s", secondsFrom(0));
        classes.put("calm", Percentiles.of(calm));
        classes.put("literal_200ms", Percentiles.of(literalWindows));
        classes.put("literal_alerts", Percentiles.of(literalAlerts));
        return classes;
    }

    public Percentiles of(QueryKind kind) {
        return Percentiles.of(ofKind(kind));
    }

    /** All results of the mix that were due in these seconds of the storm. */
    public Percentiles ofSeconds(long first, long count) {
        Histogram span = new Histogram(2);
        byStormSecond.subMap(first, first + count).values().forEach(span::add);
        return Percentiles.of(span);
    }

    /** The p99 of all results, for each second of the storm. */
    public List<Long> p99BySecond() {
        return LongStream.range(0, stormSeconds())
                .mapToObj(second -> ofSecond(second).getValueAtPercentile(99))
                .toList();
    }

    public Timeline resultTimeline() {
        return resultTimeline;
    }

    public Timeline ackTimeline() {
        return ackTimeline;
    }

    private Percentiles worstSeconds() {
        return LongStream.rangeClosed(0, Math.max(0, stormSeconds() - WORST_SECONDS))
                .mapToObj(this::secondsFrom)
                .max(Comparator.comparingLong(Percentiles::p99))
                .orElseThrow();
    }

    private Percentiles secondsFrom(long first) {
        return ofSeconds(first, WORST_SECONDS);
    }

    private long stormSeconds() {
        return (schedule.load().stormMs() + 999) / 1000;
    }

    private Histogram ofKind(QueryKind kind) {
        return byKind.computeIfAbsent(kind, unused -> histogram());
    }

    /** Within 1%, rounded up, since a long run has thousands of these. */
    private Histogram ofSecond(long second) {
        return byStormSecond.computeIfAbsent(second, unused -> new Histogram(2));
    }

    /** Exact up to two seconds, and grows as needed. */
    private static Histogram histogram() {
        return new Histogram(3);
    }
}
