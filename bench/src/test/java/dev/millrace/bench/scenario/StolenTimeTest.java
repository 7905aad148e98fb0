package dev.millrace.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StolenTimeTest {
    private static final long FROM_MS = 20_000;
    private static final long LASTS_MS = 600_000;

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "24, 2", "48, 5"})
    void aChangingTenthOfTheNodesLoseHalfTheirTimeInShortSlices(int nodes, int robbed) {
        List<URI> urls = IntStream.range(0, nodes)
                .mapToObj(index -> URI.create("http://node" + index + ":7400"))
                .toList();

        List<Stop> stops = StolenTime.stops(urls, FROM_MS, FROM_MS + LASTS_MS, new Random(nodes));

        assertThat(stops).allSatisfy(stop -> {
            assertThat(stop.untilMs() - stop.fromMs()).isBetween(10L, 100L);
            assertThat(stop.fromMs()).isBetween(FROM_MS, FROM_MS + LASTS_MS);
        });
        assertThat(stops.stream()
                        .mapToLong(stop -> stop.untilMs() - stop.fromMs())
                        .sum())
                .isCloseTo(robbed * LASTS_MS / 2, withinPercentage(3));
        Map<String, List<Stop>> byNode = stops.stream()
                .sorted(Comparator.comparingLong(Stop::fromMs))
                .collect(Collectors.groupingBy(Stop::node));
        assertThat(byNode).hasSize(nodes);
        byNode.values()
                .forEach(own -> IntStream.range(1, own.size())
                        .forEach(at -> assertThat(
                                        own.get(at).fromMs() - own.get(at - 1).untilMs())
                                .isGreaterThanOrEqualTo(10)));
    }
}
