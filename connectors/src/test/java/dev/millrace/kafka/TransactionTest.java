package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        Transaction transaction = new Transaction(producer, new WrittenEnds());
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
        assertThatThrownBy(() -> new Transaction(producer, new WrittenEnds()).commitWith(messageTo("cursors")))
                .isSameAs(refusal);
        assertThat(producer.transactionCommitted()).isFalse();
    }

    /** The first transaction has offset 5, and its marker has 6. */
    @ParameterizedTest
    @CsvSource({"4, false", "5, false", "6, false", "7, true"})
    void itIsCommittedOnlyIfItsPartitionHasKeptTheLastOne(int offset, boolean isCommitted) {
        TopicPartition cursors = new TopicPartition("cursors", 0);
        WrittenEnds ends = new WrittenEnds();
        ends.onWritten(List.of(new RecordMetadata(cursors, 5, 0, 0, 0, 0)));
        SlowProducer producer = new SlowProducer();
        new Transaction(producer, new WrittenEnds())
                .abortWith(IntStream.range(0, offset).boxed().flatMap(earlier -> messageTo("cursors")));

        Throwable failure = catchThrowable(() -> new Transaction(producer, ends).commitWith(messageTo("cursors")));

        assertThat(producer.transactionCommitted()).isEqualTo(isCommitted);
        assertThat(failure instanceof KafkaException).isEqualTo(!isCommitted);
        assertThatThrownBy(() -> ends.onListed(Map.of(cursors, 5L))).hasMessageContaining("has gone back");
    }

    private static Stream<ProducerRecord<byte[], byte[]>> messageTo(String topic) {
        return Stream.of(new ProducerRecord<>(topic, new byte[0]));
    }
}
