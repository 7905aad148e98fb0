package dev.millrace.kafka;

import dev.millrace.client.MillraceClient;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * Reads every partition of a topic into a stream, exactly once and in each partition's order. Any number of copies may run
 * at once: each write is taken only if it begins where the last one ended.
 *
 * @param fromNow whether the first start passes over what the topic already has
 * @param skipsLost whether to go on, and not stop, where messages may have been lost or a tombstone names no row
 */
public record TopicImport(String topic, String stream, boolean fromNow, boolean skipsLost, Kinship kinship) {
    /** Runs until it meets a failure that waiting cannot mend. The log gets sentences for an operator. */
    public void run(MillraceClient client, Brokers brokers, Consumer<String> log) {
        Source.Destination rows = new Source.Destination(client, stream);
        Source.Destination rejected = new Source.Destination(client, nameOfRejected(client, log));
        AtomicReference<StreamWriter> last = new AtomicReference<>();
        Attempts.untilDone(
                () -> {
                    restate(last);
                    try (Admin admin = brokers.admin()) {
                        SourceTopic source = SourceTopic.find(admin, topic);
                        StreamWriter writer = new StreamWriter(source, rows, rejected, skipsLost);
                        try (KafkaConsumer<byte[], byte[]> consumer = brokers.consumer(source.partitionCount())) {
                            new TopicReader(this, source, consumer, writer, log)
                                    .run(brokers.hasGroup(), () -> last.set(writer));
                        }
                    }
                },
                log);
    }

    /** This is the first request. If no node can even be reached, the URLs are likely wrong, and that is not waited out. */
    private String nameOfRejected(MillraceClient client, Consumer<String> log) {
        while (true) {
            try {
                return client.rejectedOf(stream).name();
            } catch (MillraceException failure) {
                if (failure.code() == ErrorCode.UNAVAILABLE || !Attempts.mayPass(failure.code())) {
                    throw failure;
                }
                log.accept(Attempts.noteOn(failure));
            }
        }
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
