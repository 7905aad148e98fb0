package dev.millrace.engine.parts;

import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.ScratchOverflow;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/** Folds parts for one shard, on its own thread, and merges each at once. So no partial is larger than a few chunks make it. */
public final class PartFolder {
    private final MegaGraph graph;
    private final Lane lane;
    private final KeyRange keys;
    private final long partialBytes;
    private final long bytesForOneRow;

    private int rowsAtOnce = Integer.MAX_VALUE;
    private long mergedBytes;

    /** The graph has one partition, with the shard's queries. A fold that passes {@code partialBytes} is tried again on half the rows. */
    public PartFolder(MegaGraph graph, Lane lane, KeyRange keys, long partialBytes, long bytesForOneRow) {
        this.graph = graph;
        this.lane = lane;
        this.keys = keys;
        this.partialBytes = partialBytes;
        this.bytesForOneRow = bytesForOneRow;
    }

    /** All the work of folding so far, as {@link MegaGraph#work} counts. */
    public long work() {
        return graph.work();
    }

    public long mergedBytes() {
        return mergedBytes;
    }

    public long retainedBytes() {
        return graph.retainedBytes();
    }

    /** The shard is on its way to this time. It throws {@link ScratchOverflow} if a single row is too much. */
    void fold(Section section, UnreadRows.Batch batch, long untilTurn, WindowShard shard, long time) {
        long epochEnd = lane.epochEnd(batch.rows().acceptedAt());
        for (int row = 0; row < section.rowCount; ) {
            int count = Math.min(rowsAtOnce, section.rowCount - row);
            long limit = count == 1 ? bytesForOneRow : partialBytes;
            graph.limitTo(new FoldLimits(limit, false, 0, FoldLimits.UNTIMED, () -> false));
            MegaGraph.Fold fold = graph.open(lane, epochEnd, List.of(keys));
            graph.fold(section.unreadIn(batch.rows(), row, row + count, untilTurn), batch.tables(), List.of(fold));
            List<Bytes> pieces = fold.finish();
            if (!pieces.isEmpty()) {
                merge(pieces.get(0), epochEnd, shard, time);
                row += count;
            } else if (count > 1) {
                rowsAtOnce = count / 2;
            } else {
                throw new ScratchOverflow();
            }
        }
    }

    private void merge(Bytes partial, long epochEnd, WindowShard shard, long time) {
        mergedBytes += partial.length();
        if (epochEnd == time) {
            shard.merge(epochEnd, partial);
        } else {
            shard.mergeLeftOver(partial);
        }
    }
}
