package dev.millrace.simulator.history;

import dev.millrace.cluster.delivery.ResultLine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One look at the rows of {@link #sql}.
 *
 * @param keys null for all of them
 */
public record LatestRead(StreamSpec stream, @Nullable List<Long> keys, ResultLine.Raised line, long askedAt) {
    public static final String NAME = "latest";
    public static final int KEYS = 23;

    /** Its time goes up and down, and often ties. */
    public static String sql(StreamSpec stream) {
        return "CREATE QUERY %s AS SELECT DISTINCT ON (id %% %d) id %% %d AS key, id, tag FROM %s WHERE v > 0 ORDER BY 1, id / 50 + k DESC"
                .formatted(NAME, KEYS, KEYS, stream.name());
    }
}
