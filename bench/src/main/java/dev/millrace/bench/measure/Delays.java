package dev.millrace.bench.measure;

import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Schedule;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Delays by class, never pooled. Every class but the calm ones holds only what was due in the storm. For one thread. */
public final class Delays {
    public static final long BOUND_MS = 300;

    /** Stands for the infinite delay of a result that never came. */
    public static final long NEVER_MS = 3_600_000;

    private static final int WORST_SECONDS = 5;

    private final Schedule schedule;
    private final List<String> labels;
    private final long startedAt;
    private final Histogram hot = histogram();
    private final Histogram cold = histogram();
    private final Histogram calm = histogram();
    private final Histogram acks = histogram();
    private final Histogram literalWindows = histogram();
    private final Histogram literalAlerts = histogram();
    private final Map<String, Histogram> byLabel = new HashMap<>();
    private final Seconds resultSeconds = new Seconds();
    private final Seconds ackSeconds = new Seconds();
    private final LaneDelays calmLanes = new LaneDelays();
    private final LaneDelays stormLanes = new LaneDelays();
    private final Timeline resultTimeline;
    private final Timeline ackTimeline;

    /** The longest that any result's query waits for a watermark. */
    private long longestDueAfterMs;

    /** The labels are those of the standing queries. */
    public Delays(Schedule schedule, List<String> labels, long startedAt) {
        this.labels = labels;
        this.schedule = schedule;
        this.startedAt = startedAt;
        resultTimeline = new Timeline(schedule.load().durationMs());
        ackTimeline = new Timeline(schedule.load().durationMs());
    }

    /**
     * Files a result under the time when it was due, which on measured time is after its window's end. It is the storm's if either
     * time is. {@code latenessMs} is the longest from due time to accepted_at among the requests of the newest slide.
     */
    public void addResult(ExpectedWindow window, long decodedAt, long latenessMs) {
        Query query = window.query();
        long lastMs = window.end() - 1 - startedAt;
        long waitMs = Math.max(0, decodedAt - window.end() - query.waitMs());
        long delayMs = waitMs + latenessMs;
        long dueMs = lastMs + query.waitMs();
        int stormRegion = schedule.stormRegionAt(lastMs < schedule.load().warmupMs() ? dueMs : lastMs);
        if (query.isJudgedApart()) {
            // A scenario's own queries are judged apart, and only while the storm is on them.
            if (query.region() == stormRegion || (query.region() == Grid.WHOLE && stormRegion != Schedule.NO_REGION)) {
                ofLabel(query.label()).recordValue(delayMs);
            }
            return;
        }
        longestDueAfterMs = Math.max(longestDueAfterMs, query.waitMs());
        resultTimeline.add(lastMs, query.waitMs(), waitMs, delayMs);
        resultSeconds.add(secondOf(dueMs), delayMs);
        if (stormRegion == Schedule.NO_REGION) {
            if (dueMs < schedule.load().warmupMs()) {
                calm.recordValue(delayMs);
                calmLanes.add(query, latenessMs, waitMs);
            }
            return;
        }
        stormLanes.add(query, latenessMs, waitMs);
        (query.region() == stormRegion ? hot : cold).recordValue(delayMs);
        ofLabel(query.label()).recordValue(delayMs);
        Histogram literal = query.slideMs() == Query.INSTANT_MS ? literalAlerts : literalWindows;
        for (ExpectedWindow.Arrival arrival : window.newest()) {
            literal.recordValueWithCount(Math.max(0, decodedAt - startedAt - arrival.dueMs()), arrival.records());
        }
    }

    public void addMissing(ExpectedWindow window) {
        addResult(window, window.end() + window.query().waitMs() + NEVER_MS, 0);
    }

    public void addAck(long dueAt, long ackedAt) {
        long delayMs = Math.max(0, ackedAt - dueAt);
        ackTimeline.add(dueAt - startedAt, 0, delayMs, delayMs);
        ackSeconds.add(secondOf(dueAt - startedAt), delayMs);
        if (schedule.stormRegionAt(dueAt - startedAt) != Schedule.NO_REGION) {
            acks.recordValue(delayMs);
        }
    }

