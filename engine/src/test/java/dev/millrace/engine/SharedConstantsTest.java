package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Aggregates that differ only in their constants share work, and still give what each query alone would. */
class SharedConstantsTest {
    private static final long START = 1_000_000;
    private static final TestStream STREAM = TestStream.of(0, RandomQueries.COLUMNS);

    /** The queries are of a few forms and filters, so that most have relatives. */
    private static final class Relatives implements Supplier<String> {
        private final Random random;
        private final List<String> forms = new ArrayList<>();

        Relatives(Random random) {
            this(random, 4);
        }

        Relatives(Random random, int formCount) {
            this.random = random;
            for (int form = 0; form < formCount; form++) {
                String key = pick("", "", ", a", ", t", ", f, b");
                String aggregates = Stream.generate(this::aggregate)
                        .limit(1 + random.nextInt(3))
                        .collect(Collectors.joining(", "));
                forms.add("SELECT " + aggregates + (random.nextBoolean() ? "" : ", " + aggregates)
                        + pick("", ", SUM(x) AS ~", ", MAX(b / a) AS ~") + key + " @ GROUP BY window_end" + key);
            }
        }

        @Override
        public String get() {
            String filter = pick("TRUE", "TRUE", "a = 1", "a = 2", "b / a > 1", "x > #", "a = 1 AND x > #");
            String text = forms.get(random.nextInt(forms.size()))
                    .replace("@", TestStream.hop(200, 200L << random.nextInt(3)) + "WHERE " + filter);
            int[] aliases = {0};
            int choices = 1 + random.nextInt(12);
            return Pattern.compile("[#~]")
                    .matcher(text)
                    .replaceAll(found -> found.group().equals("~")
                            ? "v" + aliases[0]++
                            : String.valueOf(random.nextInt(choices) - 1));
        }

        private String aggregate() {
            String condition = pick(
                    "x > #",
                    "x <= #",
                    "b >= #",
                    "b < #",
                    "a = #",
                    "x BETWEEN # AND 4",
                    "b BETWEEN # AND #",
                    "b / a > #",
                    "b > 0.5 * #",
                    "t > 'a#'",
                    "y < # / 8.0");
            return pick(
                                    "COUNT(*) FILTER (WHERE ?)",
                                    "SUM(y) FILTER (WHERE ?)",
                                    "SUM(CASE WHEN ? THEN 1 ELSE 0 END)",
                                    "AVG(CASE WHEN ? THEN x ELSE y END)",
                                    "MIN(b) FILTER (WHERE ?)",
                                    "MAX(t) FILTER (WHERE ?)",
                                    "LAST_VALUE(y) FILTER (WHERE ?)",
                                    "STDDEV(x) FILTER (WHERE ?)",
                                    "SUM(x * #)",
                                    "FIRST_VALUE(b / #)")
                            .replace("?", condition)
                    + " AS ~";
        }

        private String pick(String... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("engine.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void relativesThatComeAndGoEqualTheNaiveRun(int seed) {
        RandomRun run = new RandomRun(seed, WindowLimits.DEFAULT);
        RandomisedEngineTest.check(run, run.run(new Relatives(new Random(seed)), 80, 120, 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachQueryHasTheFaultsThatItWouldAlone(int seed) {
        Random random = new Random(seed);
        checkFaults(Stream.generate(new Relatives(random)).limit(40).toList(), random);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soDoRelativesThatEachAskForAText(int seed) {
        Random random = new Random(seed);
        Relatives relatives = new Relatives(random);
        RandomQueries values = new RandomQueries(random);
        int column = STREAM.schema().types().indexOf(ColumnType.VARCHAR);
        Supplier<String> withTexts = () -> Pattern.compile("(?<=\\(WHERE |WHEN ).*?(?=\\) AS | THEN )")
                .matcher(relatives.get())
                .replaceAll(condition -> "t = '" + values.record()[column] + "'");
        RandomRun run = new RandomRun(seed, WindowLimits.DEFAULT);
        RandomisedEngineTest.check(run, run.run(withTexts, 80, 120, 12));
    }

    /** Nearly every query has a select list of its own, so most are in mixed templates. */
    @ParameterizedTest
    @MethodSource("seeds")
    void unlikeSelectListsShareAggregatesAndKeepTheirOwnAnswersAndFaults(int seed) {
        Random random = new Random(seed);
        RandomRun run = new RandomRun(seed, WindowLimits.DEFAULT);
        RandomisedEngineTest.check(run, run.run(new Relatives(random, 200), 80, 120, 12));
        checkFaults(Stream.generate(new Relatives(random, 200)).limit(80).toList(), random);
    }

    private static void checkFaults(List<String> texts, Random random) {
        Bytes rows = STREAM.encode(
                Stream.generate(new RandomQueries(random)::record).limit(100).toList());
        Map<Long, Long> together = faultsOf(texts, rows);
        for (int query = 0; query < texts.size(); query++) {
            assertThat(together.get((long) query))
                    .as(texts.get(query))
                    .isEqualTo(faultsOf(List.of(texts.get(query)), rows).get(0L));
        }
    }

    @Test
    void aRowCostsTheSameWorkHoweverManyThresholdsThereAre() {
        assertThat(workFor(1000, "x > %s")).isEqualTo(workFor(1, "x > %s"));
    }

    @Test
    void soItDoesWhereEachIsWrittenAsAProduct() {
        assertThat(workFor(1000, "x > 0.9 * %s")).isEqualTo(workFor(1, "x > %s"));
    }

    @Test
    void andHoweverManyTextsAreAskedFor() {
        assertThat(workFor(1000, "t = 'a%s'")).isEqualTo(workFor(1, "t = 'a%s'"));
    }

    private static long workFor(int thresholds, String condition) {
        MegaGraph graph = Engine.newGraph(1);
        for (int id = 0; id < thresholds; id++) {
            graph.add(STREAM.query(
                    id,
                    START,
                    1,
                    "SELECT COUNT(*), SUM(y) FILTER (WHERE %s)%sWHERE a = 1 GROUP BY window_end"
                            .formatted(condition.formatted(id / 200.0), TestStream.hop(200, 200))));
        }
        fold(
                graph,
                STREAM.encode(Stream.generate(new RandomQueries(new Random(1))::record)
                        .limit(500)
                        .toList()));
        return graph.work();
    }

    private static Map<Long, Long> faultsOf(List<String> texts, Bytes rows) {
        MegaGraph graph = Engine.newGraph(1);
        WindowShard shard = Engine.newShard(Lane.LONG_PANES);
        for (int id = 0; id < texts.size(); id++) {
            RegisteredQuery query = STREAM.query(id, START, 1, texts.get(id));
            graph.add(query);
            shard.add(query);
        }
        shard.merge(START + 200, fold(graph, rows));
        return shard.arithmeticFaults();
    }

    private static Bytes fold(MegaGraph graph, Bytes rows) {
        MegaGraph.Fold fold = graph.open(Lane.LONG_PANES, START + 200);
        graph.fold(new LoggedRows(0, STREAM.schema(), START, 0, rows, new int[0]), List.of(fold));
        return fold.finish().get(0);
    }
}
