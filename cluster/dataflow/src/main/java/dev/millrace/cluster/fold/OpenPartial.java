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
    /**
     * Which batches go together.
     *
     * @param dueAt it is finished once nothing more will come from before this, which is its epoch's end or earlier
     * @param entryNode of all its batches, if it is a shadow's, and otherwise {@link #ANY_NODE}
     */
    record Name(Lane lane, long epochEnd, long dueAt, int entryNode) {
        /** Those that are due first go first, and of those the lanes with the shortest epochs, which are the quickest. */
        boolean goesBefore(Name other) {
            return dueAt < other.dueAt || (dueAt == other.dueAt && lane.compareTo(other.lane) <= 0);
        }
    }

    static final int ANY_NODE = -1;

    final Name name;
    final Lane lane;
    final long epochEnd;
    final MegaGraph.Fold fold;
    final LongArrayList covered = new LongArrayList();
    final LongArrayList lost = new LongArrayList();

    /** What folding its batches again would take, in about nanoseconds. */
    long work;

    long firstAcceptedAt = Long.MAX_VALUE;

    OpenPartial(Name name, MegaGraph.Fold fold) {
        this.name = name;
        lane = name.lane();
        epochEnd = name.epochEnd();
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
