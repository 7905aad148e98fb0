package dev.millrace.kafka;

import dev.millrace.kafka.PartitionFeed.Timed;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders a key's messages among those that the feeds hold. The partitions' order does that by itself, except for a message that is out of
 * order in its own, so it indexes no others.
 */
final class MovedKeys implements KeyOrder {
    /** Only for the keys that have such a message. */
    private final Map<ByteBuffer, Map<PartitionFeed, ArrayDeque<Timed>>> waiting = new HashMap<>();

    private final List<PartitionFeed> feeds;
    private long fetches;

    MovedKeys(List<PartitionFeed> feeds) {
        this.feeds = feeds;
    }

    @Override
    public void onFetched() {
        long all = feeds.stream().mapToLong(PartitionFeed::fetches).sum();
        if (all == fetches || feeds.size() == 1) {
            return;
        }
        fetches = all;
        waiting.clear();
        Map<ByteBuffer, PartitionFeed> homes = new HashMap<>();
        feeds.forEach(feed -> feed.keysOutOfOrder().forEach(key -> homes.put(key, feed)));
        for (PartitionFeed feed : homes.isEmpty() ? List.<PartitionFeed>of() : feeds) {
            feed.keyed()
                    .map(each -> each.message().storedKey())
                    .filter(key -> !feed.equals(homes.getOrDefault(key, feed)))
                    .forEach(key -> waiting.putIfAbsent(key, new LinkedHashMap<>()));
        }
        for (PartitionFeed feed : waiting.isEmpty() ? List.<PartitionFeed>of() : feeds) {
            feed.keyed().forEach(each -> {
                Map<PartitionFeed, ArrayDeque<Timed>> ofKey =
                        waiting.get(each.message().storedKey());
                if (ofKey != null) {
                    ofKey.computeIfAbsent(feed, first -> new ArrayDeque<>()).add(each);
                }
            });
        }
    }

    @Override
    public PartitionFeed withEarlierMessage(PartitionFeed feed) {
        Message head = feed.head();
        if (!waiting.isEmpty() && head.hasKey()) {
            for (var other : waiting.getOrDefault(head.storedKey(), Map.of()).entrySet()) {
                ArrayDeque<Timed> messages = other.getValue();
                while (!messages.isEmpty()
                        && messages.getFirst().message().offset()
                                < other.getKey().passedUpTo()) {
                    messages.removeFirst();
                }
                if (!messages.isEmpty() && messages.getFirst().time() < feed.ownTime()) {
                    return other.getKey();
                }
            }
        }
        return feed;
    }
}
