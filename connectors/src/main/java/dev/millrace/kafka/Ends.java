package dev.millrace.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/** The brokers' word of where a topic's partitions ended, at some time after it was asked for. */
record Ends(Map<TopicPartition, Long> offsets, long askedAtNanos) {
    long of(PartitionFeed feed) {
        return Objects.requireNonNull(offsets.get(feed.partition));
    }

    boolean isReachedBy(PartitionFeed feed) {
        return feed.passedUpTo() >= of(feed);
    }

    boolean areReachedBy(List<PartitionFeed> feeds) {
        return feeds.stream().allMatch(this::isReachedBy);
    }
}
