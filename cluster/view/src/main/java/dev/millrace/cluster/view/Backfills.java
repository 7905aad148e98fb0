package dev.millrace.cluster.view;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The backfills that are under way. The shards of each have a cut of their own, so the log's goes on without them. Once it has come
 * <em>level</em> with the log's it holds that back like any shard's, and soon afterwards the backfill ends.
 */
public final class Backfills implements ViewPart {
    private static final long NEAR_MS = 2_500;

    private final ClusterView view;
    private final Map<Integer, Backfill> byPartition = new TreeMap<>();

    Backfills(ClusterView view) {
        this.view = view;
    }

    /** Oldest first. */
    public Collection<Backfill> all() {
        return Collections.unmodifiableCollection(byPartition.values());
    }

    /** The one that the shard began as, or was split from. Null once that has ended. */
    public @Nullable Backfill of(ShardId shard) {
        Fork first = byPartition.isEmpty() ? null : view.shardMap().firstAncestorOf(shard);
        return first == null ? null : byPartition.get(first.shard().partition());
    }

    /** Whether the shard is in a backfill, and at this time has yet to near the present. */
    public boolean isFarBehind(ShardId shard, long time) {
        return time < view.time() - NEAR_MS && of(shard) != null;
    }

    public boolean isLevel(Backfill backfill) {
        return backfill.savedThrough() >= view.cut().time();
    }

    /** How far those that are level let the log be cut. */
    public long allowCutThrough() {
        return leastSaved(this::isLevel);
    }

    /** No shard will work again on anything before this. */
    public long earliestCut() {
        return cutOfThose(backfill -> true);
    }

    /** No shard needs the stream's records, or the table's rows, from before this. */
    public long cutOfStream(int id) {
        return cutOfThose(
                backfill -> backfill.streamId() == id || backfill.tableIds().contains(id));
    }

    /** None needs a tick from before this. */
    public long needTicksFrom() {
        return leastSaved(backfill -> true) - Backfill.LEAD_IN_MS;
    }

    private long cutOfThose(Predicate<Backfill> chosen) {
        return Math.min(view.cut().time(), leastSaved(chosen));
    }

    private long leastSaved(Predicate<Backfill> chosen) {
        long least = Long.MAX_VALUE;
        for (Backfill backfill : byPartition.values()) {
            least = chosen.test(backfill) ? Math.min(least, backfill.savedThrough()) : least;
        }
        return least;
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(
                Change.BackfillBegun.class,
                begun -> byPartition.put(begun.backfill().shard().partition(), begun.backfill()));
        changes.on(Change.BackfillSaved.class, this::advance);
        changes.on(
                Change.BackfillEnded.class,
                ended -> byPartition.remove(ended.shard().partition()));
    }

    /** A fork that is newer than the leader's decision still needs the log from its parent's checkpoints on. */
    private void advance(Change.BackfillSaved saved) {
        Backfill backfill = byPartition.get(saved.shard().partition());
        long time = Math.min(saved.time(), view.shardMap().newbornsNeedLogFrom(backfill));
        if (backfill != null && time > backfill.savedThrough()) {
            byPartition.put(saved.shard().partition(), backfill.savedThrough(time));
        }
    }

    @Override
    public void snapshot(List<Change> changes) {
        all().forEach(backfill -> changes.add(new Change.BackfillBegun(backfill)));
    }

    @Override
    public void clear() {
        byPartition.clear();
    }
}
