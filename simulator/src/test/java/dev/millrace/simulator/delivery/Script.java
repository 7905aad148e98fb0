package dev.millrace.simulator.delivery;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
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
        long id = queries.size();
        QueryInfo query = new QueryInfo(
                Name.unquoted(name),
                new RegisteredQuery(id, 0, shard.lane(), shard.partition(), nextTime, new byte[0]),
                List.of("value"),
                1,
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

    static Bytes rows(long queryId, long windowEnd) {
        return new ByteWriter(32)
                .putByte(ResultValues.INTEGER)
                .putSigned(queryId)
                .putByte(ResultValues.DOUBLE)
                .putDouble((double) windowEnd)
                .putByte(ResultValues.INTEGER)
                .putSigned(windowEnd)
                .view();
    }

    ResultBlock results(ShardId shard, long from, long to) {
        List<long[]> windows = new ArrayList<>();
        for (long id : idsByShard.getOrDefault(shard, List.of())) {
            for (long end : windowEnds(queries.get(id), from, to)) {
                windows.add(new long[] {id, end});
            }
        }
        ByteWriter rows = new ByteWriter();
        int[] rowsEnds = windows.stream()
                .mapToInt(window -> rows.putRaw(rows(window[0], window[1])).size())
                .toArray();
        return new ResultBlock(
                windows.stream().mapToLong(window -> window[0]).toArray(),
                windows.stream().mapToLong(window -> window[1]).toArray(),
                windows.stream().mapToInt(window -> 1).toArray(),
                rowsEnds,
                rows.view());
    }
}
