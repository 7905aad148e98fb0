package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.runtime.Histogram;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricsCountTest {
    /** The last bucket, the count and the sum. */
    private static final int SERIES_BESIDE_THE_BOUNDS = 3;

    @KnownBug(value = "N31", shows = "series of timings")
    @Test
    void aNodeWithWorkInEveryLaneGivesAtMost800Series() {
        String query =
                "CREATE QUERY q%d AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '%<d' MILLISECOND) GROUP BY window_end;";
        Desk desk = new Desk(
                Shape.ofNodes(1),
                "CREATE STREAM s (n INT); CREATE QUERY each AS SELECT n FROM s;"
                        + IntStream.of(30, 100, 200, 250, 1000)
                                .mapToObj(query::formatted)
                                .collect(Collectors.joining()));
        Stream.of("each", "q30", "q100", "q200", "q250", "q1000").forEach(name -> desk.follow(new Cursor(name, 0L)));
        for (int record = 0; record < 30; record++) {
            desk.send(null, "{\"n\":1}");
            desk.world.runFor(100);
        }
        Timings timings = desk.await(((Node) desk.nextNode()).vitals()).timings();
        int histograms = timings.stages().size() + timings.queues().size();
        assertThat(histograms * (Histogram.BOUNDS_MS.size() + SERIES_BESIDE_THE_BOUNDS))
                .as("series of timings")
                .isLessThanOrEqualTo(800);
    }
}
