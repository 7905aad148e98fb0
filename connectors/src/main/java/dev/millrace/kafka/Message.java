package dev.millrace.kafka;

import dev.millrace.records.wire.Bytes;
import dev.millrace.registry.Decoded;
import dev.millrace.registry.Decoders;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A Kafka message, with its value as JSON whatever the topic's format. It may still be being decoded, and is waited for only when it is read. */
final class Message {
    // Kafka's own record is four objects, which the collector would copy while a backlog waits for its turn.
    private final String topic;
    private final int partition;
    private final long offset;
    private final int leaderEpoch;
    private final long timestamp;
    private final byte @Nullable [] storedKey;
    private final byte @Nullable [] storedValue;

    /** Of all that were fetched with it. Each is empty if those need no decoding. */
    private final List<Decoded> keys;

    private final List<Decoded> values;
    private final int index;

    private Message(ConsumerRecord<byte[], byte[]> stored, List<Decoded> keys, List<Decoded> values, int index) {
        topic = stored.topic();
        partition = stored.partition();
        offset = stored.offset();
        leaderEpoch = stored.leaderEpoch().orElse(Mark.NO_DETAIL);
        timestamp = stored.timestamp();
        storedKey = stored.key();
        storedValue = stored.value();
        this.keys = keys;
        this.values = values;
        this.index = index;
    }

    static Message ofJson(ConsumerRecord<byte[], byte[]> stored) {
        return new Message(stored, List.of(), List.of(), 0);
    }

    static List<Message> decoded(List<ConsumerRecord<byte[], byte[]>> stored, Decoders decoders, boolean withKeys) {
        List<Decoded> keys = withKeys
                ? decoders.decode(stored.stream().map(ConsumerRecord::key).toList())
                : List.of();
        List<Decoded> values =
                decoders.decode(stored.stream().map(ConsumerRecord::value).toList());
        return IntStream.range(0, stored.size())
                .mapToObj(at -> new Message(stored.get(at), keys, values, at))
                .toList();
    }

    long timestamp() {
        return timestamp;
    }

    /** Where its partition is once it has been passed. */
    Mark end() {
        return new Mark(offset + 1, leaderEpoch);
    }

    boolean hasKey() {
        return storedKey != null;
    }

    /** Equal for equal keys. Call it only if it has one. */
    ByteBuffer storedKey() {
        return ByteBuffer.wrap(Objects.requireNonNull(storedKey));
    }

    /** Of all that its producer gave it. Positions store it. */
    long checksum() {
        CRC32C sum = new CRC32C();
        sum.update(Objects.requireNonNullElse(storedKey, new byte[0]));
        sum.update(Objects.requireNonNullElse(storedValue, new byte[0]));
        return timestamp << Integer.SIZE | sum.getValue();
    }

    /** A key may be plain text beside a value that is not, so one that cannot be decoded stays as it is. */
    byte @Nullable [] key() {
        Bytes decoded = keys.isEmpty() ? null : keys.get(index).bytes();
        return decoded == null ? storedKey : decoded.toArray();
    }

    /** As it is stored, if it has a fault. */
    @Nullable
    Bytes value() {
        return storedValue == null
                ? null
                : values.isEmpty() ? Bytes.of(storedValue) : values.get(index).bytes();
    }

    /** Those of its value's schema, if it has one. */
    @Nullable
    List<String> fields() {
        return values.isEmpty() ? null : values.get(index).fields();
    }

    /** Why its value could not be decoded. */
    @Nullable
    String fault() {
        return values.isEmpty() ? null : values.get(index).fault();
    }

    int partition() {
        return partition;
    }

    long offset() {
        return offset;
    }

    String place() {
        return "kafka " + topic + "/" + partition() + "/" + offset();
    }
}
