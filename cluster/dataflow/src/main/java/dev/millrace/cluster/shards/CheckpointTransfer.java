package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.Transfers;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies a checkpoint from one replica to another. */
final class CheckpointTransfer {
    private interface Request extends Transfers.Request {
        /** The one that is to run from the checkpoint. */
        ShardId shard();

        @Override
        default String subject() {
            return shard().toString();
        }
    }

    /** Asks for a checkpoint later than this time. */
    record CheckpointRequest(ShardId shard, long laterThan, Piece.Wanted wanted) implements Request {}

    /** Asks for a checkpoint that a fork could start from. */
    record ParentRequest(ShardId shard, ShardId parent, long notBefore, long edge, Piece.Wanted wanted)
            implements Request {}

    /** Gives this node's best encoded checkpoint of a shard, or null. */
    interface Source {
        void freshCheckpoint(ShardId shard, long laterThan, Consumer<@Nullable Bytes> then);
    }

    private final Transfers transfers;
    private final ParentCheckpoints parents;

    CheckpointTransfer(Transfers transfers, Source source, ParentCheckpoints parents) {
        this.parents = parents;
        transfers.serve(
                ParentRequest.class,
                (request, reply) -> readParent(request.parent(), request.notBefore(), request.edge(), reply));
        this.transfers = transfers;
        transfers.serve(
                CheckpointRequest.class,
                (request, reply) -> source.freshCheckpoint(
                        request.shard(),
                        request.laterThan(),
                        encoded -> reply.accept(ifLater(encoded, request.laterThan()))));
    }

    /** Asks the replicas in turn. What is found is an encoded {@link Checkpoint}. */
    void search(List<String> replicas, ShardId shard, long laterThan, Consumer<Transfers.Search> then) {
        transfers.search(replicas, wanted -> new CheckpointRequest(shard, laterThan, wanted), then);
    }

    /** Looks on this disk, and then asks the parent's replicas in turn. */
    void searchParent(
            List<String> replicas,
            ShardId fork,
            ShardId parent,
            long notBefore,
            long edge,
            Consumer<Transfers.Search> then) {
        readParent(parent, notBefore, edge, local -> {
            if (local == null) {
                transfers.search(replicas, wanted -> new ParentRequest(fork, parent, notBefore, edge, wanted), then);
            } else {
                then.accept(new Transfers.Search.Found(local));
            }
        });
    }

    private void readParent(ShardId parent, long notBefore, long edge, Consumer<@Nullable Bytes> then) {
        parents.read(
                parent,
                encoded -> {
                    long time = Checkpoint.CODEC.decode(encoded).time();
                    return notBefore <= time && time <= edge;
                },
                then);
    }

    private static @Nullable Bytes ifLater(@Nullable Bytes encoded, long time) {
        return encoded != null && Checkpoint.CODEC.decode(encoded).time() > time ? encoded : null;
    }
}
