package dev.millrace.cluster.backup;

import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.view.TickBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Fetches the first of some batches, several at a time, until they make a page. */
final class BatchGathering {
    static final int PAGE_BYTES = 1 << 20;

    private static final int WAVE_BATCHES = 16;
    private static final int WAVE_ROWS = 50_000;

    private final BatchSource source;
    private final List<TickBatch> wanted;
    private final Consumer<List<BatchSource.Fetched>> then;
    private final List<BatchSource.Fetched> fetched = new ArrayList<>();
    private long bytes;
    private int awaited;

    /** {@code then} gets those before the first that could not be reached. */
    BatchGathering(BatchSource source, List<TickBatch> wanted, Consumer<List<BatchSource.Fetched>> then) {
        this.source = source;
        this.wanted = wanted;
        this.then = then;
    }

    void step() {
        int unreached = fetched.indexOf(new BatchSource.Fetched.Unreachable());
        if (unreached >= 0 || bytes >= PAGE_BYTES || fetched.size() == wanted.size()) {
            then.accept(unreached < 0 ? fetched : fetched.subList(0, unreached));
            return;
        }
        for (long rows = 0; rows < WAVE_ROWS && awaited < WAVE_BATCHES && fetched.size() < wanted.size(); awaited++) {
            int place = fetched.size();
            fetched.add(new BatchSource.Fetched.Unreachable());
            rows += wanted.get(place).rowCount();
            source.fetch(wanted.get(place), outcome -> {
                fetched.set(place, outcome);
                bytes += outcome instanceof BatchSource.Fetched.Found found
                        ? found.rows().length()
                        : 0;
                if (--awaited == 0) {
                    step();
                }
            });
        }
    }
}
