package dev.millrace.cluster.backup;

import dev.millrace.cluster.consensus.Reservation;
import dev.millrace.cluster.log.batches.LoggedBatch;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a restore asks of an empty node. Each is durable once it is answered, and may be repeated. The answer is an {@link EmptyNode}. */
public sealed interface RestoreRequest
        permits RestoreRequest.Describe,
                RestoreRequest.Reserve,
                RestoreRequest.PutFile,
                RestoreRequest.PutTicks,
                RestoreRequest.PutBatches,
                RestoreRequest.Found {
    /** Where the sequencer's state is put for {@link Found}. */
    String STATE_PATH = "raft/state-to-restore";

    /** What is sent. Once a node is reserved, it refuses any other reservation, except to describe itself. */
    record Addressed(Reservation reservation, RestoreRequest request) {}

    /** The nodes are its join list, or itself if that is empty. */
    record EmptyNode(
            String address, List<String> nodes, @Nullable Reservation reservation) {}

    record Describe() implements RestoreRequest {}

    record Reserve() implements RestoreRequest {}

    record PutFile(String path, long position, Bytes bytes) implements RestoreRequest {}

    /** They are consecutive. */
    record PutTicks(List<Tick> ticks) implements RestoreRequest {}

    record PutBatches(List<LoggedBatch> batches) implements RestoreRequest {}

    /** Founds the cluster, with this node as its only voter so far. */
    record Found(int stateChecksum) implements RestoreRequest {}
}
