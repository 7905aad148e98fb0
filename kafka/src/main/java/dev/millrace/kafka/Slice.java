package dev.millrace.kafka;

import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.text.JsonMessages;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive messages of one partition, few enough for one request, sorted into good rows and rejected ones.
 *
 * @param count how many messages
 */
record Slice(int count, EncodedRows rows, EncodedRows rejected) {
    private static final int BYTES = 4 << 20;
    private static final int MOST_MESSAGE_BYTES = 8 << 20;

    /** Takes the first of the messages, up to the one at {@code endOffset}. */
    static Slice read(List<ConsumerRecord<byte[], byte[]>> messages, long endOffset, Schema schema) {
        JsonMessages rows = new JsonMessages(schema);
        RejectedRows rejected = new RejectedRows();
        int count = 0;
        long bytes = 0;
        while (count < messages.size() && messages.get(count).offset() < endOffset && bytes < BYTES) {
            ConsumerRecord<byte[], byte[]> message = messages.get(count++);
            String fault = add(message.value(), rows);
            if (fault == null) {
                bytes += message.value().length + schema.columns().size();
            } else {
                byte[] content = message.value() != null ? message.value() : message.key();
                bytes += rejected.add(
                        "kafka " + message.topic() + "/" + message.partition() + "/" + message.offset(),
                        fault,
                        content == null ? Bytes.EMPTY : Bytes.of(content));
            }
        }
        return new Slice(count, rows.finish(), rejected.finish());
    }

    /** Returns why the message gave no row, or null. */
    private static @Nullable String add(byte @Nullable [] value, JsonMessages rows) {
        if (value == null) {
            return "the message has no value, so the content is its key";
        }
        if (value.length > MOST_MESSAGE_BYTES) {
            return "the message is over the limit of " + MOST_MESSAGE_BYTES + " bytes";
        }
        try {
            rows.add(Bytes.of(value));
            return null;
        } catch (MillraceException fault) {
            return fault.getMessage();
        }
    }
}
