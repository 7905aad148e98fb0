package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.fleet.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that is applied in instalments is still all or none, and has one reply. */
final class LongRequestsTest {
    private static final int QUERIES = 1_600;
    private static final String MANY = IntStream.range(0, QUERIES)
            .mapToObj(n -> "CREATE QUERY q%d AS SELECT kw FROM s WHERE kw = %d;".formatted(n, n))
            .collect(Collectors.joining());

    @ParameterizedTest
    @ValueSource(strings = {"DROP QUERY total", "DROP STREAM other CASCADE"})
    void noDropTurnsASkippedStatementIntoARefusal(String drop) {
        Desk desk = new Desk(Shape.ofNodes(1), """
CREATE STREAM s (kw BIGINT); CREATE STREAM other (kw BIGINT); CREATE STREAM h (ts TIMESTAMP, WATERMARK FOR ts AS ts);
CREATE QUERY total AS SELECT kw FROM other""");
        CompletableFuture<List<StatementResult>> reply = desk.nextNode()
                .sql(
                        MANY
                                + "CREATE QUERY IF NOT EXISTS total AS SELECT COUNT(*) FROM TUMBLE(h, ts, INTERVAL '1' SECOND) GROUP BY window_end",
                        null);
        assertThat(desk.world.runUntil(() -> desk.view(0).catalog().liveQueryCount() > 1, 10_000))
                .isTrue();
        desk.sql(drop);

        assertThat(desk.await(reply)).hasSize(QUERIES + 1);
        assertThat(desk.view(0).catalog().liveQueryCount()).isEqualTo(QUERIES);
    }

    @Test
    void noRetryOvertakesACascade() {
        Desk desk = new Desk(Shape.ofNodes(1), "CREATE STREAM s (kw BIGINT);" + MANY);
        List<CompletableFuture<List<StatementResult>>> replies = new ArrayList<>();
        for (int copy = 0; copy < 30; copy++) {
            replies.add(desk.nextNode().sql("DROP STREAM s CASCADE", new ProducerNumber("x", 0)));
            desk.world.runFor(10);
        }

        assertThat(replies)
                .allSatisfy(reply ->
                        assertThat(desk.await(reply).get(0).droppedQueries()).hasSize(QUERIES));
    }
}
