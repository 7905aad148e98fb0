package dev.millrace.client.transport;

import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The newest {@code accepted_at} that one thread's writers have been given. A cluster whose disks were rolled back can tell by it. No rollback
 * fits in less than a second, so it is sent only after such a pause, and costs a busy writer no header.
 */
final class Witness {
    static final long NONE = -1;

    private static final long PAUSE_MS = 1000;
    private static final byte[] ACK_START = "{\"accepted\":".getBytes(StandardCharsets.US_ASCII);

    /** It begins with a time that proves nothing, so that the first reply names the cluster. */
    private long newest;

    private long heardAtMs = Long.MIN_VALUE / 2;
    private @Nullable String cluster;
    private long warnedOf = NONE;

    /** What a request that leaves now should carry. */
    long toSend(long nowMs) {
        return nowMs - heardAtMs >= PAUSE_MS ? newest : NONE;
    }

    /** The one that gave it, if a reply has said. */
    @Nullable
    String cluster() {
        return cluster;
    }

    /** Call it before {@link #onReply}. Another cluster's times say nothing of this one's. */
    void onNamed(String replying) {
        if (cluster != null && !cluster.equals(replying)) {
            newest = 0;
        }
        cluster = replying;
    }

    /** After a pause, only the reply to a request that carried the witness may replace it. */
    void onReply(Bytes body, long sent, long nowMs) {
        long acceptedAt = acceptedAtIn(body);
        long owed = toSend(nowMs);
        if (acceptedAt >= newest && (owed <= 0 || owed == sent)) {
            newest = acceptedAt;
            heardAtMs = nowMs;
        }
    }

    void onLoss(long sinceMs) {
        if (sinceMs != warnedOf) {
            warnedOf = sinceMs;
            System.getLogger(Witness.class.getPackageName())
                    .log(
                            System.Logger.Level.WARNING,
                            "The cluster's disks were rolled back to " + Instant.ofEpochMilli(sinceMs)
                                    + ". The records that it acknowledged from then until its restart are gone.");
        }
    }

    /** It is an ack's second field. Any other reply gives {@link #NONE}. */
    private static long acceptedAtIn(Bytes body) {
        byte[] text = body.array();
        int end = body.offset() + body.length();
        int at = body.offset() + ACK_START.length;
        if (at > end || !Arrays.equals(text, body.offset(), at, ACK_START, 0, ACK_START.length)) {
            return NONE;
        }
        while (at < end && text[at] != ':') {
            at++;
        }
        long time = 0;
        for (at++; at < end && text[at] >= '0' && text[at] <= '9'; at++) {
            time = 10 * time + text[at] - '0';
        }
        return time;
    }
}
