package dev.millrace.kafka;

import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes one partition's messages to a stream and its companion, a slice at a time.
 *
 * <p>A slice's rejected rows are written first, under a position of their own. If the process dies in between, that
 * position is ahead of the stream's. The messages up to it are then judged by the columns that judged them before, and
 * their bad ones are passed over, so each lands in one of the two streams even if a column has been added since.
 */
final class PartitionFeed {
    private static final CompletableFuture<Boolean> WRITTEN = CompletableFuture.completedFuture(true);

    final TopicPartition partition;

    private final Source rows;
    private final Source rejected;

    private List<ConsumerRecord<byte[], byte[]>> waiting = List.of();

    /** Where the waiting messages end. Aborted transactions, their markers and compaction leave gaps in offsets. */
    private Mark end = Mark.NONE;

    private EncodedRows sliceRows = Source.NO_ROWS;
    private Mark sliceEnd = Mark.NONE;

    PartitionFeed(TopicPartition partition, Source rows, Source rejected) {
        this.partition = partition;
        this.rows = rows;
        this.rejected = rejected;
    }

    Mark mark() {
        return rows.mark();
    }

    /** Forgets the waiting messages, and asks where the partition stands. */
    CompletableFuture<Void> load() {
        take(List.of(), Mark.NONE);
        return CompletableFuture.allOf(rows.load(), rejected.load());
    }

    /** Goes on from another offset, without writing what lies between. False if another process moved first. */
    CompletableFuture<Boolean> jumpTo(long offset) {
        Mark target = new Mark(offset, Mark.NO_DETAIL);
        boolean backwards = offset < mark().offset();
        if (backwards && !Brokers.await(rejected.move(Source.NO_ROWS, target))) {
            return CompletableFuture.completedFuture(false);
        }
        return rows.move(Source.NO_ROWS, target);
    }

    void take(List<ConsumerRecord<byte[], byte[]>> messages, Mark next) {
        waiting = messages;
        end = next;
    }

    boolean hasWork() {
        return mark().offset() < end.offset();
    }

    /** Reads the next slice, and writes its rejected rows. If that gives true, call {@link #writeRows}. */
    CompletableFuture<Boolean> writeRejected(Schema schema) {
        Mark judged = rejected.mark();
        boolean again = !waiting.isEmpty() && waiting.get(0).offset() < judged.offset();
        Slice slice = again
                ? Slice.read(waiting, judged.offset(), firstColumns(schema, judged.detail()))
                : Slice.read(waiting, Long.MAX_VALUE, schema);
        sliceRows = slice.rows();
        sliceEnd = slice.count() == waiting.size() ? end : after(waiting.get(slice.count() - 1));
        waiting = waiting.subList(slice.count(), waiting.size());
        return again || slice.rejected().rowCount() == 0
                ? WRITTEN
                : rejected.move(
                        slice.rejected(),
                        new Mark(sliceEnd.offset(), schema.columns().size()));
    }

    CompletableFuture<Boolean> writeRows() {
        EncodedRows slice = sliceRows;
        sliceRows = Source.NO_ROWS;
        if (waiting.isEmpty()) {
            waiting = List.of(); // An empty view would keep all the messages behind it.
        }
        return rows.move(slice, sliceEnd);
    }

    private static Mark after(ConsumerRecord<byte[], byte[]> message) {
        return new Mark(message.offset() + 1, message.leaderEpoch().orElse(Mark.NO_DETAIL));
    }

    private static Schema firstColumns(Schema schema, int count) {
        if (count > schema.columns().size()) {
            throw new MillraceException(ErrorCode.UNAVAILABLE, "a node has yet to hear of the stream's newest column");
        }
        return count == Mark.NO_DETAIL
                ? schema
                : new Schema(schema.columns().subList(0, count), schema.ignoresUnknownFields(), 0, schema.key(), null);
    }
}
