package dev.millrace.kafka;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Takes the partitions' messages in the order of their stamps, so that none moves the watermark past another's rows.
 *
 * <p>A message waits while some partition may yet give an earlier one. Only an <em>idle</em> partition is passed over: it
 * has given no stamp in {@link #IDLE_NANOS} while others had messages, or its {@link Lag} shows a wrong clock, and has been read to where a broker said it ended after the
 * message was fetched.
 */
final class Merge {
    static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A broker's word that a partition ended at this offset, asked for at this time. */
    private record End(long offset, long askedAtNanos) {}

    private final List<PartitionFeed> feeds;
    private final Function<List<TopicPartition>, Map<TopicPartition, Long>> endOffsets;

    /** Silence counts from here at the earliest, since a burst after a lull reaches some partition first. */
    private long busySinceNanos;

    private long lastBusyNanos;
    private final Map<PartitionFeed, End> endsToReach = new HashMap<>();

    /** Each may be passed by the messages that were fetched by this time. */
    private final Map<PartitionFeed, Long> idle = new HashMap<>();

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

    /**
     * Call it after each fetch, since a partition must be known to be empty later than what passes it was read.
     *
     * @param patienceNanos how long a partition must have been silent
     */
    void findIdle(long patienceNanos, long nowNanos) {
        idle.clear();
        feeds.forEach(feed -> feed.settleAfter(IDLE_NANOS, nowNanos));
        if (feeds.stream().noneMatch(feed -> feed.isWaiting() && feed.stamp() != MessageStamps.NONE)) {
            return;
        }
        if (nowNanos - lastBusyNanos >= IDLE_NANOS) {
            busySinceNanos = nowNanos;
        }
        lastBusyNanos = nowNanos;
        PartitionFeed furthest = feeds.stream()
                .filter(PartitionFeed::isWaiting)
                .max(Comparator.comparingLong(PartitionFeed::stamp))
                .orElseThrow();
        List<PartitionFeed> silent = feeds.stream()
                .filter(feed -> feed.isWrongClockTo(furthest, nowNanos)
                        || ((!feed.isWaiting() || feed.stamp() == MessageStamps.NONE)
                                && nowNanos - feed.heardAtNanos() >= patienceNanos))
                .toList();
        endsToReach.keySet().retainAll(silent);
        if (feeds.size() > 1 && !silent.isEmpty() && nowNanos - busySinceNanos >= patienceNanos) {
            silent.forEach(this::noteIfReadToItsEnd);
            Map<TopicPartition, Long> ends =
                    endOffsets.apply(silent.stream().map(feed -> feed.partition).toList());
            for (PartitionFeed feed : silent) {
                Long end = ends.get(feed.partition);
                if (end != null) {
                    endsToReach.merge(
                            feed, new End(end, nowNanos), (old, latest) -> latest.offset <= old.offset ? latest : old);
                    noteIfReadToItsEnd(feed);
                }
            }
        }
    }

    /** A partition that keeps getting messages with no stamp is never at its present end, but it does reach an earlier one. */
    private void noteIfReadToItsEnd(PartitionFeed feed) {
        End end = endsToReach.get(feed);
        if (end != null && feed.fetchedUpTo() >= end.offset) {
            idle.put(feed, end.askedAtNanos);
            endsToReach.remove(feed);
        }
    }

    /** Offers each feed whose first message is due, and passes that message, until the taker declines one. */
    void drain(Predicate<PartitionFeed> taker) {
        // At equal stamps, a waiting message goes ahead of a partition that has none.
        Comparator<PartitionFeed> order =
                Comparator.comparingLong(PartitionFeed::stamp).thenComparing(feed -> !feed.isWaiting());
        PriorityQueue<PartitionFeed> queue = new PriorityQueue<>(order);
        queue.addAll(feeds);
        long passedAsOfNanos = Long.MAX_VALUE;
        PartitionFeed first = queue.poll();
        while (first != null) {
            Long emptyAtNanos = idle.get(first);
            if (!first.isWaiting() && emptyAtNanos != null && !first.holdsAny()) {
                passedAsOfNanos = Math.min(passedAsOfNanos, emptyAtNanos);
                first = queue.poll();
            } else if (first.isWaiting() && first.fetchedAtNanos() <= passedAsOfNanos && taker.test(first)) {
                first.pass();
                if (!queue.isEmpty() && order.compare(first, queue.element()) > 0) {
                    queue.add(first);
                    first = queue.remove();
                }
            } else {
                break;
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
