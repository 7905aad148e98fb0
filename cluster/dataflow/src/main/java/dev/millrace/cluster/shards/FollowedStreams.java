package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.LikeSpells;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Spells;
import dev.millrace.engine.time.Holds;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The streams on which one shard has queries. Its windows hear only of these, so a stream costs nothing in the other shards. When they begin to
 * follow one, the view has its holds and marks, and the log {@linkplain Change.StreamRecalled recalls} the rest.
 */
final class FollowedStreams {
    private final ShardId shard;
    private final ClusterView view;
    private final Windows windows;
    private final Surges surges;
    private final IntSet streamIds = new IntLinkedOpenHashSet();

    /** A fork has one stream, from start to end. */
    private final boolean isFork;

    FollowedStreams(ShardId shard, ClusterView view, Windows windows, Surges surges, long from) {
        this.shard = shard;
        this.view = view;
        this.windows = windows;
        this.surges = surges;
        Fork fork = view.shardMap().fork(shard);
        isFork = fork != null;
        if (fork != null) {
            follow(fork.streamId(), from);
        }
    }

    /** The windows have come to this time. */
    void follow(int streamId, long from) {
        if (streamIds.add(streamId)) {
            Spells spells = view.spells(streamId);
            spells.holds().all().stream().filter(hold -> hold.until() >= from).forEach(hold -> hold(streamId, hold));
            spells.markedTimers().stream()
                    .filter(spell -> spell.until() >= from)
                    .forEach(spell -> windows.markTimers(streamId, spell));
            spells.landings().forEach(delays -> windows.noteLanded(streamId, delays));
        }
    }

    void hold(int streamId, Holds.Hold hold) {
        windows.hold(streamId, hold);
        surges.add(hold);
    }

    void move(Change.WatermarkMoved moved) {
        windows.moveWatermark(moved);
        surges.add(moved, () -> view.watermarks(moved.streamId()).at(moved.time() - 1));
    }

    boolean has(int streamId) {
        return streamIds.contains(streamId);
    }

    void forEach(IntConsumer action) {
        streamIds.forEach(action);
    }

    /** Those of the tick's changes that the shard must know of. */
    List<Change> changesIn(IndexedTick indexed) {
        return hasOnlyItsOwnAt(indexed.tick().time())
                ? indexed.changesFor(streamIds)
                : indexed.tick().changes().stream()
                        .flatMap(LikeSpells::unpack)
                        .filter(this::isKeptEarlier)
                        .toList();
    }

    /** Stops following the streams whose queries have all ended by this time, which the windows have come to. */
    void dropEnded(long time) {
        if (!hasOnlyItsOwnAt(time)) {
            return;
        }
        if (!isFork) {
            streamIds.removeIf(streamId -> view.catalog()
                    .queriesOn(streamId)
                    .noneMatch(
                            query -> query.shard().equals(shard) && TickReader.namedUntil(shard, query, view) >= time));
        }
        IntSet kept = new IntOpenHashSet(streamIds);
        windows.keepStreams(kept::contains);
        surges.keep(kept::contains);
    }

    private boolean hasOnlyItsOwnAt(long time) {
        return isFork || view.recallsStreamsAt(time);
    }

    /** Where the log recalls nothing, only the shard's checkpoints can tell a later query of its stream's last delay and watermark. */
    private boolean isKeptEarlier(Change change) {
        return change instanceof Change.RowsDelayed
                || change instanceof Change.WatermarkMoved
                || !(change instanceof Change.OfStream own)
                || has(own.streamId());
    }
}
