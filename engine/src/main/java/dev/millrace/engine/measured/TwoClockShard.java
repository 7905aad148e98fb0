package dev.millrace.engine.measured;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.Outgrowth;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.RowPlace;
import dev.millrace.engine.Twin;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.group.Sections;
import dev.millrace.engine.sharing.LateEntry;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.time.Delays;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Landed;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.window.FoldReader;
import dev.millrace.engine.window.Room;
import dev.millrace.engine.window.Shard;
import dev.millrace.engine.window.ShardScope;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.Invariants;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Appended;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.plan.AlarmAction;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.StoredPlan;
import dev.millrace.sql.plan.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A shard for queries on {@code accepted_at} and on measured time. With none of the second kind, it only passes calls on. */
public final class TwoClockShard implements WindowShard {
    private static final int PARTS_OF_AN_OUTGROWTH = 8;

    private record Saved(
            List<MeasuredStream.Saved> streams,
            @Appended List<Delays.Saved> delays,
            @Appended List<LossMarks.LastLoss> losses,
            @Appended List<Twins.Window> twins) {}

    /** Something to do to an alarm, between the results that close by this edge and the rest. */
    private record Order(long queryId, long edge, Consumer<Shard> action) {}

    /** A run of queries on one stream with no time between them, by the start of its first. */
    private record Run(int streamId, long startsAt) {}

    private final Lane lane;
    private final Room room = new Room(this::makeRoom);
    private final ShardScope scope;
    private final Shard onArrival;
    private final RuleChange rules = new RuleChange();
    private final NavigableMap<Run, MeasuredStream> streams =
            new TreeMap<>(Comparator.comparingInt(Run::streamId).thenComparingLong(Run::startsAt));
    private final Long2ObjectMap<MeasuredStream> streamsByQuery = new Long2ObjectOpenHashMap<>(0);
    private final Map<Integer, Holds> holdsByStream = new TreeMap<>();

    /** Those of the streams that have lost their last query since the last checkpoint. */
    private final List<QueryStop> endedStops = new ArrayList<>();

    private final List<Outgrowth> outgrown = new ArrayList<>();

    /** The runs for which the partial in hand has had entries. */
    private final Set<MeasuredStream> fed = new LinkedHashSet<>();

    private final Queue<Order> orders = new ArrayDeque<>();
    private final Twins twins;
    private long measuredThrough = Long.MIN_VALUE;
    private long mergedEpochEnd;

    /** The last checkpoint's size over the state's, so that the next need not be grown and copied. */
    private double savedShare = 0.75;

    public TwoClockShard(Lane lane, KeyRange keys, WindowLimits limits) {
        this.lane = lane;
        twins = new Twins(lane, this::readersWith, rules);
        scope = new ShardScope(keys, limits, room);
        onArrival = new Shard(lane, scope);
        onArrival.passOtherEntriesTo(this::takeOther);
    }

    @Override
    public void changeRulesAt(Edition edition, long time) {
        rules.setTime(edition, time);
        onArrival.changeRulesAt(edition, time);
        streams.values().forEach(stream -> stream.followRules(edition));
    }

    @Override
    public List<Long> holdingBack() {
        List<Long> alarmIds = new ArrayList<>(onArrival.holdingBack());
        streams.values().forEach(stream -> alarmIds.addAll(stream.holdingBack()));
        return alarmIds;
    }

    @Override
    public void add(RegisteredQuery query) {
        QueryPlan plan = query.wholePlan();
        Watermark rule = Timing.of(plan).watermark();
        if (rule == null) {
            onArrival.add(query, plan, query.startsAt());
            return;
        }
        MeasuredStream stream = lastRunOf(query.streamId());
        // A replica that is not behind has forgotten such a run, with its marks and its watermark.
        if (stream == null
                || (stream.endsBefore(query.startsAt())
                        && rules.appliesToRecord(Level8.AN_ENDED_RUN_IS_NOT_RESUMED, query.startsAt()))) {
            stream = new MeasuredStream(query.streamId(), rule, rules, holdsOf(query.streamId()), scope);
            streams.put(new Run(query.streamId(), query.startsAt()), stream);
        }
        stream.add(query, plan);
        streamsByQuery.put(query.id(), stream);
    }

