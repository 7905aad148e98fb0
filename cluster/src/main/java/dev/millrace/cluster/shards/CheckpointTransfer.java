package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Transfers;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies a checkpoint from one replica to another. */
final class CheckpointTransfer {
    /** Asks for a checkpoint later than this time. */
    record CheckpointRequest(ShardId shard, long laterThan) {}

    /** Asks for a checkpoint that a fork could start from. */
    record ParentRequest(ShardId parent, long notBefore, long edge) {}

    /** Gives this node's best encoded checkpoint of a shard, or null. */
    interface Source {
        void freshCheckpoint(ShardId shard, long laterThan, Consumer<@Nullable Bytes> then);
    }

    private final Transfers transfers;
    private final ParentCheckpoints parents;

    CheckpointTransfer(Transfers transfers, Source source, ParentCheckpoints parents) {
        this.parents = parents;
        transfers.serve(ParentRequest.class, this::readParent);
        this.transfers = transfers;
        transfers.serve(
                CheckpointRequest.class,
                (request, reply) -> source.freshCheckpoint(
                        request.shard(),
                        request.laterThan(),
                        encoded -> reply.accept(ifLater(encoded, request.laterThan()))));
    }

    /** Asks the replicas in turn. What is found is an encoded {@link Checkpoint}. */
    void search(List<String> replicas, CheckpointRequest request, Consumer<Transfers.Search> then) {
        transfers.search(replicas, request, then);
    }

    /** Looks on this disk, and then asks the parent's replicas in turn. */
    void searchParent(List<String> replicas, ParentRequest request, Consumer<Transfers.Search> then) {
        readParent(request, local -> {
            if (local == null) {
                transfers.search(replicas, request, then);
            } else {
                then.accept(new Transfers.Search.Found(local));
            }
        });
    }

    private void readParent(ParentRequest request, Consumer<@Nullable Bytes> then) {
        parents.read(
                request.parent(),
                encoded -> {
                    long time = Checkpoint.CODEC.decode(encoded).time();
                    return request.notBefore() <= time && time <= request.edge();
                },
                then);
    }

    private static @Nullable Bytes ifLater(@Nullable Bytes encoded, long time) {
        return encoded != null && Checkpoint.CODEC.decode(encoded).time() > time ? encoded : null;
    }
}
