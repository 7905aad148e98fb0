package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.ShardId;

/** When a shard takes a checkpoint. All its replicas choose the same times, unless one is asked for a fresh one. */
final class CheckpointSchedule {
    private static final long GAP_MS = 10_000;

    /** Where a lane's epochs allow, checkpoints keep away from whole seconds, when most windows close. */
    private static final long PHASE_MS = 600;

    /** Partitions save in turn. All at once, they made every tenth second the slowest. */
    private static final long STAGGER_MS = 1000;

    /** A large state is saved less often, so that saving it stays a small share of the work. */
    private static final long BYTES_PER_GAP = 32 << 20;

    private final long phaseMs;
    private long dueAt;
    private long lastTime;
    private long lastScheduledTime;
    private long gapMs = GAP_MS;

    CheckpointSchedule(int partition, long startTime) {
        lastTime = startTime;
        phaseMs = phaseOf(partition);
    }

    /** A shard of whole seconds can take one only as its windows go out. If that is in its usual turn, it is written when they have. */
    static long writeAt(ShardId shard, long time) {
        boolean isInTurn = Math.floorMod(time - phaseOf(shard.partition()), GAP_MS) < STAGGER_MS;
        return isInTurn
                        && shard.lane().hasSeconds()
                        && (!shard.lane().isShifted() || shard.lane().closesAt(time))
                        && !shard.isForked()
                ? time + ShardRun.LULL_MS
                : time;
    }

    private static long phaseOf(int partition) {
        return PHASE_MS + partition * STAGGER_MS;
    }

    void hasten() {
        dueAt = 0;
    }

    void onSize(int bytes) {
        gapMs = GAP_MS * (1 + bytes / BYTES_PER_GAP);
    }

    /** Whether a shard that advances to this time should take a checkpoint there. */
    boolean isDue(long time, long cutTime) {
        // The others may have saved out of turn. Until this replica follows, its disk could not carry the shard on.
        return time >= dueAt || (lastScheduledTime < cutTime && cutTime <= time);
    }

    /** Whether one has been due for a whole gap. */
    boolean isOverdue(long time) {
        return lastTime > 0 && time - lastTime > 2 * gapMs;
    }

    void onTaken(long time) {
        lastTime = time;
        // Out of turn only once in a gap, since replicas that answered each other's would never stop.
        lastScheduledTime = time >= dueAt ? time : Long.MAX_VALUE;
        dueAt = time - Math.floorMod(time - phaseMs, GAP_MS) + gapMs;
    }
}