    @Override
    public void end(long queryId, long endsAt) {
        twins.end(queryId, endsAt);
        MeasuredStream stream = streamsByQuery.get(queryId);
        if (stream == null) {
            onArrival.end(queryId, endsAt);
        } else {
            stream.end(queryId, endsAt);
        }
    }

    @Override
    public void takeOver(long queryId, long time) {
        Optional.ofNullable(streamsByQuery.get(queryId)).ifPresent(stream -> stream.takeOver(queryId, time));
        twins.takeOver(queryId, time);
    }

    @Override
    public void changeRule(long queryId, long time, byte[] encodedPlan) {
        QueryPlan plan = StoredPlan.decode(encodedPlan).plan();
        boolean keepsHolds = rules.appliesToClose(Level7.REPLACED_ALARMS_KEEP_THEIR_COUNTDOWNS, time);
        order(queryId, time, shard -> shard.changeRule(queryId, (QueryPlan.Alarm) plan, keepsHolds));
    }

    @Override
    public void useWatermark(long queryId, Watermark watermark) {
        onArrival.useWatermark(queryId, watermark);
    }

    @Override
    public void handle(long queryId, long time, AlarmAction action) {
        order(queryId, time, shard -> shard.handle(queryId, action, time));
    }

    /** A watermark on the data closes windows inside an epoch, so there an order must come at its own tick. */
    private void order(long queryId, long time, Consumer<Shard> action) {
        MeasuredStream stream = streamsByQuery.get(queryId);
        if (stream != null
                && stream.followsData()
                && rules.appliesToClose(Level3.ORDERS_COME_AT_THEIR_OWN_TICKS, time)) {
            stream.orderAt(time, action);
        } else {
            orders.add(new Order(queryId, lane.epochStart(time), action));
        }
    }

    @Override
    public void shed(long queryId) {
        shed(LongSet.of(queryId));
    }

    @Override
    public void gap(Gap gap) {
        onArrival.gap(gap);
    }

    @Override
    public void markWindows(Gap span) {
        onArrival.markWindows(span);
    }

    @Override
    public void markDelay(int streamId, Gap span) {
        onArrival.markDelay(streamId, span);
    }

    @Override
    public void noteLanded(int streamId, Landed delays) {
        onArrival.noteLanded(streamId, delays);
    }

    @Override
    public void markMissed(long queryId, List<Gap> stamps) {
        streamsByQuery.get(queryId).marks.markMissed(queryId, stamps);
    }

    @Override
    public void doubtStart(long queryId, long before) {
        streamsByQuery.get(queryId).order(shard -> shard.doubtStart(queryId, before));
    }

    @Override
    public void readPartialRows(long queryId, Leans rows) {
        streamsByQuery.get(queryId).order(shard -> shard.readPartialRows(queryId, rows));
    }

    @Override
    public void skipPartialWindows(long queryId, long through) {
        MeasuredStream stream = streamsByQuery.get(queryId);
        if (stream == null) {
            onArrival.skipPartialWindows(queryId, through);
        } else {
            stream.order(shard -> shard.skipPartialWindows(queryId, through));
        }
    }

    @Override
    public void markLoss(int streamId, Gap accepted) {
        carryOutOrdersThrough(lane.epochStart(accepted.from()));
        onArrival.markLoss(streamId, accepted);
        advanceMeasured(lane.epochStart(accepted.from()));
        runsOf(streamId).forEach(stream -> stream.markLoss(accepted));
    }

    @Override
    public void moveWatermark(int streamId, long time, long watermark) {
        if (!lane.hasWindows()) {
            onArrival.moveWatermark(streamId, time, watermark);
        }
        runsOf(streamId).forEach(stream -> stream.moveWatermark(time, watermark));
    }

    @Override
    public void hold(int streamId, Holds.Hold hold) {
        onArrival.hold(streamId, hold);
        holdsOf(streamId).forgetBefore(measuredThrough);
        holdsOf(streamId).add(hold);
    }

    @Override
    public void markTimers(int streamId, Holds.Hold spell) {
        onArrival.markTimers(streamId, spell);
    }

    @Override
    public void markOpenWindows(int streamId, long time, long startsBefore) {
        runsOf(streamId).forEach(stream -> stream.marks.markOpenWindows(time, startsBefore));
    }

