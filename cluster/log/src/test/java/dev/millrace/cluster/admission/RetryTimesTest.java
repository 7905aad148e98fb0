package dev.millrace.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryTimesTest {
    private static final long USUAL_MS = 120;

    private final RetryTimes times = new RetryTimes(1);

    @Test
    void aCrowdComesBackAFewAtATime() {
        assertThat(refuse(4000).stream()
                        .collect(Collectors.groupingBy(waitMs -> waitMs, Collectors.counting()))
                        .values())
                .allMatch(inOneMs -> inOneMs <= 3);
    }

    @Test
    void noWaitIsShorterThanUsualOrOverTwoSeconds() {
        assertThat(refuse(100_000)).allMatch(waitMs -> waitMs >= USUAL_MS && waitMs <= 2000);
    }

    @Test
    void aLoneProducerWaitsAsUsualOnceTheCrowdHasGone() {
        refuse(100_000);

        assertThat(times.nextWaitMs(2000, USUAL_MS)).isEqualTo(USUAL_MS);
    }

    private List<Long> refuse(int producers) {
        return Stream.generate(() -> times.nextWaitMs(0, USUAL_MS))
                .limit(producers)
                .toList();
    }
}
