package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The long runs that one archive has lately read for {@link ReadRows}, while there is memory for them. It is used on the archive's queue. */
final class KeptRuns {
    private static final int MOST_RUNS = 4;

    record Found(long segmentId, StoredWindow window) {}

    private record Kept(long segmentId, WindowRun run, long bytes) {}

    private final MemoryAccount.Share share;
    private final MemoryAccount.Share.Holding memory;
    private final Deque<Kept> newestFirst = new ArrayDeque<>();

    KeptRuns(MemoryAccount.Share share) {
        this.share = share;
        memory = share.newHolding();
    }

    void offer(long segmentId, WindowRun run) {
        if (run.windows().size() < WindowRun.WORTH_KEEPING) {
            return;
        }
        long bytes = run.bytes();
        while (!newestFirst.isEmpty() && (newestFirst.size() == MOST_RUNS || !fits(bytes))) {
            memory.resize(memory.bytes() - newestFirst.removeLast().bytes());
        }
        if (fits(bytes)) {
            newestFirst.addFirst(new Kept(segmentId, run, bytes));
            memory.resize(memory.bytes() + bytes);
        }
    }

    @Nullable
    Found find(ReadRows wanted) {
        for (Kept kept : newestFirst) {
            StoredWindow window = kept.run().find(wanted);
            if (window != null) {
                return new Found(kept.segmentId(), window);
            }
        }
        return null;
    }

    void clear() {
        newestFirst.clear();
        memory.resize(0);
    }

    private boolean fits(long bytes) {
        return share.usedBytes() + bytes <= share.limitBytes();
    }
}
