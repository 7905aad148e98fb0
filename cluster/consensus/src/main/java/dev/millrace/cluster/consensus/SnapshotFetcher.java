package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.FileFetch;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Fetches the snapshot that the leader offers, one at a time. The leader goes on offering it meanwhile. */
final class SnapshotFetcher {
    private static final long REST_MS = 50;

    record SnapshotRequest(long index, Piece.Wanted wanted) {}

    /** As the leader last made it. */
    record Offer(Seat from, int term, RaftEnvelope.SnapshotOffer body) {}

    private final Voter.Host host;
    private final BiConsumer<Offer, LoadedSnapshot> onFetched;
    private final WorkQueue io;
    private @Nullable Offer underWay;
    private boolean closed;

    SnapshotFetcher(Voter.Host host, BiConsumer<Offer, LoadedSnapshot> onFetched) {
        this.host = host;
        this.onFetched = onFetched;
        io = host.environment().newIoQueue();
    }

    void take(Offer offer) {
        long index = offer.body().snapshot().index();
        if (underWay == null) {
            underWay = offer;
            FileFetch.fetch(
                    host.environment(),
                    host.messenger(),
                    offer.from().address(),
                    new FileFetch.Order<>(
                            RaftFiles.spool(host.environment().disk()),
                            io,
                            wanted -> new SnapshotRequest(index, wanted),
                            () -> {},
                            (in, note) -> LoadedSnapshot.read(in, host.state()),
                            () -> !closed),
                    this::onDone);
        } else if (underWay.body().snapshot().equals(offer.body().snapshot())) {
            underWay = offer;
        }
    }

    void close() {
        closed = true;
    }

    private void onDone(@Nullable LoadedSnapshot fetched) {
        Offer offer = Objects.requireNonNull(underWay);
        host.environment().loop().schedule(REST_MS, () -> underWay = null);
        if (fetched != null && fetched.head().index() == offer.body().snapshot().index()) {
            onFetched.accept(offer, fetched);
        }
    }
}
