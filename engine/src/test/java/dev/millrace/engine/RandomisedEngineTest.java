package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.window.WindowLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The engine equals the naive run. {@code -Dengine.seeds=N} tries more seeds. */
class RandomisedEngineTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("engine.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void overManyTicks(int seed) {
        check(seed, WindowLimits.DEFAULT, 15, 400, 7);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void withManyQueries(int seed) {
        check(100_000 + seed, WindowLimits.DEFAULT, 600, 25, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void withBatchesOfSeveralBlocks(int seed) {
        check(200_000 + seed, WindowLimits.DEFAULT, 12, 4, 5000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void withLimitsThatStopQueries(int seed) {
        RandomRun run = check(300_000 + seed, new WindowLimits(9, 14, 30), 40, 150, 10);
        assertThat(run.stoppedAt).isNotEmpty();
    }

    private static RandomRun check(long seed, WindowLimits limits, int queries, int ticks, int mostRows) {
        RandomRun run = new RandomRun(seed, limits);
        check(run, run.run(queries, ticks, mostRows));
        return run;
    }

    static void check(RandomRun run, long end) {
        for (NaiveQuery query : run.queries) {
            long id = query.registered.id();
            List<Window> expected = query.windowsThrough(end);
            List<Window> actual = run.windows.getOrDefault(id, List.of());
            for (int i = 0; i < Math.min(expected.size(), actual.size()); i++) {
                assertThat(actual.get(i)).as("window %d of %s", i, query.text).isEqualTo(expected.get(i));
            }
            assertThat(actual.size()).as("windows of %s", query.text).isEqualTo(expected.size());
            if (query.endsAt == Long.MAX_VALUE) {
                assertThat(run.stoppedAt.getOrDefault(id, Long.MAX_VALUE))
                        .as("stop of %s", query.text)
                        .isEqualTo(query.stoppedAt);
            }
        }
    }
}
