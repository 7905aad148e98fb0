package dev.millrace.kafka;

import static dev.millrace.kafka.MessageStamps.NONE;

import dev.millrace.records.EpochMillis;
import dev.millrace.records.SentThrough;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * For a watermark that follows the data, a topic has been sent through the least stamp that its partitions have reached. One that has been
 * read to its end counts as having reached whatever was in the topic {@link #PATIENCE_MS} ago, unless it is {@link #isOnItsWay on its way}
 * there. So a long pause or a slow clock makes results that much later, and does not stop them. A partition that has never had a message is
 * waited for only until the others have had some for that long.
 *
 * <p>Messages need not wait for that, since the stream's watermark does. They may go about a minute ahead, which bounds the windows that
 * stay open.
 */
final class DataProgress implements Progress {
    /** By default a producer waits 30 s for a leader that has stopped answering, and may wait 10 s more before it connects again. */
    static final long PATIENCE_MS = 45_000;

    static final long AHEAD_MS = 60_000;

    /** One meter's messages may be in any partitions if they have no key, so they pass only one that has been silent for so long. */
    static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long LOOK_EVERY_MS = 1000;
    private static final long LONGEST_ROUND_MS = TimeUnit.HOURS.toMillis(1);
    private static final long LONGEST_INTERVAL_MS = TimeUnit.DAYS.toMillis(366);

    /** The topic at one time. */
    private final class Look {
        final Ends ends;
        final long atMs = watchedMs;
        final long[] reached =
                feeds.stream().mapToLong(PartitionFeed::highestPassed).toArray();

        /** The partitions that have yet to be fetched up to these ends. */
        final BitSet unfetched = new BitSet();

        /** The highest stamp that has been fetched from before these ends. */
        long highest = NONE;

        Look(Ends ends) {
            this.ends = ends;
            unfetched.set(0, feeds.size());
            takeFetched();
        }

        void takeFetched() {
            for (int at = unfetched.nextSetBit(0); at >= 0; at = unfetched.nextSetBit(at + 1)) {
                PartitionFeed feed = feeds.get(at);
                highest = Math.max(highest, feed.highestBefore(ends.of(feed)));
                unfetched.set(at, feed.settledUpTo() < ends.of(feed));
            }
        }
    }

    private final List<PartitionFeed> feeds;

    /** Oldest first, and only the first may be past the patience. */
    private final List<Look> looks = new ArrayList<>();

    /** It leaves out the time in which Kafka gave no ends, since producers may not have got through either. */
    private long watchedMs;

    /** By partition, the last time at which it was not holding others up with a stamp that stands still. */
    private final long[] roundBeganAtMs;

    /** The first stamp that is ahead of the topic's progress. A sparse topic's next one is, by any amount. */
    private long nextStamp = NONE;

    private long watermark;
    private long nowNanos;

    /** Silence counts from here at the earliest, since a burst after a lull reaches some partition first. */
    private long busySinceNanos;

    private @Nullable Long lastBusyNanos;

    DataProgress(List<PartitionFeed> feeds) {
        this.feeds = feeds;
        roundBeganAtMs = new long[feeds.size()];
    }

    @Override
    public long lookEveryNanos() {
        return TimeUnit.MILLISECONDS.toNanos(LOOK_EVERY_MS);
    }

    @Override
    public void onEnds(Ends ends, long clusterTimeMs) {
        nowNanos = ends.askedAtNanos();
        if (!looks.isEmpty()) {
            long gapMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - latest().ends.askedAtNanos());
            watchedMs += Math.min(gapMs, 2 * LOOK_EVERY_MS);
        }
        looks.add(new Look(ends));
        while (looks.size() > 1 && watchedMs - looks.get(1).atMs >= PATIENCE_MS) {
            looks.remove(0);
        }
        Look old = old();
        for (PartitionFeed feed : feeds) {
            if (old == null || feed.highestPassed() >= old.highest || !standsStill(feed, old)) {
                roundBeganAtMs[feed.partition.partition()] = watchedMs - PATIENCE_MS;
            }
        }
    }

    @Override
    public void onFetched(long watermark, long nowNanos) {
        this.watermark = watermark;
        this.nowNanos = nowNanos;
        looks.forEach(Look::takeFetched);
        long leastWaiting = feeds.stream()
                .filter(PartitionFeed::isWaiting)
                .mapToLong(PartitionFeed::stamp)
                .filter(stamp -> stamp != NONE)
                .min()
                .orElse(NONE);
        if (leastWaiting == NONE) {
            return;
        }
        if (lastBusyNanos == null || nowNanos - lastBusyNanos >= QUIET_NANOS) {
            busySinceNanos = nowNanos;
        }
        lastBusyNanos = nowNanos;
        long least = leastReached();
        if (nextStamp <= least || (leastWaiting > least && leastWaiting < nextStamp)) {
            nextStamp = leastWaiting;
        }
    }

    @Override
    public long beyond(PartitionFeed passed, boolean hasKey) {
        boolean isQuiet = nowNanos - passed.heardAtNanos() >= QUIET_NANOS && nowNanos - busySinceNanos >= QUIET_NANOS;
        return hasKey || isQuiet
                ? Math.max(reachedBy(passed), Math.max(watermark, nextStamp)) + AHEAD_MS
                : reachedBy(passed);
    }

    /** A topic that has nothing new must not hold up the stream's other producers for good. */
    @Override
    public SentThrough through() {
        long least = leastReached();
        Look old = old();
        if (old != null
                && least >= old.highest
                && latest().ends.areReachedBy(feeds)
                && feeds.stream().noneMatch(feed -> feed.holdsAny() || feed.highestPassed() > old.highest)) {
            return SentThrough.END;
        }
        // The header refuses a time in early 1970 that could be a recent one in seconds.
        return new SentThrough(least < 0 || EpochMillis.isRecent(least * 1000) ? 0 : least);
    }

    private long leastReached() {
        return feeds.stream().mapToLong(this::reachedBy).min().orElseThrow();
    }

    private long reachedBy(PartitionFeed feed) {
        long own = feed.stamp() == NONE ? feed.highestPassed() : feed.stamp();
        Look old = old();
        boolean hasStampsToWrite = feed.holdsAny() && (feed.stamp() != NONE || !feed.isWaiting());
        if (old == null || hasStampsToWrite || !latest().ends.isReachedBy(feed) || isOnItsWay(feed, old)) {
            return own;
        }
        boolean isUnused = latest().ends.of(feed) == 0 && feed.fetchedUpTo() == 0 && old.highest != NONE;
        return Math.max(own, isUnused ? latest().highest : old.highest);
    }

    /** Whether it gives rows that are on time, and waiting for it to reach the others will end. */
    private boolean isOnItsWay(PartitionFeed feed, Look old) {
        long reached = feed.highestPassed();
        long before = old.reached[feed.partition.partition()];
        if (reached == NONE || reached >= old.highest || feed.heardAtNanos() - old.ends.askedAtNanos() < 0) {
            return false;
        }
        long behindMs = old.highest - reached;
        if (standsStill(feed, old)) {
            // A round of interval readings has one stamp, but a right clock does not give it for longer than the
            // interval.
            return behindMs <= LONGEST_INTERVAL_MS
                    && watchedMs - roundBeganAtMs[feed.partition.partition()] < Math.min(behindMs, LONGEST_ROUND_MS);
        }
        // A replay outruns a clock.
        return before == NONE || reached - before >= 2 * PATIENCE_MS || behindMs <= AHEAD_MS;
    }

    private static boolean standsStill(PartitionFeed feed, Look old) {
        long before = old.reached[feed.partition.partition()];
        return before != NONE && feed.highestPassed() - before < PATIENCE_MS / 4;
    }

    /** The newest look that is past the patience. */
    private @Nullable Look old() {
        return !looks.isEmpty() && watchedMs - looks.get(0).atMs >= PATIENCE_MS ? looks.get(0) : null;
    }

    private Look latest() {
        return looks.get(looks.size() - 1);
    }
}
