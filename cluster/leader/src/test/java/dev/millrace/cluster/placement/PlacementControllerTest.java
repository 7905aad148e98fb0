package dev.millrace.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Reach;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Stay;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementControllerTest {
    private static final long WORK = 1000;
    private static final long ROOM = 16_000;
    private static final long FLOOR = 10_000;
    private static final ShardId FOUNDING = new ShardId(Lane.WHOLE_SECONDS, 0);
    private static final String SUMS =
            "QUERY %s AS SELECT id, COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, id";
    private static final String ALARM = "ALARM %s ON s PER id RAISE WHEN id > 0";

    private final ClusterView view = new ClusterView();
    private final ShardMap map = view.shardMap();
    private final Map<ShardId, NodeReport.ShardProgress> reports = new HashMap<>();
    private final List<QueryStop> stops = new ArrayList<>();
    private final List<Long> rejoins = new ArrayList<>();
    private final Map<ShardId, NodeReport.ShardProgress> firstReplicasReports = new HashMap<>();
    private final Map<Integer, Long> backlogsMs = new HashMap<>();
    private final List<Integer> slow = new ArrayList<>();
    private final PlacementController controller =
            new PlacementController(view, evidence(), member -> slow.contains(member.id()), WORK);

    @BeforeEach
    void found() {
        IntStream.range(0, 3).forEach(this::join);
        view.apply(new Change.RulesChanged(1));
        IntStream.range(0, ClusterView.PARTITIONS)
                .forEach(partition -> view.apply(new Change.ReplicasChanged(partition, List.of(0, 1, 2))));
        view.apply(new Change.FloorRaised(FOUNDING, FLOOR));
        List.of(SUMS, SUMS, SUMS, ALARM).forEach(this::create);
        passTo(FLOOR + 1000);
    }

    @Test
    void theCostliestFoldsLeaveAsOfTheFloorAndARepeatChangesNothing() {
        report(FOUNDING, 0, List.of(), work(0, 900), work(1, 700), work(2, 300));
        review();
        review();
        assertThat(map.forks()).extracting(fork -> fork.queryIds()[0]).containsExactly(0L, 1L);
        assertThat(map.forks())
                .allMatch(fork -> fork.edge() == FLOOR
                        && view.replicas(fork.shard().partition()).size() == 3);
        assertThat(map.mayRaiseFloor(FOUNDING, FLOOR + 1000)).isFalse();
    }

    @Test
    void aSplitWaitsForARecentFloorUnlessItIsUrgent() {
        passTo(FLOOR + 8000);
        report(FOUNDING, 0, List.of(), work(0, 1500));
        review();
        assertThat(map.forks()).isEmpty();
        report(FOUNDING, 0, List.of(), work(0, 2500));
        review();
        assertThat(map.forks()).hasSize(1);
    }

    @Test
    void aLoneFoldIsCutIntoSlicesThatMeetAndSpreadOverIdleNodes() {
        IntStream.range(3, 12).forEach(this::join);
        List<Bytes> bounds = IntStream.range(1, 64)
                .mapToObj(key -> Bytes.of(new byte[] {(byte) key}))
                .toList();
        report(FOUNDING, 0, bounds, work(0, 1500));
        review();
        List<KeyRange> keys = map.at(view.catalog().query(0), FLOOR + 1).stream()
                .map(Stay::keys)
                .toList();
        assertThat(keys)
                .containsExactly(
                        new KeyRange(Bytes.EMPTY, bounds.get(20)),
                        new KeyRange(bounds.get(20), bounds.get(41)),
                        new KeyRange(bounds.get(41), Bytes.EMPTY));
        assertThat(map.forks().stream()
                        .flatMap(fork -> view.replicas(fork.shard().partition()).stream()))
                .doesNotHaveDuplicates()
                .allMatch(id -> id >= 3);
    }

    @Test
    void aQueryRejoinsOnlyAfterALongCalmAndAnAlarmNever() {
        report(FOUNDING, 0, List.of(), work(0, 1500), work(3, 1500));
        review();
        map.forks().forEach(fork -> report(fork.shard(), 2500, List.of()));
        review();
        assertThat(map.newbornsNeedLogFrom(null)).isEqualTo(Long.MAX_VALUE);
        assertThat(rejoins).isEmpty();
        map.forks().forEach(fork -> report(fork.shard(), 3000, List.of()));
        review();
        assertThat(rejoins).containsExactly(0L);
    }

    @Test
    void aFullNodeStopsTheCostliestQueryBeforeALargerAlarm() {
        forkAndFill();
        long given = view.time();
        view.apply(new Change.ReachesRaised(
                map.forks().stream().map(fork -> new Reach(fork.shard(), given)).toList()));
        passTo(given + 2000);
        review();
        assertThat(stops).extracting(QueryStop::queryId).containsExactly(1L);
        assertThat(stops.get(0).at()).isEqualTo(given + 1);
    }

    @Test
    void aReplicaLeavesANodeWhoseBacklogLastsAndStandsOut() {
        IntStream.range(3, 6).forEach(this::join);
        IntStream.range(4, 8).forEach(partition -> view.apply(new Change.ReplicasChanged(partition, List.of(3, 4, 5))));
        IntStream.range(0, 6).forEach(id -> backlogsMs.put(id, 500L));
        assertThat(movingAfter(10_000)).isEmpty();

        backlogsMs.keySet().retainAll(List.of(1));
        assertThat(movingAfter(3000)).isEmpty();
        assertThat(movingAfter(1200)).containsExactly(List.of(0, 2, 1, 3));
    }

    /** In each, the third replica is making way for the fourth. */
    private List<List<Integer>> movingAfter(long ms) {
        for (long end = view.time() + ms; view.time() < end; review()) {
            passTo(view.time() + 200);
        }
        return IntStream.range(0, ClusterView.PARTITIONS)
                .mapToObj(view::replicas)
                .filter(ids -> ids.size() > 3)
                .toList();
    }

    @Test
    void nothingStopsWhileAnotherNodeHasRoom() {
        forkAndFill();
        passTo(view.time() + 2000);
        join(3);
        review();
        assertThat(stops).isEmpty();
        assertThat(map.forks())
                .anyMatch(fork -> view.replicas(fork.shard().partition()).contains(3));
    }

    @Test
    void oneFullNodeStopsNothingWhileAnotherRestarts() {
        forkAndFill();
        map.forks()
                .forEach(fork ->
                        view.apply(new Change.ReplicasChanged(fork.shard().partition(), List.of(0, 1, 2))));
        firstReplicasReports.putAll(reports);
        map.forks().forEach(fork -> report(fork.shard(), 0, List.of(), new FoldCost(fork.queryIds(), 1000, 0, 0)));
        view.apply(new Change.MemberChanged(view.member(2).with(Member.Standing.ACTIVE, false)));
        passTo(view.time() + 2000);
        review();
        assertThat(stops).isEmpty();
    }

    @Test
    void forksMoveToTheOnlyNodeWithRoomEvenIfItIsSlow() {
        slow.add(3);
        nothingStopsWhileAnotherNodeHasRoom();
    }

    @Test
    void aQueryThatWasDroppedBeforeAnUpgradeHasAMinuteFromThenToBeReplayed() {
        replayADroppedQueryAfterAnUpgrade(59_000);
        assertThat(stops).isEmpty();
    }

    @Test
    void andNoLaterStopTakesBackWhatTheOldReleaseMayHaveGiven() {
        long droppedAt = replayADroppedQueryAfterAnUpgrade(62_000);
        assertThat(stops).allMatch(stop -> stop.at() > droppedAt);
    }

    @Test
    void untilAnOperatorAcceptsThat() {
        long droppedAt = replayADroppedQueryAfterAnUpgrade(62_000);
        view.apply(new Change.LossAcceptedAt(view.time()));
        review();
        assertThat(stops).singleElement().matches(stop -> stop.at() < droppedAt);
    }

    @Test
    void aLossThatWasAcceptedBeforeTheStatusToldOfTheReplayDoesNotCount() {
        replayADroppedQueryAfterAnUpgrade(30_000);
        view.apply(new Change.LossAcceptedAt(view.time()));
        passTo(view.time() + 60_000);
        review();
        assertThat(stops).isEmpty();
    }

    @Test
    void norIsALiveQueryStoppedForRoomOrForAStepBeforeItHasBeenReplayed() {
        forkAndFill();
        map.forks().forEach(fork -> view.apply(new Change.ForkStaged(fork.shard(), Fork.Stage.ESTABLISHED)));
        passTo(FLOOR + 8000);
        upgrade();
        Fork fork = map.forks().get(0);
        List<Submission.Load> loads = List.of(new Submission.Load(fork.queryIds(), 1));
        review();
        SplitRule.apply(
                new Submission.Outgrown(fork.shard(), FLOOR + 1000, 1, 0, true, loads, List.of()),
                view,
                view::apply,
                stops::add);
        assertThat(stops).isEmpty();

        view.apply(new Change.ReachesRaised(map.forks().stream()
                .map(each -> new Reach(each.shard(), view.time()))
                .toList()));
        review();
        assertThat(stops).extracting(QueryStop::at).containsExactly(view.time() + 1);
    }

    @Test
    void aStuckForkEndsOnlyForALossThatIsAcceptedAfterItsQueriesHaveLeft() {
        ShardId fork = forkThatStandsStill();
        reviewFor(70_000);
        view.apply(new Change.LossAcceptedAt(view.time()));
        reviewFor(30_000);
        dropWithItsWindowsGiven(fork);
        reviewFor(90_000);
        assertThat(controller.stuckForks()).containsExactly(fork);

        view.apply(new Change.LossAcceptedAt(view.time()));
        reviewFor(21_000);
        assertThat(map.isFinished(fork)).isTrue();
    }

    @Test
    void itNeedsNoOperatorIfOneReplicaHasStoredAllItsWindows() {
        ShardId fork = forkThatStandsStill();
        dropWithItsWindowsGiven(fork);
        NodeReport.Usage usage = new NodeReport.Usage(view.time(), 0, ROOM, 0, List.of(), List.of());
        firstReplicasReports.put(fork, new NodeReport.ShardProgress(fork, 0, view.time(), List.of(), usage, List.of()));
        reviewFor(10_000);
        assertThat(map.isFinished(fork)).isFalse();
        reviewFor(60_000);
        assertThat(map.isFinished(fork)).isTrue();
    }

    @Test
    void norIsItGivenUpWhileAReplicaIsDown() {
        ShardId fork = forkThatStandsStill();
        dropWithItsWindowsGiven(fork);
        view.apply(new Change.MemberChanged(view.member(2).with(Member.Standing.ACTIVE, false)));
        reviewFor(70_000);
        view.apply(new Change.LossAcceptedAt(view.time()));
        reviewFor(30_000);
        assertThat(map.isFinished(fork)).isFalse();
    }

    /** Such a fork is not moved for the sake of load. */
    @Test
    void aFinishedForksResultsLeaveTheOneRackThatHasThemAll() {
        ShardId fork = forkThatStandsStill();
        view.apply(new Change.ForkStaged(fork, Fork.Stage.FINISHED));
        IntStream.range(0, 3).forEach(id -> join(id, "a"));
        join(3);
        join(4);
        review();
        assertThat(view.replicaMembers(fork.partition()))
                .anyMatch(member -> !member.rack().equals("a"));
    }

    private ShardId forkThatStandsStill() {
        report(FOUNDING, 0, List.of(), work(0, 2500));
        review();
        ShardId fork = map.forks().get(0).shard();
        reports.clear();
        reports.put(
                fork, new NodeReport.ShardProgress(fork, 0, FLOOR, List.of(), NodeReport.Usage.none(ROOM), List.of()));
        return fork;
    }

    private void dropWithItsWindowsGiven(ShardId fork) {
        view.apply(new Change.ReachesRaised(List.of(new Reach(fork, view.time()))));
        view.apply(new Change.QueryDropped(0, FOUNDING, view.time()));
    }

    private void reviewFor(long ms) {
        for (long passedMs = 0; passedMs < ms; passedMs += 1000) {
            passTo(view.time() + 1000);
            review();
        }
    }

    private void upgrade() {
        view.apply(new Change.EditionBegun(Edition.FOURTH, view.time()));
        view.apply(new Change.EditionBegun(Edition.FIFTH, view.time()));
    }

    /** Its fork stays late throughout. Returns when it was dropped. */
    private long replayADroppedQueryAfterAnUpgrade(long forMs) {
        report(FOUNDING, 0, List.of(), work(0, 2500));
        review();
        ShardId fork = map.forks().iterator().next().shard();
        long droppedAt = view.time() + 5000;
        view.apply(new Change.QueryDropped(0, FOUNDING, droppedAt));
        passTo(droppedAt + 600_000);
        upgrade();
        NodeReport.Usage usage = new NodeReport.Usage(FLOOR, 0, ROOM, 0, List.of(), List.of());
        reports.clear();
        reports.put(fork, new NodeReport.ShardProgress(fork, view.time() - FLOOR, FLOOR, List.of(), usage, List.of()));
        reviewFor(forMs);
        return droppedAt;
    }

    private void forkAndFill() {
        report(FOUNDING, 0, List.of(), work(0, 900), work(1, 900), work(3, 900));
        review();
        reports.clear();
        for (Fork fork : map.forks()) {
            long id = fork.queryIds()[0];
            report(
                    fork.shard(),
                    0,
                    List.of(),
                    new FoldCost(fork.queryIds(), id == 0 ? 3000 : id == 1 ? 5000 : 7000, 0, 0));
        }
    }

    private Evidence evidence() {
        return new Evidence() {
            @Override
            public NodeReport.ShardProgress progressOf(Member member, ShardId shard) {
                int rank = view.replicas(shard.partition()).indexOf(member.id());
                NodeReport.ShardProgress own = rank == 0 ? firstReplicasReports.get(shard) : null;
                return own != null ? own : rank < 3 ? reports.get(shard) : null;
            }

            @Override
            public long silenceMs(String address) {
                return 0;
            }

            @Override
            public int coresOf(Member member) {
                return 4;
            }

            @Override
            public long expectedDelayMs(Member member) {
                return backlogsMs.getOrDefault(member.id(), 10L);
            }
        };
    }

    private void review() {
        Orders orders = new Orders() {
            @Override
            public void make(Change change) {
                view.apply(change);
            }

            @Override
            public void split(Submission.Outgrown request) {
                SplitRule.apply(request, view, view::apply, stops::add);
            }

            @Override
            public void withdrawMove(long understudyId) {
                throw new AssertionError("no move is under way");
            }

            @Override
            public void rejoin(long queryId) {
                rejoins.add(queryId);
            }

            @Override
            public void stop(QueryStop stop) {
                stops.add(stop);
            }

            @Override
            public void giveUp(long queryId, String message) {
                QueryInfo query = Objects.requireNonNull(view.catalog().query(queryId));
                view.shardMap()
                        .givenThrough(query)
                        .ifPresent(given -> stop(new QueryStop(queryId, given + 1, message)));
            }
        };
        controller.review(orders, true);
    }

    private void report(ShardId shard, long calmMs, List<Bytes> bounds, FoldCost... folds) {
        long stateBytes = Stream.of(folds).mapToLong(FoldCost::stateBytes).sum();
        NodeReport.Usage usage = new NodeReport.Usage(view.time(), stateBytes, ROOM, calmMs, List.of(folds), bounds);
        reports.put(shard, new NodeReport.ShardProgress(shard, 0, FLOOR, List.of(), usage, List.of()));
    }

    private static FoldCost work(long queryId, long units) {
        return new FoldCost(new long[] {queryId}, 0, units, 0);
    }

    private void join(int id) {
        join(id, "n" + id);
    }

    private void join(int id, String rack) {
        view.apply(
                new Change.MemberChanged(new Member(id, "n" + id, rack, 1, id, Member.Standing.ACTIVE, true, false)));
    }

    private void passTo(long time) {
        view.apply(new Tick(view.tickIndex() + 1, time, List.of(), List.of(), List.of()));
    }

    private void create(String definition) {
        long id = view.catalog().queries().size();
        Schema schema = ((Statement.CreateStream) SqlCompiler.compile("CREATE STREAM s (id BIGINT)", name -> null)
                        .get(0))
                .schema();
        QueryPlan plan = ((Statement.CreateQuery)
                        SqlCompiler.compile("CREATE " + definition.formatted("q" + id), name -> schema)
                                .get(0))
                .plan();
        RegisteredQuery query = new RegisteredQuery(
                id,
                0,
                FOUNDING.lane(),
                0,
                1,
                Codec.of(QueryPlan.class).encode(plan).toArray());
        view.apply(new Change.QueryCreated(
                new QueryInfo(Name.unquoted("q" + id), query, List.of(), 1000, 1_000_000, QueryInfo.NOT_DROPPED)));
    }
}
