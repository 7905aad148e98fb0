package dev.millrace.engine.match;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.cliffs.Readings;
import dev.millrace.engine.cliffs.Rule;
import dev.millrace.records.ColumnBatch;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PredicateIndexTest {
    private static final int FIRST_SEED = Integer.getInteger("match.from", 0);
    private static final int SEEDS = Integer.getInteger("match.seeds", 24);

    /** docs/engine-performance.md lists these among what costs more. */
    private static final List<String> STILL_SCANNED = List.of("POSITION(code IN", "LIKE path ||");

    static IntStream seeds() {
        return IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
    }

    /** Filters come and go between blocks of all sizes, so trees are split, added to, swept and made afresh. */
    @ParameterizedTest
    @MethodSource("seeds")
    void findsTheRowsAndFaultsThatEachFilterGivesAlone(int seed) {
        Random random = new Random(HashCommon.murmurHash3((long) seed));
        comeAndGo(new RandomFilters(random), random, seed, 150, ColumnBatch.MAX_ROWS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void doesSoHoweverTheyAreSpelt(int seed) {
        Random random = new Random(HashCommon.murmurHash3(~(long) seed));
        comeAndGo(new RandomFilters(random, true), random, seed, 40, 250);
    }

    private static void comeAndGo(RandomFilters filters, Random random, int seed, int mostAdded, int mostRows) {
        IndexRig rig = new IndexRig(RandomFilters.COLUMNS);
        IntArrayList slots = new IntArrayList();
        int templates = 1 + random.nextInt(4);
        for (int round = 0; round < 10; round++) {
            for (int count = random.nextInt(round % 4 == 0 ? mostAdded : 10); count > 0; count--) {
                slots.add(rig.add(filters.filter(), random.nextInt(templates)));
            }
            for (int count = random.nextInt(1 + slots.size() / (round == 6 ? 1 : 20)); count > 0; count--) {
                rig.remove(slots.removeInt(random.nextInt(slots.size())));
            }
            int size = random.nextBoolean() ? mostRows : 1 + random.nextInt(200);
            filters.fill(rig.batch, size);
            if (seed % 3 > 0) {
                rig.tagTexts(size);
            }
            for (int small = 0; small < 30; small++) {
                rig.match(random.ints(1 + random.nextInt(12), 0, size)
                        .distinct()
                        .sorted()
                        .toArray());
            }
            rig.matchAndCheck(IntStream.range(0, size)
                    .filter(row -> row == 0 || random.nextInt(10) > 0)
                    .toArray());
        }
    }

    @Test
    void anIntegerIsNotSpeltOutToBeComparedWithItsOwnSpelling() {
        IndexRig rig = new IndexRig("k INT, n BIGINT");
        int[] rows = IntStream.range(0, 100).toArray();
        for (int row : rows) {
            rig.batch.column(0).longs[row] = row - 50L;
            rig.batch.column(1).longs[row] = row % 10;
            rig.add("k::VARCHAR = '%d'".formatted(row - 50), 0);
        }
        rig.batch.column(0).setNull(50);
        assertThat(rig.match(rows)).isLessThan(10L * rows.length);

        for (String text : List.of("7", "07", "+7", " 7", "-0", "7.0", "", "4294967303")) {
            rig.add("k::VARCHAR = '" + text + "'", 0);
            rig.add("'" + text + "' <> (k / n)::VARCHAR", 0);
        }
        rig.matchAndCheck(rows);
    }

    @Test
    void anAlternativeThatCanNeverPassStillSparesRowsTheFaultsOfTheNext() {
        IndexRig rig = new IndexRig("k INT, n BIGINT, m BIGINT, x DOUBLE");
        for (int i = 1; i <= 200; i++) {
            rig.add("(k = 0 OR n / m > %d) AND ABS(x - %d) < -1".formatted(i, i), 0);
        }
        // Every value is zero.
        for (int block = 0; block < 4; block++) {
            rig.matchAndCheck(IntStream.range(0, 1000).toArray());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1237})
    void filtersThatKeepApartAreIndexedBeforeAnyRowInWhateverOrderTheyCome(int stride) {
        IndexRig rig = new IndexRig("n BIGINT, m BIGINT, t VARCHAR");
        for (int i = 0; i < 3000; i++) {
            int site = i * stride % 3000;
            rig.add("n BETWEEN %d AND %d AND m > %d".formatted(10 * site, 10 * site + 25, i % 7), 0);
            rig.add("t LIKE 'site-%d/%%'".formatted(site), 0);
        }
        assertThat(rig.largestLeaf()).isLessThan(1024);

        for (int row = 0; row < 200; row++) {
            rig.batch.column(0).longs[row] = 151L * row;
            rig.batch.column(1).longs[row] = row % 9;
            rig.batch.column(2).texts[row] = "site-" + 15 * row + "/meter";
        }
        rig.matchAndCheck(IntStream.range(0, 200).toArray());
    }

    @Test
    void aLeafTooLargeToHoldItsTestsStillGivesEveryMatch() {
        IndexRig rig = new IndexRig("n BIGINT, m BIGINT");
        for (int i = 0; i < 1500; i++) {
            rig.add("n > %d AND m < %d".formatted(i % 11 - 5, i % 13 - 6), 0);
        }
        rig.matchAndCheck(new int[] {0});
        assertThat(rig.largestLeaf()).isEqualTo(1500);
    }

    @Test
    void aRememberedTextMeetsThePartsThatWereNamedOrRenumberedSince() {
        IndexRig rig = new IndexRig("t VARCHAR");
        List<String> texts = List.of("ab/cd", "ab/ef", "gh/cd");
        IntArrayList slots = new IntArrayList();
        for (String pattern : "ab% %cd %/c% gh% %ef %/e% zz% %zz %zz% ab/c% %h/cd %b/% a% %d %h%".split(" ", -1)) {
            if (slots.size() == 6) {
                rig.remove(slots.removeInt(0));
            }
            slots.add(rig.add("t LIKE '" + pattern + "'", 0));
            texts.toArray(rig.batch.column(0).texts);
            rig.tagTexts(texts.size());
            rig.matchAndCheck(new int[] {0, 1, 2});
        }
    }

    /** Bounds crowd together, repeat, and reach the ends of their type. */
    @Test
    void stretchesOfOneKeyFindTheirRungs() {
        Random random = new Random(1);
        long[] values = {Long.MIN_VALUE + 9, -1, 0, 1, 2, 3, 1000, 1001, 1L << 40, Long.MAX_VALUE - 1};
        IndexRig rig = new IndexRig("k INT, n BIGINT");
        for (int i = 0; i < 120; i++) {
            rig.add(
                    "k = %d AND n %s %d"
                            .formatted(i % 5, i % 2 == 0 ? ">=" : "<", values[random.nextInt(2 + 2 * (i % 5))]),
                    0);
        }
        for (int row = 0; row < 600; row++) {
            rig.batch.column(0).longs[row] = row / 100;
            rig.batch.column(1).longs[row] = values[random.nextInt(values.length)] + random.nextInt(3) - 1;
        }
        rig.batch.column(1).setNull(7);
        rig.matchAndCheck(IntStream.range(0, 600).toArray());
    }

    static Stream<Named<FilterWorkload>> workloads() {
        return FilterWorkload.all().stream().map(workload -> Named.of(workload.name(), workload));
    }

    /** Testing each filter's residual would count thousands of units for a row. */
    @ParameterizedTest
    @MethodSource("workloads")
    void realUsesGetTheirAnswersAndEvaluateLittle(FilterWorkload workload) {
        Random random = new Random(1);
        IndexRig rig = new IndexRig(workload.columns());
        for (int i = 0; i < 1000; i++) {
            rig.add(workload.filter().apply(random, i % 2 == 1), i % 3);
        }
        int[] rows = IntStream.range(0, 1024).toArray();
        long work = 0;
        for (int block = 0; block < 8; block++) {
            workload.fill(rig.batch, rows.length, random);
            work = rig.match(rows);
        }
        assertThat(work / rows.length).isLessThan(500);
        assertThat(rig.depth()).as("the deepest leaf").isLessThan(60);
        rig.matchAndCheck(Arrays.copyOf(rows, 200));
    }

    static Stream<Named<Rule>> rules() {
        return Rule.all().stream()
                .filter(rule -> List.of("numbers", "times", "texts").contains(rule.section()))
                .filter(rule -> STILL_SCANNED.stream().noneMatch(rule.spelling()::contains))
                .map(rule -> Named.of(rule.spelling(), rule));
    }

    /** Testing each of these filters would count thousands of units for a row. */
    @ParameterizedTest
    @MethodSource("rules")
    void noSpellingIsTestedOnEveryRow(Rule rule) {
        IndexRig rig = new IndexRig(Readings.COLUMNS.substring(0, Readings.COLUMNS.indexOf(", WATERMARK")));
        for (int index = 0; index < Readings.SITES; index += 23) {
            rig.add(Rule.fill(rule.spelling(), index), index % 3);
        }
        int[] rows = IntStream.range(0, 1024).toArray();
        long work = 0;
        for (int block = 0; block < 4; block++) {
            rig.read(Readings.draw(rows.length, 1_800_000_000_000L, new Random(block)));
            work = rig.match(rows);
        }
        assertThat(work / rows.length).isLessThan(3000);
        rig.matchAndCheck(Arrays.copyOf(rows, 60));
    }

    /** Bounds are the very distances of some rows, and some angles are absurd. */
    @Test
    void theLawOfCosinesFindsTheRowsOnItsEdge() {
        Random random = new Random(1);
        IndexRig rig = new IndexRig("a DOUBLE, d DOUBLE");
        double[] as = rig.batch.column(0).doubles;
        double[] ds = rig.batch.column(1).doubles;
        for (int row = 0; row < 600; row++) {
            as[row] = row % 50 == 0 ? Math.pow(10, random.nextInt(308)) : 0.8 + random.nextInt(40) * 1e-5;
            ds[row] = row % 70 == 0 ? -Math.pow(10, random.nextInt(308)) : random.nextInt(40) * 1e-5;
        }
        rig.batch.column(1).setNull(7);
        for (int i = 0; i < 400; i++) {
            double a = 0.8 + random.nextInt(40) * 1e-5;
            double d = random.nextInt(40) * 1e-5;
            double edge = StrictMath.sin(as[i]) * StrictMath.sin(a)
                    + StrictMath.cos(as[i]) * StrictMath.cos(a) * StrictMath.cos(ds[i] - d);
            String sum = "SIN(a) * SIN(%1$s) + COS(a) * COS(%1$s) * COS(d - %2$s)".formatted(a, d);
            rig.add(i % 2 == 0 ? sum + " >= " + edge : "ACOS(" + sum + ") <= " + StrictMath.acos(Math.min(1, edge)), 0);
        }
        for (int block = 0; block < 6; block++) {
            rig.matchAndCheck(IntStream.range(0, 600).toArray());
        }
    }

    @Test
    void aCheckThatMostRowsGetToIsIndexedAfterAll() {
        IndexRig rig = new IndexRig("k INT, x DOUBLE, y DOUBLE");
        for (int i = 0; i < 1000; i++) {
            rig.add("k = 0 AND x / y > " + (100 + i), 0);
        }
        Arrays.fill(rig.batch.column(2).doubles, 1);
        int[] rows = IntStream.range(0, 1024).toArray();
        assertThat(rig.match(rows) / rows.length).isLessThan(10_000);
        assertThat(rig.match(rows) / rows.length).isLessThan(100);
        Arrays.setAll(rig.batch.column(1).doubles, row -> row);
        rig.matchAndCheck(rows);
    }

    static Stream<Named<String>> hugeFilters() {
        String nest = "k = 0";
        for (int depth = 1; depth < 90; depth++) {
            nest = "(n = %d OR m = %d) AND (x > %d OR %s)".formatted(depth, depth, depth, nest);
        }
        String list = joined(3000, ",", i -> "" + i);
        return Stream.of(
                Named.of("an AND of ORs", joined(2000, " AND ", i -> "(k<>%d OR n>%d)".formatted(i, -i))),
                Named.of("a nest of both", nest),
                Named.of(
                        "a list beside an OR",
                        "m IN (" + list + ") AND (" + joined(1500, " OR ", i -> "k=%d AND n<%d".formatted(i, i)) + ")"),
                Named.of("three lists", "k IN (%1$s) AND n IN (%1$s) AND m IN (%1$s)".formatted(list)),
                Named.of("an OR of patterns", joined(2500, " OR ", i -> "t LIKE '%a" + "/b".repeat(i % 2) + i + "%'")),
                Named.of("a long sum", joined(450, "+", i -> "x") + " > 3"));
    }

    /** Multiplied out, any of these would fill the heap. */
    @ParameterizedTest
    @MethodSource("hugeFilters")
    void aHugeFilterStaysNearItsOwnSize(String text) {
        Expr filter = new Filters().normalise(new TestSchema(RandomFilters.COLUMNS).compile(text));
        assertThat(new TermPlanner(new Dimensions())
                        .plan(filter).terms().stream().mapToLong(Draft::words).sum())
                .isLessThan(10L * text.length());
        IndexRig rig = new IndexRig(RandomFilters.COLUMNS);
        for (int copy = 0; copy < 3; copy++) {
            rig.add(text, 0);
            new RandomFilters(new Random(copy)).fill(rig.batch, 300);
            rig.matchAndCheck(IntStream.range(0, 300).toArray());
        }
    }

    private static String joined(int count, String joint, IntFunction<String> part) {
        return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(joint));
    }
}
