package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Host;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostInputTest {
    private static final String INPUT = """
            CREATE STREAM %1$s (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '%2$d' SECOND);
            CREATE QUERY of_%1$s AS SELECT COUNT(*) AS n FROM TUMBLE(%1$s, ts, INTERVAL '1' SECOND) GROUP BY window_end;""";
    private static final String READER = "CREATE QUERY reader WITH (retention = '20 seconds') AS SELECT n FROM of_s";

    @Test
    void aReadersLostNoticeNamesAStreamOfRecords() {
        Desk desk = new Desk(INPUT.formatted("s", 1) + READER);
        desk.world.runFor(5_000);
        Cursor ofAnotherLife = new Cursor("reader", desk.now() - 2_000).withLife(1L);
        assertThat(Desk.only(ResultLine.StreamNotice.class, desk.follow(ofAnotherLife)))
                .extracting(ResultLine.StreamNotice::stream)
                .containsOnly("s");
    }

    @Test
    void lostRowsOfAReaderAreNamedByTheirQuery() {
        Desk desk = new Desk(INPUT.formatted("s", 1) + READER);
        desk.send("s", null, "{\"ts\":" + desk.now() + "}");
        desk.world.runFor(4_000);
        for (Host host : desk.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("batches/");
        }
        desk.world.runFor(20_000);
        assertThat(desk.status().problems().toString())
                .contains("the results read from of_s")
                .doesNotContain("#results", " 0 records");
    }

    @Test
    void aReaderOfResultsThatAreLostWaitsUntilTheLossIsAcceptedAndThenStops() {
        Desk desk = new Desk(INPUT.formatted("quick", 1) + INPUT.formatted("slow", 40)
                + "CREATE QUERY together AS SELECT n FROM of_quick UNION ALL SELECT n FROM of_slow");
        for (int second = 0; second < 30; second++) {
            desk.send("quick", null, "{\"ts\":" + desk.now() + "}");
            desk.world.runFor(1000);
        }
        for (Host host : desk.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("results/");
        }
        desk.world.runFor(20_000);
        assertThat(desk.status().stoppedQueries()).isEmpty();

        var unused = desk.nextNode().acceptLoss();
        desk.world.runFor(20_000);
        assertThat(desk.status().stoppedQueries().toString())
                .as("the stopped queries")
                .contains("together");
    }

    @Test
    void aReaderOfAStoppedQueryWaitsForItsLostResults() {
        assertWaitsOnceResultsAreLost(withAStoppedInput());
    }

    @Test
    void evenIfAnEarlierLossWasAcceptedSinceTheStop() {
        Desk desk = withAStoppedInput();
        desk.await(desk.nextNode().acceptLoss());
        assertWaitsOnceResultsAreLost(desk);

        assertThat(desk.status().problems()).anyMatch(problem -> problem.contains("run accept-loss"));
        desk.await(desk.nextNode().acceptLoss());
        desk.world.runFor(20_000);
        assertThat(desk.status().stoppedQueries()).as("after another consent").hasSize(2);
    }

    /** The join waits for its slow input, and the other's results are too large to be read ahead as far as the stop. */
    private static Desk withAStoppedInput() {
        Desk desk = new Desk(INPUT.formatted("slow", 120) + """
                CREATE STREAM s (ts TIMESTAMP, tag VARCHAR, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
                CREATE QUERY wide AS SELECT tag FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, tag;
                CREATE QUERY together AS SELECT tag, n FROM wide JOIN of_slow USING (window_end)""");
        for (int second = 0; second < 30; second++) {
            desk.send(
                    null,
                    IntStream.range(0, 200)
                            .mapToObj(
                                    row -> "{\"ts\":%d,\"tag\":\"%s\"}\n".formatted(desk.now(), row + "x".repeat(1000)))
                            .collect(Collectors.joining()));
            desk.world.runFor(1000);
        }
        desk.stop("wide");
        return desk;
    }

    private static void assertWaitsOnceResultsAreLost(Desk desk) {
        desk.world.runFor(1000);
        assertThat(desk.status().stoppedQueries()).as("before the loss").hasSize(1);
        for (Host host : desk.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("results/");
        }
        desk.world.runFor(20_000);
        assertThat(desk.status().stoppedQueries()).as("after the loss").hasSize(1);
    }
}
