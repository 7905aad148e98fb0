package dev.millrace.cluster.placement;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.FoldCost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How full each node's room for windows is, and which queries must stop where moving cannot help. */
final class Rooms {
    /** A fold so many times smaller than the largest, or than an even share of what is used, is not what filled the room. */
    private static final int BLAMELESS_RATIO = 16;

    private static final class Room {
        final List<NodeReport.ShardProgress> shards = new ArrayList<>();
        long usedBytes;
        long limitBytes = Long.MAX_VALUE;

        ShardBudget budget() {
            return new ShardBudget(1, limitBytes);
        }
    }

    /** A fold, with what all its slices hold on one node. */
    private record Tenant(List<QueryInfo> queries, long bytes) {
        boolean isMove() {
            return queries.stream().allMatch(QueryInfo::isMove);
        }

        /** A replacement answers for its running definition too, and so stops before that. */
        long blamedBytes(Map<String, Long> bytesByName) {
            return queries.stream().allMatch(QueryInfo::isUnderstudy)
                    ? bytesByName.getOrDefault(queries.get(0).name().key(), bytes)
                    : bytes;
        }

        boolean hasAlarm() {
            return queries.stream().anyMatch(query -> query.registration().isAlarm());
        }
    }

    private final ClusterView view;
    private final Evidence evidence;
    private final Map<Integer, Room> byMember = new TreeMap<>();

    Rooms(ClusterView view, Evidence evidence) {
        this.view = view;
        this.evidence = evidence;
        for (ShardId shard : view.shards()) {
            for (Member member : view.replicaMembers(shard.partition())) {
                NodeReport.ShardProgress progress = member.up() ? evidence.progressOf(member, shard) : null;
                if (progress != null) {
                    Room room = byMember.computeIfAbsent(member.id(), id -> new Room());
                    room.shards.add(progress);
                    room.usedBytes += progress.usage().stateBytes();
                    room.limitBytes = progress.usage().roomBytes();
                }
            }
        }
    }

    boolean isCrowded(Member member) {
        Room room = byMember.get(member.id());
        return room != null && room.budget().isCrowdedWith(room.usedBytes);
    }

    /** The reasons, by query id. One node's at a time, since the same stops are likely to relieve the others. */
    Map<Long, String> stops() {
        for (Map.Entry<Integer, Room> entry : byMember.entrySet()) {
            Member member = view.member(entry.getKey());
            Map<Long, String> stops =
                    isFull(member) && !canMoveAny(entry.getValue()) ? makeRoom(entry.getValue()) : Map.of();
            if (!stops.isEmpty()) {
                return stops;
            }
        }
        return Map.of();
    }

    private boolean isFull(Member member) {
        Room room = byMember.get(member.id());
        return room != null && room.budget().isFullWith(room.usedBytes);
    }

    private boolean canMoveAny(Room room) {
        Headroom headroom = new Headroom(view, evidence);
        return room.shards.stream()
                .filter(progress -> view.shardMap().fork(progress.shard()) != null
                        && progress.usage().stateBytes() > 0)
                .map(progress -> progress.shard().partition())
                .anyMatch(partition -> {
                    List<Member> replicas = view.replicaMembers(partition);
                    Member leaving = Candidates.worst(replicas, evidence, Comparator.comparing(this::isCrowded));
                    List<Member> staying = replicas.stream()
                            .filter(member -> !member.equals(leaving))
                            .toList();
                    Member added = replicas.size() > ClusterView.COPIES
                            ? replicas.get(replicas.size() - 1)
                            : Candidates.best(
                                    view,
                                    staying,
                                    headroom.unableToReplace(leaving, partition),
                                    Comparator.comparing(this::isCrowded));
                    return added != null
                            && !isCrowded(added)
                            && Candidates.isBetter(added, leaving, staying, evidence, true);
                });
    }

    private Map<Long, String> makeRoom(Room room) {
        long usedBytes = room.usedBytes;
        boolean holdsUpAShard = false;
        Map<Long, Tenant> tenants = new TreeMap<>();
        for (NodeReport.ShardProgress progress : room.shards) {
            for (FoldCost fold : progress.usage().folds()) {
                List<QueryInfo> queries = view.shardMap()
                        .foldedAfter(
                                progress.shard(),
                                fold.queryIds(),
                                progress.usage().through());
                // One that is stopped leaves as soon as it has given the windows that it owes.
                // Growth that has yet to be measured names no query, and none must stop in its place.
                if (queries.stream().allMatch(query -> view.catalog().stop(query.id()) != null)) {
                    usedBytes -= fold.stateBytes();
                } else {
                    holdsUpAShard |= !goesOnElsewhere(progress.shard());
                    tenants.merge(
                            queries.get(0).id(),
                            new Tenant(queries, fold.stateBytes()),
                            (one, other) -> new Tenant(queries, one.bytes() + other.bytes()));
                }
            }
        }
        if (!holdsUpAShard || !room.budget().isFullWith(usedBytes)) {
            return Map.of();
        }
        Map<Long, String> stops = new LinkedHashMap<>();
        long largestBytes =
                tenants.values().stream().mapToLong(Tenant::bytes).max().orElse(0);
        long evenBytes = usedBytes / Math.max(1, view.catalog().liveQueryCount());
        long leastBytes = Math.max(largestBytes, evenBytes) / BLAMELESS_RATIO;
        List<Tenant> costliestFirst = new ArrayList<>(tenants.values());
        costliestFirst.removeIf(tenant -> tenant.bytes() <= leastBytes && !tenant.isMove());
        Map<String, Long> bytesByName = new HashMap<>();
        tenants.values()
                .forEach(tenant -> tenant.queries()
                        .forEach(query -> bytesByName.merge(query.name().key(), tenant.bytes(), Long::sum)));
        costliestFirst.sort(Comparator.comparing((Tenant tenant) -> !tenant.isMove())
                .thenComparing(Tenant::hasAlarm)
                .thenComparingLong(tenant -> -tenant.blamedBytes(bytesByName)));
        boolean hasMoves = costliestFirst.stream().anyMatch(Tenant::isMove);
        for (Tenant tenant : costliestFirst) {
            if (!room.budget().isCrowdedWith(usedBytes)
                    || (hasMoves && !tenant.isMove())
                    || (tenant.hasAlarm() && !room.budget().isFullWith(usedBytes))) {
                break;
            }
            usedBytes -= tenant.bytes();
            String message =
                    "no node has room for its state, which takes " + tenant.bytes() + " of a node's " + room.limitBytes
                            + " bytes for windows; use fewer groups or a longer slide, or add nodes or memory";
            tenant.queries().forEach(query -> stops.put(query.id(), message));
        }
        return stops;
    }

    /** A replica that waits for room does no harm while enough others go on to move the log's cut, or are expected back. */
    private boolean goesOnElsewhere(ShardId shard) {
        return view.replicaMembers(shard.partition()).stream()
                        .filter(member -> member.up() ? !isFull(member) : member.isActive())
                        .count()
                >= Redundancy.holdersNeeded(view);
    }
}
