package dev.millrace.cluster.coverage;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What some batches of one epoch add to a lane's windows.
 *
 * @param covered the keys of those batches
 * @param lost the keys of those among them whose loss was accepted, and which so added nothing
 * @param spare it is a rerun or a hedge, which a shard keeps aside in case the first run arrives after all
 * @param partitionMask a bit for each partition that it speaks for
 * @param pieces by partition; one is empty if nothing matched, or if its bit is not set
 */
public record LanePartial(
        Lane lane, long epochEnd, long[] covered, long[] lost, boolean spare, int partitionMask, List<Bytes> pieces) {
    public static final int ALL_PARTITIONS = (1 << ClusterView.PARTITIONS) - 1;

    public boolean speaksFor(int partition) {
        return (partitionMask & 1 << partition) != 0;
    }

    public LanePartial only(int wantedMask) {
        List<Bytes> wanted = new ArrayList<>(pieces.size());
        for (int partition = 0; partition < pieces.size(); partition++) {
            wanted.add((wantedMask & 1 << partition) != 0 ? pieces.get(partition) : Bytes.EMPTY);
        }
        return new LanePartial(lane, epochEnd, covered, lost, spare, partitionMask & wantedMask, wanted);
    }

    public LanePartial asSpare() {
        return new LanePartial(lane, epochEnd, covered, lost, true, partitionMask, pieces);
    }

    public long byteCount() {
        return pieces.stream().mapToLong(Bytes::length).sum() + (long) covered.length * Long.BYTES;
    }

    public long newestTickIndex() {
        return BatchRef.tickIndexOf(Arrays.stream(covered).max().orElse(0));
    }
}
