package dev.millrace.cli.local;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** The part of the heap where new objects go. When it is full, the collector stops the node for a few milliseconds. */
final class Eden {
    /** Java can be asked only for a full collection, which is far longer. So garbage brings a young one on, up to this much. */
    private static final long MOST_GARBAGE_BYTES = 1 << 30;

    private static final int PIECE_BYTES = 256 << 10;

    /** The survivors' space is an eighth of it, rounded up to whole regions. */
    private static final int EDEN_FOR_A_SURVIVOR = 6;

    private final MemoryPoolMXBean pool;

    /** The compiler would leave out an array that went nowhere. */
    private final AtomicReference<byte[]> garbage = new AtomicReference<>();

    private Eden(MemoryPoolMXBean pool) {
        this.pool = pool;
    }

    /** Empty with a collector that has none. */
    static Optional<Eden> ofProcess() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().contains("Eden"))
                .findFirst()
                .map(Eden::new);
    }

    MemoryUsage usage() {
        return pool.getUsage();
    }

    /** Fills it until it has been collected, or the condition holds. */
    void collectUnless(BooleanSupplier givesUp) {
        WeakReference<Object> untilCollected = new WeakReference<>(new Object());
        for (long made = 0;
                made < MOST_GARBAGE_BYTES && !untilCollected.refersTo(null) && !givesUp.getAsBoolean();
                made += PIECE_BYTES) {
            garbage.set(new byte[PIECE_BYTES]);
        }
    }

    /**
     * The same, with enough that survives to fill the survivors' space. The young generation moves to whatever the heap has grown by, and a
     * pause that is the first to write to those pages takes several times as long.
     */
    void collectFullyUnless(BooleanSupplier givesUp) {
        byte[][] survivors = new byte[(int) (usage().getCommitted() / EDEN_FOR_A_SURVIVOR / PIECE_BYTES)][PIECE_BYTES];
        try {
            collectUnless(givesUp);
        } finally {
            Reference.reachabilityFence(survivors);
        }
    }
}
