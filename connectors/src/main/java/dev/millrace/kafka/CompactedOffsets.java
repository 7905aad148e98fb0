package dev.millrace.kafka;

import dev.millrace.connector.Source;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Remembers which offsets compaction may have removed. Its holes stay when a topic gets another policy, and Kafka shows only the present one.
 *
 * <pre>position of each partition = the first offset that was written after the topic was last seen to be compacted</pre>
 */
final class CompactedOffsets {
    private static final String NOT_YET_WRITTEN = Long.toString(Long.MAX_VALUE);

    /** A topic that is written in transactions has a hole in nearly every fetch. */
    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final SourceTopic topic;
    private final IntFunction<Source> sourceOfPartition;
    private List<Source> bounds = List.of();
    private long dueAtNanos;
    private boolean wasDenied;

    CompactedOffsets(SourceTopic topic, IntFunction<Source> sourceOfPartition) {
        this.topic = topic;
        this.sourceOfPartition = sourceOfPartition;
    }

    void load(int partitionCount) {
        bounds = IntStream.range(0, partitionCount).mapToObj(sourceOfPartition).toList();
        Brokers.awaitAll(bounds.stream().map(Source::load).toList());
        dueAtNanos = System.nanoTime();
        follow();
    }

    /** Call it every few seconds. A stream needs the right to see the policy only once it meets a hole. */
    void follow() {
        try {
            if (!wasDenied) {
                lookAtPolicy();
            }
        } catch (AuthorizationException denied) {
            wasDenied = true;
        }
    }

    /** Whether it may not see the topic's settings. */
    boolean wasDenied() {
        return wasDenied;
    }

    boolean include(TopicPartition partition, long offset) {
        lookAtPolicy();
        String bound = bounds.get(partition.partition()).position();
        if (!bound.matches("\\d{0,18}|" + NOT_YET_WRITTEN)) {
            throw Mark.foreign(bound);
        }
        return !bound.isEmpty() && offset < Long.parseLong(bound);
    }

    private void lookAtPolicy() {
        if (System.nanoTime() - dueAtNanos < 0) {
            return;
        }
        boolean isCompacted = Topics.isCompacted(topic.admin(), topic.name());
        List<TopicPartition> changed = topic.firstPartitions(bounds.size()).stream()
                .filter(each -> bounds.get(each.partition()).position().equals(NOT_YET_WRITTEN) != isCompacted)
                .toList();
        changed = isCompacted || changed.isEmpty() ? changed : withLeaders(changed);
        Map<TopicPartition, Long> ends = isCompacted || changed.isEmpty()
                ? Map.of()
                : Topics.endOffsets(topic.admin(), changed, IsolationLevel.READ_UNCOMMITTED);
        Brokers.awaitAll(changed.stream()
                .map(each -> bounds.get(each.partition())
                        .move(Source.NO_ROWS, Long.toString(ends.getOrDefault(each, Long.MAX_VALUE))))
                .toList());
        dueAtNanos = System.nanoTime() + RECHECK_NANOS;
    }

    /** Any other has no known end, and counts as compacted until it has. */
    private List<TopicPartition> withLeaders(List<TopicPartition> some) {
        return topic.partitions().stream()
                .filter(Topics::hasLeader)
                .map(led -> new TopicPartition(topic.name(), led.partition()))
                .filter(some::contains)
                .toList();
    }
}
