package dev.millrace.cluster.placement;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Surge;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Decides, from the view and the nodes' reports, which shards split, move, rejoin and retire, and which queries stop. */
public final class PlacementController {
    /** A child works the log again from its parent's floor, so a split that is not urgent waits for a recent one. */
    private static final long RECENT_FLOOR_MS = 2500;

    /** A slice is cut to this much of its budget, so that it can grow a little. */
    private static final long SLICE_WEIGHT = ShardBudget.WHOLE * 6 / 10;

    /** With more, a split for work would only share out the same cores again. */
    private static final int MOST_REPLICAS_PER_CORE = 2;

    /** After its DROP, a query's shard has this long to give the last windows if it cannot keep up. */
    private static final long SHORTEST_GRACE_MS = 2000;

    /** And this long in any case, since the query may be the very cause of the faults that hold it up. */
    private static final long LONGEST_GRACE_MS = 60_000;

    private final ClusterView view;
    private final ShardMap map;
    private final Evidence evidence;
    private final Predicate<Member> evicted;
    private final long workBudget;
    private final Laggards laggards;
    private final Backlogs backlogs;
    private final DiskHogs diskHogs;
    private final StuckForks stuck;
    private final Rejoining rejoining;
    private List<String> awaitingRoom = List.of();

    /** Shards leave a node that is {@code evicted} for being slow. */
    public PlacementController(ClusterView view, Evidence evidence, Predicate<Member> evicted, long workBudget) {
        this.evicted = evicted;
        this.view = view;
        this.evidence = evidence;
        this.workBudget = workBudget;
        map = view.shardMap();
        laggards = new Laggards(view, evidence);
        backlogs = new Backlogs(view, evidence);
        diskHogs = new DiskHogs(view, evidence);
        stuck = new StuckForks(view, evidence);
        rejoining = new Rejoining(view, evidence, workBudget);
    }

    /**
     * Call a few times a second, once the view has the last call's orders.
     *
     * @param mayMove false if the log is cut in the same tick, since the cut may rest on the very replica that would be removed
     */
    public void review(Orders orders, boolean mayMove) {
        laggards.review();
        backlogs.review();
        stuck.review();
        long spareForks = spareForks();
        for (ShardId shard : view.shards()) {
            List<NodeReport.ShardProgress> standings = evidence.standings(shard, view);
            if (!standings.isEmpty() && !map.isFinished(shard)) {
                NodeReport.ShardProgress furthest = standings.get(0);
                furthest.stops().stream()
                        .filter(stop -> view.catalog().stop(stop.queryId()) == null)
                        .forEach(orders::stop);
                spareForks -= splitIfOverBudget(furthest, spareForks, orders);
                if (shard.isForked()) {
                    reviewQueries(furthest, orders);
                }
            }
        }
        map.forks().forEach(fork -> reviewStage(fork, orders));
        Rooms rooms = new Rooms(view, evidence);
        rooms.stops().forEach((queryId, message) -> {
            QueryInfo query = view.catalog().query(queryId);
            if (query != null && mayWithdraw(query)) {
                orders.withdrawMove(queryId);
            } else {
                orders.giveUp(queryId, message);
            }
        });
        diskHogs.review(orders);
        if (mayMove) {
            ReplicaMoves moves = new ReplicaMoves(view, evidence, evicted, backlogs);
            moves.ofFoundingShards().forEach(orders::make);
            moves.ofForks(member -> rooms.isCrowded(member) || diskHogs.isAvoided(member))
                    .forEach(orders::make);
            awaitingRoom = moves.awaitingRoom();
        }
    }

    /** What keeps shards from moving, as of the last review. */
    public List<String> problems() {
        return awaitingRoom.stream()
                .map(address -> "Some shards stay on " + address
                        + ", since no other node has room for their windows. Add nodes or memory, or drop queries.")
                .toList();
    }

    /** Whether every founding partition has its full number of nodes, and none is about to move. */
    public boolean isSettled() {
        return new ReplicaMoves(view, evidence, evicted, backlogs)
                        .ofFoundingShards()
                        .isEmpty()
                && IntStream.range(0, ClusterView.PARTITIONS)
                        .allMatch(partition -> view.replicas(partition).size() == Redundancy.copies(view));
    }

