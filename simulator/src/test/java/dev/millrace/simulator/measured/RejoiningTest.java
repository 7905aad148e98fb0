package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fault.Nemesis;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.TickWatcher;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.measured.SerialRun.Query;
import dev.millrace.simulator.measured.SerialRun.Windows;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Queries on both kinds of watermark are split off and rejoin again and again, under faults, while some rows are stamped far ahead. Their windows
 * and notices equal a serial run's, and their marks those of a query that never moved. {@code -DrejoinSeeds=100} runs more.
 */
final class RejoiningTest {
    private static final long LIMIT_MS = 120_000;
    private static final int AHEAD_MS = 3000;

    /** Nothing here is large for it, and it makes the calm 2 s. */
    private static final long SHARD_BUDGET = 10_000;

    private static final String SELECT = "SELECT k, COUNT(*), SUM(v), FIRST(v), LAST(v)"
            + " FROM HOP(%s, ts, INTERVAL '%d ms', INTERVAL '%d ms', INTERVAL '%d ms') WHERE k >= %d GROUP BY window_end, k";
    private static final String STAYS = "_stays";

    private final Map<String, Query> queries = new TreeMap<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private final Set<Long> understudies = new HashSet<>();
    private final int[] movesByStream = new int[2];
    private World world;
    private Fleet fleet;
    private Dice dice;
    private boolean stopped;
    private boolean hasHadLoss;

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("firstRejoinSeed", 1), Long.getLong("rejoinSeeds", 3));
    }

    @ParameterizedTest
    @Execution(ExecutionMode.CONCURRENT)
    @MethodSource("seeds")
    void nothingShowsOfTheMoves(long seed) {
        world = new World(seed);
        dice = new Dice(world.random());
        fleet = new Fleet(world, Shape.ofNodes(dice.oneOf(List.of(3, 5))).withShardBudget(SHARD_BUDGET), line -> {});
        Operator operator = new Operator(fleet);
        HoldLog holds = new HoldLog(fleet);
        TickWatcher.start(fleet, tick -> tick.changes().forEach(this::count));
        List<Feed> feeds = List.of(
                new Feed(fleet, "live", false).strayingBy(AHEAD_MS + 500),
                new Feed(fleet, "replay", true).strayingBy(AHEAD_MS));
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        operator.whenReady(() -> ready.complete(true));
        await(ready::isDone);
        define(feeds.get(0).sql(" WITH (max_ahead = '" + AHEAD_MS + " ms')")
                + feeds.get(1).sql());
        feeds.forEach(this::createQueriesOn);
        Nemesis nemesis = new Nemesis(fleet, operator, new History());

        startClients(feeds);
        world.runFor(35_000);
        nemesis.heal();
        await(nemesis::isMended);
        world.runFor(20_000);
        stopped = true;
        await(() -> feeds.stream().allMatch(Feed::isAnswered));
        watchers.add(new Watcher(fleet, List.copyOf(queries.keySet()), false));
        long end = world.wallMs() + 15_000;
        await(() -> holds.hasReached(end));
        long closed = Math.max(end, holds.of(0).values().stream().reduce(0L, Math::max));
        await(() -> watchers.stream().allMatch(watcher -> watcher.logTime >= closed) && holds.hasReached(closed));

        feeds.forEach(feed -> check(
                feed,
                new SerialRun(
                        feed.followsData,
                        feed.sent,
                        holds.of(feeds.indexOf(feed)),
                        feed.followsData ? SerialRun.AHEAD_MS : AHEAD_MS),
                closed));
        assertThat(movesByStream[0]).as("moves on the clock").isPositive();
        // A loss marks every window of a replay, and an understudy would lack those marks.
        assertThat(movesByStream[1] > 0 || hasHadLoss).as("moves on the data").isTrue();
    }

    private void createQueriesOn(Feed feed) {
        for (int index = 0; index < 3; index++) {
            long slideMs = dice.oneOf(List.of(130L, 400L, 1000L));
            long sizeMs = slideMs * (1 + index) + dice.oneOf(List.of(0, 0, 100, -100));
            Windows windows = new Windows(slideMs, sizeMs, dice.oneOf(List.of(0, 100)), null);
            long leastKey = dice.between(0, 1);
            String select = SELECT.formatted(feed.name, slideMs, sizeMs, windows.offsetMs(), leastKey);
            create(feed.name + index, select, leastKey, windows);
        }
        create(
                feed.name + "_over",
                ("SELECT k, SUM(n), SUM(v), FIRST(opening), LAST(closing) FROM HOP((SELECT k, COUNT(*) AS n, SUM(v) AS v,"
                                + " FIRST(v) AS opening, LAST(v) AS closing FROM TUMBLE(%s, ts, INTERVAL '200 ms') GROUP BY window_end, k),"
                                + " window_end, INTERVAL '400 ms', INTERVAL '1 s') GROUP BY window_end, k")
                        .formatted(feed.name),
                0,
                new Windows(400, 1000, 0, new Windows(200, 200, 0, null)));
    }

    private void create(String name, String select, long leastKey, Windows windows) {
        long startsAt =
                define("CREATE QUERY %s AS %s; CREATE QUERY %s AS %s".formatted(name, select, name + STAYS, select));
        queries.put(name, new Query(leastKey, windows, startsAt, Long.MAX_VALUE));
        queries.put(name + STAYS, new Query(leastKey, windows, startsAt, Long.MAX_VALUE));
    }

    private void startClients(List<Feed> feeds) {
        world.every(80, () -> feeds.stream().filter(feed -> !stopped).forEach(Feed::sendSome));
        world.every(700, this::splitOneOff);
        for (int i = 0; i < 6; i++) {
            List<String> names = dice.someOf(List.copyOf(queries.keySet()), 0.3);
            world.after(dice.between(0, 45_000), () -> watchers.add(new Watcher(fleet, names, dice.chance(0.5))));
        }
    }

    /** That may be an understudy, or a subquery. */
    private void splitOneOff() {
        Host host = fleet.anyHost();
        if (stopped || !(host.node() instanceof Node node)) {
            return;
        }
        ClusterView view = node.view();
        List<QueryInfo> founding = view.catalog().queries().stream()
                .filter(query -> !query.isDropped() && !query.name().key().contains(STAYS))
                .filter(query -> !view.shardMap().hasForked(query.id()) && (!query.isUnderstudy() || dice.chance(0.2)))
                .toList();
        if (!founding.isEmpty()) {
            QueryInfo query = dice.oneOf(founding);
            ShardId shard = view.shardMap().at(query, Stay.STILL_THERE).get(0).shard();
            Submission request = new Submission.Outgrown(
                    shard, view.time(), 1, List.of(new Submission.Load(new long[] {query.id()}, 1)), List.of());
            host.machine().execute(() -> node.ticks().submit(request, outcome -> {}));
        }
    }

    private void count(Change change) {
        if (change instanceof Change.QueryCreated created
                && created.query().registration().streamId() == 1) {
            understudies.add(created.query().id());
        } else if (change instanceof Change.QueryHandedOver handover) {
            movesByStream[understudies.contains(handover.understudyId()) ? 1 : 0]++;
        }
        hasHadLoss |= change instanceof Change.LossNamed;
        assertThat(change).isNotInstanceOf(Change.QueryStopped.class);
    }

    private void check(Feed feed, SerialRun serial, long now) {
        Watcher last = watchers.get(watchers.size() - 1);
        queries.forEach((name, query) -> {
            if (!name.startsWith(feed.name)) {
                return;
            }
            List<SerialRun.Result> all = serial.results(query, now);
            List<Notice> notices = serial.notices(List.of(query));
            watchers.stream().filter(each -> each.windows.containsKey(name)).forEach(watcher -> {
                long began = watcher.began.get(name);
                assertThat(watcher.results(name))
                        .as("%s as %s", name, query)
                        .isEqualTo(all.stream()
                                .filter(result -> result.end() > began)
                                .toList());
                assertThat(watcher.lateNotices.get(name))
                        .as("the notices of %s as %s", name, query)
                        .isSubsetOf(notices)
                        .containsAll(notices.stream()
                                .filter(notice -> notice.at() > watcher.noticesBegan.get(name) && notice.to() > began)
                                .toList());
            });
            if (!name.endsWith(STAYS)) {
                assertThat(markedEnds(last, name))
                        .as("the marks of %s", name)
                        .isEqualTo(markedEnds(last, name + STAYS));
            }
        });
    }

    private static List<Long> markedEnds(Watcher watcher, String name) {
        return watcher.windows.get(name).stream()
                .filter(ResultLine.Window::gap)
                .map(ResultLine.Window::end)
                .toList();
    }

    /** Gives the time at which its last statement's query starts, if it has one. */
    private long define(String sql) {
        var reply = Objects.requireNonNull(fleet.hosts().get(0).node()).sql(sql, null);
        await(reply::isDone);
        return Objects.requireNonNullElse(reply.join().get(0).startsAt(), 0L);
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, LIMIT_MS)).as("converges").isTrue();
    }
}
