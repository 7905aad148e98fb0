package dev.millrace.cluster.routing;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job on its way to the node that will fold it.
 *
 * @param spare it is a hedge, so its partials must travel alone
 */
record Hop(List<Cargo> batches, boolean spare) {
    /** A holder has the bytes already, so it is sent none. */
    record Cargo(BatchRef ref, @Nullable Bytes rows) {}

    /** Sent when the job is folded, or refused. */
    record HopAck(boolean folded, Load load) {}

    static Hop of(List<LoadedBatch> batches, Neighbour to, boolean spare) {
        List<Cargo> cargo = new ArrayList<>();
        for (LoadedBatch batch : batches) {
            boolean holds = Arrays.stream(batch.ref().batch().holders()).anyMatch(id -> id == to.memberId());
            cargo.add(new Cargo(batch.ref(), holds ? null : batch.rows()));
        }
        return new Hop(cargo, spare);
    }
}
