package dev.millrace.cluster.coverage;

import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What some batches of one epoch add to some of a lane's shards.
 *
 * @param covered the keys of those batches
 * @param lost the keys of those among them that were joined to a table whose loss was accepted
 * @param spare it is a rerun, which a shard keeps aside in case the first run arrives after all
 * @param mapChangedAt the {@link ShardMap#changedAt} that its folder knew. It may lack the queries that had left by then, so a
 *     replica must know as much before it takes the partial
 * @param pieces one for each shard that it speaks for
 */
public record LanePartial(
        Lane lane, long epochEnd, long[] covered, long[] lost, boolean spare, long mapChangedAt, List<Piece> pieces) {
    /** It has no bytes if nothing matched. */
    public record Piece(int partition, Bytes bytes) {}

    public List<ShardId> shards() {
        return pieces.stream()
                .map(piece -> new ShardId(lane, piece.partition()))
                .toList();
    }

    public boolean isForForks() {
        return new ShardId(lane, pieces.get(0).partition()).isForked();
    }

    public Bytes pieceOf(int partition) {
        for (Piece piece : pieces) {
            if (piece.partition() == partition) {
                return piece.bytes();
            }
        }
        throw new IllegalArgumentException("The partial does not speak for partition " + partition);
    }

    public LanePartial only(IntPredicate partitions) {
        return with(pieces.stream()
                .filter(piece -> partitions.test(piece.partition()))
                .toList());
    }

    public LanePartial with(List<Piece> others) {
        return new LanePartial(lane, epochEnd, covered, lost, spare, mapChangedAt, others);
    }

    public LanePartial asFirstRun() {
        return new LanePartial(lane, epochEnd, covered, lost, false, mapChangedAt, pieces);
    }

    public LanePartial asSpare() {
        return new LanePartial(lane, epochEnd, covered, lost, true, mapChangedAt, pieces);
    }

    public long byteCount() {
        long bytes = (long) covered.length * Long.BYTES;
        for (Piece piece : pieces) {
            bytes += piece.bytes().length();
        }
        return bytes;
    }

    public long newestTickIndex() {
        long newest = 0;
        for (long key : covered) {
            newest = Math.max(newest, key);
        }
        return BatchRef.tickIndexOf(newest);
    }
}
