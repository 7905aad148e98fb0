package dev.millrace.kafka;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a topic's partitions have ended while a backlog was being read. If a message lies within one of these, all that was written before
 * it lies within the next. So a look ahead can stop there, however much has been written since.
 */
final class PastEnds {
    private static final int MOST = 256;

    private record Entry(long[] offsets, long total, long askedAtNanos) {}

    private final List<PartitionFeed> feeds;

    /** Oldest first. */
    private final List<Entry> entries = new ArrayList<>();

    PastEnds(List<PartitionFeed> feeds) {
        this.feeds = feeds;
    }

    /** @param ends of every partition, with any open transactions */
    void add(Ends ends) {
        entries.removeIf(entry -> feeds.stream().allMatch(feed -> feed.passedUpTo() >= endIn(entry, feed)));
        long[] offsets = feeds.stream().mapToLong(ends::of).toArray();
        entries.add(new Entry(offsets, Arrays.stream(offsets).sum(), ends.askedAtNanos()));
        if (entries.size() > MOST) {
            int leastNeeded = IntStream.range(1, MOST)
                    .boxed()
                    .min(Comparator.comparingLong(at -> entries.get(at + 1).total - entries.get(at - 1).total))
                    .orElseThrow();
            entries.remove(leastNeeded);
        }
    }

    /** The first that surely holds all that was written before the feed's first message, if any does. */
    @Nullable
    Ends enoughFor(PartitionFeed feed) {
        for (int at = 1; at < entries.size(); at++) {
            if (feed.passedUpTo() < endIn(entries.get(at - 1), feed)) {
                Entry next = entries.get(at);
                return new Ends(
                        feeds.stream().collect(Collectors.toMap(each -> each.partition, each -> endIn(next, each))),
                        next.askedAtNanos);
            }
        }
        return null;
    }

    /** By partition, the offset before which it is enough to have seen so far. */
    long[] coveredBy(long[] seenUpTo) {
        for (int at = entries.size() - 1; at > 0; at--) {
            long[] ends = entries.get(at).offsets;
            if (IntStream.range(0, ends.length).allMatch(partition -> ends[partition] <= seenUpTo[partition])) {
                return entries.get(at - 1).offsets;
            }
        }
        return new long[seenUpTo.length];
    }

    private static long endIn(Entry entry, PartitionFeed feed) {
        return entry.offsets[feed.partition.partition()];
    }
}
