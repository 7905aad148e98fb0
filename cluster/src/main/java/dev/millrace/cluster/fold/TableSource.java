package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.table.Tables;
import org.jspecify.annotations.Nullable;

/** Where the fold step gets the tables that queries join. */
public interface TableSource {
    /** Null while any table that the shard may join the batch to lacks a change that the batch sees. A founding shard stands for them all. */
    @Nullable
    Tables joinedTo(BatchRef batch, ShardId shard);

    /** The same for a backfill, which needs only its own tables. One that is younger than the batch reads as empty. */
    @Nullable
    Tables joinedTo(BatchRef batch, Backfill backfill);

    /** The listener runs whenever a table has moved on between two ticks. */
    void onProgress(Runnable listener);
}
