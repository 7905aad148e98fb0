package dev.millrace.cluster.view;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level6;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each {@link Change.LossNamed} so far. They are few, and a node may return at any time with what one of them made void. */
public final class NamedLosses {
    private final List<Change.LossNamed> all = new ArrayList<>();
    private final Map<ShardId, LongSet> batchesByShard = new HashMap<>();

    private final Map<ShardId, Change.ShardRestarted> restarts = new LinkedHashMap<>();
    private final Map<Long, Change.LossToldFrom> toldByTime = new LinkedHashMap<>();
    private final List<Change.LogResumed> resumptions = new ArrayList<>();
    private final Set<Change.LossWitnessed> witnessed = new LinkedHashSet<>();
    private final Map<ShardId, Change.StuckForkAccepted> stuckForks = new LinkedHashMap<>();
    private long acceptedAt;
    private boolean hasConsentEnded;

    /** Whether an operator has accepted a loss since every shard was last known to be safe. */
    public boolean isAcceptedSince(Change.Cut cut) {
        return isAcceptedAfter(cut.time());
    }

    /** Whether an operator has accepted a loss after this time, and no member can have lost more since. */
    public boolean isAcceptedAfter(long time) {
        return acceptedAt > time && !hasConsentEnded;
    }

    /** See {@link Change.ConsentEnded}. */
    public boolean hasConsentEnded() {
        return hasConsentEnded;
    }

    /** Null unless the consent that is in force was for this fork. */
    public Change.@Nullable StuckForkAccepted consentFor(ShardId fork) {
        return stuckForks.get(fork);
    }

    /** When an operator last accepted a loss, or 0. */
    public long acceptedAt() {
        return acceptedAt;
    }

    public Change.@Nullable ShardRestarted restartOf(ShardId shard) {
        return restarts.get(shard);
    }

    /** When the newest was named, or 0. Whatever is computed records this, as its {@code knownAt}. */
    public long latestAt() {
        return all.isEmpty() ? 0 : all.get(all.size() - 1).at();
    }

    /** What was computed for the shard with no knowledge of losses named after {@code knownAt} holds only through this time. */
    public long soundThrough(ShardId shard, long knownAt) {
        long through = Long.MAX_VALUE;
        for (int i = all.size() - 1; i >= 0 && all.get(i).at() > knownAt; i--) {
            Change.LossNamed loss = all.get(i);
            if (loss.shard() == null || shard.equals(loss.shard())) {
                through = Math.min(through, loss.after());
            }
        }
        return through;
    }

    /** From when records may be missing. For a lost end that can be a little before the last tick that was kept. */
    public long toldFrom(Change.LossNamed loss) {
        Change.LossToldFrom told = loss.shard() == null ? toldByTime.get(loss.at()) : null;
        return told == null ? loss.after() : told.from();
    }

    public boolean hasLostEndSince(long knownAt) {
        return all.stream().anyMatch(loss -> loss.shard() == null && loss.at() > knownAt);
    }

    /** For another thread. It has no batches. */
    public NamedLosses copy() {
        NamedLosses copy = new NamedLosses();
        copy.all.addAll(all);
        return copy;
    }

    /** The keys of the batches that the shard goes on without, of those that a replay may still come to. */
    public LongSet batchesOf(ShardId shard) {
        return batchesByShard.getOrDefault(shard, LongSets.EMPTY_SET);
    }

    /** Whether a tick with this time can only be from an end of the log that the voters have lost. */
    public boolean hasNoTickAt(long time) {
        return outsideLostEnds(time) != time;
    }

    /**
     * The stamps, if any, that a query has windows for since it began while its watermark was still held in a lost end. The lost log may have
     * given those windows under the same name, and a cursor does not show which it came from.
     */
    public List<Gap> missedBy(QueryInfo query, ClusterView view) {
        if (query.registration().takesOver()) {
            return missedByHeir(query.registration(), view);
        }
        if (all.isEmpty()
                || !(query.clock() instanceof WindowClock.Held held)
                || query.startsAt() < view.rulesChangedAt(Level6.NEW_QUERIES_ARE_TOLD_OF_MISSED_LOSSES)) {
            return List.of();
        }
        long lostBefore = held.unheld().endAt(lastResumedBy(query.startsAt()), view);
        return lostBefore > query.givesEndsAfter() ? List.of(new Gap(query.givesEndsAfter(), lostBefore)) : List.of();
    }

    /**
     * A reader of results takes over where its derived stream stands, which trails the log. So it may give windows of a lost end that only the
     * life before it was told of.
     */
    private List<Gap> missedByHeir(RegisteredQuery heir, ClusterView view) {
        long resumedAt = lastResumedBy(heir.startsAt());
        if (resumedAt <= Math.max(0, heir.completeFrom())
                || heir.startsAt() < view.rulesChangedAt(Level10.REPLACED_READERS_TELL_OF_A_LOST_END)) {
            return List.of();
        }
        StreamInfo stream = view.catalog().stream(heir.streamId());
        return stream.schema().isDerived() && stream.createdAt() < resumedAt
                ? List.of(new Gap(heir.completeFrom(), resumedAt))
                : List.of();
    }

