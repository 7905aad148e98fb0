package dev.millrace.bench.mix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Request;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MixesTest {
    private static final int QUERIES = 2000;

    static List<String> names() {
        return Mixes.names();
    }

    /** {@link VariedMixTest} has the other. */
    static List<String> namesWithFewMatches() {
        return names().stream().filter(name -> !name.equals("varied")).toList();
    }

    @ParameterizedTest
    @MethodSource("namesWithFewMatches")
    void queriesMatchOnlyTheSitesThatTheyNameAndAtMostTwentyMatchARecord(String name) {
        Mix mix = Mixes.named(name, 5);
        NaivePass pass = NaivePass.over(mix.layout(), draw(id -> mix.standing(5, id)), 1000, 5);

        assertThat(pass.surprises()).isEmpty();
        assertThat(pass.matchesForARecord() * QueryKind.FULL_MIX / QUERIES).isBetween(1.0, 20.0);
    }

    @ParameterizedTest
    @MethodSource("names")
    void nearMissesMatchNothing(String name) {
        Mix mix = Mixes.named(name, 6);

        assertThat(NaivePass.over(mix.layout(), draw(id -> mix.nearMiss(6, id)), 1000, 6)
                        .matchesForARecord())
                .isZero();
    }

    @Test
    void theNaivePassFindsAQueryThatMatchesASiteWhichItDidNotName() {
        Layout layout = new Layout(1, 0);
        Gauge gauge = Gauge.add(layout, "x", 10, 0);
        Address everywhere = new Address("all", at -> gauge.value().above(Num.of(0)));
        Mix mix = new Mix(layout, 100, gauge, List.of(new Mix.Shape(100, everywhere, Use.mean(gauge))));

        assertThat(NaivePass.over(layout, List.of(mix.standing(1, 0)), 5, 1).surprises())
                .hasSize(5);
    }

    @Test
    void aRecordIsLateIfItIsBelowTheWatermarkOfItsHoldOrItsAck() {
        Layout layout = Mixes.named("assets", 1).layout();
        ReadingGenerator generator = new ReadingGenerator(1);
        Request request = new Request(0, 0, 5000, 3000, 0);
        IntUnaryOperator lateAfter = waitedMs -> LateRecords.countIn(
                new AcceptedRequest(request, 60_000, 0, 1, true, 5000 + waitedMs), layout, generator, 0);

        assertThat(lateAfter.applyAsInt(Layout.WATERMARK_DELAY_MS + 1)).isEqualTo(3000);
        assertThat(lateAfter.applyAsInt(Layout.WATERMARK_DELAY_MS)).isLessThan(3000);
        // Each millisecond's records are late together.
        assertThat(IntStream.range(0, 9000)
                        .map(lateAfter)
                        .filter(late -> late > 0)
                        .distinct())
                .hasSize(Layout.OLDEST_STAMP_MS);
    }

    @Test
    void aSumIsExactAndRoundedOnce() {
        Aggregate sum = Aggregate.of(Aggregate.Kind.SUM, new Num("x", row -> row.numbers[0]));
        long[] state = new long[Aggregate.LONGS];
        BigDecimal exact = BigDecimal.ZERO;
        Random random = new Random(1);
        Row row = new Row(1);
        for (int added = 0; added < 20_000; added++) {
            row.numbers[0] = random.nextInt(5, 1 << random.nextInt(4, 22)) / 100.0;
            sum.add(row, state, 0);
            exact = exact.add(new BigDecimal(row.numbers[0]));
            assertThat(sum.result(state, 0)).isEqualTo(exact.doubleValue());
        }
    }

    private static List<Query> draw(IntFunction<Query> byId) {
        return IntStream.range(0, QUERIES).mapToObj(byId).toList();
    }
}
