package dev.millrace.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.workload.GridQuery;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.Request;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GridReferenceTest {
    @Test
    void eachWindowHasTheSumOfEveryMeterInItSinceTheQueryStarted() {
        ReadingGenerator generator = new ReadingGenerator(3);
        GridQuery query = new GridQuery(0, "all", 1000, 2000);
        List<AcceptedRequest> log = IntStream.range(0, 16)
                .mapToObj(number ->
                        new AcceptedRequest(new Request(number % 3 * 19, number, 0, 500, 1500), 250L * number, 0))
                .toList();
        List<ExpectedWindow> windows = new ArrayList<>();
        Reference reference = new GridReference(List.of(new LiveQuery(query, 300, 3500)), generator, windows::add);
        log.forEach(reference::add);
        reference.finish(5000);

        assertThat(windows).extracting(ExpectedWindow::end).containsExactly(1000L, 2000L, 3000L);
        for (ExpectedWindow window : windows) {
            long start = window.end() - 2000;
            Map<Integer, BigDecimal> sums = new TreeMap<>();
            Readings readings = new Readings();
            for (AcceptedRequest accepted : log) {
                generator.fill(accepted.request(), 0, readings);
                boolean inside = Math.max(300, start) <= accepted.acceptedAt() && accepted.acceptedAt() < window.end();
                for (int row = 0; inside && row < readings.count; row++) {
                    sums.merge(
                            readings.region[row] * 50_000 + readings.meter[row],
                            new BigDecimal(readings.kw[row]),
                            BigDecimal::add);
                }
            }
            WindowDigest digest = new WindowDigest();
            digest.begin(start, start < 300);
            sums.forEach((meter, sum) -> {
                digest.add(meter);
                digest.add(sum.doubleValue());
            });
            assertThat(window.digest()).isEqualTo(digest.hash());
        }
    }
}
