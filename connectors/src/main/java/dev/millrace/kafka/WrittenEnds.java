package dev.millrace.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * How far one writer knows its partitions to go: those of results, cursors and losses alike. If one goes back, the three may disagree, and only a
 * fresh start can tell how. So this then throws a failure that passes.
 */
final class WrittenEnds {
    private final Map<TopicPartition, Long> ends = new HashMap<>();

    /** Those whose end is this writer's message. The marker of its transaction follows, but maybe not at once. */
    private final Set<TopicPartition> beforeMarker = new HashSet<>();

    /** Takes the brokers' word of where they end. */
    void onListed(Map<TopicPartition, Long> listed) {
        listed.forEach((partition, end) -> {
            check(partition, end, ends.getOrDefault(partition, 0L));
            ends.putIfAbsent(partition, end);
        });
    }

    /** Takes all that one transaction has in these messages' partitions. */
    void onWritten(List<RecordMetadata> messages) {
        Map<TopicPartition, Long> reached = new HashMap<>();
        for (RecordMetadata message : messages) {
            if (message.hasOffset()) {
                TopicPartition partition = new TopicPartition(message.topic(), message.partition());
                long first = ends.getOrDefault(partition, 0L) + (beforeMarker.contains(partition) ? 1 : 0);
                check(partition, message.offset(), reached.getOrDefault(partition, first));
                reached.put(partition, message.offset() + 1);
            }
        }
        ends.putAll(reached);
        beforeMarker.addAll(reached.keySet());
    }

    private static void check(TopicPartition partition, long offset, long least) {
        if (offset < least) {
            throw new KafkaException(partition + " has gone back to an earlier offset");
        }
    }
}