    @Override
    public void markOpenWindowsLost(int streamId, long time, long startsBefore) {
        runsOf(streamId).forEach(stream -> stream.marks.markOpenWindowsLost(time, startsBefore));
    }

    @Override
    public void doubtOpenWindows(int streamId, long time, long startsBefore) {
        runsOf(streamId).forEach(stream -> stream.marks.doubtOpenWindows(time, startsBefore));
    }

    @Override
    public void doubtArrivals(int streamId, long time) {
        onArrival.markWeakly(streamId, new Gap(time, time + 1));
    }

    @Override
    public void useTable(FollowedTable table) {
        onArrival.useTable(table);
        streams.values().forEach(stream -> stream.useTable(table));
    }

    @Override
    public void keepStreams(IntPredicate streamIds) {
        onArrival.keepStreams(streamIds);
        holdsByStream.keySet().removeIf(streamId -> !streamIds.test(streamId));
    }

    @Override
    public void merge(long epochEnd, Bytes partial) {
        twins.closeThrough(lane.epochStart(epochEnd - 1));
        mergedEpochEnd = epochEnd;
        carryOutOrdersThrough(lane.epochStart(epochEnd - 1));
        if (!streams.isEmpty()) {
            advanceMeasured(lane.epochStart(epochEnd - 1));
        }
        onArrival.merge(epochEnd, partial);
        mergeTaken();
    }

    @Override
    public void mergeLeftOver(Bytes partial) {
        for (ByteReader in = new ByteReader(partial); in.remaining() > 0; ) {
            PartialEntry entry = PartialEntry.read(in);
            Invariants.check(!Twin.isTwin(entry.queryId()), "late rows are read in their own epoch");
            takeOther(entry);
        }
        mergeTaken();
    }

    private void mergeTaken() {
        fed.forEach(MeasuredStream::mergeTaken);
        fed.clear();
    }

    @Override
    public boolean closeBelow(long time, long bound) {
        while (!orders.isEmpty() && orders.element().edge < time) {
            long edge = orders.element().edge;
            if (!closeStreamsBelow(edge, bound)) {
                return false;
            }
            twins.closeThrough(edge);
            carryOutOrdersThrough(edge);
        }
        return closeStreamsBelow(time, bound);
    }

    @Override
    public void judgeBefore(long time, RowPlace place) {
        if (!lane.hasWindows()) {
            onArrival.judgeBefore(time, place);
        }
    }

    private boolean closeStreamsBelow(long time, long bound) {
        boolean isDone = true;
        for (MeasuredStream stream : streams.values()) {
            isDone &= time <= measuredThrough || stream.closeBelow(time, bound);
        }
        return isDone;
    }

    @Override
    public void prepare(long epochEnd) {
        if (orders.isEmpty()) {
            onArrival.prepare(epochEnd);
        }
    }

    @Override
    public ResultBlock advanceTo(long time) {
        twins.closeThrough(time);
        carryOutOrdersThrough(time);
        onArrival.advanceTo(time);
        advanceMeasured(time);
        room.clearOutput();
        List<ResultBlock> blocks = new ArrayList<>(List.of(onArrival.takeWindows()));
        for (MeasuredStream stream : streams.values()) {
            if (stream.hasWindows()) {
                blocks.add(stream.takeWindows());
            }
            if (stream.isEmpty()) {
                endedStops.addAll(stream.stops());
            }
        }
        streams.values().removeIf(MeasuredStream::isEmpty);
        return twins.takeWindowsWith(inOne(blocks));
    }

    /** The last come first. */
    private static ResultBlock inOne(List<ResultBlock> blocks) {
        blocks.removeIf(block -> block.windowCount() == 0);
        if (blocks.size() <= 1) {
            return blocks.isEmpty() ? ResultBlock.EMPTY : blocks.get(0);
        }
        BlockBuilder all = new BlockBuilder();
        for (int at = blocks.size() - 1; at >= 0; at--) {
            all.addAfter(blocks.get(at), Long.MIN_VALUE);
        }
        return all.build();
    }

