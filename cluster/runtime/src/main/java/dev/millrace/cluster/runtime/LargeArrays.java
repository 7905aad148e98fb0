package dev.millrace.cluster.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link MemoryAccount} knows how much is free, but not where. The collector never moves a large array, so there may be no stretch
 * for the next one in a heap that is half empty. Work that makes such arrays, and that can be done again, must outlive that.
 */
public final class LargeArrays {
    private static final Logger LOG = LoggerFactory.getLogger(LargeArrays.class);

    private LargeArrays() {}

    /**
     * Null if the heap had no room. The work has then been left at any point, so the caller discards all that it may have changed.
     *
     * @param what names the work in the log
     */
    public static <T> @Nullable T tryToMake(String what, Supplier<T> work) {
        try {
            return work.get();
        } catch (OutOfMemoryError noRoom) {
            LOG.warn("The heap had no room for {}, which will be tried again: {}", what, noRoom.getMessage());
            return null;
        }
    }

    /** As {@link #tryToMake}. Returns whether the work was done. */
    public static boolean tryToRun(String what, Runnable work) {
        Supplier<Boolean> done = () -> {
            work.run();
            return true;
        };
        return tryToMake(what, done) != null;
    }
}
