package dev.millrace.cluster.fold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PracticeTest {
    private final Practice practice = new Practice(6);

    @Test
    void theNextTwoWorkersPractiseInTurnUntilTheyHaveHadEnough() {
        practice.onChanges(30_000);

        assertThat(chosenOver(10_000)).containsExactly(1, 1, 1, 2, 2, 2);
    }

    @Test
    void batchesAreTakenOnlyTwiceASecond() {
        practice.onChanges(30_000);

        assertThat(chosenOver(1000)).containsExactly(1, 1);
    }

    @Test
    void realWorkCountsAsPractice() {
        practice.onChanges(30_000);
        practice.onFolded(1, 30_000);

        assertThat(chosenOver(10_000)).containsOnly(2);
    }

    @Test
    void aFewQueriesNeedNone() {
        practice.onChanges(1000);

        assertThat(chosenOver(10_000)).isEmpty();
    }

    /** One worker folds a batch of 10,000 rows in each millisecond. */
    private List<Integer> chosenOver(int ms) {
        return IntStream.range(0, ms)
                .mapToObj(now -> practice.choose(1, Integer.MAX_VALUE, 10_000, now))
                .filter(worker -> worker != Practice.NOBODY)
                .toList();
    }
}
