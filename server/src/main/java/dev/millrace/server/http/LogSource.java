package dev.millrace.server.http;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Name;
import dev.millrace.records.Watermark;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a name in a URL reads back: a stream, or the late rows of one. */
record LogSource(StreamInfo stream, boolean onlyLate) {
    static CompletableFuture<LogSource> find(NodeApi node, String name) {
        Name owner = Watermark.ownerOf(Name.unquoted(name));
        if (owner == null) {
            return whole(node, name);
        }
        // If the owner cannot be found, the name's own search says why.
        return node.currentStream(owner.written())
                .handle((stream, failure) -> Optional.ofNullable(stream)
                        .filter(found -> found.schema().watermark() != null))
                .thenCompose(found -> found.isPresent()
                        ? CompletableFuture.completedFuture(new LogSource(found.get(), true))
                        : whole(node, name));
    }

    private static CompletableFuture<LogSource> whole(NodeApi node, String name) {
        return node.currentStream(name).thenApply(stream -> new LogSource(stream, false));
    }
}
