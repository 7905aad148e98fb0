package dev.millrace.engine.measured;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowNote;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.window.Shard;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One shard's queries on the measured time of one stream. Times are the log's, unless they are watermarks or ends. */
final class MeasuredStream {
    record Faults(long queryId, long count) {}

    record Saved(
            int streamId,
            long watermark,
            List<QueryStop> stops,
            List<Faults> faults,
            List<WaitingPanes.Saved> panes,
            Bytes inner) {}

    private final int streamId;
    private final Watermark rule;
    private final RuleChange rules;
    private final Holds holds;
    private final WindowLimits limits;
    private final Shard inner;
    private final WaitingPanes panes = new WaitingPanes();
    private final Long2ObjectMap<MeasuredQuery> queries = new Long2ObjectOpenHashMap<>();
    private final PriorityQueue<MeasuredQuery> ending =
            new PriorityQueue<>(Comparator.comparingLong(query -> query.endsAt));

    /** Where a watermark that follows the data moves next, by when. */
    private final NavigableMap<Long, Long> moves = new TreeMap<>();

    /** By when, the start before which the windows that are open then get a mark. */
    private final NavigableMap<Long, Long> marks = new TreeMap<>();

    private final NavigableMap<Long, QueryStop> stops = new TreeMap<>();
    private final Map<Long, Long> foldFaults = new TreeMap<>();

    /** The cohorts that passed their limit in the epoch that ends at {@code mergedEpochEnd}. */
    private final Set<Cohort> crowded = new LinkedHashSet<>();

    /** Whether the inner shard has yet to learn at which watermark the rules change. */
    private boolean awaitsNewRules;

    private long mergedEpochEnd;
    private long watermark;

    MeasuredStream(int streamId, Watermark rule, RuleChange rules, Holds holds, WindowLimits limits) {
        this.streamId = streamId;
        this.rule = rule;
        this.holds = holds;
        this.limits = limits;
        inner = new Shard(Lane.SHORT_PANES, limits);
        if (rule.followsData()) {
            inner.joinLostWindows();
        }
        this.rules = rules;
        inner.closeTimes().closeAt(this::timeThatCloses);
        followRules();
    }

    /** Tells the inner shard, in measured time. Where the watermark follows the data, that is known only when it next moves. */
    void followRules() {
        if (rules.time() != Long.MIN_VALUE) {
            awaitsNewRules = rule.followsData() || rules.time() == RuleChange.NOT_YET;
            inner.changeRulesAt(awaitsNewRules ? RuleChange.NOT_YET : rule.behind(rules.time()));
        }
    }

    void useTable(FollowedTable table) {
        inner.useTable(table);
    }

    List<Long> holdingBack() {
        return inner.holdingBack();
    }

    void add(RegisteredQuery query, QueryPlan plan) {
        long sizeMs = ((QueryPlan.Windowed) plan.source()).sizeMs();
        Cohort cohort = panes.cohortFor(query, plan.source());
        MeasuredQuery measured = new MeasuredQuery(query.id(), sizeMs, cohort);
        cohort.queries.add(measured);
        queries.put(query.id(), measured);
        inner.add(
                new RegisteredQuery(
                        query.id(),
                        cohort.number,
                        0,
                        Lane.SHORT_PANES,
                        0,
                        0,
                        query.encodedPlan(),
                        query.takesOver(),
                        query.completeFrom()),
                plan);
    }

    /** The query gives the windows that the watermark has passed by then. */
    void end(long queryId, long endsAt) {
        MeasuredQuery query = queries.get(queryId);
        if (query.endsAt == Long.MAX_VALUE) {
            query.endsAt = endsAt;
            ending.add(query);
            Map.Entry<Long, Long> move = moves.floorEntry(endsAt);
            giveNothingAfter(
                    query, !rule.followsData() ? clockWatermarkAt(endsAt) : move != null ? move.getValue() : watermark);
        }
    }

    void moveWatermark(long time, long to) {
        moves.put(time, to);
    }

