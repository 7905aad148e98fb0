package dev.millrace.cluster.view;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Twin;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level4;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which shard gives which windows. A query starts in the founding shard that its registration names, and each {@link Fork} takes
 * it on from an edge. At any place, each key of each query belongs to exactly one shard.
 *
 * <p>A shard has a <em>floor</em>: no replica saves a later checkpoint. Every split is dated at its parent's floor, so a child can
 * always start from what is on the parent's disks.
 *
 * <p>It also has a <em>reach</em>: no replica gives later results, but under one of the {@link Leases}. No stop is dated before either, so
 * none takes back a window.
 */
public final class ShardMap {
    /** Forks split no further once the cluster has this many that are not retired. */
    public static final int MOST_FORKS = 2048;

    private static final Comparator<Stay> BY_KEY =
            Comparator.comparing(stay -> stay.keys().from(), KeyRange::compare);
    /** A founding shard that could shed nothing would hold up all its queries. */
    private static final int MORE_FORKS_FOR_BYSTANDERS = 512;

    /** A founding shard's replicas have so long after a split to tell what they had given. */
    static final long REACH_TOLD_WITHIN_MS = 2000;

    private static final int LEAST_SLICES = 8;
    private static final int SLICES_PER_NODE = 2;
    private static final int MORE_SLICES_AT_LIMIT = 4;

    private final ClusterView view;
    private final Leases leases;
    private final TreeMap<Integer, Fork> forks = new TreeMap<>();
    private final Map<Integer, Fork.Stage> stages = new TreeMap<>();
    private final Long2ObjectMap<List<Fork>> forksByQuery = new Long2ObjectOpenHashMap<>();
    private final Map<ShardId, List<Fork>> childrenByParent = new LinkedHashMap<>();
    private final Map<ShardId, Long> floors = new LinkedHashMap<>();
    private final Map<ShardId, Long> reaches = new LinkedHashMap<>();
    /** Null once a stage has changed, until it is next needed. */
    private @Nullable List<Fork> unretired;

    private long changedAt;

    ShardMap(ClusterView view) {
        this.view = view;
        leases = new Leases(view, this);
    }

    public Leases leases() {
        return leases;
    }

    /** Those that are not retired, oldest first. */
    public List<Fork> forks() {
        if (unretired == null) {
            unretired = forks.values().stream()
                    .filter(fork -> stageOf(fork) != Fork.Stage.RETIRED)
                    .toList();
        }
        return unretired;
    }

    /** Those that still have a query that is neither dropped, stopped nor split off. */
    public List<Fork> workingForks() {
        return forks().stream()
                .filter(fork -> foldsAnyAfter(fork.shard(), fork.queryIds(), view.time()))
                .toList();
    }

    /** Those of the queries that have not been split off the shard, and need records that are accepted from this time on. */
    public List<QueryInfo> foldedAfter(ShardId shard, long[] queryIds, long time) {
        List<QueryInfo> queries = new ArrayList<>();
        for (long id : queryIds) {
            QueryInfo query = view.catalog().query(id);
            if (query != null && foldsAfter(shard, query, time)) {
                queries.add(query);
            }
        }
        return queries;
    }

    /** Whether {@link #foldedAfter} has any. A fork may have thousands, and the leader asks this of each several times a second. */
    public boolean foldsAnyAfter(ShardId shard, long[] queryIds, long time) {
        return Arrays.stream(queryIds)
                .mapToObj(view.catalog()::query)
                .anyMatch(query -> query != null && foldsAfter(shard, query, time));
    }

    private boolean foldsAfter(ShardId shard, QueryInfo query, long time) {
        return departure(shard, query.id()) == null && hasHad(shard, query) && foldsUntil(shard, query) > time;
    }

    /** Null unless the shard came from a split. */
    public @Nullable Fork fork(ShardId shard) {
        return isOfAFork(shard) ? forks.get(shard.partition()) : null;
    }

