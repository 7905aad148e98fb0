package dev.millrace.kafka;

import dev.millrace.records.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Reads ahead with a second consumer. It decodes a message only if its time is in its value. */
record BacklogScout(TopicImport job, KafkaConsumer<byte[], byte[]> consumer, Supplier<Schema> stream, Duration mostWait)
        implements KeysAhead.Scout {
    @Override
    public List<KeysAhead.Sight> readFrom(Map<TopicPartition, Long> offsets) {
        consumer.assign(offsets.keySet());
        offsets.forEach(consumer::seek);
        ConsumerRecords<byte[], byte[]> polled = consumer.poll(mostWait);
        return polled.nextOffsets().entrySet().stream()
                .map(next -> new KeysAhead.Sight(
                        next.getKey().partition(),
                        keyedOf(polled.records(next.getKey())),
                        next.getValue().offset()))
                .toList();
    }

    @Override
    public long[] timesOf(List<Message> messages) {
        return MessageStamps.asWritten(messages, stream.get(), job.target().fields());
    }

    private List<Message> keyedOf(List<ConsumerRecord<byte[], byte[]>> all) {
        List<ConsumerRecord<byte[], byte[]>> keyed =
                all.stream().filter(each -> each.key() != null).toList();
        return MessageStamps.areKafkas(stream.get())
                ? keyed.stream().map(Message::ofJson).toList()
                : job.decode(keyed, stream.get());
    }
}