    /** The lost stamps are unknown, so this marks every open window that a row which was not late could have reached. */
    void markLoss(long acceptedAt, BlockBuilder out) {
        markNow(acceptedAt, acceptedAt + rule.maxAheadMs() + 1, out);
        for (MeasuredQuery query : queries.values()) {
            if (query.cohort.startsAt <= acceptedAt) {
                inner.tellOfLoss(query.id, watermark, acceptedAt + rule.maxAheadMs());
            }
        }
    }

    void markOpenWindows(long time, long startsBefore) {
        marks.merge(time, startsBefore, Math::max);
    }

    boolean isEmpty() {
        return queries.isEmpty();
    }

    void merge(long epochEnd, PartialEntry entry) {
        mergedEpochEnd = epochEnd;
        Cohort newest = queries.get(entry.queryId()).cohort;
        for (Cohort cohort : newest.kin) {
            if (cohort.startsAt <= newest.startsAt) {
                merge(entry, cohort);
            }
        }
    }

    /** Gives the windows that close by this time, and the ids of the queries that end by then. */
    void advanceTo(long time, BlockBuilder out, LongConsumer ended) {
        if (!crowded.isEmpty() && mergedEpochEnd <= time) {
            closeThrough(mergedEpochEnd, out);
            stopCrowded();
        }
        closeThrough(time, out);
        while (!ending.isEmpty() && ending.element().endsAt <= time) {
            MeasuredQuery query = ending.remove();
            free(query);
            ended.accept(query.id);
        }
    }

    /** Advancing to any time before this one would do nothing. */
    long nextDue() {
        long due = ending.isEmpty() ? Long.MAX_VALUE : ending.element().endsAt;
        if (!crowded.isEmpty()) {
            due = Math.min(due, mergedEpochEnd);
        }
        if (rule.followsData()) {
            return moves.isEmpty() ? due : Math.min(due, moves.firstKey());
        }
        long end = Math.min(panes.firstEnd(), inner.nextWindowEnd());
        return end == Long.MAX_VALUE ? due : Math.min(due, timeThatCloses(end));
    }

    @Nullable
    RaisedNow raised(long queryId) {
        RaisedNow raised = stops.containsKey(queryId) ? null : inner.raised(queryId);
        return raised == null ? null : raised.atWatermark(watermark);
    }

    Collection<QueryStop> stops() {
        return stops.values();
    }

    void addFaultsTo(Map<Long, Long> faults) {
        faults.putAll(inner.arithmeticFaults());
        foldFaults.forEach((queryId, count) -> faults.merge(queryId, count, Long::sum));
    }

    Saved save() {
        stops.keySet().removeIf(queryId -> !queries.containsKey(queryId.longValue()));
        List<Faults> faults = new ArrayList<>();
        foldFaults.forEach((queryId, count) -> faults.add(new Faults(queryId, count)));
        return new Saved(streamId, watermark, List.copyOf(stops.values()), faults, panes.save(), inner.checkpoint());
    }

    void restore(Saved saved) {
        watermark = saved.watermark;
        for (QueryStop stop : saved.stops) {
            Optional.ofNullable(queries.get(stop.queryId())).ifPresent(query -> stop(query, stop.at(), stop.message()));
        }
        saved.faults.stream()
                .filter(faults -> queries.containsKey(faults.queryId))
                .forEach(faults -> foldFaults.put(faults.queryId, faults.count));
        for (WaitingPanes.Saved waiting : saved.panes) {
            Arrays.stream(waiting.queryIds())
                    .filter(queries::containsKey)
                    .findFirst()
                    .ifPresent(queryId -> panes.restore(queries.get(queryId).cohort, waiting));
        }
        inner.restore(saved.inner);
    }

    private void merge(PartialEntry entry, Cohort cohort) {
        if (entry.faults() > 0) {
            cohort.queries.forEach(query -> foldFaults.merge(query.id, entry.faults(), Long::sum));
        }
        if (entry.body().length() > 0 && cohort.readerOf(1) != null) {
            panes.add(cohort, entry.body());
            if (cohort.waitingGroups > limits.groupSlides()) {
                crowded.add(cohort);
            }
        }
    }

