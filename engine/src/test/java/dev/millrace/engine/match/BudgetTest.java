package dev.millrace.engine.match;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.Sprawl;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Planning takes steps and words in proportion to a filter's size, and a spent budget changes no answer. */
class BudgetTest {
    private static final int SEEDS = Integer.getInteger("match.seeds", 60);
    private static final TestSchema SCHEMA = new TestSchema(RandomFilters.COLUMNS);

    static IntStream seeds() {
        return IntStream.range(0, SEEDS);
    }

    static Stream<Named<String>> filters() {
        String nest = "k = 0";
        for (int i = 1; i < 40; i++) {
            nest = (i % 2 == 1 ? "(%s OR k = %d)" : "(%s AND x > %d)").formatted(nest, i);
        }
        return Stream.of(
                Named.of("exceptions", exceptions(30)),
                Named.of(
                        "exceptions with patterns",
                        all(40, i -> "NOT (k = %d AND x < %1$d AND t ~ 'test %1$d')".formatted(i))),
                Named.of("choices", all(40, i -> "x > CASE WHEN k = %d THEN 3 ELSE -%1$d END".formatted(i))),
                Named.of("a nest in a choice", "x > CASE WHEN " + nest + " THEN 30 ELSE 20 END"),
                Named.of("a nest as a value", nest + " IS NOT TRUE"));
    }

    @ParameterizedTest
    @MethodSource("filters")
    void aFilterThatCouldBeMultipliedOutIsNot(String text) {
        assertWithinBudget(text);
        assertRightAnswers(text, new Random(1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norIsOneThatIsDrawnWideOrDeep(int seed) {
        Random random = new Random(HashCommon.murmurHash3((long) seed));
        for (int size : new int[] {4, 12, 30, 30, 100, 800}) {
            String text = new Sprawl(random).condition(size);
            if (isWithinLimits(text)) {
                assertWithinBudget(text);
                assertRightAnswers(text, random);
            }
        }
    }

    /** All but its lead are checks at first. Rows then pass the lead, and the checks are indexed after all. */
    @Test
    void aFilterIsPlannedAgainWithinTheSameBudget() {
        IndexRig rig = new IndexRig(RandomFilters.COLUMNS);
        String text = "n = 0 AND " + exceptions(30);
        Term term = rig.termOf(rig.add(text, 0));
        long stepsAtFirst = term.steps;
        int[] rows = IntStream.range(0, 2000).toArray();
        for (int row : rows) {
            rig.batch.column(0).longs[row] = row % 50;
            rig.batch.column(3).doubles[row] = 91;
            rig.batch.column(4).doubles[row] = row % 3;
        }
        for (int block = 0; block < 200; block++) {
            rig.match(rows);
        }

        assertThat(term.steps).isGreaterThan(stepsAtFirst).isLessThan(5 * Budget.mostSteps(sizeOf(text)));
        assertThat(term.ids.length).isLessThan(100);
        rig.matchAndCheck(rows);
    }

    /** Each of the others earns a dimension that the first has waited for. */
    @Test
    void otherFiltersCannotHaveOnePlannedWithoutEnd() {
        IndexRig rig = new IndexRig(RandomFilters.COLUMNS);
        String text = all(120, i -> "(LENGTH(t || '%d') = 3 OR x > CASE WHEN k = 1 THEN y END)".formatted(i));
        Term term = rig.termOf(rig.add(text, 0));
        long stepsAtFirst = term.steps;
        for (int i = 0; i < 120 * 8; i++) {
            rig.add("LENGTH(t || '%d') = 4".formatted(i / 8), 0);
        }

        assertThat(term.steps).isGreaterThan(stepsAtFirst).isLessThan(5 * Budget.mostSteps(sizeOf(text)));
    }

    /** The step that spends it is finished, and so is a plain walk through what is left. */
    private static void assertWithinBudget(String text) {
        Expr filter = normalised(text);
        Dimensions dimensions = new Dimensions();
        TermPlanner.Plan plan = new TermPlanner(dimensions).plan(filter);
        long size = Budget.sizeOf(filter);
        assertThat(plan.steps()).as(text).isLessThan(2 * Budget.mostSteps(size));
        assertThat(Budget.wordsOf(plan.terms()) + dimensions.heldWords())
                .as(text)
                .isLessThan(2 * Budget.mostWords(size));
    }

    /** Later copies find the dimensions that the first ones have earned. */
    private static void assertRightAnswers(String text, Random random) {
        IndexRig rig = new IndexRig(RandomFilters.COLUMNS);
        for (int copy = 0; copy < 2; copy++) {
            rig.add(text, 0);
            new RandomFilters(random).fill(rig.batch, 100);
            rig.matchAndCheck(IntStream.range(0, 100).toArray());
        }
    }

    private static boolean isWithinLimits(String text) {
        try {
            SCHEMA.compile(text);
            return true;
        } catch (MillraceException refusal) {
            assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
            return false;
        }
    }

    private static long sizeOf(String text) {
        return Budget.sizeOf(normalised(text));
    }

    private static Expr normalised(String text) {
        return new Filters().normalise(SCHEMA.compile(text));
    }

    private static String exceptions(int count) {
        return "x > 90 AND " + all(count, i -> "NOT (k = %d AND x * y < %d)".formatted(i, 100 + i));
    }

    private static String all(int count, IntFunction<String> condition) {
        return IntStream.range(0, count).mapToObj(condition).collect(Collectors.joining(" AND "));
    }
}