    public void addAll(Delays other) {
        longestDueAfterMs = Math.max(longestDueAfterMs, other.longestDueAfterMs);
        hot.add(other.hot);
        cold.add(other.cold);
        calm.add(other.calm);
        calmLanes.addAll(other.calmLanes);
        stormLanes.addAll(other.stormLanes);
        acks.add(other.acks);
        literalWindows.add(other.literalWindows);
        literalAlerts.add(other.literalAlerts);
        other.byLabel.forEach((label, histogram) -> ofLabel(label).add(histogram));
        resultSeconds.addAll(other.resultSeconds);
        ackSeconds.addAll(other.ackSeconds);
        resultTimeline.addAll(other.resultTimeline);
        ackTimeline.addAll(other.ackTimeline);
    }

    /** The classes to each of which the bound applies. */
    public Map<String, Percentiles> bounded() {
        Map<String, Percentiles> classes = new LinkedHashMap<>();
        classes.put("hot", Percentiles.of(hot));
        classes.put("cold", Percentiles.of(cold));
        labels.forEach(label -> classes.put(label, of(label)));
        classes.put("worst_5s", resultSeconds.worst(0, stormResultSeconds(), WORST_SECONDS));
        classes.put("ack", Percentiles.of(acks));
        classes.putAll(calmUntil(0));
        return classes;
    }

    /** The bounded classes of the warm-up. The last two go on until this second of the storm. */
    public Map<String, Percentiles> calmUntil(long second) {
        Map<String, Percentiles> classes = new LinkedHashMap<>();
        long first = secondOf(0);
        classes.put("calm", Percentiles.of(calm));
        classes.put("calm_worst_5s", resultSeconds.worst(first, second - first, WORST_SECONDS));
        classes.put("calm_worst_5s_ack", ackSeconds.worst(first, second - first, WORST_SECONDS));
        return classes;
    }

    /** Classes that are only reported. The literal ones run from a record's due time to its first result. */
    public Map<String, Percentiles> unbounded() {
        Map<String, Percentiles> classes = new LinkedHashMap<>();
        classes.put("first_5s", ofSeconds(0, Math.min(WORST_SECONDS, stormSeconds())));
        classes.put("worst_second", resultSeconds.worst(0, stormResultSeconds(), 1));
        classes.put("worst_second_ack", ackSeconds.worst(0, stormSeconds(), 1));
        classes.put("literal_200ms", Percentiles.of(literalWindows));
        classes.put("literal_alerts", Percentiles.of(literalAlerts));
        return classes;
    }

    public Percentiles of(String label) {
        return Percentiles.of(ofLabel(label));
    }

    /** All results of the mix that were due in these seconds of the storm. */
    public Percentiles ofSeconds(long first, long count) {
        return resultSeconds.of(first, count);
    }

    /** The p99 of all results, for each second of the storm. */
    public List<Long> p99BySecond() {
        return resultSeconds.p99OfEach(stormSeconds());
    }

    public List<Long> ackP99BySecond() {
        return ackSeconds.p99OfEach(stormSeconds());
    }

    public LaneDelays lanes(Phase phase) {
        return phase == Phase.CALM ? calmLanes : stormLanes;
    }

    public Timeline resultTimeline() {
        return resultTimeline;
    }

    public Timeline ackTimeline() {
        return ackTimeline;
    }

    public Seconds resultSeconds() {
        return resultSeconds;
    }

    public Seconds ackSeconds() {
        return ackSeconds;
    }

    /** The second of the storm for a time that counts from the start of the load. */
    public long secondOf(long timeMs) {
        return Math.floorDiv(timeMs - schedule.load().warmupMs(), 1000);
    }

    public long stormSeconds() {
        return (schedule.load().stormMs() + 999) / 1000;
    }

    /** The seconds until the storm's last results were due. */
    public long stormResultSeconds() {
        return (schedule.load().stormMs() + longestDueAfterMs + 999) / 1000;
    }

    private Histogram ofLabel(String label) {
        return byLabel.computeIfAbsent(label, unused -> histogram());
    }

    /** Exact up to two seconds, and grows as needed. */
    private static Histogram histogram() {
        return new Histogram(3);
    }
}
