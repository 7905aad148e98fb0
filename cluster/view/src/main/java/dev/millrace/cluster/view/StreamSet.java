package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Ids of streams. A stall concerns long runs of them, and a run takes a few bytes. */
public record StreamSet(List<Run> runs) {
    /** Runs are in order, and do not touch. */
    public record Run(int first, int count) {}

    public static StreamSet of(IntStream streamIds) {
        int[] ids = streamIds.sorted().toArray();
        List<Run> runs = new ArrayList<>();
        for (int from = 0, to = 1; from < ids.length; to++) {
            if (to == ids.length || ids[to] > ids[to - 1] + 1) {
                runs.add(new Run(ids[from], ids[to - 1] - ids[from] + 1));
                from = to;
            }
        }
        return new StreamSet(runs);
    }

    public IntStream ids() {
        return runs.stream().flatMapToInt(run -> IntStream.range(run.first, run.first + run.count));
    }

    public int size() {
        return runs.stream().mapToInt(Run::count).sum();
    }

    public boolean contains(int streamId) {
        int low = 0;
        int high = runs.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            Run run = runs.get(middle);
            if (streamId < run.first) {
                high = middle;
            } else if (streamId - run.first >= run.count) {
                low = middle + 1;
            } else {
                return true;
            }
        }
        return false;
    }
}
