package dev.millrace.kafka;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Knows where each key's messages lie in a whole backlog. Other keys' times cannot show where one key's earlier message is, so nothing
 * passes until the backlog has been looked through.
 */
final class KeysAhead implements KeyOrder {
    /** Reads beyond what the feeds have fetched. */
    interface Scout {
        /** The next few after these offsets, of any of the partitions. */
        List<Sight> readFrom(Map<TopicPartition, Long> offsets);

        /** Each one's own, or {@link MessageStamps#NONE}. */
        long[] timesOf(List<Message> messages);
    }

    /** @param upTo the first offset after them */
    record Sight(int partition, List<Message> messages, long upTo) {}

    private static final int LEAST_TO_PRUNE = 1 << 16;

    /** Besides the key's own bytes and its tracks. */
    private static final long BYTES_PER_KEY = 32;

    private final List<PartitionFeed> feeds;
    private final Scout scout;
    private final long mostBytes;
    private final Map<byte[], KeyTrack> tracks = new Object2ObjectOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);

    /** Those of keys that have come back to a partition. They are read again together, once the ends are reached. */
    private final Set<KeyTrack> lackingDetail = new HashSet<>();

    /** By partition, the first offset that has not been seen. */
    private final long[] seenUpTo;

    /** A busy topic is never seen to its present ends, but it is to earlier ones. */
    private @Nullable Ends toReach;

    private long knownAsOfNanos = Long.MIN_VALUE;
    private int prunesAt = LEAST_TO_PRUNE;
    private long bytes;

    KeysAhead(List<PartitionFeed> feeds, Scout scout, long mostBytes) {
        this.mostBytes = mostBytes;
        this.scout = scout;
        this.feeds = feeds;
        seenUpTo = new long[feeds.size()];
    }

    @Override
    public void onFetched() {
        for (PartitionFeed feed : feeds) {
            if (feed.fetchedUpTo() > seenUpTo(feed)) {
                see(new Sight(feed.partition.partition(), feed.held(), feed.fetchedUpTo()));
            }
        }
    }

    /** An end falls when its partition is no longer waited for. */
    @Override
    public void onEnds(Ends ends) {
        onFetched();
        toReach = toReach == null || haveBeenSeen(ends) ? ends : toReach.atMost(ends);
    }

    @Override
    public boolean lookOn() {
        onFetched();
        Map<TopicPartition, Long> unseen = new HashMap<>();
        for (PartitionFeed feed : feeds) {
            if (toReach != null && !feed.wantsMore() && seenUpTo(feed) < toReach.of(feed)) {
                unseen.put(feed.partition, seenUpTo(feed));
            }
        }
        if (!unseen.isEmpty()) {
            scout.readFrom(unseen).forEach(this::see);
        }
        return !unseen.isEmpty();
    }

    @Override
    public long knownAsOfNanos() {
        while (toReach != null && haveBeenSeen(toReach)) {
            if (lackingDetail.isEmpty()) {
                knownAsOfNanos = toReach.askedAtNanos();
                toReach = null;
            } else {
                goBackForDetail();
            }
        }
        return knownAsOfNanos;
    }

    @Override
    public @Nullable PartitionFeed awaited() {
        Ends ends = toReach;
        return ends == null
                ? null
                : feeds.stream()
                        .filter(feed -> seenUpTo(feed) < ends.of(feed))
                        .findFirst()
                        .orElse(null);
    }

    @Override
    public PartitionFeed withEarlierMessage(PartitionFeed feed) {
        KeyTrack all = feed.head().hasKey() ? tracks.get(feed.head().storedKey().array()) : null;
        KeyTrack own = trackIn(feed, all);
        for (KeyTrack rival = all; rival != null && own != null && !own.isPassed(); rival = rival.other) {
            if (!rival.isPassed() && rival.isBefore(own)) {
                return rival.feed;
            }
        }
        return feed;
    }

    @Override
    public boolean isFull() {
        return bytes > mostBytes;
    }

    private void see(Sight sight) {
        PartitionFeed feed = feeds.get(sight.partition);
        List<Message> keyed = sight.messages.stream()
                .filter(message -> message.hasKey() && message.offset() >= seenUpTo(feed))
                .toList();
        long[] times = scout.timesOf(keyed);
        for (int at = 0; at < times.length; at++) {
            if (times[at] != MessageStamps.NONE) {
                add(feed, keyed.get(at), times[at]);
            }
        }
        seenUpTo[sight.partition] = Math.max(seenUpTo(feed), sight.upTo);
        if (tracks.size() >= prunesAt || isFull()) {
            prune();
        }
    }

    private void add(PartitionFeed feed, Message message, long time) {
        byte[] key = message.storedKey().array();
        KeyTrack all = tracks.get(key);
        KeyTrack own = trackIn(feed, all);
        if (own == null) {
            bytes += all == null ? BYTES_PER_KEY + key.length : 0;
            own = new KeyTrack(feed, all);
            tracks.put(key, own);
        } else {
            bytes -= own.bytes();
        }
        own.add(message.offset(), time);
        bytes += own.bytes();
        for (KeyTrack rival = all; rival != null; rival = rival.other) {
            if (!rival.equals(own)) {
                noteIfLacking(own, rival);
                noteIfLacking(rival, own);
            }
        }
    }

    private void noteIfLacking(KeyTrack track, KeyTrack rival) {
        if (track.lacksDetailBeside(rival)) {
            lackingDetail.add(track);
        }
    }

    private void goBackForDetail() {
        for (KeyTrack track : lackingDetail) {
            bytes -= track.bytes();
            seenUpTo[track.feed.partition.partition()] = Math.min(seenUpTo(track.feed), track.startInDetail());
            bytes += track.bytes();
        }
        lackingDetail.clear();
        knownAsOfNanos = Long.MIN_VALUE;
        onFetched();
    }

    private void prune() {
        tracks.values().removeIf(KeysAhead::areAllPassed);
        prunesAt = Math.max(LEAST_TO_PRUNE, 2 * tracks.size());
        bytes = 0;
        tracks.forEach((key, all) -> bytes += BYTES_PER_KEY + key.length + bytesOf(all));
    }

    private boolean haveBeenSeen(Ends ends) {
        return feeds.stream().allMatch(feed -> seenUpTo(feed) >= ends.of(feed));
    }

    private long seenUpTo(PartitionFeed feed) {
        return seenUpTo[feed.partition.partition()];
    }

    private static @Nullable KeyTrack trackIn(PartitionFeed feed, @Nullable KeyTrack all) {
        KeyTrack track = all;
        while (track != null && !track.feed.equals(feed)) {
            track = track.other;
        }
        return track;
    }

    private static boolean areAllPassed(@Nullable KeyTrack all) {
        return all == null || (all.isPassed() && areAllPassed(all.other));
    }

    private static long bytesOf(@Nullable KeyTrack all) {
        return all == null ? 0 : all.bytes() + bytesOf(all.other);
    }
}
