package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.UpgradeReplay;
import dev.millrace.engine.Engine;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns a request to split a shard into forks, or into a stop. It reads only the view, so every voter comes to the same. */
public final class SplitRule {
    private static final String FOR_DISK =
            "the results of one step of it have found no room on disk for 10 minutes; enlarge the disks, PURGE"
                    + " results, or let fewer windows close at once";

    private record Part(List<QueryInfo> queries, long amount) {
        int streamId() {
            return queries.get(0).registration().streamId();
        }

        Part with(Part other) {
            return new Part(
                    Stream.concat(queries.stream(), other.queries.stream()).toList(), amount + other.amount);
        }
    }

    private record Child(List<QueryInfo> queries, KeyRange keys) {}

    private final ClusterView view;
    private final ShardMap map;
    private final Submission.Outgrown request;
    private final ShardId parent;
    private final long epochStart;

    private SplitRule(ClusterView view, Submission.Outgrown request) {
        this.view = view;
        this.request = request;
        map = view.shardMap();
        parent = request.shard();
        epochStart = parent.lane().epochStart(request.epochEnd() - 1);
    }

    /** {@code make} must apply each change to the view at once. */
    public static void apply(
            Submission.Outgrown request, ClusterView view, Consumer<Change> make, Consumer<QueryStop> stop) {
        new SplitRule(view, request).apply(make, stop, bytes -> forMemory(bytes, view));
    }

    /** As the other, with another reason for a stop. */
    public static void apply(
            Submission.OutOfDisk outOfDisk, ClusterView view, Consumer<Change> make, Consumer<QueryStop> stop) {
        new SplitRule(view, outOfDisk.request()).apply(make, stop, bytes -> FOR_DISK);
    }

    /** A load of 1 stands for a step that failed before anything could be measured. */
    private static String forMemory(long bytes, ClusterView view) {
        String cause = bytes == 1 && view.follows(Level5.STOPS_NAME_A_FULL_HEAP)
                ? "the heap has had no room for its windows, time after time"
                : "one step of it takes " + bytes + " bytes or more, which no node has room for";
        return cause
                + ", and it cannot be split further; use fewer groups, rows or columns, or give the nodes more memory";
    }

    /** The only stops that may be dated before windows that were given. Nobody has those, and the shard's other queries wait. */
    public static List<QueryStop> stopsFor(Submission.Unfoldable request, ClusterView view) {
        long epochStart = request.shard().lane().epochStart(request.epochEnd() - 1);
        String message =
                "its later windows were lost with a replica, and one batch is too much for any node to work them out again";
        return view.shardMap().foldedAfter(request.shard(), request.queryIds(), epochStart).stream()
                .map(query -> new QueryStop(query.id(), epochStart + 1, message))
                .toList();
    }

    private void apply(Consumer<Change> make, Consumer<QueryStop> stop, LongFunction<String> reason) {
        Fork fork = map.fork(parent);
        List<Part> leaving = map.hasCheckpoints(parent) ? leaving() : List.of();
        if (leaving.isEmpty()) {
            return;
        }
        List<Child> children = map.canSplit(parent, request.epochEnd()) ? divide(leaving) : List.of();
        if (!children.isEmpty()) {
            fork(children, make);
        } else if (request.atLimit() && request.epochEnd() > map.fitsThrough(parent)) {
            Part costliest = Collections.min(
                    leaving,
                    Comparator.comparing((Part part) -> part.queries().stream()
                            .anyMatch(query -> query.registration().isAlarm())));
            String message = reason.apply(costliest.amount());
            long at = Math.max(epochStart, fork == null ? 0 : fork.edge()) + 1;
            costliest.queries().stream()
                    .filter(query -> fork == null || !UpgradeReplay.forbidsStop(query, at - 1, view))
                    .forEach(query -> stop.accept(new QueryStop(query.id(), at, message)));
        }
    }

    /** The costliest first. A repeat finds that they have left, and that the rest may stay. */
    private List<Part> leaving() {
        List<Part> parts = new ArrayList<>();
        boolean isRepeat = false;
        for (Submission.Load load : request.loads()) {
            List<QueryInfo> queries =
                    map.foldedAfter(parent, load.queryIds(), Math.max(epochStart, map.floorOf(parent)));
            isRepeat |= queries.isEmpty();
            queries.stream()
                    .collect(Collectors.groupingBy(
                            query -> query.registration().streamId(), TreeMap::new, Collectors.toList()))
                    .values()
                    .forEach(ofStream -> parts.add(new Part(ofStream, load.amount())));
        }
        parts.sort(Comparator.comparingLong(part -> -part.amount()));
        int count = parts.size();
        int least = isRepeat ? 0 : 1;
        for (long staying = 0; count > least && (staying += parts.get(count - 1).amount()) <= request.mayStay(); ) {
            count--;
        }
        return parts.subList(0, count);
    }

