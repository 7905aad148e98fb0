package dev.millrace.kafka;

import dev.millrace.kafka.PartitionFeed.Timed;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key's own messages in the order of their own times, where they wait in several partitions. The partitions' order does
 * that by itself, except for a message that is out of order in its own.
 */
final class MovedKeys {
    /** Only for the keys that have such a message. */
    private final Map<ByteBuffer, Map<PartitionFeed, ArrayDeque<Timed>>> waiting = new HashMap<>();

    private final int feedCount;
    private final @Nullable KeysAhead ahead;

    /** For the messages that they hold now, and for the later ones if those are known. */
    MovedKeys(List<PartitionFeed> feeds, @Nullable KeysAhead ahead) {
        this.ahead = ahead;
        feedCount = feeds.size();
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

    /** The feed that must go on before this one's first message may pass, or else this one. Times that contradict each other hold nothing up. */
    PartitionFeed firstFor(PartitionFeed feed) {
        PartitionFeed due = feed;
        for (int step = 0; step < feedCount && (ahead != null || !waiting.isEmpty()); step++) {
            PartitionFeed earlier = due.isWaiting() ? withEarlierMessage(due) : due;
            if (earlier.equals(due)) {
                return due;
            }
            due = earlier;
        }
        return feed;
    }

    private PartitionFeed withEarlierMessage(PartitionFeed feed) {
        Message head = feed.head();
        if (head.hasKey()) {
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
        return ahead == null ? feed : ahead.withEarlierMessage(head);
    }
}
