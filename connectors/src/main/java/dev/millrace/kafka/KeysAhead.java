package dev.millrace.kafka;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.ArrayList;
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
 * passes until the backlog has been looked through. A look goes only as far as the message needs whose turn it is.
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
    private static final long FAR_AHEAD_MESSAGES = 500_000;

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

    private final PastEnds pastEnds;
    private @Nullable Ends latest;

    /** Where the look ends. It takes in nothing beyond, or a busy topic would keep it from finishing. Null before the first. */
    private @Nullable Ends toReach;

    private boolean isLooking;

    /** By partition, the offset before which the last look was enough, whenever a message is fetched. */
    private long[] coveredUpTo;

    private int prunesAt = LEAST_TO_PRUNE;
    private long bytes;

    KeysAhead(List<PartitionFeed> feeds, Scout scout, long mostBytes, Runnable onTooMany) {
        this.onTooMany = onTooMany;
        this.mostBytes = mostBytes;
        this.scout = scout;
        this.feeds = feeds;
        seenUpTo = new long[feeds.size()];
        coveredUpTo = new long[feeds.size()];
        pastEnds = new PastEnds(feeds);
    }

    @Override
    public void onFetched() {
        for (PartitionFeed feed : feeds) {
            if (isLooking && Math.min(feed.fetchedUpTo(), toReach(feed)) > seenUpTo(feed)) {
                see(new Sight(feed.partition.partition(), feed.held(), feed.fetchedUpTo()));
            }
        }
    }

    /** An end falls when its partition is no longer waited for. */
    @Override
    public void onEnds(Ends ends) {
        latest = ends;
        if (isLooking && toReach != null) {
            toReach = toReach.atMost(ends);
        }
    }

    /** Call it every few seconds, with the ends of every partition and of any open transactions. */
    void onWritten(Ends ends) {
        pastEnds.add(ends);
    }

    @Override
    public boolean lookOn() {
        onFetched();
        Map<TopicPartition, Long> unseen = new HashMap<>();
        for (PartitionFeed feed : feeds) {
            if (isUnseen(feed) && !feed.wantsMore()) {
                unseen.put(feed.partition, seenUpTo(feed));
            }
        }
        if (!unseen.isEmpty()) {
            scout.readFrom(unseen).forEach(this::see);
        }
        takeStock();
        return !unseen.isEmpty();
    }

    @Override
    public @Nullable PartitionFeed awaited() {
        return feeds.stream().filter(this::isUnseen).findFirst().orElse(null);
    }

    @Override
    public @Nullable PartitionFeed withEarlierMessage(PartitionFeed feed) {
        if (!isLooking && !isCovered(feed) && latest != null) {
            lookFurtherFor(feed, latest);
        }
        if (isLooking || !isCovered(feed)) {
            return null;
        }
        List<KeyTrack> all = chainOf(
                feed.head().hasKey() ? tracks.get(feed.head().storedKey().array()) : null);
        if (keptUpTo != null
                && (all.isEmpty() ? needsTrack(feed.head()) : all.stream().anyMatch(KeyTrack::hasRunOutOfDetail))) {
            startAgain();
            return null;
        }
        KeyTrack own = trackIn(feed, all);
        for (KeyTrack rival : all) {
            if (own != null && !own.isPassed() && !rival.isPassed() && rival.isBefore(own)) {
                return rival.feed;
            }
        }
        return feed;
    }

    /** Whether it has seen so many messages that have yet to pass that its index may be large, and slow to build again. */
    boolean isFarAhead() {
        return feeds.stream()
                        .mapToLong(feed -> Math.max(0, seenUpTo(feed) - feed.passedUpTo()))
                        .sum()
                > FAR_AHEAD_MESSAGES;
    }

    /** With the room for detail that is yet to be read. */
    long bytes() {
        return bytes + KeyTrack.DETAIL_BYTES * lackingDetail.size();
    }

    private boolean isCovered(PartitionFeed feed) {
        return feed.passedUpTo() < coveredUpTo[feed.partition.partition()]
                || (toReach != null && feed.fetchedAtNanos() <= toReach.askedAtNanos());
    }

    /** The present ends leave out what is not to be waited for. A look to them reads at once, so that live rows lose no turn. */
    private void lookFurtherFor(PartitionFeed feed, Ends present) {
        Ends enough = pastEnds.enoughFor(feed);
        isLooking = true;
        if (enough != null && feeds.stream().allMatch(each -> enough.of(each) <= present.of(each))) {
            toReach = enough;
            onFetched();
            takeStock();
        } else {
            toReach = present;
            lookOn();
        }
    }

    /** Keeps within its memory, and ends the look if that has seen enough. */
    private void takeStock() {
        while (true) {
            if (tracks.size() >= prunesAt || bytes() > mostBytes) {
                prune();
            }
            if (bytes() > mostBytes) {
                narrow();
            }
            if (!isLooking || awaited() != null) {
                return;
            } else if (lackingDetail.isEmpty()) {
                isLooking = false;
                coveredUpTo = pastEnds.coveredBy(seenUpTo);
                return;
            }
            goBackForDetail();
        }
    }

    private boolean needsTrack(Message message) {
        return message.hasKey() && scout.timesOf(List.of(message))[0] != MessageStamps.NONE;
    }

    /** It looks as far as before, since a message that another waits for may need that. */
    private void startAgain() {
        tracks.clear();
        Arrays.fill(seenUpTo, 0);
        keptUpTo = null;
        bytes = 0;
        isLooking = true;
    }

    private void see(Sight sight) {
        PartitionFeed feed = feeds.get(sight.partition);
        long from = seenUpTo(feed);
        long upTo = Math.min(sight.upTo, toReach(feed));
        List<Message> keyed = sight.messages.stream()
                .filter(message -> message.hasKey() && message.offset() >= from && message.offset() < upTo)
                .toList();
        long[] times = scout.timesOf(keyed);
        for (int at = 0; at < times.length; at++) {
            if (times[at] != MessageStamps.NONE) {
                add(feed, keyed.get(at), times[at]);
            }
        }
        seenUpTo[sight.partition] = Math.max(from, upTo);
    }

    private void add(PartitionFeed feed, Message message, long time) {
        byte[] key = message.storedKey().array();
        List<KeyTrack> all = chainOf(tracks.get(key));
        if (all.isEmpty() && keptUpTo != null) {
            return; // Its other messages may have been forgotten.
        }
        KeyTrack own = trackIn(feed, all);
        if (own == null) {
            bytes += all.isEmpty() ? BYTES_PER_KEY + key.length : 0;
            own = new KeyTrack(feed, all.isEmpty() ? null : all.get(0));
            tracks.put(key, own);
        } else {
            bytes -= own.bytes();
        }
        own.add(message.offset(), time, keptUpTo(feed));
        bytes += own.bytes();
        for (KeyTrack rival : all) {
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
        onFetched();
    }

    /** It always keeps what each partition's first message needs, so each look lets some pass. */
    private void narrow() {
        onTooMany.run();
        long reach = tracks.values().stream()
                .flatMap(first -> chainOf(first).stream())
                .mapToLong(track -> track.reach(keptUpTo(track.feed)))
                .max()
                .orElse(0);
        while (bytes() > mostBytes && reach > 1) {
            long shorter = reach * 3 / 4;
            keptUpTo = feeds.stream()
                    .mapToLong(feed -> Math.min(keptUpTo(feed), feed.passedUpTo() + shorter))
                    .toArray();
            prune();
            reach = shorter;
        }
    }

    private void prune() {
        bytes = 0;
        tracks.entrySet().removeIf(ofKey -> {
            List<KeyTrack> all = chainOf(ofKey.getValue());
            if (all.stream().noneMatch(track -> track.isNeededBefore(keptUpTo(track.feed)))) {
                all.forEach(lackingDetail::remove);
                return true;
            }
            bytes += BYTES_PER_KEY + ofKey.getKey().length;
            for (KeyTrack track : all) {
                track.cutDetail(keptUpTo(track.feed));
                bytes += track.bytes();
            }
            return false;
        });
        prunesAt = Math.max(LEAST_TO_PRUNE, 2 * tracks.size());
    }

    private long keptUpTo(PartitionFeed feed) {
        return keptUpTo == null ? Long.MAX_VALUE : keptUpTo[feed.partition.partition()];
    }

    private boolean isUnseen(PartitionFeed feed) {
        return isLooking && seenUpTo(feed) < toReach(feed);
    }

    private long toReach(PartitionFeed feed) {
        return toReach == null ? 0 : toReach.of(feed);
    }

    private long seenUpTo(PartitionFeed feed) {
        return seenUpTo[feed.partition.partition()];
    }

    private static @Nullable KeyTrack trackIn(PartitionFeed feed, List<KeyTrack> all) {
        for (KeyTrack track : all) {
            if (track.feed.equals(feed)) {
                return track;
            }
        }
        return null;
    }

    /** All of a key's tracks. They are stored as a chain, since a list for each key would take more memory. */
    private static List<KeyTrack> chainOf(@Nullable KeyTrack first) {
        List<KeyTrack> all = new ArrayList<>(2);
        for (KeyTrack track = first; track != null; track = track.other) {
            all.add(track);
        }
        return all;
    }
}