    private long clockWatermarkAt(long time) {
        return rule.behind(holds.clockAt(time));
    }

    private long timeThatCloses(long end) {
        return holds.timeThatReaches(end + rule.delayMs());
    }

    private void markNow(long time, long startsBefore, BlockBuilder out) {
        // A checkpoint keeps only the gaps that began before the inner shard's time, which it lacks until its first
        // advance.
        release(watermark, time, out);
        inner.markWindows(new Gap(Long.MIN_VALUE, startsBefore));
    }

    private void closeThrough(long time, BlockBuilder out) {
        while (!marks.isEmpty() && marks.firstKey() < time) {
            Map.Entry<Long, Long> mark = marks.pollFirstEntry();
            moveTo(mark.getKey(), out);
            markNow(mark.getKey(), mark.getValue(), out);
        }
        moveTo(time, out);
    }

    private void moveTo(long time, BlockBuilder out) {
        if (!rule.followsData()) {
            release(clockWatermarkAt(time), time, out);
        }
        while (!moves.isEmpty() && moves.firstKey() <= time) {
            Map.Entry<Long, Long> move = moves.pollFirstEntry();
            release(move.getValue(), move.getKey(), out);
        }
    }

    /** Takes the inner shard to a new watermark, pane by pane, so that it meets its limits at the same ones everywhere. */
    private void release(long newWatermark, long time, BlockBuilder out) {
        if (awaitsNewRules && rules.appliesToClose(time)) {
            awaitsNewRules = false;
            inner.changeRulesAt(watermark);
        }
        if (rule.followsData()) {
            inner.closeTimes().closeTogether(newWatermark, time);
        }
        while (panes.firstEnd() <= newWatermark) {
            long end = panes.firstEnd();
            inner.merge(end, panes.takeFirst());
            place(inner.advanceTo(end), time, out);
        }
        watermark = Math.max(watermark, newWatermark);
        place(inner.advanceTo(watermark), time, out);
    }

    private void place(ResultBlock block, long time, BlockBuilder out) {
        for (int window = 0; window < block.windowCount(); window++) {
            MeasuredQuery query = queries.get(block.queryIds()[window]);
            WindowNote note = block.describe(window, query.sizeMs);
            long place = rule.followsData() ? time : timeThatCloses(note.end());
            if (note.end() > query.lastEnd) {
                continue;
            }
            if (query.countRows(place, block.rowCounts()[window]) > limits.groups()) {
                stop(query, place + 1, limits.tooManyRowsAtOnce());
            } else {
                out.add(query.id, place, note, block.rowCounts()[window], block.rowsOf(window));
            }
        }
        for (QueryStop stop : inner.stops()) {
            long at = rule.followsData() ? time + 1 : timeThatCloses(stop.at() - 1) + 1;
            Optional.ofNullable(queries.get(stop.queryId())).ifPresent(query -> stop(query, at, stop.message()));
        }
    }

    private void stopCrowded() {
        for (Cohort cohort : crowded) {
            cohort.queries.forEach(query -> stop(query, mergedEpochEnd + 1, limits.tooManyWaiting()));
            cohort.dropPanes();
        }
        crowded.clear();
    }

    private void stop(MeasuredQuery query, long at, String message) {
        stops.putIfAbsent(query.id, new QueryStop(query.id, at, message));
        giveNothingAfter(query, 0);
    }

    private void giveNothingAfter(MeasuredQuery query, long lastEnd) {
        query.lastEnd = Math.min(query.lastEnd, lastEnd);
        inner.end(query.id, lastEnd);
    }

    private void free(MeasuredQuery query) {
        queries.remove(query.id);
        foldFaults.remove(query.id);
        query.cohort.queries.remove(query);
        if (query.cohort.queries.isEmpty()) {
            panes.remove(query.cohort);
        }
    }
}
