package dev.millrace.cli.local;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the young generation collected while no records come. New queries and subscriptions leave much in it that lives on, and the two
 * pauses that copy it are several times as long as others. They would otherwise fall on the first records. While records do come, it
 * keeps pauses from the {@link EndOfSecond}.
 */
final class QuietCollector {
    private static final long LOOK_GAP_MS = 100;
    private static final long SECOND_MS = 1000;
    /** A node that allocates less between two looks is idle. */
    private static final long IDLE_BYTES = 3 << 20;

    private static final long WORTH_COLLECTING_BYTES = 24 << 20;
    private static final int COLLECTIONS_TO_TENURE = 2;
    private final BooleanSupplier seesRecords;
    private final @Nullable Eden eden = Eden.ofProcess().orElse(null);
    private final EndOfSecond endOfSecond = new EndOfSecond();
    private long unsettledBytes;
    private long settledHeapBytes = Runtime.getRuntime().totalMemory();

    QuietCollector(BooleanSupplier seesRecords) {
        this.seesRecords = seesRecords;
    }

    /** Takes about a second at most. */
    void watchAWhile() {
        if (eden == null) {
            Machine.pause(SECOND_MS);
            return;
        }
        if (seesRecords.getAsBoolean()) {
            unsettledBytes = 0;
            passEndOfSecond(eden);
            return;
        }
        long before = allocatedBytes();
        Machine.pause(LOOK_GAP_MS);
        long bytes = allocatedBytes() - before;
        if (bytes >= IDLE_BYTES) {
            unsettledBytes += bytes;
        } else if (unsettledBytes >= WORTH_COLLECTING_BYTES) {
            unsettledBytes = 0;
            settle(eden);
        }
    }

    private void settle(Eden young) {
        long heapBytes = Runtime.getRuntime().totalMemory();
        for (int done = 0; done < COLLECTIONS_TO_TENURE; done++) {
            if (heapBytes > settledHeapBytes) {
                young.collectFullyUnless(seesRecords);
            } else {
                young.collectUnless(seesRecords);
            }
            // Back to back, the two would be one long stall to the other nodes.
            Machine.pause(LOOK_GAP_MS);
        }
        settledHeapBytes = heapBytes;
    }

    private void passEndOfSecond(Eden young) {
        Machine.pause(SECOND_MS - Math.floorMod(System.currentTimeMillis() + EndOfSecond.BEGINS_BEFORE_MS, SECOND_MS));
        long endsAtMs = System.currentTimeMillis() + EndOfSecond.BEGINS_BEFORE_MS + EndOfSecond.LASTS_AFTER_MS;
        if (endOfSecond.needsCollection(young.usage())) {
            young.collectUnless(() -> false);
        }
        long usedBefore = young.usage().getUsed();
        Machine.pause(Math.max(0, Math.min(SECOND_MS, endsAtMs - System.currentTimeMillis())));
        endOfSecond.onPassed(usedBefore, young.usage().getUsed());
    }

    /** By the threads that still run. */
    private static long allocatedBytes() {
        return ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads
                ? Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds()))
                        .sum()
                : 0;
    }
}
