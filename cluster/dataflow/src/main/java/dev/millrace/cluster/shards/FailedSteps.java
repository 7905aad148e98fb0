package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Outgrowth;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * What follows when a replica's step finds no memory, and its run is lost. At first it only rests and starts again, since the heap may
 * have room by then. While no replica saves a checkpoint beyond that step, the folds that may be to blame are split off. One that fails by itself is stopped.
 */
final class FailedSteps {
    private static final long FIRST_REST_MS = 250;
    private static final int MOST_DOUBLINGS = 6;
    private static final int FAILURES_FOR_A_STOP = 6;

    /** A founding shard that shedding has not helped needs a larger heap, and ingest waits for it. */
    private static final int FAILURES_THAT_END_THE_NODE = 12;

    /** The other replicas may have the disk for a step, and be in the middle of it for minutes. */
    private static final long DISK_PATIENCE_MS = 600_000;

    private static final long DISK_REST_MS = 5000;

    private final ShardId shard;
    private final ShardContext context;
    private final ShardMap map;
    private int failures;
    private long floor;
    private long failedAfter = Long.MIN_VALUE;
    private long shortOfDiskAfter = -1;
    private long shortOfDiskSinceMs;

    FailedSteps(ShardId shard, ShardContext context) {
        this.shard = shard;
        this.context = context;
        map = context.view().shardMap();
    }

    /** The run had begun the steps through this time. Returns for how long the replica should rest. */
    long add(List<Outgrowth> suspects, long advancedTo) {
        // Each new run saves a little further on, which buys it time before a stop. Its neighbours must not wait for
        // that.
        boolean isRepeat = map.floorOf(shard) <= failedAfter;
        failures = floor == map.floorOf(shard) ? failures + 1 : 1;
        floor = map.floorOf(shard);
        failedAfter = Math.max(advancedTo, floor);
        if (!shard.isForked() && failures >= FAILURES_THAT_END_THE_NODE) {
            throw new OutOfMemoryError("the heap has no room for the windows of shard " + shard);
        }
        boolean isAtLimit = failures >= FAILURES_FOR_A_STOP;
        if (isRepeat && !suspects.isEmpty()) {
            List<Submission.Load> loads = suspects.stream()
                    .map(fold -> new Submission.Load(
                            fold.cost().queryIds(), 1 + fold.cost().stateBytes()))
                    .toList();
            ask(requestFor(loads, suspects.get(0).keyBounds(), lastNeedOf(suspects.get(0)), isAtLimit));
        } else if (isRepeat && shard.isForked()) {
            ask(requestForAll(isAtLimit));
        }
        return FIRST_REST_MS << Math.min(MOST_DOUBLINGS, failures - 1);
    }

    /** The same for a step whose results this disk had no room for. It cannot wait for ever, since it holds the log's cut. */
    long addForDisk() {
        long nowMs = context.environment().clock().steadyMs();
        if (shortOfDiskAfter != map.fitsThrough(shard)) {
            shortOfDiskAfter = map.fitsThrough(shard);
            shortOfDiskSinceMs = nowMs;
            LoggerFactory.getLogger(FailedSteps.class)
                    .warn(
                            "The disk has no room for the results of a step of shard {}, which will be tried again",
                            shard);
        }
        if (nowMs - shortOfDiskSinceMs >= DISK_PATIENCE_MS) {
            ask(new Submission.OutOfDisk(requestForAll(true)));
        }
        return DISK_REST_MS;
    }

    /** A query that has ended since the step can be split off only as of a time when it had not. */
    private long lastNeedOf(Outgrowth fold) {
        return map.foldedAfter(shard, fold.cost().queryIds(), floor).stream()
                .mapToLong(query -> map.foldsUntil(shard, query) - 1)
                .reduce(failedAfter, Math::min);
    }

    private Submission.Outgrown requestForAll(boolean isAtLimit) {
        long[] queryIds = map.queriesOf(shard).stream().mapToLong(QueryInfo::id).toArray();
        return requestFor(List.of(new Submission.Load(queryIds, 1)), List.of(), map.fitsThrough(shard), isAtLimit);
    }

    private Submission.Outgrown requestFor(
            List<Submission.Load> loads, List<Bytes> keyBounds, long after, boolean isAtLimit) {
        // A step of any size may find no room, so this one may have been given.
        return new Submission.Outgrown(
                shard,
                shard.lane().epochEnd(isAtLimit ? map.leases().mayHaveGivenThrough(shard) : after),
                context.environment().memory().pieceBytes(),
                0,
                isAtLimit,
                loads,
                keyBounds);
    }

    private void ask(Submission request) {
        context.ticks().submit(request, outcome -> {});
    }
}
