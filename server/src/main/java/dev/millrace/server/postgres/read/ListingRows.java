package dev.millrace.server.postgres.read;

import dev.millrace.cluster.view.Listing;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The answer to SHOW, DESCRIBE or EXPLAIN. */
public final class ListingRows implements Rows {
    private final int width;
    private final ByteReader values;
    private final MemoryBudget.Lease lease;

    public ListingRows(Listing listing, MemoryBudget memory) {
        width = listing.columns().size();
        values = new ByteReader(listing.values());
        lease = memory.lease("this listing");
        lease.grow(listing.values().length());
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        return values.remaining() == 0
                ? null
                : Stream.generate(() -> ResultValues.read(values)).limit(width).toArray();
    }

    @Override
    public void close() {
        lease.release();
    }
}
