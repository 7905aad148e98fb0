package dev.millrace.cli.local;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/**
 * Has the young generation collected while no records come. New queries and subscriptions leave much in it that lives on, and the two
 * pauses that copy it are several times as long as others. They would otherwise fall on the first records.
 */
final class QuietCollector {
    private static final long LOOK_GAP_MS = 100;
    private static final long BUSY_GAP_MS = 1000;
    /** A node that allocates less between two looks is idle. */
    private static final long IDLE_BYTES = 3 << 20;

    private static final long WORTH_COLLECTING_BYTES = 24 << 20;
    private static final int COLLECTIONS_TO_TENURE = 2;
    /** Java can be asked only for a full collection, which is far longer. So garbage brings a young one on, up to this much. */
    private static final long MOST_GARBAGE_BYTES = 1 << 30;

    private static final int PIECE_BYTES = 256 << 10;

    private final BooleanSupplier seesRecords;
    private final boolean hasEden = ManagementFactory.getMemoryPoolMXBeans().stream()
            .anyMatch(pool -> pool.getName().contains("Eden"));

    /** The compiler would leave out an array that went nowhere. */
    private final AtomicReference<byte[]> garbage = new AtomicReference<>();

    private long unsettledBytes;

    QuietCollector(BooleanSupplier seesRecords) {
        this.seesRecords = seesRecords;
    }

    /** Takes up to a second. */
    void watchAWhile() {
        if (!hasEden || seesRecords.getAsBoolean()) {
            unsettledBytes = 0;
            Machine.pause(BUSY_GAP_MS);
            return;
        }
        long before = allocatedBytes();
        Machine.pause(LOOK_GAP_MS);
        long bytes = allocatedBytes() - before;
        if (bytes >= IDLE_BYTES) {
            unsettledBytes += bytes;
        } else if (unsettledBytes >= WORTH_COLLECTING_BYTES) {
            unsettledBytes = 0;
            for (int done = 0; done < COLLECTIONS_TO_TENURE; done++) {
                fillEden();
                // Back to back, the two would be one long stall to the other nodes.
                Machine.pause(LOOK_GAP_MS);
            }
        }
    }

    private void fillEden() {
        WeakReference<Object> untilCollected = new WeakReference<>(new Object());
        for (long made = 0;
                made < MOST_GARBAGE_BYTES && !untilCollected.refersTo(null) && !seesRecords.getAsBoolean();
                made += PIECE_BYTES) {
            garbage.set(new byte[PIECE_BYTES]);
        }
    }

    /** By the threads that still run. */
    private static long allocatedBytes() {
        return ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads
                ? Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds()))
                        .sum()
                : 0;
    }
}
