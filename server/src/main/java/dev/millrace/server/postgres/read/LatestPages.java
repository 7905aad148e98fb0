package dev.millrace.server.postgres.read;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.engine.Lookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks for a query's latest rows: those of some keys at once, or all of them a few parts at a time. */
final class LatestPages implements RaisedScan.Pages {
    private static final int PAGE_BYTES = 2 << 20;

    private final NodeApi node;
    private final String name;
    private final Lookup.@Nullable Keys keys;
    private int partsRead;
    private long bytesRead;

    LatestPages(NodeApi node, String name, Lookup.@Nullable Keys keys) {
        this.node = node;
        this.name = name;
        this.keys = keys;
    }

    @Override
    public @Nullable CompletableFuture<List<ResultLine>> next(long bytesInLast) {
        int from = partsRead;
        if (from == Lookup.PARTS) {
            return null;
        }
        bytesRead += bytesInLast;
        long partsInAPage = Math.max(1, (long) PAGE_BYTES * from / Math.max(1, bytesRead));
        partsRead = keys != null ? Lookup.PARTS : (int) Math.min(Lookup.PARTS, from + partsInAPage);
        return node.latest(name, keys != null ? keys : new Lookup.Parts(from, partsRead));
    }
}
