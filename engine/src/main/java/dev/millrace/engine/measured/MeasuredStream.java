package dev.millrace.engine.measured;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.Twin;
import dev.millrace.engine.WindowNote;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.group.BodySlices;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.window.FoldReader;
import dev.millrace.engine.window.Room;
import dev.millrace.engine.window.Shard;
import dev.millrace.engine.window.ShardScope;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One shard's queries on the measured time of one stream. Times are the log's, unless they are watermarks or ends. */
final class MeasuredStream {
    private static final int RUN = 64;
    private static final long NO_BOUND = Long.MAX_VALUE;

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
    private final WatermarkCourse course;
    final LossMarks marks;
    private final WindowLimits limits;
    private final Shard inner;
    private final KeyRange keys;
    private final Room room;
    private final WaitingPanes panes;
    private final PutOffEntries putOff;
    private final Long2ObjectMap<MeasuredQuery> queries = new Long2ObjectOpenHashMap<>();
    private final PriorityQueue<MeasuredQuery> ending =
            new PriorityQueue<>(Comparator.comparingLong(query -> query.endsAt));

    private final NavigableMap<Long, List<Consumer<Shard>>> orders = new TreeMap<>();

    private final NavigableMap<Long, QueryStop> stops = new TreeMap<>();
    private final Map<Long, Long> foldFaults = new TreeMap<>();

    /** The cohorts that passed their limit in the epoch that ends at {@code mergedEpochEnd}. */
    private final Set<Cohort> crowded = new LinkedHashSet<>();

    /** The editions for which the inner shard has yet to learn at which watermark they begin. */
    private final Set<Edition> awaited = EnumSet.noneOf(Edition.class);

    /** The windows that have closed since the last advance, at their places. */
    private BlockBuilder placed = new BlockBuilder();

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    /** Of the move of the watermark that is being made. */
    private long movedAt;

    private List<PartialEntry> run = new ArrayList<>();
    private long lastClosedEnd;
    private long mergedEpochEnd;
    private long watermark;

    /** Not for entries that were put off. They had room, and no query may be shed while a checkpoint is written. */
    private boolean checksRoom = true;

    MeasuredStream(int streamId, Watermark rule, RuleChange rules, Holds holds, ShardScope scope) {
        this.streamId = streamId;
        this.rule = rule;
        course = new WatermarkCourse(rule, holds, rules, scope.keys().isAll());
        limits = scope.limits();
        keys = scope.keys();
        room = scope.room();
        panes = new WaitingPanes(room);
        putOff = new PutOffEntries(room);
        inner = new Shard(Lane.SHORT_PANES, scope);
        if (rule.followsData()) {
            inner.joinLostWindows();
        }
        this.rules = rules;
        marks = new LossMarks(streamId, rule, rules, inner, queries);
        inner.beforeClosing(this::spillIfMany);
        inner.joinLostWindowsThrough(course::lastClosingWith);
        inner.closeTimes().closeAt(course::timeThatCloses);
        for (Edition edition : Edition.values()) {
            followRules(edition);
        }
    }

    /** Tells the inner shard, in measured time. Where the watermark follows the data, that is known only when it next moves. */
    void followRules(Edition edition) {
        long time = rules.time(edition);
        if (time == Long.MIN_VALUE) {
            return;
        }
        if (rule.followsData() || time == RuleChange.NOT_YET) {
            awaited.add(edition);
            inner.changeRulesAt(edition, RuleChange.NOT_YET);
        } else {
            awaited.remove(edition);
            inner.changeRulesAt(edition, rule.behind(time));
        }
    }

    void useTable(FollowedTable table) {
        inner.useTable(table);
    }

    List<Long> holdingBack() {
        return inner.holdingBack();
    }

