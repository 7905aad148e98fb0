package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.engine.FoldCost;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a fork from restoring a checkpoint that its node has no room for. Meanwhile it reports the state as if it held it, so that the
 * placement controller makes room as it would for any other.
 */
final class RestoreGate {
    /** The other replicas' state may have shrunk by then. */
    private static final long LOOK_AGAIN_MS = 30_000;

    /** Longer than replicas with room take to save the last windows of a query that leaves. */
    private static final long LEAVING_WAITS_MS = 15_000;

    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final ShardId shard;
    private final ShardContext context;
    private final ShardMap map;
    private final MemoryAccount.Share room;
    private long wantedBytes;
    private long refusedAt = NOT_WAITING;
    private long leavingSince = NOT_WAITING;

    RestoreGate(ShardId shard, ShardContext context) {
        this.shard = shard;
        this.context = context;
        map = context.view().shardMap();
        room = context.share(MemoryUse.WINDOWS);
    }

    /**
     * @param isParents then only a part of it will be kept, whose size is not known
     * @param freedBytes what the run holds that it would replace
     */
    boolean admits(Checkpoint start, boolean isParents, long freedBytes) {
        wantedBytes =
                (isParents ? 0 : Math.max(start.retainedBytes(), start.state().length())) - freedBytes;
        boolean admitted = !shard.isForked() || start.state().length() == 0 || hasRoom();
        refusedAt = admitted ? NOT_WAITING : context.view().time();
        return admitted;
    }

    /** Whether it is worth fetching a checkpoint. Call it on every tick while one is wanted. */
    boolean mayTry() {
        return !isWaiting() || hasRoom() || context.view().time() - refusedAt >= LOOK_AGAIN_MS;
    }

    /** The replica wants no checkpoint any more. */
    void cancel() {
        refusedAt = NOT_WAITING;
    }

    /** For a replica that is not running. */
    NodeReport.Usage usage() {
        if (!isWaiting()) {
            return NodeReport.Usage.none(room.limitBytes());
        }
        long bytes = Math.max(0, wantedBytes);
        long[] queryIds = queries().stream().mapToLong(QueryInfo::id).toArray();
        List<FoldCost> folds = queryIds.length == 0 ? List.of() : List.of(new FoldCost(queryIds, bytes, 0, 0));
        return new NodeReport.Usage(0, bytes, room.limitBytes(), 0, folds, List.of());
    }

    @Nullable
    String problem() {
        return isWaiting()
                ? "replicas of heavy queries wait for room for their windows; give this node more memory, or add nodes"
                : null;
    }

    private boolean isWaiting() {
        return refusedAt != NOT_WAITING;
    }

    private boolean hasRoom() {
        long growingBytes = context.growingBytes().get();
        return room.usedBytes() + growingBytes + wantedBytes <= room.limitBytes()
                || (isLastResort() && growingBytes == 0 && !room.isFull() && heapCanBearIt());
    }

    /** Only a checkpoint from a much larger heap fails this. Restored, it would leave other threads no memory, which ends the node. */
    private boolean heapCanBearIt() {
        return wantedBytes <= room.mostBytes() && room.usedBytes() + wantedBytes <= room.mostBytes() * 3 / 2;
    }

    /** A query that was stopped or dropped still owes windows. If no replica has room to give them, it passes the share until it has. */
    private boolean isLastResort() {
        long now = context.view().time();
        if (leavingSince == NOT_WAITING
                && queries().stream().allMatch(query -> map.foldsUntil(shard, query) != Long.MAX_VALUE)) {
            leavingSince = now;
        }
        return leavingSince <= now - LEAVING_WAITS_MS;
    }

    private List<QueryInfo> queries() {
        return map.queriesOf(shard).stream()
                .filter(query -> map.foldsUntil(shard, query) > map.floorOf(shard))
                .toList();
    }
}
