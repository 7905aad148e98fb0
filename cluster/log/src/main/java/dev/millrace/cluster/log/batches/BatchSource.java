package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.runtime.Bulk;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The bytes of logged batches, wherever they are. */
public interface BatchSource {
    /** Only if this node has it in memory, as a holder does for a while after it stored it. */
    @Nullable
    Bytes cached(BatchId id);

    /** From memory, this disk or another holder. The callback always runs, on a later turn of the loop. */
    void fetch(TickBatch batch, Consumer<Fetched> then);

    /** As {@link #fetch}, but a longer batch is not sent. It gives {@code Unreachable} for any that it does not get. */
    void fetchIfWithin(int mostBytes, TickBatch batch, Consumer<Fetched> then);

    /** Nobody else will want the batch soon, so it need not stay in memory. */
    default void release(BatchId id) {}

    /** The members that should hold it now: the named ones, with a stand-in for each that is not active. */
    List<Member> holdersOf(TickBatch batch);

    sealed interface Fetched permits Fetched.Found, Fetched.Unreachable, Fetched.Gone {
        record Found(Bytes rows) implements Fetched, Bulk {}

        /** Some member that may have it did not answer, so try again later. */
        record Unreachable() implements Fetched {}

        /** Every member has answered that it has no copy, or has been {@link ClusterView#isWrittenOff written off}. */
        record Gone() implements Fetched {}
    }
}