    /** None if the parent could only be copied. */
    private List<Child> divide(List<Part> leaving) {
        int room = map.spareForks(parent);
        List<Child> slices = leaving.size() == 1 && request.loads().size() == 1
                ? slices(leaving.get(0).queries(), room)
                : List.of();
        if (slices.size() > 1) {
            return slices;
        }
        List<List<QueryInfo>> groups = pack(leaving).stream().map(Part::queries).toList();
        if (parent.isForked() && groups.size() == 1 && groups.get(0).size() >= countStaying()) {
            List<List<QueryInfo>> apart =
                    leaving.size() > 1 ? leaving.stream().map(Part::queries).toList() : shareOut(leaving.get(0));
            groups = apart.size() > 1 ? apart : List.of();
        }
        return groups.stream()
                .limit(room)
                .map(group -> new Child(group, map.keysOf(parent)))
                .toList();
    }

    /** Queries that share a fold still each write their own results. */
    private List<List<QueryInfo>> shareOut(Part fold) {
        int queries = fold.queries().size();
        int groups = (int) Math.min(queries, 2 + 2 * fold.amount() / Math.max(1, request.budget()));
        return IntStream.range(0, groups)
                .mapToObj(group -> fold.queries().subList(group * queries / groups, (group + 1) * queries / groups))
                .toList();
    }

    private long countStaying() {
        return map.queriesOf(parent).stream()
                .filter(query -> map.foldsUntil(parent, query) > epochStart)
                .count();
    }

    /** Before this release's rules a query's fixed limits still hold, and they count all its keys. */
    private List<Child> slices(List<QueryInfo> queries, int room) {
        if (request.keyBounds().isEmpty()
                || map.floorOf(parent) < view.rulesChangedAt(Level2.WINDOWS_HAVE_NO_FIXED_LIMITS)
                || !queries.stream()
                        .allMatch(
                                query -> Engine.splitsByKey(query.registration().wholePlan()))) {
            return List.of();
        }
        List<Child> slices = new ArrayList<>();
        KeyRange rest = map.keysOf(parent);
        int most = Math.min(room, 1 + map.spareSlices(queries.get(0), request.atLimit()));
        for (Bytes bound : fewer(request.keyBounds(), most)) {
            if (rest.contains(bound) && !bound.equals(rest.from())) {
                slices.add(new Child(queries, new KeyRange(rest.from(), bound)));
                rest = new KeyRange(bound, rest.until());
            }
        }
        slices.add(new Child(queries, rest));
        return slices;
    }

    /** Of keys that cut something into equal parts, those that cut it into at most so many. */
    static List<Bytes> fewer(List<Bytes> bounds, long mostParts) {
        int parts = (int) Math.min(mostParts, bounds.size() + 1);
        return IntStream.range(1, parts)
                .mapToObj(part -> bounds.get(part * (bounds.size() + 1) / parts - 1))
                .toList();
    }

    /** Parts share a fork while it stays under half of its budget, since each fork is another pass over its stream. */
    private List<Part> pack(List<Part> costliestFirst) {
        List<Part> forks = new ArrayList<>();
        Map<Integer, Integer> openByStream = new HashMap<>();
        for (Part part : costliestFirst) {
            Integer open = openByStream.get(part.streamId());
            if (open != null && forks.get(open).amount() + part.amount() <= request.budget() / 2) {
                forks.set(open, forks.get(open).with(part));
            } else {
                openByStream.put(part.streamId(), forks.size());
                forks.add(part);
            }
        }
        return forks;
    }

    private void fork(List<Child> children, Consumer<Change> make) {
        NodeLoads loads = loadsIn(view);
        long edge = map.floorOf(parent);
        for (Child child : children) {
            ShardId shard = new ShardId(parent.lane(), map.nextPartition());
            long[] queryIds = child.queries().stream()
                    .mapToLong(QueryInfo::id)
                    .sorted()
                    .distinct()
                    .toArray();
            int streamId = child.queries().get(0).registration().streamId();
            make.accept(new Change.ShardSplit(
                    new Fork(shard, parent, streamId, queryIds, child.keys(), edge, view.time())));
            make.accept(seat(shard, view, loads));
        }
    }

    /** Chooses the replicas of a new fork. */
    public static Change.ReplicasChanged seat(ShardId fork, ClusterView view) {
        return seat(fork, view, loadsIn(view));
    }

    private static Change.ReplicasChanged seat(ShardId fork, ClusterView view, NodeLoads loads) {
        List<Member> replicas = ReplicaMoves.fill(view, List.of(), loads, NodeLoads.REPLICA);
        return new Change.ReplicasChanged(
                fork.partition(), replicas.stream().map(Member::id).toList());
    }

    private static NodeLoads loadsIn(ClusterView view) {
        NodeLoads loads = new NodeLoads(view);
        loads.addForks(view, view.shardMap().workingForks());
        return loads;
    }
}
