package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.table.Tables;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where the fold step gets the tables that queries join. */
public interface TableSource {
    /** Null while any table that these shards may join the batch to lacks a change that the batch sees. */
    @Nullable
    Tables joinedTo(BatchRef batch, Predicate<ShardId> shards);

    /** As the other, for a backfill, which needs only its own tables. One that is younger than the batch reads as empty. */
    @Nullable
    Tables joinedTo(BatchRef batch, Backfill backfill);

    /** Whether any of the shards needs a table for the batch that this node has long tried in vain to get. */
    boolean isStuckFor(BatchRef batch, Predicate<ShardId> shards);

    /** The listener runs whenever a table has moved on between two ticks. */
    void onProgress(Runnable listener);
}
