package dev.millrace.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Looks for a message that two topics share. A copy may have keys, partitions and offsets of its own, so only values are compared. */
final class TopicSamples {
    /** One or more, of one partition. */
    private record Fetch(List<ConsumerRecord<byte[], byte[]>> messages) {}

    private final KafkaConsumer<byte[], byte[]> consumer;

    /** It leaves the consumer with no partitions. */
    TopicSamples(KafkaConsumer<byte[], byte[]> consumer) {
        this.consumer = consumer;
    }

    /** True also if either may not be read. */
    boolean mayShareMessages(SourceTopic one, SourceTopic other) {
        try {
            List<Fetch> ofOne = beginningsOf(one);
            List<Fetch> ofOther = beginningsOf(other);
            return beginsIn(ofOne, other, ofOther) || beginsIn(ofOther, one, ofOne);
        } catch (TopicAuthorizationException hidden) {
            return true;
        } finally {
            consumer.assign(List.of());
        }
    }

    /** A whole copy begins as its original does. One that was begun later can be found if it keeps Kafka's timestamps. */
    private boolean beginsIn(List<Fetch> copy, SourceTopic original, List<Fetch> beginnings) {
        List<ConsumerRecord<byte[], byte[]>> firsts =
                copy.stream().map(fetch -> fetch.messages.get(0)).toList();
        Set<ByteBuffer> values =
                firsts.stream().map(message -> ByteBuffer.wrap(message.value())).collect(Collectors.toSet());
        Stream<Fetch> fromThen = firsts.stream()
                .filter(message -> message.timestamp() >= 0)
                .min(Comparator.comparingLong(ConsumerRecord::timestamp))
                .stream()
                .flatMap(first -> since(original, first.timestamp()).stream());
        return Stream.concat(beginnings.stream(), fromThen)
                .flatMap(fetch -> fetch.messages.stream())
                .anyMatch(message -> values.contains(ByteBuffer.wrap(message.value())));
    }

    private List<Fetch> beginningsOf(SourceTopic topic) {
        return fetchFrom(consumer.beginningOffsets(topic.firstPartitions(topic.partitionCount())));
    }

    private List<Fetch> since(SourceTopic topic, long timeMs) {
        Map<TopicPartition, Long> starts = new HashMap<>();
        for (TopicPartition partition : topic.firstPartitions(topic.partitionCount())) {
            starts.put(partition, Topics.firstOffsetSince(topic.admin(), partition, timeMs));
        }
        starts.values().removeIf(offset -> offset < 0);
        return fetchFrom(starts);
    }

    /** One fetch of each partition that has committed messages there, less tombstones. */
    private List<Fetch> fetchFrom(Map<TopicPartition, Long> starts) {
        List<Fetch> found = new ArrayList<>();
        Map<TopicPartition, Long> ends = new HashMap<>(consumer.endOffsets(starts.keySet()));
        consumer.assign(starts.keySet());
        starts.forEach(consumer::seek);
        long startedAtNanos = System.nanoTime();
        while (true) {
            ends.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
            if (ends.isEmpty()) {
                return found;
            }
            consumer.assign(ends.keySet());
            ConsumerRecords<byte[], byte[]> polled = Topics.readOn(consumer, startedAtNanos);
            for (TopicPartition partition : polled.partitions()) {
                List<ConsumerRecord<byte[], byte[]>> messages = polled.records(partition).stream()
                        .filter(message -> message.value() != null)
                        .toList();
                if (!messages.isEmpty()) {
                    found.add(new Fetch(messages));
                    ends.remove(partition);
                }
            }
        }
    }
}
