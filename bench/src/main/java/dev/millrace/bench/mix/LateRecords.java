package dev.millrace.bench.mix;

import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;

/** Which records are below the watermark. One watermark judges all of a request. */
public final class LateRecords {
    /** The watermark's. */
    public static final int DELAY_MS = Layout.WATERMARK_DELAY_MS;

    /** A record that is sent on time is at least this much younger than the watermark's delay. docs/time.md asks for it. */
    private static final int SLACK_MS = 1000;

    /** How far behind its schedule the driver may send a request, for all of its records to be on time. */
    public static final int MOST_SEND_LAG_MS = Layout.WATERMARK_DELAY_MS - SLACK_MS - Layout.OLDEST_STAMP_MS;

    private LateRecords() {}

    public static long watermarkOf(AcceptedRequest accepted) {
        return accepted.clock() - Layout.WATERMARK_DELAY_MS;
    }

    /** How many the ack should have called late. */
    public static int countIn(AcceptedRequest accepted, Layout layout, ReadingGenerator generator, long startedAt) {
        long dueAt = startedAt + accepted.request().dueMs();
        int late = 0;
        Readings block = new Readings();
        for (int first = 0; layout.hasStamp() && first < accepted.request().rows(); first += block.count) {
            generator.fill(accepted.request(), first, block);
            for (int at = 0; at < block.count; at++) {
                late += layout.stampOf(block.bits[at], dueAt) < watermarkOf(accepted) ? 1 : 0;
            }
        }
        return late;
    }
}
