package dev.millrace.kafka;

import dev.millrace.records.Schema;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** One partition's messages that have been fetched and wait for their turn. */
final class PartitionFeed {
    final TopicPartition partition;

    private List<ConsumerRecord<byte[], byte[]>> messages = List.of();
    private long[] stamps = {};
    private int next;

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
    void take(List<ConsumerRecord<byte[], byte[]>> fetched, Mark after, Schema stream, long nowMs, long nowNanos) {
        messages = fetched;
        stamps = MessageStamps.of(fetched, stream, highestPassed, nowMs);
        next = 0;
        end = after;
        for (int at = 0; at < stamps.length; at++) {
            if (stamps[at] != MessageStamps.NONE) {
                hear(fetched.get(at).offset() + 1, nowNanos);
            }
        }
    }

    /** Whether some offsets before {@code after} would have given no message. Call it before they are taken. */
    boolean hasHole(int messageCount, Mark after) {
        return after.offset() - end.offset() > messageCount;
    }

    boolean isWaiting() {
        return next < messages.size();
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
        if (!isWaiting()) {
            release();
        }
    }

    /** After the messages that have been passed. */
    Mark reached() {
        if (!isWaiting()) {
            return end;
        }
        ConsumerRecord<byte[], byte[]> last = messages.get(next - 1);
        return new Mark(last.offset() + 1, last.leaderEpoch().orElse(Mark.NO_DETAIL));
    }

    boolean hasPassedAny() {
        return next > 0 || !isWaiting();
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
        next = 0;
    }
}