    /** The end of the last lost end that was named by this time, or 0. */
    private long lastResumedBy(long time) {
        return all.stream()
                .filter(loss -> loss.shard() == null && loss.at() <= time)
                .mapToLong(Change.LossNamed::at)
                .max()
                .orElse(0);
    }

    /** This time, or the start of the lost end that it lies in. */
    public long outsideLostEnds(long time) {
        long outside = time;
        for (Change.LossNamed loss : all) {
            if (loss.shard() == null && loss.after() < time && time < loss.at()) {
                outside = Math.min(outside, loss.after());
            }
        }
        return outside;
    }

    /**
     * Whether the shard can have no batch of the tick with this index in the epoch with this end. Either the shard has begun again since, or
     * the index was given to a later tick when the log lost its end.
     */
    public boolean excludes(ShardId shard, long tickIndex, long epochEnd) {
        Change.ShardRestarted restart = restarts.get(shard);
        return (restart != null && tickIndex <= restart.tickIndex())
                || all.stream()
                        .anyMatch(
                                loss -> loss.shard() == null && tickIndex >= loss.tickIndex() && epochEnd < loss.at());
    }

    public boolean isEmpty() {
        return all.isEmpty() && restarts.isEmpty();
    }

    /** Stretches that have no tick inside them, and in which the log lost its end or may have. */
    public List<Gap> breaks() {
        return Stream.concat(
                        all.stream().filter(loss -> loss.shard() == null).map(loss -> new Gap(loss.after(), loss.at())),
                        resumptions.stream().map(Change.LogResumed::between))
                .toList();
    }

    /**
     * Null unless a client's witness proves a loss that the log has not named. A witness is the {@code accepted_at} of a tick that the client heard
     * of. If that tick lies where the log stood still between two runs, it was made from the same folders, which were then rolled back.
     */
    public @Nullable Gap breakAround(long witness) {
        return resumptions.stream()
                .map(Change.LogResumed::between)
                .filter(between -> between.from() <= witness && witness < between.to() - 1)
                .filter(between -> !hasNoTickAt(witness + 1))
                .findAny()
                .orElse(null);
    }

    /** Whether a writer has proved a loss in this break. */
    public boolean isWitnessed(Gap between) {
        return witnessed.contains(new Change.LossWitnessed(between));
    }

    /** Leaves out those of a lost end. */
    public List<Tick> without(List<Tick> ticks) {
        return all.isEmpty()
                ? ticks
                : ticks.stream().filter(tick -> !hasNoTickAt(tick.time())).toList();
    }

    public long lostEnds() {
        return all.stream().filter(loss -> loss.shard() == null).count();
    }

    List<Change> toChanges() {
        List<Change> changes = new ArrayList<>(all);
        changes.addAll(restarts.values());
        changes.addAll(toldByTime.values());
        changes.addAll(resumptions);
        changes.addAll(witnessed);
        changes.add(new Change.LossAcceptedAt(acceptedAt));
        changes.addAll(stuckForks.values());
        if (hasConsentEnded) {
            changes.add(new Change.ConsentEnded());
        }
        return changes;
    }

    void accept(Change.LossAcceptedAt accepted) {
        acceptedAt = accepted.time();
        hasConsentEnded = false;
    }

    void endConsent() {
        hasConsentEnded = true;
        stuckForks.clear();
    }

    void add(Change.StuckForkAccepted fork) {
        if (!hasConsentEnded) {
            stuckForks.put(fork.shard(), fork);
        }
    }

    void add(Change.ShardRestarted restarted) {
        restarts.put(restarted.shard(), restarted);
    }

    void add(Change.LogResumed resumed) {
        resumptions.add(resumed);
    }

    void add(Change.LossWitnessed loss) {
        witnessed.add(loss);
    }

    void add(Change.LossToldFrom told) {
        toldByTime.put(told.at(), told);
    }

    void add(Change.LossNamed loss) {
        all.add(loss);
        ShardId shard = loss.shard();
        if (shard != null && loss.batchKeys().length > 0) {
            batchesByShard
                    .computeIfAbsent(shard, unused -> new LongOpenHashSet())
                    .addAll(LongList.of(loss.batchKeys()));
        }
    }

    void forgetBatchesNamedBy(long cutTime) {
        if (!batchesByShard.isEmpty() && latestAt() <= cutTime) {
            batchesByShard.clear();
            all.replaceAll(
                    loss -> new Change.LossNamed(loss.shard(), loss.after(), loss.at(), loss.tickIndex(), new long[0]));
        }
    }
}