    @Override
    public long nextWindowEnd() {
        long due = Math.min(twins.nextDue(), outgrown.isEmpty() ? onArrival.nextWindowEnd() : measuredThrough);
        for (MeasuredStream stream : streams.values()) {
            due = Math.min(due, stream.hasWindows() ? measuredThrough : stream.nextDue());
        }
        return orders.isEmpty() ? due : Math.min(due, orders.element().edge);
    }

    @Override
    public @Nullable RaisedNow raised(long queryId) {
        MeasuredStream stream = streamsByQuery.get(queryId);
        return stream == null ? onArrival.raised(queryId) : stream.raised(queryId);
    }

    @Override
    public @Nullable RaisedNow latest(long queryId, Lookup lookup) {
        MeasuredStream stream = streamsByQuery.get(queryId);
        return stream == null ? onArrival.latest(queryId, lookup) : stream.latest(queryId, lookup);
    }

    @Override
    public List<QueryStop> stops() {
        List<QueryStop> stops = new ArrayList<>(onArrival.stops());
        stops.addAll(endedStops);
        streams.values().forEach(stream -> stops.addAll(stream.stops()));
        return stops;
    }

    @Override
    public Map<Long, Long> arithmeticFaults() {
        Map<Long, Long> faults = new TreeMap<>(onArrival.arithmeticFaults());
        streams.values().forEach(stream -> stream.addFaultsTo(faults));
        return faults;
    }

    @Override
    public long retainedBytes() {
        return room.stateBytes();
    }

    @Override
    public List<FoldCost> costs(long leastWork, long leastStateBytes) {
        List<FoldCost> costs = new ArrayList<>(onArrival.costs(leastWork, leastStateBytes));
        streams.values().forEach(stream -> stream.addCosts(costs, leastWork, leastStateBytes));
        costs.removeIf(cost -> cost.work() < leastWork && cost.stateBytes() < leastStateBytes);
        return costs;
    }

    @Override
    public void restartCosts() {
        onArrival.restartCosts();
        streams.values().forEach(MeasuredStream::restartCosts);
    }

    @Override
    public List<Bytes> splitKeys(long queryId, int parts) {
        MeasuredStream stream = streamsByQuery.get(queryId);
        KeyBounds bounds = new KeyBounds();
        if (stream == null) {
            onArrival.sampleKeys(queryId, bounds);
        } else {
            stream.sampleKeys(queryId, bounds);
        }
        return bounds.cut(parts);
    }

    @Override
    public void limitTo(long stateBytes, long outputBytes) {
        room.limitTo(stateBytes, outputBytes);
    }

    @Override
    public void spareSmallFolds(long foldBytes, long stateBytes) {
        room.spareSmallFolds(foldBytes, stateBytes);
    }

    @Override
    public void limitScratch(long bytes) {
        room.limitScratch(bytes);
    }

    @Override
    public boolean isInHand(long queryId) {
        MeasuredStream stream = streamsByQuery.get(queryId);
        return stream == null ? onArrival.isInHand(queryId) : stream.isInHand(queryId);
    }

    @Override
    public void spillTo(long bytes, Predicate<ResultBlock> sink) {
        room.spillTo(bytes, sink);
    }

    @Override
    public void limitWork(long units, LongPredicate cancelled) {
        room.work().limitTo(units, cancelled);
    }

    @Override
    public void pauseWith(LongConsumer action) {
        room.pauseWith(action);
    }

    @Override
    public void countReadingsAsOutput(boolean counted, int seconds) {
        room.countReadings(counted, seconds);
    }

    @Override
    public List<Outgrowth> takeOutgrown() {
        List<Outgrowth> taken = List.copyOf(outgrown);
        outgrown.clear();
        return taken;
    }

    /** The measured streams' state behind its length, then the rest. */
    @Override
    public Bytes checkpoint() {
        endedStops.clear();
        // A stream's later runs have yet to begin.
        Map<Integer, MeasuredStream> begun = new TreeMap<>();
        streams.forEach((run, stream) -> begun.putIfAbsent(run.streamId, stream));
        Saved saved = new Saved(
                begun.values().stream().map(MeasuredStream::save).toList(),
                onArrival.delays(),
                begun.values().stream().map(stream -> stream.marks.lastLoss()).toList(),
                twins.save());
        long expectedBytes = (long) (savedShare * retainedBytes());
        ByteWriter out = new ByteWriter((int) Math.min(expectedBytes + expectedBytes / 8, Integer.MAX_VALUE / 2));
        Sections.write(out, section -> Codec.of(Saved.class).write(saved, section));
        onArrival.checkpoint(out);
        savedShare = Math.min(1, out.size() / (1.0 + retainedBytes()));
        return out.view();
    }