    /** The fork that the shard descends from and that came from no other, which may be its own. Null for a founding shard. */
    public @Nullable Fork firstAncestorOf(ShardId shard) {
        Fork first = null;
        for (Fork fork = fork(shard); fork != null; fork = fork(fork.parent())) {
            first = fork;
        }
        return first;
    }

    public Fork.Stage stageOf(Fork fork) {
        return stages.getOrDefault(fork.shard().partition(), Fork.Stage.RETIRED);
    }

    /** Oldest first. */
    public List<Fork> childrenOf(ShardId shard) {
        return childrenByParent.getOrDefault(shard, List.of());
    }

    public KeyRange keysOf(ShardId shard) {
        Fork fork = fork(shard);
        return fork == null ? KeyRange.ALL : fork.keys();
    }

    /** The time of the newest tick that split a shard or stopped a query. A partial that was made knowing of it may lack rows without it. */
    public long changedAt() {
        return changedAt;
    }

    /** 0 until a replica has asked to save a checkpoint. */
    public long floorOf(ShardId shard) {
        Fork fork = fork(shard);
        return floors.getOrDefault(shard, fork == null ? 0 : fork.edge());
    }

    /** 0 until a replica has asked to give a window. */
    public long reachOf(ShardId shard) {
        return reaches.getOrDefault(shard, 0L);
    }

    /** Some replica has closed the epochs through this time, so they can be done, and no stop may be dated in them. */
    public long fitsThrough(ShardId shard) {
        return Math.max(floorOf(shard), reachOf(shard));
    }

    /** Nobody has been given a window of the query that is placed later. Empty while that is not known. */
    public OptionalLong givenThrough(QueryInfo query) {
        long through = view.time();
        for (Stay stay : at(query, Stay.STILL_THERE)) {
            Fork fork = fork(stay.shard());
            if (fork != null
                    && !view.follows(Level4.REACHES_ARE_KNOWN_AT_A_SPLIT)
                    && !fork.parent().isForked()
                    && fork.splitAt() > view.time() - REACH_TOLD_WITHIN_MS) {
                return OptionalLong.empty();
            }
            if (leases.awaitsWordOn(stay.shard())) {
                return OptionalLong.empty();
            }
            if (stay.shard().isForked()) {
                long inDoubt = Math.min(leases.mayHaveGivenThrough(stay.shard()), lastPlaceOf(query));
                through = Math.min(through, Math.max(fitsThrough(stay.shard()), inDoubt));
            }
        }
        return UpgradeReplay.forbidsStop(query, through, view)
                ? OptionalLong.empty()
                : OptionalLong.of(Math.max(through, query.registration().startsAt()));
    }

    private static long lastPlaceOf(QueryInfo query) {
        boolean hasPlacesInEpochs = query.hasTwin() || query.registration().isAlarm();
        return hasPlacesInEpochs ? query.endsAt() : query.shard().lane().epochStart(query.endsAt());
    }

    /** Makes a change of those that are news. */
    public void raiseReaches(List<Reach> told, Consumer<Change> make) {
        List<Reach> news = told.stream().filter(this::isNews).toList();
        if (!news.isEmpty()) {
            make.accept(new Change.ReachesRaised(news));
        }
    }

    /** Whether the view would change by it. */
    public boolean isNews(Reach reach) {
        Fork fork = fork(reach.shard());
        // No edition is asked: a log from before the fourth has no request to raise a founding shard's reach.
        boolean isAtWork =
                fork == null ? reach.shard().partition() < ClusterView.PARTITIONS : stageOf(fork) != Fork.Stage.RETIRED;
        return isAtWork && reach.time() > reachOf(reach.shard());
    }

    /** Whether a child would find a checkpoint to start from. */
    public boolean hasCheckpoints(ShardId shard) {
        Fork fork = fork(shard);
        return (fork == null || stageOf(fork) == Fork.Stage.ESTABLISHED)
                && floorOf(shard) >= Math.max(1, view.cutOf(shard));
    }

    public boolean isNewborn(ShardId shard) {
        Fork fork = fork(shard);
        return fork != null && stageOf(fork) == Fork.Stage.NEWBORN;
    }

