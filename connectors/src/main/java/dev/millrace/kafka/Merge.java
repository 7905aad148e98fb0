package dev.millrace.kafka;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Takes the partitions' messages in the order of their {@link MessageStamps}. That keeps a key's rows in order even where they lie
 * in two partitions, as they do once one has been added.
 *
 * <p>A message passes a partition that has not reached its stamp only if that has been read to where it ended after the message was
 * fetched. Whatever was written before the message has then gone before it.
 */
final class Merge {
    /** A further limit to passing a partition. */
    interface Horizon {
        Horizon UNLIMITED = (passed, hasKey) -> Long.MAX_VALUE;

        /** The highest stamp with which a message may pass it. */
        long beyond(PartitionFeed passed, boolean hasKey);
    }

    /** At equal stamps, a waiting message goes ahead of a partition that has none. */
    private static final Comparator<PartitionFeed> ORDER = (one, other) -> one.stamp() != other.stamp()
            ? Long.compare(one.stamp(), other.stamp())
            : Boolean.compare(other.isWaiting(), one.isWaiting());

    private final List<PartitionFeed> feeds;
    private final Horizon horizon;
    private final KeyOrder keys;

    /** A busy partition is never at its present end, but it does reach an earlier one. */
    private final Map<PartitionFeed, Ends> endsToReach = new HashMap<>();

    private final Map<PartitionFeed, Long> readAsOfNanos = new HashMap<>();
    private @Nullable Ends latest;
    private @Nullable PartitionFeed awaited;

    Merge(List<PartitionFeed> feeds, Horizon horizon, KeyOrder keys) {
        this.keys = keys;
        this.feeds = feeds;
        this.horizon = horizon;
    }

    /** Whether to call {@link #onEnds} between a fetch and {@link #drain}. */
    boolean needsEnds() {
        return feeds.size() > 1 && feeds.stream().anyMatch(PartitionFeed::isWaiting);
    }

    void onEnds(Ends ends) {
        for (PartitionFeed feed : feeds) {
            readAsOfNanos(feed);
            endsToReach.putIfAbsent(feed, ends);
        }
        latest = ends;
        keys.onEnds(ends);
    }

    /** Offers each feed whose first message is due, and passes that message, until the taker declines one. */
    void drain(Predicate<PartitionFeed> taker) {
        keys.onFetched();
        PriorityQueue<PartitionFeed> queue = new PriorityQueue<>(ORDER);
        queue.addAll(feeds);
        long mostFetchedAt = Long.MAX_VALUE;
        long mostWithKey = Long.MAX_VALUE;
        long mostWithout = Long.MAX_VALUE;
        PartitionFeed hindmost = null;
        PartitionFeed first = queue.poll();
        while (first != null) {
            if (!first.isWaiting()
                    || first.fetchedAtNanos() > mostFetchedAt
                    || first.stamp() > (first.head().hasKey() ? mostWithKey : mostWithout)) {
                hindmost = hindmost == null ? first : hindmost;
                mostFetchedAt = Math.min(mostFetchedAt, readAsOfNanos(first));
                mostWithKey = Math.min(mostWithKey, horizon.beyond(first, true));
                mostWithout = Math.min(mostWithout, horizon.beyond(first, false));
                first = queue.poll();
                continue;
            }
            PartitionFeed due = firstFor(first);
            if (due == null || !due.isWaiting()) {
                hindmost = due == null ? Objects.requireNonNullElse(keys.awaited(), first) : due;
                break;
            } else if (!passOne(due, first, queue, taker)) {
                break;
            } else if (!queue.isEmpty() && ORDER.compare(first, queue.element()) > 0) {
                queue.add(first);
                first = queue.remove();
            }
        }
        awaited = feeds.stream().anyMatch(PartitionFeed::isWaiting) ? hindmost : null;
    }

    /** The partition that messages were left waiting for. */
    @Nullable
    TopicPartition awaited() {
        return awaited == null ? null : awaited.partition;
    }

    /**
     * The feed that must go on before this one's first message may pass, or else this one. Null if that is not known yet. Times that
     * contradict each other hold nothing up.
     */
    private @Nullable PartitionFeed firstFor(PartitionFeed feed) {
        PartitionFeed due = feed;
        for (int step = 0; step < feeds.size(); step++) {
            PartitionFeed earlier = due.isWaiting() ? keys.withEarlierMessage(due) : due;
            if (earlier == null || earlier.equals(due)) {
                return earlier;
            }
            due = earlier;
        }
        return feed;
    }

    /** False if the taker declines it, or if its feed is neither the first nor in the queue, and so must wait. */
    private static boolean passOne(
            PartitionFeed due,
            PartitionFeed first,
            PriorityQueue<PartitionFeed> queue,
            Predicate<PartitionFeed> taker) {
        boolean isFirst = due.equals(first);
        if (!(isFirst || queue.remove(due)) || !taker.test(due)) {
            return false;
        }
        due.pass();
        return isFirst || queue.add(due);
    }

    /** The last time by which all that the partition had has been passed. */
    private long readAsOfNanos(PartitionFeed feed) {
        Ends ends = latest != null && latest.isReachedBy(feed) ? latest : endsToReach.get(feed);
        if (ends != null && ends.isReachedBy(feed)) {
            readAsOfNanos.put(feed, ends.askedAtNanos());
            endsToReach.remove(feed);
        }
        return readAsOfNanos.getOrDefault(feed, Long.MIN_VALUE);
    }
}
