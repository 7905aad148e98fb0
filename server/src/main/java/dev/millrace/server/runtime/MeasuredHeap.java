package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.FreeHeap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the JVM what is free. Garbage counts as taken, so it has that collected before it refuses. Safe from any thread. */
public final class MeasuredHeap implements FreeHeap {
    /** For the threads that cannot try again, and for the collector, which hands out whole regions. */
    private static final long SPARE_BYTES = 8 << 20;

    /** Asking for more would stop a large heap for full collections that it does not need. */
    private static final long MOST_ASKED_BYTES = 32 << 20;

    /** Work that takes less is left to the account, so that a light query is not failed for a heavy one. */
    private static final long LEAST_ASKED_BYTES = 256 << 10;

    private static final int LITTER_BYTES = 64 << 10;

    /** Written so that the compiler cannot leave the litter out. */
    @SuppressWarnings("UnusedVariable")
    private static volatile byte @Nullable [] litter;

    private final LongSupplier freeBytes;
    private final Runnable collectYoung;
    private final Runnable collectAll;

    /** To the work under way. Guarded by this. */
    private long promisedBytes;

    public MeasuredHeap() {
        this(MeasuredHeap::freeNow, MeasuredHeap::litterUntilCollected, System::gc);
    }

    MeasuredHeap(LongSupplier freeBytes, Runnable collectYoung, Runnable collectAll) {
        this.freeBytes = freeBytes;
        this.collectYoung = collectYoung;
        this.collectAll = collectAll;
    }

    @Override
    public <T> T spend(long bytes, Supplier<T> work) {
        if (bytes < LEAST_ASKED_BYTES) {
            return work.get();
        }
        promise(bytes);
        try {
            return work.get();
        } finally {
            release(bytes);
        }
    }

    private synchronized void promise(long bytes) {
        long askedBytes = Math.min(MOST_ASKED_BYTES, SPARE_BYTES + promisedBytes + bytes);
        if (freeBytes.getAsLong() < askedBytes) {
            collectYoung.run();
        }
        if (freeBytes.getAsLong() < askedBytes) {
            collectAll.run();
            if (freeBytes.getAsLong() < askedBytes) {
                throw new OutOfMemoryError("it would leave the rest of the node too little");
            }
        }
        promisedBytes += bytes;
    }

    private synchronized void release(long bytes) {
        promisedBytes -= bytes;
    }

    private static long freeNow() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    }

    /** Java has no call for a young collection, whose pause is far shorter than a full one's. */
    private static void litterUntilCollected() {
        long least = freeNow();
        for (long left = least; left > 0; left -= LITTER_BYTES) {
            litter = new byte[LITTER_BYTES];
            long free = freeNow();
            if (free > least) {
                break;
            }
            least = free;
        }
        litter = null;
    }
}
