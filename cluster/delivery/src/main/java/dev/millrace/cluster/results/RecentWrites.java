package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.FadingSum;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** How much each of a node's wordier queries has lately added to its disk. It is used on the loop. */
public final class RecentWrites {
    private static final long MEMORY_MS = 600_000;

    /** A query that writes less in one save is not followed. */
    static final int LEAST_BYTES = 8 << 10;

    private static final int MOST_NAMED = 64;

    /** A query that would come to hold more than one part in so many of the disk is over its share. */
    private static final int PARTS = 10;

    /** Queries are named once they have together added one part in so many of the reserve to a short disk. A burst that is over adds nothing. */
    private static final int PARTS_OF_RESERVE = 16;

    private final DiskAccount disk;
    private final Clock clock;
    private final ClusterView view;
    private final Map<Long, FadingSum> byQuery = new TreeMap<>();

    /** What each has added since the disk became short. */
    private final Map<Long, Long> whileShort = new TreeMap<>();

    private long[] lastHogs = {};

    public RecentWrites(Environment environment, ClusterView view) {
        disk = environment.diskAccount();
        clock = environment.clock();
        this.view = view;
    }

    void add(Long2LongMap bytesByQuery) {
        long nowMs = clock.steadyMs();
        if (disk.isShort()) {
            bytesByQuery.forEach((id, bytes) -> whileShort.merge(id, bytes, Long::sum));
        }
        bytesByQuery
                .long2LongEntrySet()
                .forEach(entry -> byQuery.computeIfAbsent(entry.getLongKey(), id -> new FadingSum(MEMORY_MS))
                        .add((double) entry.getLongValue(), nowMs));
    }

    /** Call it now and then. */
    public void forgetQuiet() {
        byQuery.values().removeIf(sum -> sum.at(clock.steadyMs()) < LEAST_BYTES / 2.0);
        whileShort.keySet().retainAll(byQuery.keySet());
    }

    /**
     * The queries that this node would stop to save its disk, the costliest first. There are none until the disk is short. A disk that
     * fills with records, or with many modest results, has none either: stopping would gain little, and refusing records loses nothing.
     */
    public long[] hogs() {
        lastHogs = findHogs();
        return lastHogs;
    }

    /** The most that one of the {@link #hogs} that were just named would come to store. */
    public long hogBytes() {
        return (long) Arrays.stream(lastHogs)
                .mapToObj(view.catalog()::query)
                .filter(Objects::nonNull)
                .mapToDouble(this::bytesInRetention)
                .max()
                .orElse(0);
    }

    /** Whether the shard has one of the {@link #hogs} that were last named, and that has yet to be stopped. */
    boolean hasHog(ShardId shard) {
        return view.shardMap().foldsAnyAfter(shard, lastHogs, view.time());
    }

    private long[] findHogs() {
        if (!disk.isShort()) {
            whileShort.clear();
            return new long[0];
        }
        List<QueryInfo> hogs = whileShort.keySet().stream()
                .map(view.catalog()::query)
                .filter(Objects::nonNull)
                .filter(query -> !query.isDropped() && view.catalog().stop(query.id()) == null && isOverItsShare(query))
                .sorted(Comparator.comparingDouble(query -> -bytesOf(query)))
                .toList();
        if (hogs.stream()
                                .mapToLong(query -> whileShort.getOrDefault(query.id(), 0L))
                                .sum()
                        * PARTS_OF_RESERVE
                < disk.reserveBytes()) {
            return new long[0];
        }
        boolean onlyAlarms =
                hogs.stream().allMatch(query -> query.registration().isAlarm());
        return hogs.stream()
                .filter(query -> onlyAlarms
                        ? !disk.hasRoom(DiskUse.HOGS_RESULTS, 0)
                        : !query.registration().isAlarm())
                .limit(MOST_NAMED)
                .mapToLong(QueryInfo::id)
                .toArray();
    }

    private boolean isOverItsShare(QueryInfo query) {
        return bytesOf(query) * 256 > disk.reserveBytes() && bytesInRetention(query) * PARTS > disk.totalBytes();
    }

    private double bytesInRetention(QueryInfo query) {
        long ageMs = Math.max(1, view.time() - query.registration().startsAt());
        return bytesOf(query) * query.retentionMs() / Math.min(MEMORY_MS, ageMs);
    }

    private double bytesOf(QueryInfo query) {
        return Objects.requireNonNull(byQuery.get(query.id())).at(clock.steadyMs());
    }
}