    /** Those in which no replica has got any further for a minute, as of the last review. */
    public List<ShardId> stuckForks() {
        return stuck.all();
    }

    private long spareForks() {
        long cores =
                view.topology().active().stream().mapToLong(evidence::coresOf).sum();
        return cores * MOST_REPLICAS_PER_CORE / Math.max(1, Redundancy.copies(view))
                - map.workingForks().size();
    }

    /** Returns about how many more forks will be at work. */
    private long splitIfOverBudget(NodeReport.ShardProgress progress, long spareForks, Orders orders) {
        ShardId shard = progress.shard();
        NodeReport.Usage usage = progress.usage();
        ShardBudget budget = new ShardBudget(workBudget, usage.roomBytes());
        long floor = map.floorOf(shard);
        List<FoldCost> folds = usage.folds().stream()
                .filter(budget::isLarge)
                .map(fold -> withoutHolds(fold, usage.through()))
                .filter(fold -> budget.isLarge(fold) && map.foldsAnyAfter(shard, fold.queryIds(), floor))
                .toList();
        long weight = folds.stream().mapToLong(budget::weigh).sum();
        long stateWeight = folds.stream().mapToLong(budget::weighState).sum();
        boolean isUrgent = weight > 2 * ShardBudget.WHOLE;
        if (weight <= ShardBudget.WHOLE
                || (!isUrgent && usage.through() - floor > RECENT_FLOOR_MS)
                || (shard.isForked() && stateWeight <= ShardBudget.WHOLE && spareForks <= 0)
                || (shard.isForked() && folds.size() == 1 && usage.keyBounds().isEmpty() && stateWeight == weight)) {
            return 0;
        }
        long parts = Math.max(stateWeight / SLICE_WEIGHT + 1, Math.min(weight / SLICE_WEIGHT + 1, spareForks + 1));
        List<Bytes> bounds = folds.size() == 1 ? SplitRule.fewer(usage.keyBounds(), parts) : List.of();
        List<Submission.Load> loads = folds.stream()
                .map(fold -> new Submission.Load(fold.queryIds(), budget.weigh(fold)))
                .toList();
        orders.split(new Submission.Outgrown(shard, shard.lane().epochEnd(floor), ShardBudget.WHOLE, loads, bounds));
        return Math.max(bounds.size(), folds.size() - 1);
    }

    /** What it would cost if its windows had closed one by one. */
    private FoldCost withoutHolds(FoldCost fold, long through) {
        QueryInfo query = fold.queryIds().length == 0 ? null : view.catalog().query(fold.queryIds()[0]);
        int height = query == null ? 1 : Surge.heightOfHolds(query, through, view);
        return new FoldCost(
                fold.queryIds(), fold.stateBytes() / height, fold.work() / height, fold.outputBytes() / height);
    }

    private void reviewQueries(NodeReport.ShardProgress progress, Orders orders) {
        ShardId shard = progress.shard();
        long through = Math.max(progress.usage().through(), map.floorOf(shard));
        boolean isLate = progress.lagMs() > Laggards.LATE_MS;
        if (progress.usage().calmMs() == 0 && !view.catalog().understudies().isEmpty()) {
            withdrawMovesFrom(shard, through, orders);
        }
        rejoining.review(progress, orders);
        if (!isLate) {
            return;
        }
        for (QueryInfo query : map.queriesOf(shard)) {
            if (map.foldsUntil(shard, query) <= through) {
                continue;
            }
            if (wasDroppedAgo(query, laggards.includes(shard) ? SHORTEST_GRACE_MS : LONGEST_GRACE_MS)) {
                if (map.givenThrough(query).orElse(Long.MAX_VALUE) < map.foldsUntil(shard, query)
                        && (isLarge(query, progress.usage())
                                || laggards.isFarFrom(shard, map.foldsUntil(shard, query)))) {
                    orders.giveUp(query.id(), "it was dropped while it was behind, and its last windows were given up");
                }
            }
        }
    }

