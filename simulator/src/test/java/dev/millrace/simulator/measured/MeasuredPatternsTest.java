package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Notice;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.fault.Nemesis;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.TickWatcher;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.ShardEvents;
import dev.millrace.simulator.measured.SerialRun.Query;
import dev.millrace.simulator.measured.SerialRun.Windows;
import dev.millrace.simulator.patterns.PatternMaker;
import dev.millrace.simulator.patterns.PatternSpec;
import dev.millrace.simulator.patterns.PatternSpec.Event;
import dev.millrace.simulator.patterns.SerialPattern;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random patterns on both kinds of watermark, and over results, which begin while rows flow. Their matches must be what backtracking finds in
 * the rows that count, and their notices must tell of just the others. It takes {@link MeasuredSimulationTest}'s seeds.
 */
@Execution(ExecutionMode.CONCURRENT)
final class MeasuredPatternsTest {
    private static final Windows STEPS = new Windows(200, 200, 0, null);
    private static final int PATTERNS = 10;

    private record Seeker(String name, Feed feed, PatternSpec spec, Query query) {}

    private final List<Seeker> seekers = new ArrayList<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private final ShardEvents shardEvents = new ShardEvents();
    private World world;
    private Fleet fleet;
    private int statements;
    private int answered;
    private boolean stopped;

    @ParameterizedTest
    @MethodSource("dev.millrace.simulator.measured.MeasuredSimulationTest#seeds")
    void underFaults(long seed) {
        run(seed, dice -> Shape.draw(dice).withHeap(256 << 20));
    }

    @Test
    void whileTheyAreSplitByKey() {
        run(1, dice -> new Shape(5, 0, 16, Shape.ofNodes(5).memoryBytes(), 1));
        assertThat(shardEvents.counts().get(ShardEvents.Kind.SLICES_OF_PATTERNS))
                .isPositive();
    }

    private void run(long seed, Function<Dice, Shape> shape) {
        world = new World(seed);
        fleet = new Fleet(world, shape.apply(new Dice(world.random())), line -> {});
        HoldLog holds = new HoldLog(fleet);
        TickWatcher.start(fleet, tick -> tick.changes().forEach(change -> shardEvents.take(change, tick.time())));
        List<Feed> feeds = List.of(
                new Feed(fleet, "live", false).numberingRows(), new Feed(fleet, "replay", true).numberingRows());
        define(feeds.get(0).sql() + feeds.get(1).sql(), statements++, startsAt -> {});
        await(() -> answered == statements);
        Nemesis nemesis = new Nemesis(fleet, new Operator(fleet), new History());
        world.every(80, () -> feeds.stream().filter(feed -> !stopped).forEach(Feed::sendSome));
        for (int number = 0; number < PATTERNS; number++) {
            String name = "p" + number;
            world.after(
                    fleet.dice().anyScale(1, 10_000),
                    () -> create(name, fleet.dice().oneOf(feeds)));
        }
        world.runFor(fleet.dice().between(15_000, 25_000));
        nemesis.heal();
        world.runFor(100);
        stopped = true;
        await(() ->
                nemesis.isMended() && answered == statements && feeds.stream().allMatch(Feed::isAnswered));
        watchers.add(new Watcher(fleet, seekers.stream().map(Seeker::name).toList(), false));
        long quiet = feeds.get(0).sent.stream()
                        .mapToLong(sent -> sent.ack().acceptedAt())
                        .reduce(world.wallMs(), Math::max)
                + 10_000;
        await(() -> holds.hasReached(quiet));
        long closed = holds.of(0).values().stream().reduce(quiet, Math::max);
        await(() -> holds.hasReached(closed)
                && watchers.stream().allMatch(watcher -> Math.min(watcher.logTime, watcher.noticeTime) >= closed));
        seekers.forEach(seeker -> check(
                seeker,
                new SerialRun(seeker.feed.followsData, seeker.feed.sent, holds.of(feeds.indexOf(seeker.feed))),
                closed));
        assertThat(watchers.get(watchers.size() - 1).windows.values()).anyMatch(windows -> !windows.isEmpty());
    }

    private void create(String name, Feed feed) {
        PatternSpec spec = PatternMaker.draw(fleet.dice());
        boolean readsResults = fleet.dice().chance(0.25);
        // Equal subqueries would be shared, and would then have rows from before this query began.
        String rows = readsResults
                ? "TUMBLE(%s, ts, INTERVAL '200 ms') WHERE k > -%d GROUP BY window_end, v, k"
                        .formatted(feed.name, statements)
                : feed.name;
        define(
                "CREATE QUERY %s AS SELECT * FROM (SELECT %s k, v AS id, NULLIF(v * v %% 1009 %% 11, 10) AS x FROM %s) %s"
                        .formatted(name, readsResults ? "" : "ts,", rows, spec.sql(readsResults ? "window_end" : "ts")),
                statements++,
                startsAt -> {
                    seekers.add(new Seeker(
                            name,
                            feed,
                            spec,
                            new Query(
                                    0,
                                    readsResults ? new Windows(200, 200, 0, STEPS) : STEPS,
                                    startsAt,
                                    Long.MAX_VALUE)));
                    watchers.add(new Watcher(fleet, List.of(name), false));
                });
    }

    private void check(Seeker seeker, SerialRun serial, long now) {
        List<Event> events = new ArrayList<>();
        serial.forEachMatch(
                seeker.query,
                (row, acceptedAt) -> serial.endsOf(row, acceptedAt, seeker.query)
                        .forEach(end -> {
                            long x = row.value() * row.value() % 1009 % 11;
                            events.add(new Event(
                                    seeker.query.windows().under() == null ? row.ts() : end - 1,
                                    row.key(),
                                    row.value(),
                                    x == 10 ? null : x));
                        }));
        if (seeker.query.windows().under() != null) {
            events.sort(Comparator.comparingLong(Event::id));
        }
        SerialPattern.Answer answer = SerialPattern.run(seeker.spec, events);
        for (Watcher watcher : watchers.stream()
                .filter(each -> each.windows.containsKey(seeker.name))
                .toList()) {
            Map<Long, List<@Nullable Object>> given = new TreeMap<>();
            watcher.windows.get(seeker.name).stream()
                    .filter(window -> window.end() <= answer.knownThrough())
                    .forEach(window -> {
                        for (ByteReader in = new ByteReader(window.rows()); in.remaining() > 0; ) {
                            given.computeIfAbsent(window.end(), end -> new ArrayList<>())
                                    .add(ResultValues.read(in));
                        }
                    });
            assertThat(given)
                    .as("%s: %s", seeker.query, seeker.spec.sql("ts"))
                    .containsExactlyEntriesOf(
                            answer.valuesThrough(Math.min(answer.knownThrough(), serial.watermarkAt(now))));
            assertThat(watcher.lateNotices.get(seeker.name))
                    .as("the notices of %s", seeker.query)
                    .isEqualTo(serial.notices(List.of(seeker.query)).stream()
                            .map(late ->
                                    new Notice(late.cause(), late.from(), late.to(), late.count(), late.at(), true))
                            .toList());
        }
    }

    private void define(String sql, int number, LongConsumer started) {
        fleet.call(
                "sql",
                fleet.anyHost(),
                node -> node.sql(sql, new ProducerNumber("definer", number)),
                results -> {
                    answered++;
                    started.accept(number == 0 ? 0 : results.get(0).startsAt());
                },
                error -> {
                    assertThat(error == null || error.code().retryable())
                            .as("%s", error)
                            .isTrue();
                    world.after(100, () -> define(sql, number, started));
                });
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 120_000)).as("converges").isTrue();
    }
}
