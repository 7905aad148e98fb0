package dev.millrace.kafka;

import dev.millrace.connector.Fields;
import dev.millrace.records.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One partition's messages that have been fetched and wait for their turn. */
final class PartitionFeed {
    /** A jump that nothing has followed for so long is taken as it is. */
    private static final long DOUBT_NANOS = TimeUnit.SECONDS.toNanos(5);

    record Timed(Message message, long time) {}

    final TopicPartition partition;
    private final Fields fields;

    private List<Message> messages = List.of();
    private long[] stamps = {};
    private int next;
    private boolean goesByKafkaTime;
    private long fetches;
    private @Nullable Message lastPassed;

    /** The messages from here on begin with a jump, and wait for a later one to show whether it was a wrong clock. */
    private int settled;

    /** Of the messages before {@link #settled}. */
    private long highestSettled = MessageStamps.NONE;

    private long doubtedSinceNanos;
    private long fetchedAtNanos;

    /** Where the fetched messages end. Aborted transactions, their markers and compaction leave gaps in offsets. */
    private Mark end = Mark.NONE;

    private long highestPassed = MessageStamps.NONE;
    private long heardAtNanos;

    /** Fetching earlier messages again is no news. Copies that take over from each other would never find it idle. */
    private long heardUpTo;

    PartitionFeed(TopicPartition partition, Fields fields, long nowNanos) {
        this.fields = fields;
        this.partition = partition;
        heardAtNanos = nowNanos;
    }

    /** Forgets the waiting messages. */
    void restartAt(Mark mark, long nowNanos) {
        hear(mark.offset(), nowNanos); // Another copy may have read on.
        release();
        end = mark;
        lastPassed = null;
        highestPassed = MessageStamps.NONE;
    }

    /**
     * This bounds the memory that it takes. Partitions run low together, and if each had to run dry first, each would cut a request short.
     */
    boolean wantsMore() {
        return !isWaiting() || messages.size() - next < messages.size() / 4;
    }

    /** Call it only when it {@link #wantsMore}. */
    void take(List<Message> fetched, Mark after, Schema stream, long watermark, long nowMs, long nowNanos) {
        long doubted = holdsAny() ? head().offset() : -1;
        List<Message> all = new ArrayList<>(held());
        all.addAll(fetched);
        messages = all;
        fetches++;
        goesByKafkaTime = MessageStamps.areKafkas(stream);
        stamps = MessageStamps.of(messages, stream, fields, highestPassed, watermark, nowMs);
        next = 0;
        end = after;
        fetchedAtNanos = nowNanos;
        int jump = MessageStamps.unsettledJump(stamps, stream, highestPassed, watermark);
        settle(jump < 0 ? messages.size() : jump);
        if (jump >= 0 && messages.get(jump).offset() != doubted) {
            doubtedSinceNanos = nowNanos;
        }
        int last = MessageStamps.lastIn(stamps);
        if (last >= 0) {
            hear(messages.get(last).offset() + 1, nowNanos);
        }
    }

    void endOverdueDoubt(long nowNanos) {
        if (settled < messages.size() && nowNanos - doubtedSinceNanos >= DOUBT_NANOS) {
            settle(messages.size());
        }
    }

    long fetchedAtNanos() {
        return fetchedAtNanos;
    }

    /** The first offset that has not been fetched. */
    long fetchedUpTo() {
        return end.offset();
    }

    /** The first offset that is unfetched or in doubt. */
    long settledUpTo() {
        return offsetAt(settled);
    }

    /** The first offset that has not been passed. */
    long passedUpTo() {
        return offsetAt(next);
    }

    long highestPassed() {
        return highestPassed;
    }

    /** The highest stamp of the messages that have been passed, and of those that wait before this offset. */
    long highestBefore(long offset) {
        if (settledUpTo() <= offset) {
            return Math.max(highestPassed, highestSettled);
        }
        long highest = highestPassed;
        for (int at = next; at < settled && messages.get(at).offset() < offset; at++) {
            highest = Math.max(highest, stamps[at]);
        }
        return highest;
    }

    List<Message> held() {
        return messages.subList(next, messages.size());
    }

    boolean holdsAny() {
        return next < messages.size();
    }

    /** The offsets from {@code from} on, and before {@code after}, that gave no message. Call it before they are taken. */
    List<Hole> holes(List<ConsumerRecord<byte[], byte[]>> fetched, long from, Mark after) {
        List<Hole> holes = new ArrayList<>();
        long expected = Math.max(from, end.offset());
        for (ConsumerRecord<byte[], byte[]> message : fetched) {
            if (message.offset() > expected) {
                holes.add(new Hole(expected, message.offset()));
            }
            expected = Math.max(expected, message.offset() + 1);
        }
        if (expected < after.offset()) {
            holes.add(new Hole(expected, after.offset()));
        }
        return holes;
    }

    /** Whether its first message is ready for its turn. */
    boolean isWaiting() {
        return next < settled;
    }

    Message head() {
        return messages.get(next);
    }

    /** The stamp of the first waiting message. With none, what later messages are at least if they are in order. */
    long stamp() {
        if (isWaiting()) {
            return stamps[next];
        }
        return goesByKafkaTime ? MessageStamps.NONE : highestPassed; // The last timestamp may be a fast clock's.
    }

    /** How often it has taken messages. */
    long fetches() {
        return fetches;
    }

    /** Those that it holds, and that have a key and a time. */
    Stream<Timed> keyed() {
        return IntStream.range(next, messages.size())
                .mapToObj(at -> new Timed(messages.get(at), ownTime(at)))
                .filter(each -> each.message.hasKey() && each.time != MessageStamps.NONE);
    }

    /** That of its first message, whatever the others around it have. */
    long ownTime() {
        return ownTime(next);
    }

    private long ownTime(int place) {
        return goesByKafkaTime ? messages.get(place).timestamp() : stamps[place];
    }

    /** The keys of the messages whose turn does not come at their own time. */
    List<ByteBuffer> keysOutOfOrder() {
        List<ByteBuffer> keys = new ArrayList<>();
        long turn = MessageStamps.NONE;
        for (int at = next; at < messages.size(); at++) {
            turn = Math.max(turn, stamps[at]);
            if (ownTime(at) != turn && messages.get(at).hasKey()) {
                keys.add(messages.get(at).storedKey());
            }
        }
        return keys;
    }

    /** The last that was passed since this was last asked. */
    Optional<Message> takeLastPassed() {
        Optional<Message> last = Optional.ofNullable(lastPassed);
        lastPassed = null;
        return last;
    }

    void pass() {
        lastPassed = head();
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
        return messages.get(next - 1).end();
    }

    boolean hasPassedAny() {
        return next > 0 || !holdsAny();
    }

    /** When it last gave a message with a stamp. */
    long heardAtNanos() {
        return heardAtNanos;
    }

    private long offsetAt(int place) {
        return place < messages.size() ? messages.get(place).offset() : end.offset();
    }

    private void settle(int count) {
        settled = count;
        highestSettled = Arrays.stream(stamps, 0, count).max().orElse(MessageStamps.NONE);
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
        settle(0);
        next = 0;
    }
}
