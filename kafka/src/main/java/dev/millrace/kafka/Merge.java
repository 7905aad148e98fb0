package dev.millrace.kafka;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Takes the partitions' messages in the order of their stamps, so that none moves the watermark past another's rows.
 *
 * <p>A message waits while some partition may yet give an earlier one. Only an <em>idle</em> partition is passed over: it
 * has given no stamp in {@link #IDLE_NANOS} while others had messages, and a broker says that it has nothing unread.
 */
final class Merge {
    static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<PartitionFeed> feeds;
    private final Function<List<TopicPartition>, Map<TopicPartition, Long>> endOffsets;

    /** Silence counts from here at the earliest, since a burst after a lull reaches some partition first. */
    private long busySinceNanos;

    private long lastBusyNanos;
    private Set<PartitionFeed> idle = Set.of();
    private @Nullable PartitionFeed awaited;

    /** The list may grow. */
    Merge(
            List<PartitionFeed> feeds,
            Function<List<TopicPartition>, Map<TopicPartition, Long>> endOffsets,
            long nowNanos) {
        this.feeds = feeds;
        this.endOffsets = endOffsets;
        busySinceNanos = nowNanos;
        lastBusyNanos = nowNanos;
    }

    /** Call it after each fetch, since a partition must be known to be empty later than what passes it was read. */
    void findIdle(long nowNanos) {
        idle = Set.of();
        if (feeds.stream().noneMatch(feed -> feed.isWaiting() && feed.stamp() != MessageStamps.NONE)) {
            return;
        }
        if (nowNanos - lastBusyNanos >= IDLE_NANOS) {
            busySinceNanos = nowNanos;
        }
        lastBusyNanos = nowNanos;
        List<PartitionFeed> silent = feeds.stream()
                .filter(feed -> !feed.isWaiting() && nowNanos - feed.heardAtNanos() >= IDLE_NANOS)
                .toList();
        if (!silent.isEmpty() && nowNanos - busySinceNanos >= IDLE_NANOS) {
            Map<TopicPartition, Long> ends =
                    endOffsets.apply(silent.stream().map(feed -> feed.partition).toList());
            idle = silent.stream()
                    .filter(feed -> feed.reached().offset() >= ends.getOrDefault(feed.partition, Long.MAX_VALUE))
                    .collect(Collectors.toSet());
        }
    }

    /** Offers each feed whose first message is due, and passes that message, until the taker declines one. */
    void drain(Predicate<PartitionFeed> taker) {
        // At equal stamps, a waiting message goes ahead of a partition that has none.
        Comparator<PartitionFeed> order =
                Comparator.comparingLong(PartitionFeed::stamp).thenComparing(feed -> !feed.isWaiting());
        PriorityQueue<PartitionFeed> queue = new PriorityQueue<>(order);
        feeds.stream().filter(feed -> !idle.contains(feed)).forEach(queue::add);
        PartitionFeed first = queue.poll();
        while (first != null && first.isWaiting() && taker.test(first)) {
            first.pass();
            if (!queue.isEmpty() && order.compare(first, queue.element()) > 0) {
                queue.add(first);
                first = queue.remove();
            }
        }
        awaited = queue.stream().anyMatch(PartitionFeed::isWaiting) ? first : null;
    }

    /** The partition that messages were left waiting for. */
    @Nullable
    TopicPartition awaited() {
        return awaited == null ? null : awaited.partition;
    }
}
