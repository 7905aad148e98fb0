package dev.millrace.cluster.view;

import java.util.List;

/**
 * Where a stream's watermark that follows the data stands at one moment, as far as a query that starts then depends on it.
 *
 * @param completeFrom a window that starts before this may have had rows already
 * @param unbelieved see {@link MissedRows}
 */
public record Footing(long watermark, long completeFrom, List<MissedRows.Stretch> unbelieved) {
    /** Before the first row, and on any other kind of stream. */
    public static final Footing NONE = new Footing(0, 0, List.of());
}
