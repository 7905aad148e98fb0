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

    /** Gives this node's best encoded checkpoint of a shard, or null. */
    interface Source {
        void freshCheckpoint(ShardId shard, long laterThan, Consumer<@Nullable Bytes> then);
    }

    private final Transfers transfers;

    CheckpointTransfer(Transfers transfers, Source source) {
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

    private static @Nullable Bytes ifLater(@Nullable Bytes encoded, long time) {
        return encoded != null && Checkpoint.CODEC.decode(encoded).time() > time ? encoded : null;
    }
}
