package dev.millrace.kafka;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.Arrays;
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
 *
 * <p>If that takes too much memory, it keeps only what each partition's next messages need. It looks again when those have passed.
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
    private final Runnable onTooMany;
    private final Map<byte[], KeyTrack> tracks = new Object2ObjectOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);

    /** Those of keys that have come back to a partition. They are read again together, once the ends are reached. */
    private final Set<KeyTrack> lackingDetail = new HashSet<>();

    /** By partition, the first offset that has not been seen. */
    private final long[] seenUpTo;

    /** By partition, the first offset whose needs may have been forgotten. Null while it keeps everything. */
    private long @Nullable [] keptUpTo;

    /** A busy topic is never seen to its present ends, but it is to earlier ones. */
    private @Nullable Ends toReach;

    private long knownAsOfNanos = Long.MIN_VALUE;
    private int prunesAt = LEAST_TO_PRUNE;
    private long bytes;

    KeysAhead(List<PartitionFeed> feeds, Scout scout, long mostBytes, Runnable onTooMany) {
        this.onTooMany = onTooMany;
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
        if (tracks.size() >= prunesAt || bytes > mostBytes) {
            prune();
        }
        if (bytes > mostBytes) {
            narrow();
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
    public @Nullable PartitionFeed withEarlierMessage(PartitionFeed feed) {
        KeyTrack all = feed.head().hasKey() ? tracks.get(feed.head().storedKey().array()) : null;
        if (keptUpTo != null && (all == null ? needsTrack(feed.head()) : hasAnyRunOut(all))) {
            startAgain();
            return null;
        }
        KeyTrack own = trackIn(feed, all);
        for (KeyTrack rival = all; rival != null && own != null && !own.isPassed(); rival = rival.other) {
            if (!rival.isPassed() && rival.isBefore(own)) {
                return rival.feed;
            }
        }
        return feed;
    }

    long bytes() {
        return bytes;
    }

    private boolean needsTrack(Message message) {
        return message.hasKey() && scout.timesOf(List.of(message))[0] != MessageStamps.NONE;
    }

    private void startAgain() {
        tracks.clear();
        lackingDetail.clear();
        Arrays.fill(seenUpTo, 0);
        keptUpTo = null;
        bytes = 0;
        knownAsOfNanos = Long.MIN_VALUE;
        onFetched();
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
    }

    private void add(PartitionFeed feed, Message message, long time) {
        byte[] key = message.storedKey().array();
        KeyTrack all = tracks.get(key);
        if (all == null && keptUpTo != null) {
            return; // Its other messages may have been forgotten.
        }
        KeyTrack own = trackIn(feed, all);
        if (own == null) {
            bytes += all == null ? BYTES_PER_KEY + key.length : 0;
            own = new KeyTrack(feed, all);
            tracks.put(key, own);
        } else {
            bytes -= own.bytes();
        }
        own.add(message.offset(), time, keptUpTo(feed));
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

    /** It always keeps what each partition's first message needs, so each look lets some pass. */
    private void narrow() {
        onTooMany.run();
        long reach = tracks.values().stream().mapToLong(this::reachOf).max().orElse(0);
        while (bytes > mostBytes && reach > 1) {
            long shorter = reach * 3 / 4;
            keptUpTo = feeds.stream()
                    .mapToLong(feed -> Math.min(keptUpTo(feed), feed.passedUpTo() + shorter))
                    .toArray();
            prune();
            reach = shorter;
        }
    }

    private void prune() {
        tracks.values().removeIf(all -> {
            boolean goes = !isAnyNeeded(all);
            for (KeyTrack track = all; goes && track != null; track = track.other) {
                lackingDetail.remove(track);
            }
            return goes;
        });
        prunesAt = Math.max(LEAST_TO_PRUNE, 2 * tracks.size());
        bytes = 0;
        tracks.forEach((key, all) -> {
            bytes += BYTES_PER_KEY + key.length;
            for (KeyTrack track = all; track != null; track = track.other) {
                track.cutDetail(keptUpTo(track.feed));
                bytes += track.bytes();
            }
        });
    }

    private long keptUpTo(PartitionFeed feed) {
        return keptUpTo == null ? Long.MAX_VALUE : keptUpTo[feed.partition.partition()];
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

    private boolean isAnyNeeded(@Nullable KeyTrack all) {
        return all != null && (all.isNeededBefore(keptUpTo(all.feed)) || isAnyNeeded(all.other));
    }

    private long reachOf(@Nullable KeyTrack all) {
        return all == null ? 0 : Math.max(all.reach(keptUpTo(all.feed)), reachOf(all.other));
    }

    private static boolean hasAnyRunOut(@Nullable KeyTrack all) {
        return all != null && (all.hasRunOutOfDetail() || hasAnyRunOut(all.other));
    }
}
