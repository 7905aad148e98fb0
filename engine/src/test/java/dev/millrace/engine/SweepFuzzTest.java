package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.fold.MergedPlans;
import dev.millrace.engine.fold.SweepRules;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sweeping every fold that can be swept changes no result. {@code -Dengine.seeds=N} tries more seeds. */
class SweepFuzzTest {
    private static final SweepRules NEVER = new SweepRules(Integer.MAX_VALUE, 1, 0, 1);
    private static final long START = 1_000_000;

    private record Epoch(Lane lane, long end) {}

    static IntStream seeds() {
        return RandomisedEngineTest.seeds();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void windowsEqualTheNaiveRun(int seed) {
        RandomRun run = new RandomRun(seed, WindowLimits.DEFAULT, new SweepRules(1, 8, 100_000, 1 + 40 * (seed % 3)));
        RandomisedEngineTest.check(run, run.run(new Selects(new Random(seed), false)::next, 150, 60, 12));
    }

    /** With all lanes at once, batches out of order, changes, faults, and late rows on measured time. */
    @ParameterizedTest
    @MethodSource("seeds")
    void partialsMeanWhatThoseOfTheIndexDo(int seed) {
        Random random = new Random(seed);
        int mostRows = seed % 3 == 0 ? 5000 : 60;
        Pair pair = new Pair(random, new SweepRules(1, 16, 100_000, random.nextInt(1, 3 * mostRows)));
        IntStream.range(0, 250).forEach(i -> pair.add(START));
        for (long now = START, ticks = 0; ticks < (mostRows > 60 ? 8 : 150); ticks++) {
            now += random.nextInt(1, 40);
            for (int changes = random.nextInt(8) - 3; changes > 0; changes--) {
                pair.change(now);
            }
            pair.fold(Math.max(pair.closedThrough, now - (random.nextInt(4) == 0 ? random.nextInt(80) : 0)), mostRows);
            if (random.nextInt(3) == 0) {
                pair.closeThrough(now - random.nextInt(60));
            }
        }
        pair.closeThrough(Long.MAX_VALUE / 2);
        assertThat(pair.compared).isGreaterThan(1000);
        assertThat(pair.graphs.get(1).work())
                .as("some were swept")
                .isNotEqualTo(pair.graphs.get(0).work());
    }

    /** Two graphs that are told the same, of which the second sweeps. */
    private static final class Pair {
        final List<MegaGraph> graphs;
        long closedThrough = START;
        int compared;

        private final TestStream stream = TestStream.of(
                0, RandomQueries.COLUMNS + ", ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND");
        private final Random random;
        private final RandomQueries records;
        private final Selects selects;
        private final List<String> texts = new ArrayList<>();
        private final Map<Epoch, List<MegaGraph.Fold>> open =
                new TreeMap<>(Comparator.comparingLong(Epoch::end).thenComparing(Epoch::lane));
        private long offset;

        Pair(Random random, SweepRules rules) {
            this.random = random;
            graphs = List.of(new MergedPlans(1, NEVER), new MergedPlans(1, rules));
            records = new RandomQueries(random);
            selects = new Selects(random, true);
        }

        void add(long time) {
            texts.add(
                    random.nextInt(4) == 0 && !texts.isEmpty()
                            ? texts.get(random.nextInt(texts.size()))
                            : selects.next());
            RegisteredQuery query = stream.query(texts.size() - 1L, time, 1, texts.get(texts.size() - 1));
            graphs.forEach(graph -> graph.add(query));
        }

        void change(long time) {
            int victim = random.nextInt(2 * texts.size());
            if (victim < texts.size()) {
                graphs.forEach(graph -> graph.end(victim, time));
            } else {
                add(time);
            }
        }

        void fold(long time, int mostRows) {
            List<Object[]> rows = Stream.generate(() -> record(time))
                    .limit(random.nextInt(mostRows))
                    .toList();
            LoggedRows batch = new LoggedRows(
                    0, stream.schema(), time, offset, stream.encode(rows), new int[0], time - random.nextInt(1500));
            offset += rows.size();
            List<List<MegaGraph.Fold>> byLane = Lane.ORDINARY.stream()
                    .filter(lane -> lane.hasWindows() && random.nextInt(30) > 0)
                    .map(lane -> open.computeIfAbsent(new Epoch(lane, lane.epochEnd(time)), this::open))
                    .toList();
            for (int i = 0; i < graphs.size(); i++) {
                int graph = i;
                graphs.get(i)
                        .fold(
                                batch,
                                byLane.stream().map(both -> both.get(graph)).toList());
            }
            if (random.nextInt(40) == 0) {
                graphs.get(1).releaseScratch();
            }
        }

        /** Some partials that are not due go early. */
        void closeThrough(long time) {
            closedThrough = Math.max(closedThrough, time);
            graphs.forEach(graph -> graph.forgetEndedBy(closedThrough));
            open.entrySet().removeIf(partial -> {
                boolean goes = partial.getKey().end <= time || random.nextInt(20) == 0;
                if (goes) {
                    compare(partial.getKey().lane, partial.getValue());
                }
                return goes;
            });
        }

        private void compare(Lane lane, List<MegaGraph.Fold> both) {
            List<Bytes> partials =
                    both.stream().map(fold -> fold.finish().get(0)).toList();
            Map<String, String> expected = PartialContents.of(lane, partials.get(0));
            Map<String, String> actual = PartialContents.of(lane, partials.get(1));
            compared += expected.size();
            List<String> differences = Stream.concat(expected.keySet().stream(), actual.keySet().stream())
                    .distinct()
                    .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
                    .map(key -> key + ": " + actual.get(key) + ", not " + expected.get(key))
                    .limit(20)
                    .toList();
            assertThat(differences).isEmpty();
        }

        private List<MegaGraph.Fold> open(Epoch epoch) {
            return graphs.stream()
                    .map(graph -> graph.open(epoch.lane, epoch.end))
                    .toList();
        }

        /** Some texts are rare, so that they outnumber the common ones. */
        private Object[] record(long time) {
            Object[] values = records.record();
            Object[] row = Arrays.copyOf(values, values.length + 1);
            row[4] = random.nextInt(8) == 0 ? "a" + random.nextInt(200) : row[4];
            row[values.length] = time - (random.nextInt(100) == 0 ? random.nextInt(9000) : 0);
            return row;
        }
    }

    /** Random queries, most with an address, and with more arithmetic. */
    private static final class Selects {
        private final Random random;
        private final RandomQueries source;
        private final boolean mayBeMeasured;

        Selects(Random random, boolean mayBeMeasured) {
            this.random = random;
            this.mayBeMeasured = mayBeMeasured;
            source = new RandomQueries(random);
        }

        String next() {
            String select = source.select();
            if (!select.contains("GROUP BY")) {
                return select;
            }
            int where = select.indexOf(") WHERE ", select.indexOf(" FROM ")) + ") WHERE ".length();
            int groupBy = select.indexOf(" GROUP BY ");
            String filter = pick("TRUE", test(), "(" + select.substring(where, groupBy) + ")");
            select = select.substring(0, where)
                    + pick(address() + " AND " + filter, filter + " AND " + address())
                    + select.substring(groupBy);
            select = select.replace(" FROM ", pick("", ", " + state() + " AS w") + " FROM ");
            return mayBeMeasured && random.nextInt(3) == 0 ? select.replace("(s, accepted_at,", "(s, ts,") : select;
        }

        private String address() {
            return pick(
                    "a = " + small(),
                    "b BETWEEN " + small() + " AND " + random.nextInt(40),
                    "b / 4 = " + small(),
                    "b >= 9223372036854775807",
                    "x BETWEEN " + (small() - 1.5) + " AND " + small(),
                    "y < 0",
                    "a IN (" + small() + ", " + small() + ")",
                    "x IN (0, 0.5, 1)",
                    "t = " + pick("'a'", "'ab'", "''", "'a7'"),
                    "t IN ('b', 'cab', 'Aa', 'BB')",
                    "TRUE");
        }

        private String test() {
            return pick(
                    number(2) + " > " + small(),
                    number(1) + " IS NULL",
                    "COALESCE(" + number(1) + ", " + small() + ") <= 2",
                    "(x > " + small() + " OR y IS NULL OR COALESCE(b, 1) < " + small() + ")",
                    "(x > " + small() + " OR " + number(1) + " < 1)",
                    "t NOT IN ('a', 'a" + random.nextInt(200) + "')",
                    "(t IS NULL OR t LIKE '%1')");
        }

        private String state() {
            String filter = " FILTER (WHERE " + number(1) + " > " + small() + ")";
            return pick("SUM", "MIN", "MAX", "COUNT") + "(" + number(random.nextInt(5)) + ")" + pick("", "", filter);
        }

        private String number(int depth) {
            if (depth == 0 || random.nextInt(5) == 0) {
                return pick("a", "b", "x", "y");
            }
            String other = pick(number(depth - 1), String.valueOf(small()), small() + ".5");
            return pick(
                    "(" + number(depth - 1) + pick(" + ", " - ", " * ", " / ", " % ") + other + ")",
                    "(" + other + pick(" - ", " / ") + number(depth - 1) + ")",
                    pick("ABS", "-", "FLOOR", "SQRT") + "(" + number(depth - 1) + ")");
        }

        private int small() {
            return random.nextInt(5);
        }

        private String pick(String... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }
}
