package dev.millrace.kafka;

import dev.millrace.records.Schema;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** One partition's messages that have been fetched and wait for their turn. */
final class PartitionFeed {
    final TopicPartition partition;

    private final Lag lag = new Lag();
    private List<ConsumerRecord<byte[], byte[]>> messages = List.of();
    private long[] stamps = {};
    private int next;

    /** The messages from here on begin with a jump, and wait for a later one to show whether it was a wrong clock. */
    private int settled;

    private long doubtedSinceNanos;
    private long fetchedAtNanos;

    /** Where the fetched messages end. Aborted transactions, their markers and compaction leave gaps in offsets. */
    private Mark end = Mark.NONE;

    private long highestPassed = MessageStamps.NONE;
    private long heardAtNanos;

    /** Fetching earlier messages again is no news. Copies that take over from each other would never find it idle. */
    private long heardUpTo;

    PartitionFeed(TopicPartition partition, long nowNanos) {
        this.partition = partition;
        heardAtNanos = nowNanos;
    }

    /** Forgets the waiting messages. */
    void restartAt(Mark mark, long nowNanos) {
        hear(mark.offset(), nowNanos); // Another copy may have read on.
        release();
        end = mark;
        highestPassed = MessageStamps.NONE;
    }

    /** Call it only when none are waiting. */
    void take(
            List<ConsumerRecord<byte[], byte[]>> fetched,
            Mark after,
            Schema stream,
            long watermark,
            long nowMs,
            long nowNanos) {
        long doubted = holdsAny() ? head().offset() : -1;
        messages = holdsAny()
                ? Stream.concat(messages.subList(next, messages.size()).stream(), fetched.stream())
                        .toList()
                : fetched;
        stamps = MessageStamps.of(messages, stream, highestPassed, watermark, nowMs);
        next = 0;
        end = after;
        fetchedAtNanos = nowNanos;
        int jump = MessageStamps.unsettledJump(stamps, stream, highestPassed, watermark);
        settled = jump < 0 ? messages.size() : jump;
        if (jump >= 0 && messages.get(jump).offset() != doubted) {
            doubtedSinceNanos = nowNanos;
        }
        for (int at = 0; at < stamps.length; at++) {
            if (stamps[at] != MessageStamps.NONE) {
                hear(messages.get(at).offset() + 1, nowNanos);
            }
        }
    }

    /** A jump that nothing has followed for so long is taken as it is. */
    void settleAfter(long patienceNanos, long nowNanos) {
        if (settled < messages.size() && nowNanos - doubtedSinceNanos >= patienceNanos) {
            settled = messages.size();
        }
    }

    /** Whether waiting for it to reach the other's waiting message would never end. Call it whenever some message waits. */
    boolean isWrongClockTo(PartitionFeed other, long nowNanos) {
        return lag.showsWrongClock(highestPassed, other.stamp(), other.head().timestamp(), nowNanos);
    }

    long fetchedAtNanos() {
        return fetchedAtNanos;
    }

    /** The first offset that has not been fetched. */
    long fetchedUpTo() {
        return end.offset();
    }

    boolean holdsAny() {
        return next < messages.size();
    }

    /** The first offset before {@code after} that gave no message. Call it before they are taken. */
    OptionalLong firstHole(List<ConsumerRecord<byte[], byte[]>> fetched, Mark after) {
        int whole = 0;
        while (whole < fetched.size() && fetched.get(whole).offset() == end.offset() + whole) {
            whole++;
        }
        return end.offset() + whole < after.offset() ? OptionalLong.of(end.offset() + whole) : OptionalLong.empty();
    }

    /** Whether its first message is ready for its turn. */
    boolean isWaiting() {
        return next < settled;
    }

    ConsumerRecord<byte[], byte[]> head() {
        return messages.get(next);
    }

    /** The stamp of the first waiting message. With none, what later messages are at least if they are in order. */
    long stamp() {
        return isWaiting() ? stamps[next] : highestPassed;
    }

    void pass() {
        highestPassed = Math.max(highestPassed, stamps[next++]);
        if (!holdsAny()) {
            release();
        }
    }

    /** After the messages that have been passed. */
    Mark reached() {
        if (!holdsAny()) {
            return end;
        }
        ConsumerRecord<byte[], byte[]> last = messages.get(next - 1);
        return new Mark(last.offset() + 1, last.leaderEpoch().orElse(Mark.NO_DETAIL));
    }

    boolean hasPassedAny() {
        return next > 0 || !holdsAny();
    }

    /** When it last gave a message with a stamp. */
    long heardAtNanos() {
        return heardAtNanos;
    }

    private void hear(long upTo, long nowNanos) {
        if (upTo > heardUpTo) {
            heardUpTo = upTo;
            heardAtNanos = nowNanos;
        }
    }

    private void release() {
        messages = List.of();
        stamps = new long[0];
        settled = 0;
        next = 0;
    }
}
