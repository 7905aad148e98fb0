package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.cluster.view.Submission;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Deals with the queries whose results are filling the disks of their replicas. One goes to nodes that have room for it, or else is stopped. */
final class DiskHogs {
    /** For a move to begin. Racks may forbid every one. */
    private static final long PATIENCE_MS = 60_000;

    private static final String MESSAGE =
            "its results are filling the disks; PURGE it to free them, and give it fewer rows, a longer slide or a shorter retention";

    private final ClusterView view;
    private final Evidence evidence;
    private Map<Long, Long> awaitingMoveSince = Map.of();
    private long movingBytes;

    DiskHogs(ClusterView view, Evidence evidence) {
        this.view = view;
        this.evidence = evidence;
    }

    void review(Orders orders) {
        List<Member> up = view.topology().active().stream().filter(Member::up).toList();
        Map<Long, Long> waited = awaitingMoveSince;
        awaitingMoveSince = new TreeMap<>();
        movingBytes = 0;
        up.stream()
                .flatMapToLong(
                        member -> Arrays.stream(evidence.accountsOf(member).diskHogs()))
                .distinct()
                .forEach(id -> {
                    QueryInfo query = view.catalog().query(id);
                    if (query != null && view.catalog().stop(id) == null) {
                        review(query, up, waited.getOrDefault(id, view.time()), orders);
                    }
                });
    }

    /** Whether forks should keep away from the node, since a query is looking for room that it lacks. */
    boolean isAvoided(Member member) {
        return movingBytes > 0 && !hasRoomFor(movingBytes, member);
    }

    /** One full disk does no harm to a shard while two others go on. */
    private void review(QueryInfo query, List<Member> up, long since, Orders orders) {
        int disks = Math.min(2, up.size());
        for (Stay stay : view.shardMap().at(query, Stay.STILL_THERE)) {
            List<Member> replicas = view.replicaMembers(stay.shard().partition());
            List<Member> full = replicas.stream()
                    .filter(member -> member.up() && names(member, query))
                    .toList();
            if (full.isEmpty() || replicas.stream().filter(Member::up).count() - full.size() >= disks) {
                continue;
            }
            long bytes = full.stream()
                    .mapToLong(member -> evidence.accountsOf(member).diskHogBytes())
                    .reduce(1, Math::max);
            long roomy = up.stream()
                    .filter(member -> !names(member, query) && hasRoomFor(bytes, member))
                    .count();
            if (roomy >= disks && view.time() - since <= PATIENCE_MS) {
                awaitingMoveSince.merge(
                        query.id(), replicas.size() > ClusterView.COPIES ? view.time() : since, Math::max);
                movingBytes = Math.max(movingBytes, bytes);
                splitOffIfFounding(query, stay.shard(), orders);
            } else if (full.size() >= disks) {
                orders.giveUp(query.id(), MESSAGE);
            }
        }
    }

    private void splitOffIfFounding(QueryInfo query, ShardId shard, Orders orders) {
        if (!shard.isForked()) {
            List<Submission.Load> loads = List.of(new Submission.Load(new long[] {query.id()}, 1));
            orders.split(new Submission.Outgrown(
                    shard, shard.lane().epochEnd(view.shardMap().floorOf(shard)), 1, loads, List.of()));
        }
    }

    private boolean names(Member member, QueryInfo query) {
        return Arrays.stream(evidence.accountsOf(member).diskHogs()).anyMatch(id -> id == query.id());
    }

    private boolean hasRoomFor(long bytes, Member member) {
        return evidence.accountsOf(member).diskSpareBytes() >= bytes;
    }
}
