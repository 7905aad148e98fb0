package dev.millrace.kafka;

import dev.millrace.connector.ConnectorFailure;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Knows each key's last message in each partition of a backlog. A table keeps the change that it is given last, and other keys' timestamps
 * cannot show where one key's earlier change lies. So nothing passes until the backlog has been looked through.
 */
final class KeysAhead {
    private static final int LEAST_TO_PRUNE = 1 << 16;

    /** Besides the key's own bytes. */
    private static final long BYTES_PER_KEY = 80;

    /** @param other the key's last in another partition */
    private record Last(
            int partition,
            long offset,
            long timestamp,
            @Nullable Last other) {}

    private final List<PartitionFeed> feeds;
    private final long mostBytes;
    private final Map<byte[], Last> lasts = new Object2ObjectOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);

    /** By partition, the first offset that has not been seen. */
    private final long[] seenUpTo;

    /** A busy topic is never seen to its present ends, but it is to earlier ones. */
    private @Nullable Ends toReach;

    private long knownAsOfNanos = Long.MIN_VALUE;
    private int prunesAt = LEAST_TO_PRUNE;
    private long bytes;

    KeysAhead(List<PartitionFeed> feeds, long mostBytes) {
        this.mostBytes = mostBytes;
        this.feeds = feeds;
        seenUpTo = new long[feeds.size()];
    }

    /** Takes all that the feeds fetch, and all that is fetched from {@link #unseen}. */
    void see(ConsumerRecords<byte[], byte[]> polled) {
        for (ConsumerRecord<byte[], byte[]> message : polled) {
            int partition = message.partition();
            if (message.key() != null && message.offset() >= seenUpTo[partition]) {
                Last before = lasts.get(message.key());
                bytes += before == null ? bytesOf(message.key()) : 0;
                Last others = without(partition, before);
                lasts.put(message.key(), new Last(partition, message.offset(), message.timestamp(), others));
            }
        }
        polled.nextOffsets().forEach((partition, next) -> {
            seenUpTo[partition.partition()] = Math.max(seenUpTo[partition.partition()], next.offset());
        });
        if (lasts.size() >= prunesAt || bytes > mostBytes) {
            lasts.values().removeIf(this::areAllPassed);
            prunesAt = Math.max(LEAST_TO_PRUNE, 2 * lasts.size());
            bytes = lasts.keySet().stream().mapToLong(KeysAhead::bytesOf).sum();
        }
        if (bytes > mostBytes) {
            throw new ConnectorFailure(
                    "the table's backlog has over " + lasts.size()
                            + " keys, which is too many to keep in order on this heap. Give it more, as with MILLRACE_OPTS=-Xmx4g");
        }
    }

    void onEnds(Ends ends) {
        toReach = toReach == null || haveBeenSeen(ends) ? ends : toReach;
    }

    /** Where to look on, in the partitions whose feeds have no room to fetch the rest themselves. */
    Map<TopicPartition, Long> unseen() {
        Map<TopicPartition, Long> unseen = new HashMap<>();
        for (PartitionFeed feed : feeds) {
            if (toReach != null && !feed.wantsMore() && seenUpTo(feed) < toReach.of(feed)) {
                unseen.put(feed.partition, seenUpTo(feed));
            }
        }
        return unseen;
    }

    /** It knows of all that the topic had at this time. */
    long knownAsOfNanos() {
        if (toReach != null && haveBeenSeen(toReach)) {
            knownAsOfNanos = toReach.askedAtNanos();
            toReach = null;
        }
        return knownAsOfNanos;
    }

    /** The first that has yet to be seen to its end. */
    @Nullable
    PartitionFeed awaited() {
        Ends ends = toReach;
        return ends == null
                ? null
                : feeds.stream()
                        .filter(feed -> seenUpTo(feed) < ends.of(feed))
                        .findFirst()
                        .orElse(null);
    }

    /** Another feed that has yet to pass the last of its messages with this one's key, if that is earlier. Otherwise this one's own. */
    PartitionFeed withEarlierMessage(Message message) {
        Last last = message.hasKey() ? lasts.get(message.storedKey().array()) : null;
        for (; last != null; last = last.other) {
            if (last.partition != message.partition() && last.timestamp < message.timestamp() && !isPassed(last)) {
                return feeds.get(last.partition);
            }
        }
        return feeds.get(message.partition());
    }

    private static long bytesOf(byte[] key) {
        return BYTES_PER_KEY + key.length;
    }

    private boolean haveBeenSeen(Ends ends) {
        return feeds.stream().allMatch(feed -> seenUpTo(feed) >= ends.of(feed));
    }

    private long seenUpTo(PartitionFeed feed) {
        return Math.max(feed.fetchedUpTo(), seenUpTo[feed.partition.partition()]);
    }

    private boolean isPassed(Last last) {
        return last.offset < feeds.get(last.partition).passedUpTo();
    }

    private boolean areAllPassed(@Nullable Last last) {
        return last == null || (isPassed(last) && areAllPassed(last.other));
    }

    private static @Nullable Last without(int partition, @Nullable Last last) {
        if (last == null) {
            return null;
        }
        return last.partition == partition
                ? last.other
                : new Last(last.partition, last.offset, last.timestamp, without(partition, last.other));
    }
}
