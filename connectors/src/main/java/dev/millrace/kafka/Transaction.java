package dev.millrace.kafka;

import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Asks for a commit only once the brokers have every message, and have put each after all that went before.
 *
 * <p>Kafka's producer promises the first itself, but its sending thread looks for unsent messages first, and for a commit after. If both
 * come between those looks, it commits without the messages.
 */
final class Transaction {
    private final Producer<byte[], byte[]> producer;
    private final WrittenEnds ends;

    Transaction(Producer<byte[], byte[]> producer, WrittenEnds ends) {
        this.producer = producer;
        this.ends = ends;
        producer.beginTransaction();
    }

    /** Waits for the brokers, and says where they have put each message. Give it all of a partition's at once. */
    List<RecordMetadata> write(Stream<ProducerRecord<byte[], byte[]>> messages) {
        List<Future<RecordMetadata>> sent = messages.map(producer::send).toList();
        producer.flush();
        List<RecordMetadata> written = sent.stream().map(Brokers::await).toList();
        ends.onWritten(written);
        return written;
    }

    void abortWith(Stream<ProducerRecord<byte[], byte[]>> messages) {
        write(messages);
        producer.abortTransaction();
    }

    void commitWith(Stream<ProducerRecord<byte[], byte[]>> messages) {
        write(messages);
        producer.commitTransaction();
    }
}
