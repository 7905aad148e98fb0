package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Reach;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Sees to it that no stop is dated before a result that a replica has given. A fork's results wait here until the log has their place. A
 * founding shard's never wait, so it tells the log how far it had come whenever queries are split off.
 */
final class ResultGate {
    private static final int MOST_WAITING = 256;

    private record Waiting(long needsReach, long bytes, Runnable then) {}

    private final ShardId shard;
    private final ShardContext context;
    private final ShardMap map;
    private final MemoryAccount.Share.Holding memory;
    private final Deque<Waiting> waiting = new ArrayDeque<>();

    /** A founding shard's: by query, the edge through which it had come when it last gave a window. Those behind the floor are forgotten. */
    private final Long2LongMap givenThrough = new Long2LongOpenHashMap();

    private long forgottenThrough;
    private long splitsKnownThrough;

    ResultGate(ShardId shard, ShardContext context) {
        this.shard = shard;
        this.context = context;
        map = context.view().shardMap();
        memory = context.share(MemoryUse.RESULTS).newHolding();
        splitsKnownThrough = map.changedAt();
    }

    /** Runs the action once the results through this time may be given. */
    void pass(long through, ResultBlock results, Runnable give) {
        long edge = shard.lane().epochStart(through);
        if (!shard.isForked()) {
            review();
            noteGiven(results, edge);
            give.run();
            return;
        }
        // The other slices' windows go out on a slice's word that it has none.
        boolean isNews = edge > map.fitsThrough(shard)
                && (results.windowCount() > 0 || !map.keysOf(shard).isAll());
        if (isNews) {
            context.reaches().raise(new Reach(shard, edge));
        }
        enqueue(new Waiting(isNews ? edge : 0, results.windowCount() > 0 ? BlockBuilder.bytesOf(results) : 0, give));
    }

    /** Runs the action once the results so far have been given. It keeps so many bytes until then. */
    void afterResults(long bytes, Runnable then) {
        enqueue(new Waiting(0, bytes, then));
    }

    boolean hasRoom() {
        return waiting.size() < MOST_WAITING
                && memory.bytes() < context.environment().memory().pieceBytes();
    }

    /** Call it whenever the view has moved. */
    void review() {
        if (!shard.isForked() && map.changedAt() > splitsKnownThrough) {
            tellOfSplits(map.childrenOf(shard));
        }
        while (!waiting.isEmpty() && waiting.element().needsReach() <= map.fitsThrough(shard)) {
            Waiting next = waiting.remove();
            memory.resize(memory.bytes() - next.bytes());
            next.then().run();
        }
    }

    /** Drops what waits. */
    void clear() {
        waiting.clear();
        memory.resize(0);
    }

    private void enqueue(Waiting last) {
        waiting.add(last);
        memory.resize(memory.bytes() + last.bytes());
        review();
    }

    private void noteGiven(ResultBlock results, long edge) {
        long floor = map.floorOf(shard);
        if (floor > forgottenThrough) {
            forgottenThrough = floor;
            givenThrough.values().removeIf((long through) -> through <= floor);
        }
        for (int window = 0; window < results.windowCount(); window++) {
            givenThrough.mergeLong(results.queryIds()[window], edge, Math::max);
        }
    }

    private void tellOfSplits(List<Fork> children) {
        for (Fork child : children) {
            long through = child.splitAt() > splitsKnownThrough
                    ? Arrays.stream(child.queryIds())
                            .map(givenThrough::get)
                            .max()
                            .orElse(0)
                    : 0;
            if (through > child.edge()) {
                context.reaches().raise(new Reach(child.shard(), through));
            }
        }
        splitsKnownThrough = map.changedAt();
    }
}