    void add(RegisteredQuery query, QueryPlan plan) {
        QueryPlan.Windowed windows = (QueryPlan.Windowed) plan.source();
        Cohort cohort = panes.cohortFor(query, plan.source());
        MeasuredQuery measured = new MeasuredQuery(query.id(), query.startsAt(), windows.sizeMs(), cohort);
        measured.twinStepMs = Twin.stepMs(plan, rule);
        measured.takesOver = query.takesOver();
        measured.tellsFrom = query.takesOver() ? Long.MAX_VALUE : 0;
        if (query.takesOver() && windows.sizeMs() > windows.slideMs()) {
            measured.lacksFrom = query.completeFrom();
        }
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
                plan,
                query.startsAt());
    }

    /**
     * The query gives the windows that the watermark has passed by then. It keeps all its state until then, even if the watermark
     * gets there sooner, since a fork may go on from any earlier checkpoint.
     */
    void end(long queryId, long endsAt) {
        MeasuredQuery query = queries.get(queryId);
        if (query.endsAt == Long.MAX_VALUE) {
            query.endsAt = endsAt;
            ending.add(query);
        }
    }

    void takeOver(long queryId, long time) {
        queries.get(queryId).tellsFrom = time;
    }

    void order(Consumer<Shard> order) {
        order.accept(inner);
    }

    /** It is carried out after the move of the tick with this time, and before any later one. */
    void orderAt(long time, Consumer<Shard> order) {
        orders.computeIfAbsent(time, unused -> new ArrayList<>()).add(order);
    }

    boolean followsData() {
        return rule.followsData();
    }

    void moveWatermark(long time, long to) {
        course.moves.put(time, to);
    }

    void markLoss(Gap accepted) {
        startInner(accepted.from());
        marks.markLoss(accepted, watermark);
    }

    /** It passes over the ids that are not its own. */
    void shed(LongSet queryIds) {
        inner.shed(queryIds);
        placed = placed.without(queryIds);
        Set<Cohort> touched = new LinkedHashSet<>();
        for (long queryId : queryIds.toLongArray()) {
            MeasuredQuery query = queries.get(queryId);
            if (query != null) {
                query.shed = true;
                stops.remove(queryId);
                foldFaults.remove(queryId);
                giveNothingAfter(query, 0);
                touched.add(query.cohort);
            }
        }
        touched.stream().filter(cohort -> cohort.readerOf(1) == null).forEach(panes::drop);
    }

    void addCosts(List<FoldCost> costs, long leastWork, long leastStateBytes) {
        panes.addCosts(inner, queries, costs, leastWork, leastStateBytes);
    }

    boolean isInHand(long queryId) {
        return queries.get(queryId).cohort.kin.stream()
                .anyMatch(cohort -> cohort.queries.stream().anyMatch(query -> inner.isInHand(query.id)));
    }

    void restartCosts() {
        inner.restartCosts();
        panes.cohorts().forEach(kin -> kin.forEach(cohort -> cohort.work = 0));
    }

    void countOutput(Long2LongOpenHashMap byQuery) {
        inner.countOutput(byQuery);
        placed.countBytes(byQuery);
    }

    void sampleKeys(long queryId, KeyBounds into) {
        for (Cohort cohort : queries.get(queryId).cohort.kin) {
            cohort.panesByEnd.values().forEach(into::add);
            cohort.queries.stream()
                    .filter(query -> query.lastEnd > 0)
                    .findFirst()
                    .ifPresent(query -> inner.sampleKeys(query.id, into));
        }
    }

    /** As {@link Shard#readersWith}, for one of its own. */
    List<FoldReader> readersWith(long queryId) {
        MeasuredQuery newest = queries.get(queryId);
        return newest.cohort.kin.stream()
                .filter(cohort -> cohort.startsAt <= newest.startsAt)
                .flatMap(cohort -> cohort.queries.stream())
                .filter(query -> !query.shed && query.startsAt <= newest.startsAt)
                .map(query ->
                        new FoldReader(query.id, query.tellsFrom, query.endsAt, query.lacksFrom, query.twinStepMs))
                .toList();
    }

    boolean hasWindows() {
        return placed.windowCount() > 0;
    }

    ResultBlock takeWindows() {
        ResultBlock own = placed.build();
        placed = new BlockBuilder();
        return own;
    }

    boolean isEmpty() {
        return queries.isEmpty();
    }

    /** Whether all its queries do. */
    boolean endsBefore(long time) {
        return ending.size() == queries.size() && ending.stream().allMatch(query -> query.endsAt < time);
    }

    /** It may wait for {@link #mergeTaken}. With {@code mayPutOff} it may wait for a later epoch, unless this one's windows need it. */
    void take(long epochEnd, PartialEntry entry, boolean mayPutOff) {
        if (epochEnd != mergedEpochEnd) {
            mergePutOff();
        }
        mergedEpochEnd = epochEnd;
        if (!mayPutOff || !putOff.tryToAdd(entry, rule.behind(epochEnd))) {
            addToRun(entry);
        }
    }

    private void addToRun(PartialEntry entry) {
        run.add(entry);
        if (run.size() == RUN) {
            mergeTaken();
        }
    }

    /** Comes before the watermark goes past where their epoch left it, and before any query is freed. */
    private void mergePutOff() {
        if (!putOff.isEmpty()) {
            checksRoom = false;
            putOff.drain(this::addToRun);
            mergeTaken();
            checksRoom = true;
        }
    }

    /** Reaching a cohort's pane takes several dependent cache misses. A run of entries takes each together. */
    void mergeTaken() {
        MeasuredQuery[] named = new MeasuredQuery[run.size()];
        Arrays.setAll(named, at -> queries.get(run.get(at).queryId()));
        long read = 0;
        for (int step = 0; step < Cohort.WARMING_STEPS; step++) {
            for (MeasuredQuery query : named) {
                read += step == 0 ? query.lastEnd : query.cohort.warm(step);
            }
        }
        warmed = read;
        for (int at = 0; at < named.length; at++) {
            merge(run.get(at), named[at]);
        }
        run = new ArrayList<>();
    }

    private void merge(PartialEntry entry, MeasuredQuery newest) {
        Bytes body = BodySlices.cut(entry.body(), keys, 1);
        for (Cohort cohort : newest.cohort.kin) {
            if (cohort.startsAt <= newest.startsAt) {
                merge(keys.isFirst() ? entry.faults() : 0, body, cohort, newest.startsAt);
                if (checksRoom) {
                    room.check();
                }
            }
        }
    }

    /** Closes the windows that are due by this time, and gives the ids of the queries that end by then. */
    void advanceTo(long time, LongConsumer ended) {
        if (time > mergedEpochEnd || (!ending.isEmpty() && ending.element().endsAt <= time)) {
            mergePutOff();
        }
        List<MeasuredQuery> due = new ArrayList<>(0);
        while (!ending.isEmpty() && ending.element().endsAt <= time) {
            MeasuredQuery query = ending.remove();
            giveNothingAfter(query, course.at(query.endsAt, watermark));
            due.add(query);
        }
        if (!crowded.isEmpty() && mergedEpochEnd <= time) {
            closeThrough(mergedEpochEnd, NO_BOUND);
            stopCrowded();
        }
        closeThrough(time, NO_BOUND);
        for (MeasuredQuery query : due) {
            free(query);
            ended.accept(query.id);
        }
    }

    /** See {@link WindowShard#closeBelow}. */
    boolean closeBelow(long time, long bound) {
        mergePutOff();
        for (MeasuredQuery query : ending) {
            if (query.endsAt <= time) {
                giveNothingAfter(query, course.at(query.endsAt, watermark));
            }
        }
        return closeThrough(time, bound);
    }

    /** Advancing to any time before this one would do nothing. */
    long nextDue() {
        long due = ending.isEmpty() ? Long.MAX_VALUE : ending.element().endsAt;
        if (!crowded.isEmpty()) {
            due = Math.min(due, mergedEpochEnd);
        }
        due = Math.min(due, putOff.isEmpty() ? marks.nextLossDue() : Math.min(marks.nextLossDue(), mergedEpochEnd + 1));
        if (rule.followsData()) {
            due = orders.isEmpty() ? due : Math.min(due, orders.firstKey());
            return course.moves.isEmpty() ? due : Math.min(due, course.moves.firstKey());
        }
        long end = Math.min(panes.firstEnd(), inner.nextWindowEnd());
        end = Math.min(end, marks.nextMissedEnd());
        return end == Long.MAX_VALUE ? due : Math.min(due, course.timeThatCloses(end));
    }

    @Nullable
    RaisedNow raised(long queryId) {
        RaisedNow raised = stops.containsKey(queryId) ? null : inner.raised(queryId);
        return raised == null ? null : raised.atWatermark(watermark);
    }

    @Nullable
    RaisedNow latest(long queryId, Lookup lookup) {
        RaisedNow found = stops.containsKey(queryId) ? null : inner.latest(queryId, lookup);
        return found == null ? null : found.atWatermark(watermark);
    }

    Collection<QueryStop> stops() {
        return stops.values();
    }

    void addFaultsTo(Map<Long, Long> faults) {
        faults.putAll(inner.arithmeticFaults());
        foldFaults.forEach((queryId, count) -> faults.merge(queryId, count, Long::sum));
    }

    Saved save() {
        mergePutOff();
        stops.keySet().removeIf(queryId -> !queries.containsKey(queryId.longValue()));
        List<Faults> faults = new ArrayList<>();
        foldFaults.forEach((queryId, count) -> faults.add(new Faults(queryId, count)));
        ByteWriter innerState = new ByteWriter();
        inner.checkpoint(innerState);
        return new Saved(streamId, watermark, List.copyOf(stops.values()), faults, panes.save(), innerState.view());
    }

    void restore(Saved saved) {
        watermark = saved.watermark;
        for (QueryStop stop : saved.stops) {
            Optional.ofNullable(queries.get(stop.queryId())).ifPresent(query -> stop(query, stop.at(), stop.message()));
        }
        saved.faults.stream()
                .filter(faults -> keys.isFirst() && has(faults.queryId))
                .forEach(faults -> foldFaults.put(faults.queryId, faults.count));
        for (WaitingPanes.Saved waiting : saved.panes) {
            Arrays.stream(waiting.queryIds())
                    .filter(this::has)
                    .mapToObj(queryId -> queries.get(queryId).cohort)
                    .distinct()
                    .forEach(cohort -> panes.restore(cohort, waiting, keys));
        }
        inner.restore(saved.inner);
    }

    private void merge(long faults, Bytes body, Cohort cohort, long newestStart) {
        if (faults > 0) {
            cohort.queries.stream()
                    .filter(query -> !query.shed && query.startsAt <= newestStart)
                    .forEach(query -> foldFaults.merge(query.id, faults, Long::sum));
        }
        if (body.length() > 0 && cohort.readerOf(1) != null) {
            panes.add(cohort, body, end -> waitingEnd(cohort, end));
            cohort.work += body.length() / WindowShard.MERGED_BYTES_PER_UNIT;
            if (isCrowded(cohort)) {
                crowded.add(cohort);
            }
        }
    }

    /**
     * In a zone or a month, the fold's panes are shorter than the query's own. Rows that have missed theirs wait for the query's, which is
     * also past only if it ends at a window's start.
     */
    private long waitingEnd(Cohort cohort, long paneEnd) {
        if (paneEnd > watermark
                && !(cohort.startsBetweenEnds
                        && rules.appliesToRecord(Level7.ZONED_WINDOWS_CLOSE_BY_THEIR_ENDS, cohort.startsAt))) {
            return paneEnd;
        }
        WindowGrid grid = inner.gridOf(Objects.requireNonNull(cohort.readerOf(1)).id);
        return Math.min(grid.firstEndAfter(paneEnd - 1), grid.firstStartAfter(paneEnd - 1));
    }

    /** Comes before a mark. A checkpoint keeps only the gaps that began before the inner shard's time, which it lacks until its first advance. */
    private void startInner(long time) {
        release(watermark, time, NO_BOUND);
    }

    /** This and the next two stop short of the bound, and then give false. Another call goes on from there. */
    private boolean closeThrough(long time, long bound) {
        while (marks.firstTime() < time) {
            if (!moveTo(marks.firstTime(), bound) || !release(watermark, marks.firstTime(), bound)) {
                return false;
            }
            marks.makeFirst(watermark);
        }
        return moveTo(time, bound);
    }

    private boolean moveTo(long time, long bound) {
        if (!rule.followsData() && !release(course.at(time, watermark), time, bound)) {
            return false;
        }
        while (!course.moves.isEmpty() && course.moves.firstKey() <= time) {
            Map.Entry<Long, Long> move = course.moves.firstEntry();
            carryOutOrdersThrough(move.getKey() - 1);
            if (!release(move.getValue(), move.getKey(), bound)) {
                return false;
            }
            course.moves.pollFirstEntry();
        }
        carryOutOrdersThrough(time);
        return true;
    }

    private void carryOutOrdersThrough(long time) {
        while (!orders.isEmpty() && orders.firstKey() <= time) {
            orders.pollFirstEntry().getValue().forEach(this::order);
        }
    }

    /** Takes the inner shard to a new watermark, pane by pane, so that it meets its limits at the same ones everywhere. */
    private boolean release(long newWatermark, long time, long bound) {
        movedAt = time;
        for (Edition edition : awaited.isEmpty() ? List.<Edition>of() : List.copyOf(awaited)) {
            if (rules.appliesToClose(edition, time)) {
                awaited.remove(edition);
                inner.changeRulesAt(edition, watermark);
            }
        }
        if (rule.followsData()) {
            inner.closeTimes().closeTogether(newWatermark, time);
            course.beginMove(newWatermark, time);
        }
        marks.tellOfMissed(watermark, newWatermark);
        while (panes.firstEnd() <= Math.min(newWatermark, bound)) {
            long end = panes.firstEnd();
            if (end > inner.closedThrough()) {
                inner.merge(end, panes.takeFirst());
            } else {
                inner.mergeBehind(end, panes.takeFirst());
            }
            advanceInner(Math.max(end, inner.closedThrough()), time);
        }
        if (Math.max(watermark, newWatermark) > bound) {
            return false;
        }
        watermark = Math.max(watermark, newWatermark);
        advanceInner(watermark, time);
        return true;
    }

    private void advanceInner(long innerTime, long time) {
        inner.advanceTo(innerTime);
        placeWindows(time);
        for (QueryStop stop : inner.stops()) {
            long at = rule.followsData() ? time + 1 : course.timeThatCloses(stop.at() - 1) + 1;
            Optional.ofNullable(queries.get(stop.queryId())).ifPresent(query -> stop(query, at, stop.message()));
        }
    }

    /** Windows that follow the clock are left to shorter steps, unless they close together as a hold ends. */
    private void spillIfMany(long nextEnd) {
        if (room.wouldSpill(placed.bytes() + inner.windowBytes())
                && (rule.followsData() || course.timeThatCloses(nextEnd) == course.timeThatCloses(lastClosedEnd))) {
            placeWindows(movedAt);
            if (room.spill(placed.build(), placed.bytes())) {
                placed = new BlockBuilder();
            }
        }
        lastClosedEnd = nextEnd;
    }

    private void placeWindows(long time) {
        ResultBlock block = inner.takeWindows();
        for (int window = 0; window < block.windowCount(); window++) {
            MeasuredQuery query = queries.get(block.queryIds()[window]);
            WindowNote note = block.describe(window, query.sizeMs);
            long place = rule.followsData() ? time : course.timeThatCloses(block.windowEnds()[window]);
            if (note.end() > query.lastEnd) {
                continue;
            }
            if (query.countRows(place, block.rowCounts()[window])
                    > limits.at(place, rules).groups()) {
                stop(query, place + 1, limits.tooManyRowsAtOnce());
            } else {
                placed.add(query.id, place, note, block.rowCounts()[window], block.rowsOf(window));
            }
        }
    }

    private boolean isCrowded(Cohort cohort) {
        return cohort.waitingGroups > limits.at(mergedEpochEnd, rules).groupSlides();
    }

    private void stopCrowded() {
        // The rules may have changed since the merge.
        crowded.removeIf(cohort -> !isCrowded(cohort));
        for (Cohort cohort : crowded) {
            cohort.queries.forEach(query -> stop(query, mergedEpochEnd + 1, limits.tooManyWaiting()));
            panes.drop(cohort);
        }
        crowded.clear();
    }

    private void stop(MeasuredQuery query, long at, String message) {
        if (!query.shed) {
            stops.putIfAbsent(query.id, new QueryStop(query.id, at, message));
        }
        giveNothingAfter(query, 0);
    }

    private void giveNothingAfter(MeasuredQuery query, long lastEnd) {
        query.lastEnd = Math.min(query.lastEnd, lastEnd);
        inner.end(query.id, lastEnd);
    }

    private boolean has(long queryId) {
        return queries.containsKey(queryId) && !queries.get(queryId).shed;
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
