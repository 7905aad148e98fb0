package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.Reach;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Sees to it that no stop is dated before a result that a replica has given. Results wait here until the log has their place, since a
 * replica may die at any moment, and then cannot say how far it had come. As a rule it has that already, in the node's {@link OwnLease}.
 */
final class ResultGate {
    private static final int MOST_WAITING = 256;

    private record Waiting(long needsReach, long bytes, Runnable then) {}

    private final ShardId shard;
    private final ShardContext context;
    private final ShardMap map;
    private final MemoryAccount.Share.Holding memory;
    private final Deque<Waiting> waiting = new ArrayDeque<>();

    ResultGate(ShardId shard, ShardContext context) {
        this.shard = shard;
        this.context = context;
        map = context.view().shardMap();
        memory = context.share(MemoryUse.RESULTS).newHolding();
    }

    /** Runs the action once the results through this time may be given. The shard held so many bytes as it made them. */
    void pass(long through, ResultBlock results, long stateBytes, Runnable give) {
        boolean hasWindows = results.windowCount() > 0;
        pass(through, hasWindows, hasWindows ? BlockBuilder.bytesOf(results) : 0, stateBytes, give);
    }

    /** The same for windows that are on disk. They count as a whole piece, so that no more are made meanwhile. */
    void passSpilled(long through, Runnable give) {
        pass(through, true, context.environment().memory().pieceBytes(), Long.MAX_VALUE, give);
    }

    private void pass(long through, boolean hasWindows, long bytes, long stateBytes, Runnable give) {
        long edge = shard.lane().epochStart(through);
        // The other slices' windows go out on a slice's word that it has none.
        boolean isNews = edge > map.fitsThrough(shard)
                && (hasWindows || !map.keysOf(shard).isAll())
                && !context.lease().tryToGive(shard, edge, stateBytes, bytes);
        if (isNews) {
            context.reaches().raise(new Reach(shard, edge));
        }
        enqueue(new Waiting(isNews ? edge : 0, bytes, give));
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
        if (waiting.isEmpty() && last.needsReach() == 0) {
            last.then().run();
            return;
        }
        waiting.add(last);
        memory.resize(memory.bytes() + last.bytes());
        review();
    }
}
