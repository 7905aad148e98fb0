package dev.millrace.simulator.delivery;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Stands in for the sequencer and the engine: it makes ticks, and says what each query's results are. */
final class Script {
    static final long TICK_MS = 20;

    final ClusterView view = new ClusterView();
    final List<Tick> ticks = new ArrayList<>();

    private final Map<Long, QueryInfo> queries = new LinkedHashMap<>();
    private final Map<ShardId, List<Long>> idsByShard = new HashMap<>();
    private final Map<Long, Long> silentFrom = new HashMap<>();
    private final Map<Long, Integer> rowCounts = new HashMap<>();
    private final List<QueryStop> stops = new ArrayList<>();
    private final List<Change> pending = new ArrayList<>();
    private long nextTime;

    Script(long firstTime) {
        nextTime = firstTime;
    }

    void tick() {
        Tick tick = new Tick(ticks.size() + 1, nextTime, List.of(), List.copyOf(pending), List.of());
        pending.clear();
        nextTime += TICK_MS;
        view.apply(tick);
        ticks.add(tick);
    }

    void change(Change change) {
        pending.add(change);
    }

    QueryInfo create(String name, ShardId shard, long retentionMs) {
        return create(name, shard, retentionMs, new byte[1], 1);
    }

    /** Notices need a real plan, over stream 0. */
    QueryInfo create(String name, ShardId shard, long retentionMs, byte[] plan, long sizeMs) {
        long id = queries.size();
        QueryInfo query = new QueryInfo(
                Name.unquoted(name),
                new RegisteredQuery(id, 0, shard.lane(), shard.partition(), nextTime, plan),
                List.of("value"),
                sizeMs,
                retentionMs,
                QueryInfo.NOT_DROPPED);
        queries.put(id, query);
        idsByShard.computeIfAbsent(shard, any -> new ArrayList<>()).add(id);
        change(new Change.QueryCreated(query));
        return query;
    }

    void drop(QueryInfo query) {
        queries.put(query.id(), query.endingAt(nextTime));
        change(new Change.QueryDropped(query.id(), query.shard(), nextTime));
    }

    /** Call it before the query's first window. Its rows' keys are spread evenly over one byte. */
    void setRowCount(QueryInfo query, int count) {
        rowCounts.put(query.id(), count);
    }

    /** Splits the query off its shard, as of a time in the past, into a slice between each two bounds. Call it once a tick at most. */
    List<ShardId> split(QueryInfo query, ShardId parent, long edge, List<Integer> replicas, int... bounds) {
        List<ShardId> children = new ArrayList<>();
        KeyRange all = view.shardMap().keysOf(parent);
        for (int slice = 0; slice <= bounds.length; slice++) {
            ShardId child = new ShardId(parent.lane(), view.shardMap().nextPartition() + slice);
            KeyRange keys = new KeyRange(
                    slice == 0 ? all.from() : keyOf(bounds[slice - 1]),
                    slice == bounds.length ? all.until() : keyOf(bounds[slice]));
            idsByShard.put(child, List.of(query.id()));
            change(new Change.ShardSplit(new Fork(child, parent, 0, new long[] {query.id()}, keys, edge, nextTime)));
            change(new Change.ReplicasChanged(child.partition(), replicas));
            children.add(child);
        }
        return children;
    }

    /** The query gives no more rows. */
    void silence(QueryInfo query) {
        silentFrom.put(query.id(), nextTime);
    }

    void stop(QueryInfo query) {
        silence(query);
        stops.add(new QueryStop(query.id(), nextTime, "too many rows"));
    }

    List<QueryInfo> lives(String name) {
        return queries.values().stream()
                .filter(query -> query.name().written().equals(name))
                .toList();
    }

    /** As the engine gives them: only while the query is live. */
    List<QueryStop> stops(ShardId shard, long time) {
        return stops.stream()
                .filter(stop -> queries.get(stop.queryId()).shard().equals(shard))
                .filter(stop ->
                        stop.at() <= time && time <= queries.get(stop.queryId()).endsAt())
                .toList();
    }

    /** The ends of the query's windows in {@code (from, to]}. About two in three have rows. */
    long[] windowEnds(QueryInfo query, long from, long to) {
        long slide = query.shard().lane() == Lane.LONG_PANES ? 200 : 5 * TICK_MS;
        long last = Math.min(Math.min(to, query.endsAt()), silentFrom.getOrDefault(query.id(), Long.MAX_VALUE) - 1);
        return LongStream.rangeClosed(Math.max(from, query.startsAt()) / slide + 1, last / slide)
                .filter(step -> (step + query.id()) % 3 != 0)
                .map(step -> step * slide)
                .toArray();
    }

    Bytes rows(long queryId, long windowEnd) {
        ByteWriter rows = new ByteWriter();
        writeRows(queryId, windowEnd, KeyRange.ALL, rows);
        return rows.view();
    }

    int rowCount(long queryId) {
        return rowCounts.getOrDefault(queryId, 1);
    }

    /** As a replica with this map gives them: it sheds a query as soon as it knows of the split. */
    ResultBlock results(ShardId shard, long from, long to, ShardMap map) {
        BlockBuilder block = new BlockBuilder();
        for (long id : idsByShard.getOrDefault(shard, List.of())) {
            Fork departure = map.departure(shard, id);
            for (long end :
                    windowEnds(queries.get(id), from, departure == null ? to : Math.min(to, departure.edge()))) {
                ByteWriter rows = new ByteWriter();
                int count = writeRows(id, end, map.keysOf(shard), rows);
                if (count > 0) {
                    block.add(id, end, count, rows.view());
                }
            }
        }
        return block.build();
    }

    private int writeRows(long queryId, long windowEnd, KeyRange keys, ByteWriter out) {
        int from = keys.from().length() == 0 ? 0 : keys.from().array()[0] & 0xFF;
        int until = keys.until().length() == 0 ? 256 : keys.until().array()[0] & 0xFF;
        int count = 0;
        for (int row = 0; row < rowCount(queryId); row++) {
            int key = 256 * row / rowCount(queryId);
            if (key >= from && key < until) {
                out.putByte(ResultValues.INTEGER)
                        .putSigned(queryId + row)
                        .putByte(ResultValues.DOUBLE)
                        .putDouble((double) windowEnd)
                        .putByte(ResultValues.INTEGER)
                        .putSigned(windowEnd);
                count++;
            }
        }
        return count;
    }

    private static Bytes keyOf(int key) {
        return Bytes.of(new byte[] {(byte) key});
    }
}
