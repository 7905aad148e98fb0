package dev.millrace.cluster.backup;

import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an archive must hold to end at one tick, which was committed after it was asked for.
 *
 * @param voters those that are up, the leader last
 * @param streams all that may have records left
 */
public record Stock(
        long clusterId,
        Head head,
        Change.Cut cut,
        long lossAcceptedThrough,
        List<String> voters,
        List<Retention> streams,
        List<Need> needs) {

    /** Nobody needs the stream's batches in the ticks through {@code expiredThrough}. */
    public record Retention(int streamId, long retentionMs, long expiredThrough) {}

    /**
     * What the archive must have of one unit.
     *
     * @param through a copy must reach this time. With 0, the log alone will do
     * @param followsCut whether that time rises as the log is cut
     * @param lossesKnownAt a copy that was made with no knowledge of the loss at this time may be void
     * @param holders the nodes to ask
     */
    public record Need(Unit unit, long through, boolean followsCut, long lossesKnownAt, List<String> holders) {}

    static Stock of(long clusterId, ClusterView view, @Nullable String leader) {
        long cutTime = view.cut().time();
        List<Need> needs = new ArrayList<>();
        // A newborn fork starts from its parent's checkpoint.
        view.shards().stream()
                .filter(shard -> !view.shardMap().isNewborn(shard))
                .forEach(shard -> needs.add(needOf(shard, view, leader)));
        List<Member> voters = view.voters().stream()
                .map(view::member)
                .filter(Objects::nonNull)
                .toList();
        List<String> everyone = inTurn(view.members(), leader);
        view.catalog().tables().stream().filter(TableHost::isNeeded).forEach(table -> {
            Unit unit = new Unit.OfTable(table.id());
            needs.add(new Need(unit, cutTime, true, lossesKnownAt(unit, view), everyone));
        });
        List<Retention> streams = view.catalog().streams().stream()
                .map(stream -> new Retention(
                        stream.id(), stream.retentionMs(), view.retentions().expiredThrough(stream.id())))
                .toList();
        return new Stock(
                clusterId,
                Head.of(view),
                view.cut(),
                view.lossAcceptedThrough(),
                inTurn(voters, leader),
                streams,
                needs);
    }

    static long lossesKnownAt(Unit unit, ClusterView view) {
        Change.ShardRestarted restart =
                unit instanceof Unit.OfShard own ? view.losses().restartOf(own.shard()) : null;
        return Math.max(view.losses().latestAt(), restart == null ? 0 : restart.time());
    }

    /** A finished fork computes nothing more, so a copy must have all its results. */
    private static Need needOf(ShardId shard, ClusterView view, @Nullable String leader) {
        Fork fork = view.shardMap().fork(shard);
        boolean isFinished = view.shardMap().isFinished(shard);
        long cutTime = view.cutOf(shard);
        long through = fork == null
                ? cutTime
                : Math.max(1, isFinished ? view.shardMap().lastPlaceIn(fork) : cutTime);
        Unit unit = new Unit.OfShard(shard);
        return new Need(
                unit,
                through,
                !isFinished && cutTime == view.cut().time(),
                lossesKnownAt(unit, view),
                inTurn(view.replicaMembers(shard.partition()), leader));
    }

    /** Every result waits for the leader's loop, so it is asked last. */
    private static List<String> inTurn(List<Member> members, @Nullable String leader) {
        return members.stream()
                .filter(Member::up)
                .map(Member::address)
                .sorted(Comparator.comparing(address -> address.equals(leader)))
                .toList();
    }
}
