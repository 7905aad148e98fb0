package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.engine.Lane;
import dev.millrace.engine.MegaGraph;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partial in the making. It belongs to its worker's queue. */
final class OpenPartial {
    final Lane lane;
    final long epochEnd;
    final MegaGraph.Fold fold;
    final LongArrayList covered = new LongArrayList();
    final LongArrayList lost = new LongArrayList();

    /** What folding its batches again would take, in about nanoseconds. */
    long work;

    long firstAcceptedAt = Long.MAX_VALUE;

    OpenPartial(Lane lane, long epochEnd, MegaGraph.Fold fold) {
        this.lane = lane;
        this.epochEnd = epochEnd;
        this.fold = fold;
    }

    /** Null if it overflows. */
    @Nullable
    LanePartial finish(Scope scope, boolean spare, long mapChangedAt) {
        List<Bytes> written = fold.finish();
        List<LanePartial.Piece> pieces = new ArrayList<>(written.size());
        for (Bytes bytes : written) {
            pieces.add(new LanePartial.Piece(scope.partitions().get(pieces.size()), bytes));
        }
        return pieces.isEmpty()
                ? null
                : new LanePartial(
                        lane, epochEnd, covered.toLongArray(), lost.toLongArray(), spare, mapChangedAt, pieces);
    }
}
