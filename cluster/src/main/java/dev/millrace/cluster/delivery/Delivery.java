package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A node's part in getting results to subscribers. Every method is called on the loop. */
@SuppressWarnings("DoNotCallSuggester")
public final class Delivery {
    public Delivery(Environment environment, Messenger messenger, Ticks ticks, long memoryBytes) {}

    /** Call it when this node is, or becomes, a replica of the shard. It keeps what the disk has. */
    public ShardResults open(ShardId shard) {
        throw new UnsupportedOperationException("not written yet");
    }

    /** Deletes the results of shards that moved away while this node was down. */
    public void discardOthers(Set<ShardId> hosted) {
        throw new UnsupportedOperationException("not written yet");
    }

    /** The reply fails only with a {@link MillraceException}. */
    public void subscribe(List<Cursor> cursors, Subscriber subscriber, CompletableFuture<Subscription> reply) {
        throw new UnsupportedOperationException("not written yet");
    }
}