    public boolean hasNewbornChild(ShardId shard) {
        return childrenOf(shard).stream().anyMatch(child -> isNewborn(child.shard()));
    }

    public boolean isFinished(ShardId shard) {
        return isOfAFork(shard) && stages.get(shard.partition()) == Fork.Stage.FINISHED;
    }

    /** Every founding shard asks about itself several times in each tick, so this spares it the look-up. */
    private static boolean isOfAFork(ShardId shard) {
        return shard.partition() >= ClusterView.PARTITIONS;
    }

    /** No window that anyone will ask the fork for is placed after this. It only ever falls. */
    public long lastPlaceIn(Fork fork) {
        long last = fork.edge();
        for (Iterator<QueryInfo> rest = unexpiredIn(fork.shard()).iterator();
                last < Stay.STILL_THERE && rest.hasNext(); ) {
            QueryInfo query = rest.next();
            Change.QueryStopped stopped = view.catalog().stop(query.id());
            long endsAt = Math.min(query.endsAt(), leavesAt(fork.shard(), query.id()));
            last = Math.max(
                    last,
                    stopped == null ? endsAt : Math.min(endsAt, stopped.stop().at() - 1));
        }
        return last;
    }

    /** How far the newborn forks of a backfill, or else those of none, let their cut go. */
    public long newbornsNeedLogFrom(@Nullable Backfill backfill) {
        return forks().stream()
                .filter(fork -> stageOf(fork) == Fork.Stage.NEWBORN
                        && Objects.equals(view.backfills().of(fork.shard()), backfill))
                .mapToLong(Fork::needsLogFrom)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Whether the shard may save a checkpoint of this time, once its floor is raised to it. */
    public boolean mayRaiseFloor(ShardId shard, long time) {
        return childrenOf(shard).stream()
                .noneMatch(child -> stageOf(child) == Fork.Stage.NEWBORN && child.edge() < time);
    }

    /** The query's whole history, in order of place and then of key. The first stay is in the shard that its registration names. */
    public List<Stay> stays(QueryInfo query) {
        return unsortedStays(query)
                .sorted(Comparator.comparingLong(Stay::after).thenComparing(BY_KEY))
                .toList();
    }

    /** The stays that give the window with this place, in order of key. */
    public List<Stay> at(QueryInfo query, long place) {
        return unsortedStays(query)
                .filter(stay -> stay.gives(place))
                .sorted(BY_KEY)
                .toList();
    }

    /** The queries whose results the change begins, ends or moves to another shard. */
    public long[] queriesRoutedBy(Change change) {
        if (change instanceof Change.QueryCreated created) {
            return new long[] {created.query().id()};
        } else if (change instanceof Change.QueryDropped dropped) {
            return new long[] {dropped.queryId()};
        } else if (change instanceof Change.QueryStopped stopped) {
            return new long[] {stopped.queryId()};
        } else if (change instanceof Change.ShardSplit split) {
            return split.child().queryIds();
        }
        Fork staged = change instanceof Change.ForkStaged stage ? fork(stage.shard()) : null;
        return staged == null ? new long[0] : staged.queryIds();
    }

    public boolean hasForked(long queryId) {
        return forksByQuery.containsKey(Twin.queryOf(queryId));
    }

    /** The fork, or the first of the slices, that took the query from the shard. */
    public @Nullable Fork departure(ShardId shard, long queryId) {
        for (Fork fork : forksOf(queryId)) {
            if (fork.parent().equals(shard)) {
                return fork;
            }
        }
        return null;
    }

    /** Whether the query is or ever was in the shard. */
    public boolean hasHad(ShardId shard, QueryInfo query) {
        Fork fork = fork(shard);
        return fork == null ? query.shard().equals(shard) : fork.has(Twin.queryOf(query.id()));
    }

    /** The unexpired queries that the shard has or had, in order of id. For a founding shard it goes through the whole catalog. */
    public List<QueryInfo> queriesOf(ShardId shard) {
        return unexpiredIn(shard).toList();
    }

    /** The same, for a caller that may not need them all. */
    public Stream<QueryInfo> unexpiredIn(ShardId shard) {
        Fork fork = fork(shard);
        Catalog catalog = view.catalog();
        return fork == null
                ? catalog.queries().stream().filter(query -> query.shard().equals(shard))
                : Arrays.stream(fork.queryIds())
                        .mapToObj(catalog::query)
                        .filter(Objects::nonNull)
                        .filter(query -> !catalog.hasExpired(query));
    }

    /** The same in the order in which an engine must be given them. Only in a backfill is that another. */
    public List<QueryInfo> queriesByStartOf(ShardId shard) {
        return queriesOf(shard).stream()
                .sorted(Comparator.comparingLong(query -> query.registration().startsAt()))
                .toList();
    }

    /**
     * Records that are accepted from this time on mean nothing to the query in this shard, because it was dropped, stopped or
     * split off. The time only ever falls, and may fall into the past.
     */
    public long foldsUntil(ShardId shard, QueryInfo query) {
        Change.QueryStopped stopped = view.catalog().stop(query.id());
        long stopsAt = stopped == null ? Long.MAX_VALUE : Math.min(stopped.time(), lastEdgeOwed(shard, query, stopped));
        return Math.min(Math.min(query.endsAt(), stopsAt), leavesAt(shard, query.id()));
    }

    /** Whether the shard's coverage includes the batch. The answer for a batch and a shard never changes. */
    public boolean needs(ShardId shard, TickBatch batch) {
        Fork fork = fork(shard);
        return batch.concerns(shard.lane()) && (fork == null || fork.streamId() == batch.streamId());
    }

    /**
     * Whether asking would get some of the shard's queries out of this epoch. If not, and it cannot be split by key either, its work is
     * done in the smallest pieces that there are, and only what passes the whole account is a reason to ask.
     */
    public boolean canShed(ShardId shard, long epochEnd) {
        return canSplit(shard, epochEnd)
                && (!shard.isForked()
                        || queriesOf(shard).stream()
                                        .filter(query -> foldsUntil(shard, query) >= epochEnd)
                                        .count()
                                > 1);
    }

    /** An epoch at or before the floor has been closed by some replica, so it is known to fit. */
    public boolean canSplit(ShardId shard, long epochEnd) {
        return epochEnd > floorOf(shard) && spareForks(shard) > 0;
    }

    /** How many more forks the shard may make. */
    public int spareForks(ShardId parent) {
        return MOST_FORKS + (parent.isForked() ? 0 : MORE_FORKS_FOR_BYSTANDERS) - forks().size();
    }

    /**
     * How many more slices the query may be cut into. Keys that keep rising would split its last slice for ever, so past a few for each
     * node that is done only to save it from a stop.
     */
    public int spareSlices(QueryInfo query, boolean atLimit) {
        int most = Math.max(
                        LEAST_SLICES, SLICES_PER_NODE * view.topology().active().size())
                * (atLimit ? MORE_SLICES_AT_LIMIT : 1);
        return most - at(query, Stay.STILL_THERE).size();
    }

    /** A number that no shard has ever had. */
    public int nextPartition() {
        return forks.isEmpty() ? ClusterView.PARTITIONS : forks.lastKey() + 1;
    }

    void add(Fork fork) {
        forks.put(fork.shard().partition(), fork);
        for (long queryId : fork.queryIds()) {
            forksByQuery.computeIfAbsent(queryId, id -> new ArrayList<>(1)).add(fork);
        }
        childrenByParent
                .computeIfAbsent(fork.parent(), parent -> new ArrayList<>())
                .add(fork);
        if (reachOf(fork.parent()) > 0) {
            reaches.put(fork.shard(), reachOf(fork.parent()));
        }
        noteChange(fork.splitAt());
        setStage(fork.shard(), Fork.Stage.NEWBORN);
    }

    void setStage(ShardId shard, Fork.Stage stage) {
        stages.put(shard.partition(), stage);
        if (stage == Fork.Stage.RETIRED) {
            floors.remove(shard);
            reaches.remove(shard);
        }
        unretired = null;
    }

    void raiseFloor(ShardId shard, long time) {
        floors.put(shard, time);
    }

    void raise(Reach reach) {
        reaches.merge(reach.shard(), reach.time(), Math::max);
    }

    void noteChange(long time) {
        changedAt = Math.max(changedAt, time);
    }

    /** A retired fork tells a late reader that windows were deleted, for as long as the catalog knows its queries. The newest keeps the count. */
    void forgetRetired() {
        if (forks.size() == forks().size()) {
            return;
        }
        for (Fork fork : List.copyOf(forks.headMap(forks.lastKey()).values())) {
            if (stageOf(fork) == Fork.Stage.RETIRED
                    && Arrays.stream(fork.queryIds())
                            .allMatch(id -> view.catalog().query(id) == null)) {
                forks.remove(fork.shard().partition());
                stages.remove(fork.shard().partition());
                childrenByParent.computeIfPresent(fork.parent(), (parent, children) -> without(children, fork));
                Arrays.stream(fork.queryIds())
                        .forEach(id -> forksByQuery.computeIfPresent(id, (same, all) -> without(all, fork)));
            }
        }
    }

    List<Change> toChanges() {
        List<Change> changes = new ArrayList<>();
        for (Fork fork : forks.values()) {
            changes.add(new Change.ShardSplit(fork));
            changes.add(new Change.ForkStaged(fork.shard(), stageOf(fork)));
        }
        floors.forEach((shard, time) -> changes.add(new Change.FloorRaised(shard, time)));
        reaches.forEach((shard, time) -> changes.add(new Change.ReachesRaised(List.of(new Reach(shard, time)))));
        leases.snapshot(changes);
        return changes;
    }

    void clear() {
        forks.clear();
        stages.clear();
        forksByQuery.clear();
        childrenByParent.clear();
        floors.clear();
        reaches.clear();
        leases.clear();
        unretired = null;
        changedAt = 0;
    }

    /** One that was stopped before its first window owes nothing, not even for the epoch in which it began. */
    private long lastEdgeOwed(ShardId shard, QueryInfo query, Change.QueryStopped stopped) {
        long startsAt = query.registration().startsAt();
        return stopped.stop().at() == startsAt + 1 && view.follows(Level3.A_QUERY_STOPPED_AT_ONCE_OWES_NOTHING)
                ? shard.lane().epochStart(startsAt)
                : shard.lane().epochEnd(stopped.stop().at() - 2);
    }

    private Stream<Stay> unsortedStays(QueryInfo query) {
        List<Fork> all = forksOf(query.id());
        Map<ShardId, Long> edges = new HashMap<>();
        all.forEach(fork -> edges.putIfAbsent(fork.parent(), fork.edge()));
        Stay first =
                new Stay(query.shard(), KeyRange.ALL, 0, edges.getOrDefault(query.shard(), Stay.STILL_THERE), false);
        return Stream.concat(
                fork(query.shard()) == null ? Stream.of(first) : Stream.empty(),
                all.stream()
                        .map(fork -> new Stay(
                                fork.shard(),
                                fork.keys(),
                                fork.isBackfill() ? 0 : fork.edge(),
                                edges.getOrDefault(fork.shard(), Stay.STILL_THERE),
                                stageOf(fork) == Fork.Stage.RETIRED)));
    }

    private List<Fork> forksOf(long queryId) {
        return forksByQuery.getOrDefault(Twin.queryOf(queryId), List.of());
    }

    private long leavesAt(ShardId shard, long queryId) {
        Fork next = departure(shard, queryId);
        return next == null ? Stay.STILL_THERE : next.edge();
    }

    private static @Nullable List<Fork> without(List<Fork> forks, Fork gone) {
        forks.remove(gone);
        return forks.isEmpty() ? null : forks;
    }
}