    private boolean isLarge(QueryInfo query, NodeReport.Usage usage) {
        return usage.folds().stream()
                .filter(new ShardBudget(workBudget, usage.roomBytes())::isLarge)
                .flatMapToLong(fold -> Arrays.stream(fold.queryIds()))
                .anyMatch(id -> id == query.id());
    }

    /** The storm is back, and a move that has been split off in its turn would only hold the state twice. */
    private void withdrawMovesFrom(ShardId shard, long through, Orders orders) {
        for (QueryInfo query : map.queriesOf(shard)) {
            QueryInfo understudy = query.isUnderstudy() ? null : view.catalog().understudy(query.name());
            if (understudy != null
                    && mayWithdraw(understudy)
                    && map.hasForked(understudy.id())
                    && map.foldsUntil(shard, query) > through) {
                orders.withdrawMove(understudy.id());
            }
        }
    }

    private boolean mayWithdraw(QueryInfo query) {
        return query.isMove() && !query.isDropped() && view.follows(Level8.MOVES_CAN_BE_WITHDRAWN);
    }

    /** A registration that was handed over counts once its name is dropped. */
    private boolean wasDroppedAgo(QueryInfo query, long agoMs) {
        QueryInfo last = query.ending() == QueryInfo.Ending.DROPPED
                ? query
                : view.catalog().lives(query.name()).stream()
                        .filter(life -> life.id() > query.id() && life.ending() == QueryInfo.Ending.DROPPED)
                        .findFirst()
                        .orElse(query);
        return last.ending() == QueryInfo.Ending.DROPPED && last.endsAt() < view.time() - agoMs;
    }

    private void reviewStage(Fork fork, Orders orders) {
        ShardId shard = fork.shard();
        stuck.unloggedConsent(shard).ifPresent(orders::make);
        if (stuck.isGivenUp(shard) || (stuck.includes(shard) && disksThrough(shard, map.lastPlaceIn(fork)) > 0)) {
            // Its replicas copy what one of them has stored. Whoever reads into the rest is told that it is lost.
            orders.make(new Change.ForkStaged(shard, Fork.Stage.FINISHED));
        } else if (map.isNewborn(shard)) {
            if (map.lastPlaceIn(fork) == fork.edge()) {
                // Its queries were given up before it owed any window, so it need not even start.
                orders.make(new Change.ForkStaged(shard, Fork.Stage.FINISHED));
            } else if (isSafeThrough(shard, fork.needsLogFrom())) {
                orders.make(new Change.ForkStaged(shard, Fork.Stage.ESTABLISHED));
            }
        } else if (!map.hasNewbornChild(shard)) {
            if (map.unexpiredIn(shard).allMatch(query -> hasExpiredIn(shard, query))) {
                orders.make(new Change.ForkStaged(shard, Fork.Stage.RETIRED));
            } else if (!map.isFinished(shard) && isSafeThrough(shard, map.lastPlaceIn(fork))) {
                orders.make(new Change.ForkStaged(shard, Fork.Stage.FINISHED));
            }
        }
    }

    private boolean isSafeThrough(ShardId shard, long time) {
        return disksThrough(shard, time) >= Redundancy.holdersNeeded(view);
    }

    private long disksThrough(ShardId shard, long time) {
        return evidence.standings(shard, view).stream()
                .filter(progress -> progress.isCaughtUp(Math.max(view.cutOf(shard), time)))
                .count();
    }

    /** A registration that has rejoined stays in the catalog as long as its heir, but its results do not. */
    private boolean hasExpiredIn(ShardId shard, QueryInfo query) {
        Fork next = map.departure(shard, query.id());
        if (next == null && query.ending() != QueryInfo.Ending.MOVED) {
            return false;
        }
        long lastPlace = next == null ? query.endsAt() : next.edge();
        return lastPlace
                        <= Math.min(
                                view.cutOf(shard),
                                view.expiredThrough(view.twinRetentions().withTwin(query)))
                && query.clock().endAt(lastPlace, view) <= view.derived().readThrough(query, view.catalog());
    }
}
