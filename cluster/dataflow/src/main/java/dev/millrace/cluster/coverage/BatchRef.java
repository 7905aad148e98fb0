package dev.millrace.cluster.coverage;

import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import java.util.ArrayList;
import java.util.List;

/** A batch at its place in the log. */
public record BatchRef(long tickIndex, int position, long acceptedAt, TickBatch batch) {
    private static final int POSITION_BITS = 20;

    /** The tick's batches that any query needs. */
    public static List<BatchRef> allOf(Tick tick) {
        List<BatchRef> refs = new ArrayList<>(tick.batches().size());
        for (int position = 0; position < tick.batches().size(); position++) {
            TickBatch batch = tick.batches().get(position);
            if (batch.laneMask() != 0) {
                refs.add(new BatchRef(tick.index(), position, tick.acceptedAt(), batch));
            }
        }
        return refs;
    }

    public static long rowsIn(List<BatchRef> batches) {
        long rows = 0;
        for (BatchRef ref : batches) {
            rows += ref.batch.rowCount();
        }
        return rows;
    }

    /** Cuts the batches into runs, ending each as soon as it has this many rows. */
    public static List<List<BatchRef>> inRunsOf(int rows, List<BatchRef> batches) {
        List<List<BatchRef>> runs = new ArrayList<>();
        int start = 0;
        long runRows = 0;
        for (int end = 1; end <= batches.size(); end++) {
            runRows += batches.get(end - 1).batch.rowCount();
            if (runRows >= rows || end == batches.size()) {
                runs.add(List.copyOf(batches.subList(start, end)));
                start = end;
                runRows = 0;
            }
        }
        return runs;
    }

    /** Its name in a coverage. */
    public long key() {
        return tickIndex << POSITION_BITS | position;
    }

    public static long tickIndexOf(long key) {
        return key >>> POSITION_BITS;
    }

    public int entryNode() {
        return batch.holders()[0];
    }
}
