package dev.millrace.cluster.archive;

import dev.millrace.cluster.log.batches.LoggedBatch;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Counts the unexpired records that an archive's ticks name and its packs do not have. Safe from any thread. */
final class RecordCount {
    private final Map<Integer, Long> expiredThrough;
    private final AtomicLong missing = new AtomicLong();

    /** The view is as of the archive's end. */
    RecordCount(ClusterView view) {
        expiredThrough = view.catalog().streams().stream()
                .collect(Collectors.toMap(
                        StreamInfo::id, stream -> view.retentions().expiredThrough(stream.id())));
    }

    void expect(Tick tick) {
        tick.batches().forEach(batch -> missing.addAndGet(unexpiredIn(batch, tick.time())));
    }

    void find(LoggedBatch found) {
        missing.addAndGet(-unexpiredIn(found.batch(), found.tickTime()));
    }

    long missing() {
        return missing.get();
    }

    private long unexpiredIn(TickBatch batch, long tickTime) {
        return tickTime > expiredThrough.getOrDefault(batch.streamId(), Long.MAX_VALUE) ? batch.rowCount() : 0;
    }
}
