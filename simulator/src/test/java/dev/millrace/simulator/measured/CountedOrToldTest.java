package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Change;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.fault.Nemesis;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.TickWatcher;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.ShardEvents;
import dev.millrace.simulator.measured.SerialRun.Reading;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Follows each row through every kind of query on measured time, on both kinds of watermark. {@code -DruleSeeds=500} runs more. */
@Execution(ExecutionMode.CONCURRENT)
final class CountedOrToldTest {
    private static final long LIMIT_MS = 120_000;
    private static final long AMPLE_HEAP_BYTES = 256 << 20;

    /** So short that a replacement takes over within a run. */
    private static final String MAX_AHEAD = " WITH (max_ahead = '1 s')";

    /** Longer than {@code max_ahead}, the delay and all layers' windows together. */
    private static final long CLOSING_MS = 7_000;

    private final List<Change> changes = new ArrayList<>();
    private final ShardEvents shardEvents = new ShardEvents();
    private final List<Watcher> watchers = new ArrayList<>();
    private Function<String, List<Tracer>> tracers = Tracer::allOn;
    private World world;
    private Fleet fleet;
    private Operator operator;
    private HoldLog holds;
    private Feed live;
    private Feed replay;
    private long statements;
    private boolean defining;
    private boolean stopped;
    private long markedEmptyWindows;

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("firstRuleSeed", 1), Long.getLong("ruleSeeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void underFaults(long seed) {
        start(seed, Shape::draw);
        Nemesis nemesis = new Nemesis(fleet, operator, new History());
        world.runFor(fleet.dice().between(15_000, 30_000));
        nemesis.heal();
        world.runFor(100);
        finish(nemesis::isMended);
    }

    @Test
    void whileQueriesAreSplit() {
        start(1, dice -> Shape.ofNodes(3).withShardBudget(1));
        world.runFor(20_000);
        finish(() -> true);

        assertThat(shardEvents.counts().get(ShardEvents.Kind.FORKS_WITH_ALARMS)).isPositive();
        assertResumedAmongNotices();
    }

    /** A query is cut by key only once it has a fork to itself, and only while cores are left for more forks. */
    @Test
    void whileWindowsAreSplitByKey() {
        tracers = stream -> Tracer.allOn(stream).stream()
                .filter(tracer -> tracer.name().matches("(tumble|rollup|rare|replaced)_.*"))
                .toList();
        start(1, dice -> new Shape(5, 0, 16, AMPLE_HEAP_BYTES, 1));
        world.runFor(30_000);
        finish(() -> true);

        assertThat(shardEvents.counts().get(ShardEvents.Kind.SLICES)).isPositive();
    }

    /** Twelve cores allow eight forks, which leaves two for slices once each of the six queries has its own. */
    @Test
    void whileWindowsAreSplitByKeyOnNodesOfOneCore() {
        tracers = stream -> Tracer.allOn(stream).stream()
                .filter(tracer -> tracer.name().matches("(tumble|rare|replaced)_.*"))
                .toList();
        start(1, dice -> Shape.ofNodes(12).withShardBudget(1));
        world.runFor(30_000);
        finish(() -> true);

        assertThat(shardEvents.counts().get(ShardEvents.Kind.SLICES)).isPositive();
    }

    @Test
    void whileANodeIsAwayForLongerThanAHold() {
        start(2, dice -> Shape.ofNodes(3));
        world.runFor(3_000);
        Host away = fleet.hosts().get(2);
        away.machine().pause();
        world.after(35_000, away.machine()::resume);
        world.runFor(40_000);
        finish(() -> true);

        assertThat(markedEmptyWindows).isPositive();
        assertResumedAmongNotices();
    }

    @Test
    void withNoFaultOnlyLateRowsAreTold() {
        start(3, dice -> Shape.ofNodes(3));
        world.runFor(16_000);
        // The replacements that are drawn may all be the replay's, which wait for its wrong stamps.
        await(() -> !defining);
        define(Tracer.replaced(live.name, 1_000).sql());
        world.runFor(4_000);
        finish(() -> true);

        assertThat(changes).noneMatch(change -> change instanceof Change.WatermarkHeld);
        for (Watcher watcher : watchers) {
            assertThat(watcher.losses).isEmpty();
            assertThat(watcher.streamNotices).isEmpty();
            watcher.windows.values().forEach(windows -> assertThat(windows).noneMatch(ResultLine.Window::gap));
        }
        SerialRun serial = new SerialRun(false, live.sent, holds.of(0));
        Tracer tumble = Tracer.allOn(live.name).get(0);
        long late = live.sent.stream()
                .flatMap(sent -> sent.rows().stream()
                        .filter(row -> serial.isLate(row, sent.ack().acceptedAt())))
                .filter(tumble.matches())
                .count();
        assertThat(CountedOrTold.check(tumble, live.sent, watchers.get(0)))
                .as("some late rows count")
                .hasSizeLessThan((int) late);
        assertThat(changes).anyMatch(change -> change instanceof Change.QueryHandedOver);
    }

