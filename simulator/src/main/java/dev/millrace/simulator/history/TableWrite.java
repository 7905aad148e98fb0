package dev.millrace.simulator.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged change to the table {@code t}, which gives each {@code k} a feeder.
 *
 * @param since the records accepted from then on see it
 * @param feeder null for a deletion
 * @param onlyIfPresent it is an UPDATE
 */
public record TableWrite(long since, long k, @Nullable Long feeder, boolean onlyIfPresent) {
    /** Its changes expire at once, so that a node that missed them has to start from a saved copy. */
    public static final String CREATE = "CREATE TABLE t (k INT PRIMARY KEY, feeder INT) WITH (retention = '1 second')";

    /** The writes are in order. */
    public static @Nullable Long feederAt(long time, long k, List<TableWrite> writes) {
        Long feeder = null;
        for (TableWrite write : writes) {
            if (write.since <= time && write.k == k && (feeder != null || !write.onlyIfPresent)) {
                feeder = write.feeder;
            }
        }
        return feeder;
    }
}
