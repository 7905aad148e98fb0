package dev.millrace.cluster.placement;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.QueryStop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    /** One node's at a time, since the same stops are likely to relieve the others. */
    List<QueryStop> stops() {
        for (Map.Entry<Integer, Room> entry : byMember.entrySet()) {
            Member member = view.member(entry.getKey());
            List<QueryStop> stops =
                    isFull(member) && !canMoveAny(entry.getValue()) ? makeRoom(entry.getValue()) : List.of();
            if (!stops.isEmpty()) {
                return stops;
            }
        }
        return List.of();
    }

    /** One full disk does no harm while two others go on. */
    List<QueryStop> stopsForDisks() {
        Map<Long, Integer> disks = new LinkedHashMap<>();
        for (Member member : view.topology().active()) {
            for (long queryId : member.up() ? evidence.diskHogsOf(member) : new long[0]) {
                disks.merge(queryId, 1, Integer::sum);
            }
        }
        long needed =
                Math.min(2, view.topology().active().stream().filter(Member::up).count());
        String message =
                "its results are filling the disks; PURGE it to free them, and give it fewer rows, a longer slide or a shorter retention";
        return disks.keySet().stream()
                .filter(id ->
                        disks.getOrDefault(id, 0) >= needed && view.catalog().stop(id) == null)
                .map(view.catalog()::query)
                .filter(Objects::nonNull)
                .map(query -> new QueryStop(query.id(), stopsAt(query), message))
                .toList();
    }

    private boolean isFull(Member member) {
        Room room = byMember.get(member.id());
        return room != null && room.budget().isFullWith(room.usedBytes);
    }

    private boolean canMoveAny(Room room) {
        return room.shards.stream()
                .filter(progress -> view.shardMap().fork(progress.shard()) != null
                        && progress.usage().stateBytes() > 0)
                .map(progress -> view.replicaMembers(progress.shard().partition()))
                .anyMatch(replicas -> {
                    Member leaving = Candidates.worst(replicas, evidence, Comparator.comparing(this::isCrowded));
                    List<Member> staying = replicas.stream()
                            .filter(member -> !member.equals(leaving))
                            .toList();
                    Member added = replicas.size() > ClusterView.COPIES
                            ? replicas.get(replicas.size() - 1)
                            : Candidates.best(view, staying, replicas, Comparator.comparing(this::isCrowded));
                    return added != null
                            && !isCrowded(added)
                            && Candidates.isBetter(added, leaving, staying, evidence, true);
                });
    }

    private List<QueryStop> makeRoom(Room room) {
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
                if (queries.isEmpty()) {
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
            return List.of();
        }
        List<QueryStop> stops = new ArrayList<>();
        long largestBytes =
                tenants.values().stream().mapToLong(Tenant::bytes).max().orElse(0);
        long evenBytes = usedBytes / Math.max(1, view.catalog().liveQueryCount());
        long leastBytes = Math.max(largestBytes, evenBytes) / BLAMELESS_RATIO;
        List<Tenant> costliestFirst = new ArrayList<>(tenants.values());
        costliestFirst.removeIf(tenant -> tenant.bytes() <= leastBytes);
        costliestFirst.sort(Comparator.comparing(Tenant::hasAlarm).thenComparingLong(tenant -> -tenant.bytes()));
        for (Tenant tenant : costliestFirst) {
            if (!room.budget().isCrowdedWith(usedBytes)
                    || (tenant.hasAlarm() && !room.budget().isFullWith(usedBytes))) {
                break;
            }
            usedBytes -= tenant.bytes();
            String message =
                    "no node has room for its state, which takes " + tenant.bytes() + " of a node's " + room.limitBytes
                            + " bytes for windows; use fewer groups or a longer slide, or add nodes or memory";
            tenant.queries().forEach(query -> stops.add(new QueryStop(query.id(), stopsAt(query), message)));
        }
        return stops;
    }

    /** A replica that waits for room does no harm while enough others go on to move the log's cut. */
    private boolean goesOnElsewhere(ShardId shard) {
        return view.replicaMembers(shard.partition()).stream()
                        .filter(member -> member.up() && !isFull(member))
                        .count()
                >= Math.min(2, ReplicaMoves.copies(view));
    }

    /** Where the slowest of its slices stands on two replicas, so that none has to go further to be rid of it. */
    private long stopsAt(QueryInfo query) {
        long through = view.time();
        for (Stay stay : view.shardMap().at(query, Stay.STILL_THERE)) {
            for (NodeReport.ShardProgress progress :
                    evidence.standings(stay.shard(), view).stream().limit(2).toList()) {
                through = Math.min(
                        through,
                        Math.max(
                                view.shardMap().floorOf(stay.shard()),
                                progress.usage().through()));
            }
        }
        return Math.max(through, query.registration().startsAt()) + 1;
    }
}
