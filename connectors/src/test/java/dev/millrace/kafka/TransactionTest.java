package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class TransactionTest {
    /** Has nothing acknowledged until it is flushed. */
    private static class SlowProducer extends MockProducer<byte[], byte[]> {
        SlowProducer() {
            super(false, null, new ByteArraySerializer(), new ByteArraySerializer());
            initTransactions();
        }
    }

    @Test
    void noMessageIsUnderWayWhenTheCommitIsAskedFor() {
        SlowProducer producer = new SlowProducer() {
            @Override
            public void commitTransaction() {
                assertThat(flushed()).as("whether no message can be overtaken").isTrue();
                super.commitTransaction();
            }
        };
        Transaction transaction = new Transaction(producer);
        transaction.write(messageTo("results"));
        transaction.commitWith(messageTo("cursors"));
        assertThat(producer.history()).extracting(ProducerRecord::topic).containsExactly("results", "cursors");
    }

    @Test
    void aMessageThatFailsLeavesItUncommitted() {
        KafkaException refusal = new KafkaException("refused");
        SlowProducer producer = new SlowProducer() {
            @Override
            public synchronized void flush() {
                errorNext(refusal);
            }
        };
        assertThatThrownBy(() -> new Transaction(producer).commitWith(messageTo("cursors")))
                .isSameAs(refusal);
        assertThat(producer.transactionCommitted()).isFalse();
    }

    private static Stream<ProducerRecord<byte[], byte[]>> messageTo(String topic) {
        return Stream.of(new ProducerRecord<>(topic, new byte[0]));
    }
}
