package dev.millrace.bench.mix;

import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import java.util.Arrays;
import java.util.OptionalLong;

/** One watermark judges all of a request, so the count in its ack says which records were late: the oldest. */
public final class LateRecords {
    /** A record that is sent on time is at least this much younger than the watermark's delay. docs/time.md asks for it. */
    private static final int SLACK_MS = 1000;

    /** How far behind its schedule the driver may send a request, for all of its records to be on time. */
    public static final int MOST_SEND_LAG_MS = Layout.WATERMARK_DELAY_MS - SLACK_MS - Layout.OLDEST_STAMP_MS;

    private LateRecords() {}

    /** The lowest watermark that makes as many records late as the ack said, unless none that had come by then does. */
    public static OptionalLong watermarkOf(
            AcceptedRequest accepted, Layout layout, ReadingGenerator generator, long startedAt) {
        int late = accepted.late();
        if (late == 0) {
            return OptionalLong.of(Long.MIN_VALUE);
        }
        long[] stamps = new long[accepted.request().rows()];
        if (late > stamps.length || !layout.hasStamp()) {
            return OptionalLong.empty();
        }
        Readings block = new Readings();
        for (int first = 0; first < stamps.length; first += block.count) {
            generator.fill(accepted.request(), first, block);
            for (int at = 0; at < block.count; at++) {
                stamps[first + at] = layout.stampOf(
                        block.bits[at], startedAt + accepted.request().dueMs());
            }
        }
        Arrays.sort(stamps);
        long watermark = stamps[late - 1] + 1;
        boolean splitsThere = late == stamps.length || stamps[late] >= watermark;
        return splitsThere && watermark <= accepted.acceptedAt() - Layout.WATERMARK_DELAY_MS
                ? OptionalLong.of(watermark)
                : OptionalLong.empty();
    }
}