    @Override
    public void restore(Bytes checkpoint) {
        ByteReader in = new ByteReader(checkpoint);
        Saved all = Codec.of(Saved.class).decode(in.getBytes());
        all.delays.forEach(delay -> onArrival.markDelay(delay.streamId(), delay.span()));
        for (MeasuredStream.Saved saved : all.streams) {
            Optional.ofNullable(lastRunOf(saved.streamId())).ifPresent(stream -> stream.restore(saved));
        }
        for (LossMarks.LastLoss loss : all.losses) {
            Optional.ofNullable(lastRunOf(loss.streamId())).ifPresent(stream -> stream.marks.note(loss));
        }
        if (scope.keys().isFirst()) {
            twins.restore(all.twins);
        }
        onArrival.restore(in.getRaw(in.remaining()));
    }

    private void takeOther(PartialEntry entry) {
        MeasuredStream stream = streamsByQuery.get(entry.queryId());
        if (stream != null) {
            stream.take(mergedEpochEnd, entry, lane.isShifted() && lane.closesAt(mergedEpochEnd));
            fed.add(stream);
        } else if (Twin.isTwin(entry.queryId()) && scope.keys().isFirst()) {
            twins.merge(mergedEpochEnd, LateEntry.of(entry));
        }
    }

    private void carryOutOrdersThrough(long time) {
        while (!orders.isEmpty() && orders.element().edge <= time) {
            Order order = orders.remove();
            // It may be heard of after its epoch's first partials, which must stay unsettled.
            if (order.edge > onArrival.closedThrough()) {
                onArrival.advanceTo(order.edge);
            }
            advanceMeasured(order.edge);
            MeasuredStream stream = streamsByQuery.get(order.queryId);
            if (stream == null) {
                order.action.accept(onArrival);
            } else {
                stream.order(order.action);
            }
        }
    }

    private List<FoldReader> readersWith(long queryId) {
        MeasuredStream stream = streamsByQuery.get(queryId);
        return stream == null ? onArrival.readersWith(queryId) : stream.readersWith(queryId);
    }

    private Collection<MeasuredStream> runsOf(int streamId) {
        return streams.subMap(new Run(streamId, Long.MIN_VALUE), new Run(streamId, Long.MAX_VALUE))
                .values();
    }

    private @Nullable MeasuredStream lastRunOf(int streamId) {
        return runsOf(streamId).stream().reduce((earlier, later) -> later).orElse(null);
    }

    private Holds holdsOf(int streamId) {
        return holdsByStream.computeIfAbsent(streamId, id -> new Holds());
    }

    private void advanceMeasured(long time) {
        if (time > measuredThrough) {
            measuredThrough = time;
            streams.values().forEach(stream -> stream.advanceTo(time, streamsByQuery::remove));
        }
    }

    private void shed(LongSet queryIds) {
        onArrival.shed(queryIds);
        twins.shed(queryIds);
        streams.values().forEach(stream -> stream.shed(queryIds));
    }

    private void makeRoom() {
        for (Outgrowth query : room.work().takeBrokenOff()) {
            outgrown.add(query);
            shed(query.cost().queryIds()[0]);
        }
        if (room.isOverfull()) {
            shedCostliest();
        }
    }

    private void shedCostliest() {
        Long2LongOpenHashMap output = new Long2LongOpenHashMap();
        onArrival.countOutput(output);
        streams.values().forEach(stream -> stream.countOutput(output));
        LongSet given = new LongOpenHashSet();
        for (FoldCost cost : room.chooseToShed(costs(), output)) {
            outgrown.add(new Outgrowth(cost, splitKeys(cost.queryIds()[0], PARTS_OF_AN_OUTGROWTH), 0));
            Arrays.stream(cost.queryIds()).forEach(given::add);
        }
        shed(given);
    }
}
