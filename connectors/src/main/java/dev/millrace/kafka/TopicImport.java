package dev.millrace.kafka;

import dev.millrace.connector.Target;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.registry.Decoders;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads every partition of a topic into a stream, exactly once and in each partition's order. Any number of copies may run
 * at once: each write is taken only if it begins where the last one ended.
 *
 * @param fromNow whether the first start passes over what the topic already has
 * @param skipsLost whether to go on, and not stop, where messages may have been lost or a tombstone names no row
 * @param decoders null if the messages are JSON
 */
public record TopicImport(
        String topic, Target target, @Nullable Decoders decoders, boolean fromNow, boolean skipsLost, Kinship kinship) {
    /** Runs until it meets a failure that waiting cannot mend. The log gets sentences for an operator. */
    public void run(Brokers brokers, Consumer<String> log) {
        AtomicReference<StreamWriter> last = new AtomicReference<>();
        KafkaAttempts.untilDone(
                () -> {
                    restate(last);
                    try (Admin admin = brokers.admin()) {
                        SourceTopic source = SourceTopic.find(admin, topic);
                        StreamWriter writer = new StreamWriter(source, target, skipsLost);
                        try (KafkaConsumer<byte[], byte[]> consumer = brokers.consumer(source.partitionCount());
                                KafkaConsumer<byte[], byte[]> scout = brokers.scout(source.partitionCount());
                                HoleScan holes = brokers.holeScan(source)) {
                            new TopicReader(this, source, consumer, scout, holes, writer, log)
                                    .run(brokers.hasGroup(), () -> last.set(writer));
                        }
                    }
                },
                log);
    }

    String stream() {
        return target.rows().stream();
    }

    List<Message> decode(List<ConsumerRecord<byte[], byte[]>> stored, Schema schema) {
        return decoders == null
                ? stored.stream().map(Message::ofJson).toList()
                : Message.decoded(stored, decoders, schema.isTable());
    }

    /** The stream would give up a source that is silent for a minute, although Kafka may have rows for it. */
    private static void restate(AtomicReference<StreamWriter> last) {
        StreamWriter writer = last.get();
        try {
            if (writer != null) {
                writer.restate();
            }
        } catch (MillraceException anyFailure) {
            last.set(null); // Another copy has taken over, or the attempt will meet the same failure.
        }
    }
}
