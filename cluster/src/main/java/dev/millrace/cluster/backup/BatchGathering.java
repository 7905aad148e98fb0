package dev.millrace.cluster.backup;

import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.log.batches.BatchSource.Fetched;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.TickBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fetches the first of some batches, until they make a page. Nobody knows a batch's length before it comes. So short ones are asked for
 * several at a time, and any other by itself.
 */
final class BatchGathering {
    static final int PAGE_BYTES = 1 << 20;

    private static final int WAVE_BATCHES = 16;
    private static final int SHORT_BYTES = 128 << 10;

    private final BatchSource source;
    private final List<TickBatch> wanted;
    private final MemoryAccount.Share.Holding memory;
    private final Consumer<List<Fetched>> then;
    private final List<Fetched> fetched = new ArrayList<>();
    /** So many of the fetched are on the page. */
    private int taken;

    private long pageBytes;
    private int awaited;

    /**
     * Nothing is fetched before the first {@link #step}.
     *
     * @param memory grows by what is fetched, and by as much again for the reply
     * @param then gets those before the first that could not be reached
     */
    BatchGathering(
            BatchSource source,
            List<TickBatch> wanted,
            MemoryAccount.Share.Holding memory,
            Consumer<List<Fetched>> then) {
        this.source = source;
        this.wanted = wanted;
        this.memory = memory;
        this.then = then;
        if (!wanted.isEmpty()) {
            // The first goes by itself, so that holders do not read a whole wave of long ones for each page.
            fetched.add(new Fetched.Unreachable());
        }
    }

    void step() {
        while (pageBytes < PAGE_BYTES
                && taken < fetched.size()
                && !(fetched.get(taken) instanceof Fetched.Unreachable)) {
            pageBytes += bytesOf(fetched.get(taken++));
        }
        if (pageBytes >= PAGE_BYTES || taken == wanted.size()) {
            finish();
        } else if (taken < fetched.size()) {
            fetchAlone();
        } else {
            fetchWave();
        }
    }

    private void fetchWave() {
        for (; awaited < WAVE_BATCHES && fetched.size() < wanted.size(); awaited++) {
            int place = fetched.size();
            fetched.add(new Fetched.Unreachable());
            source.fetchIfWithin(SHORT_BYTES, wanted.get(place), outcome -> {
                keep(place, outcome);
                if (--awaited == 0) {
                    step();
                }
            });
        }
    }

    private void fetchAlone() {
        source.fetch(wanted.get(taken), outcome -> {
            keep(taken, outcome);
            if (outcome instanceof Fetched.Unreachable) {
                finish();
            } else {
                step();
            }
        });
    }

    private void keep(int place, Fetched outcome) {
        fetched.set(place, outcome);
        memory.resize(memory.bytes() + 2 * bytesOf(outcome));
    }

    private void finish() {
        then.accept(List.copyOf(fetched.subList(0, taken)));
    }

    private static long bytesOf(Fetched outcome) {
        return outcome instanceof Fetched.Found found ? found.rows().length() : 0;
    }
}
