package dev.millrace.cluster.results;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some windows of one query, in order. A replay may close tens of thousands in one place, whose rows are then asked for one by one. */
record WindowRun(List<StoredWindow> windows) {
    /** A run with fewer is read again for each. */
    static final int WORTH_KEEPING = 64;

    private static final int BYTES_PER_WINDOW = 160;
    private static final Comparator<long[]> ORDER =
            Comparator.<long[]>comparingLong(key -> key[0]).thenComparingLong(key -> key[1]);

    @Nullable
    StoredWindow find(ReadRows wanted) {
        long[] key = {wanted.place(), wanted.end()};
        int low = 0;
        for (int high = windows.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (ORDER.compare(keyOf(middle), key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (; low < windows.size() && ORDER.compare(keyOf(low), key) == 0; low++) {
            if (wanted.names(windows.get(low))) {
                return windows.get(low);
            }
        }
        return null;
    }

    long bytes() {
        return windows.stream()
                .mapToLong(window -> BYTES_PER_WINDOW + window.body().length())
                .sum();
    }

    private long[] keyOf(int index) {
        return new long[] {windows.get(index).place(), windows.get(index).end()};
    }
}
