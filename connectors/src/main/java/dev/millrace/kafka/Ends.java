package dev.millrace.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/** The brokers' word of where a topic's partitions ended, at some time after it was asked for. */
record Ends(Map<TopicPartition, Long> offsets, long askedAtNanos) {
    long of(PartitionFeed feed) {
        return Objects.requireNonNull(offsets.get(feed.partition));
    }

    Ends atMost(Ends later) {
        Map<TopicPartition, Long> least = new HashMap<>(offsets);
        later.offsets.forEach((partition, end) -> least.merge(partition, end, Math::min));
        return new Ends(least, askedAtNanos);
    }

    boolean isReachedBy(PartitionFeed feed) {
        return feed.passedUpTo() >= of(feed);
    }

    boolean areReachedBy(List<PartitionFeed> feeds) {
        return feeds.stream().allMatch(this::isReachedBy);
    }
}