    private void start(long seed, Function<Dice, Shape> shapes) {
        world = new World(seed);
        fleet = new Fleet(world, shapes.apply(new Dice(world.random())).withHeap(AMPLE_HEAP_BYTES), line -> {});
        operator = new Operator(fleet);
        holds = new HoldLog(fleet);
        TickWatcher.start(fleet, tick -> {
            changes.addAll(tick.changes());
            tick.changes().forEach(change -> shardEvents.take(change, tick.time()));
        });
        AtomicBoolean ready = new AtomicBoolean();
        operator.whenReady(() -> ready.set(true));
        await(ready::get);
        live = new Feed(fleet, "live", false).numberingRows();
        replay = new Feed(fleet, "replay", true).numberingRows();
        for (Feed feed : List.of(live, replay)) {
            define(feed.sql(MAX_AHEAD)
                    + String.join(
                            ";",
                            tracers.apply(feed.name).stream().map(Tracer::sql).toList()));
            await(() -> !defining);
        }
        // No row may then fall in a partial window, which an alarm passes over.
        world.runFor(4_000);
        watchers.add(new Watcher(fleet, names(), false));
        for (int i = 0; i < 2; i++) {
            watchers.add(new Watcher(fleet, fleet.dice().someOf(names(), 0.2), false));
        }
        world.every(80, () -> {
            if (!stopped) {
                live.sendSome();
                replay.sendSome();
            }
        });
        world.every(2_500, () -> {
            if (!stopped && !defining) {
                Dice dice = fleet.dice();
                define(Tracer.replaced(dice.oneOf(List.of(live, replay)).name, dice.oneOf(List.of(200, 400, 1_000)))
                        .sql());
            }
        });
    }

    private void finish(BooleanSupplier isMended) {
        stopped = true;
        await(() -> isMended.getAsBoolean() && !defining && live.isAnswered() && replay.isAnswered());
        for (int jumps = 0; jumps < 2; jumps++) {
            replay.jumpToTheEnd(Tracer.UNMATCHED_KEY);
            await(replay::isAnswered);
        }
        long quiet =
                live.sent.stream().mapToLong(sent -> sent.ack().acceptedAt()).reduce(world.wallMs(), Math::max);
        // A hold is lengthened as it goes on, so its end is known only once the ticks have passed it.
        LongSupplier closed = () -> holds.of(0).values().stream().reduce(quiet, Math::max) + CLOSING_MS;
        await(() -> holds.hasReached(closed.getAsLong()));
        long end = closed.getAsLong();
        watchers.add(new Watcher(fleet, names(), false));
        await(() -> watchers.stream().allMatch(watcher -> watcher.logTime >= end && watcher.noticeTime >= end));
        check(end);
    }

    private void check(long end) {
        Watcher first = watchers.get(0);
        for (Feed feed : List.of(live, replay)) {
            for (Tracer tracer : tracers.apply(feed.name)) {
                List<Reading> told = CountedOrTold.check(tracer, feed.sent, first);
                if (!tracer.name().equals(Tracer.rare(feed.name).name())) {
                    assertThat(told).as("the late rows of %s", tracer.name()).isNotEmpty();
                }
                for (Watcher other : watchers) {
                    if (other.windows.containsKey(tracer.name())) {
                        CountedOrTold.check(tracer, feed.sent, other);
                        assertThat(other.lateNotices.get(tracer.name()))
                                .as("the notices of %s, on other nodes", tracer.name())
                                .isEqualTo(first.lateNotices.get(tracer.name()));
                    }
                }
            }
        }
        checkMarkedWindows(first, end - SerialRun.DELAY_MS);
    }

    /** Each window that the ticks mark has a line with the mark, or is in a {@code lost} line. */
    private void checkMarkedWindows(Watcher watcher, long closedThrough) {
        String name = Tracer.rare(live.name).name();
        long sizeMs = Tracer.WINDOW_MS;
        SerialRun serial = new SerialRun(false, live.sent, holds.of(0));
        Set<Long> untold = new HashSet<>();
        for (Change change : changes) {
            if (change instanceof Change.WindowsMarked mark && mark.streamId() == 0) {
                long firstEnd = serial.watermarkAt(mark.time()) / sizeMs * sizeMs + sizeMs;
                LongStream.iterate(
                                firstEnd,
                                end -> end - sizeMs < mark.startsBefore() && end <= closedThrough,
                                end -> end + sizeMs)
                        .forEach(untold::add);
            }
        }
        watcher.windows.get(name).stream()
                .filter(ResultLine.Window::gap)
                .forEach(window -> untold.remove(window.end()));
        markedEmptyWindows = untold.size();
        watcher.losses.stream()
                .filter(lost -> lost.query().name().written().equals(name))
                .forEach(lost -> untold.removeIf(end -> lost.from() < end && end <= lost.to()));
        assertThat(untold)
                .as("the ends of marked windows that nobody was told of")
                .isEmpty();
    }

    private void assertResumedAmongNotices() {
        assertThat(watchers.get(0).connectionsWithNotices).hasSizeGreaterThan(5);
    }

    private List<String> names() {
        return Stream.of(live, replay)
                .flatMap(feed -> tracers.apply(feed.name).stream())
                .map(Tracer::name)
                .toList();
    }

    private void define(String sql) {
        defining = true;
        attempt(sql, new ProducerNumber("definer", statements++));
    }

    private void attempt(String sql, ProducerNumber number) {
        fleet.call("sql", fleet.anyHost(), node -> node.sql(sql, number), results -> defining = false, error -> {
            assertThat(error == null || error.code().retryable())
                    .as("%s", error)
                    .isTrue();
            world.after(100, () -> attempt(sql, number));
        });
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, LIMIT_MS)).as("converges").isTrue();
    }
}
