package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Notice;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.fault.Nemesis;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.world.World;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Under the simulator's faults, a backfilled query gives every line that its twin does. {@code -DtwinSeeds=200} runs more. */
final class BackfillTwinTest {
    private static final long LIMIT_MS = 180_000;
    private static final List<String> DEFINITIONS = List.of(
            "QUERY %s AS SELECT k, COUNT(*), SUM(v), LAST(v) FROM HOP(%s, ts, INTERVAL '400 ms', INTERVAL '2 s') GROUP BY window_end, k",
            "QUERY %s AS SELECT k, AVG(v) FROM HOP(%s, accepted_at, INTERVAL '1 s', INTERVAL '3 s') GROUP BY window_end, k",
            "QUERY %s AS SELECT v FROM %s_late WHERE k = 1",
            "ALARM %s ON %s PER k RAISE WHEN v > 500 FOR 100 MILLISECONDS",
            "ALARM %s ON %s PER k TIMED BY ts RAISE WHEN SILENT FOR 700 MILLISECONDS",
            "ALARM %s ON TUMBLE(%s, ts, INTERVAL '1 s') PER k RAISE WHEN SUM(v) > 0",
            "QUERY %s AS SELECT * FROM %s MATCH_RECOGNIZE (PARTITION BY k ORDER BY ts MEASURES a.v AS low, b.v AS high"
                    + " PATTERN (a b) WITHIN INTERVAL '2 s' DEFINE b AS b.v > a.v)");

    private World world;
    private Fleet fleet;
    private int unanswered;
    private long nextNumber;
    private boolean stopped;

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("firstTwinSeed", 1), Long.getLong("twinSeeds", 4));
    }

    @ParameterizedTest
    @Execution(ExecutionMode.CONCURRENT)
    @MethodSource("seeds")
    void givesWhatItsTwinGave(long seed) {
        world = new World(seed);
        Dice dice = new Dice(world.random());
        Shape shape = Shape.ofNodes(dice.between(3, 5));
        fleet = new Fleet(world, dice.chance(0.3) ? shape.withShardBudget(10) : shape, line -> {});
        Operator operator = new Operator(fleet);
        List<Feed> feeds = List.of(new Feed(fleet, "live", false), new Feed(fleet, "replay", true));
        define(feeds.get(0).sql() + feeds.get(1).sql() + statements(feeds, "twin", ""));
        await(() -> unanswered == 0);
        // No window with a row then begins before either of the two does.
        world.runFor(5_000);

        Nemesis nemesis = new Nemesis(fleet, operator, new History());
        world.every(80, () -> feeds.stream().filter(feed -> !stopped).forEach(Feed::sendSome));
        world.runFor(dice.between(15_000, 40_000));
        define(statements(feeds, "past", " WITH (backfill = '1 day')"));
        world.runFor(dice.between(0, 10_000));
        nemesis.heal();
        world.runFor(100);
        stopped = true;
        await(() -> nemesis.isMended() && unanswered == 0 && feeds.stream().allMatch(Feed::isAnswered));

        long end = world.wallMs() + 10_000;
        Map<String, Watcher> watchers = new TreeMap<>();
        world.runFor(10_000);
        Stream.concat(namesOf(feeds, "twin"), namesOf(feeds, "past"))
                .forEach(name -> watchers.put(name, new Watcher(fleet, List.of(name), false)));
        await(() -> watchers.values().stream().allMatch(watcher -> watcher.logTime >= end + 5_000));
        namesOf(feeds, "twin").forEach(name -> {
            String other = name.replace("twin", "past");
            List<String> expected = linesOf(watchers.get(name), name, end);
            List<String> given = linesOf(watchers.get(other), other, end);
            int differ = Arrays.mismatch(expected.toArray(), given.toArray());
            assertThat(differ)
                    .as(() -> other + " gave "
                            + given.stream().skip(differ).limit(3).toList() + " and not "
                            + expected.stream().skip(differ).limit(3).toList())
                    .isNegative();
        });
        assertThat(linesOf(watchers.get("past1live"), "past1live", end)).isNotEmpty();
    }

    private static List<String> linesOf(Watcher watcher, String name, long end) {
        return Stream.of(
                        watcher.windows.get(name).stream()
                                .filter(window -> window.end() <= end)
                                .map(window -> window.start() + " " + window.end() + " " + window.isPartial() + " "
                                        + Desk.shown(window)),
                        watcher.losses.stream()
                                .filter(lost -> lost.to() <= end)
                                .map(lost -> "lost " + lost.from() + " " + lost.to())
                                .distinct(),
                        watcher.lateNotices.get(name).stream().map(Notice::toString),
                        watcher.streamNotices.stream()
                                .filter(told -> told.notice().to() <= end - 10_000)
                                .map(told -> told.notice().toString())
                                .distinct()
                                .sorted())
                .flatMap(lines -> lines)
                .toList();
    }

    private static Stream<String> namesOf(List<Feed> feeds, String prefix) {
        return feeds.stream()
                .flatMap(feed -> IntStream.range(0, DEFINITIONS.size()).mapToObj(kind -> prefix + kind + feed.name));
    }

    private static String statements(List<Feed> feeds, String prefix, String options) {
        Iterator<String> names = namesOf(feeds, prefix).iterator();
        StringBuilder sql = new StringBuilder();
        feeds.forEach(feed -> DEFINITIONS.forEach(text -> sql.append("CREATE ")
                .append(text.formatted(names.next() + options, feed.name))
                .append(';')));
        return sql.toString();
    }

    private void define(String sql) {
        unanswered++;
        attempt(sql, new ProducerNumber("definer", nextNumber++));
    }

    private void attempt(String sql, ProducerNumber number) {
        fleet.call("sql", fleet.anyHost(), node -> node.sql(sql, number), results -> unanswered--, error -> {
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
