package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.HeavyLane;
import dev.millrace.cluster.view.NamedLosses;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.Appended;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;

/**
 * A shard's windows just after it advanced to {@code time}.
 *
 * @param nextTickIndex the first tick that is later than {@code time}
 * @param state the engine's own, or no bytes for a shard that starts from nothing
 * @param lossesKnownAt see {@link NamedLosses#latestAt}
 * @param retainedBytes what the windows took in memory, or 0 if that is not known
 */
record Checkpoint(
        long time,
        long nextTickIndex,
        Bytes state,
        @Appended long lossesKnownAt,
        @Appended long retainedBytes) {
    static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

    Checkpoint(long time, long nextTickIndex, Bytes state) {
        this(time, nextTickIndex, state, 0);
    }

    Checkpoint(long time, long nextTickIndex, Bytes state, long lossesKnownAt) {
        this(time, nextTickIndex, state, lossesKnownAt, 0);
    }

    /** What to set aside while it is restored. */
    long mostRestoredBytes() {
        return retainedBytes > 0 ? retainedBytes : Windows.STATE_PER_PARTIAL_BYTE * state.length();
    }

    Checkpoint knowing(NamedLosses losses) {
        return new Checkpoint(time, nextTickIndex, state, losses.latestAt(), retainedBytes);
    }

    /** False if it holds records that the log has since gone on without. */
    boolean isSoundFor(ShardId shard, ClusterView view) {
        return time <= view.losses().soundThrough(shard, lossesKnownAt);
    }

    /** Laid end to end, they are what {@link #CODEC} writes. The state is not copied. */
    Bytes[] encodeInParts() {
        Bytes bare = CODEC.encode(new Checkpoint(time, nextTickIndex, Bytes.EMPTY));
        Bytes full = CODEC.encode(new Checkpoint(time, nextTickIndex, Bytes.EMPTY, lossesKnownAt, retainedBytes));
        // The empty state and the two zeros take a byte each.
        int stateAt = bare.length() - 3;
        ByteWriter head = new ByteWriter().putRaw(bare.slice(0, stateAt)).putUnsigned(state.length());
        return new Bytes[] {head.view(), state, full.slice(stateAt + 1, full.length() - stateAt - 1)};
    }

    /** Where the shard starts from nothing. It holds no records, so no loss makes it void. */
    static Checkpoint beginning(ShardId shard, ClusterView view) {
        Backfill backfill = view.backfills().of(shard);
        Fork first = view.shardMap().firstAncestorOf(shard);
        if (backfill != null && first != null) {
            return new Checkpoint(
                    first.edge(),
                    backfill.firstTick(),
                    Bytes.EMPTY,
                    view.losses().latestAt());
        }
        HeavyLane heavy = view.heavyLane(shard.lane());
        return heavy == null
                ? new Checkpoint(0, 1, Bytes.EMPTY)
                : new Checkpoint(
                        heavy.openedAt(),
                        heavy.openedByTick() + 1,
                        Bytes.EMPTY,
                        view.losses().latestAt());
    }
}
