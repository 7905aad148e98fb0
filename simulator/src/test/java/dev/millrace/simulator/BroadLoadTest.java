package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One batch makes more groups than a worker's partials usually may hold. */
class BroadLoadTest {
    private static final int ROWS = 20_000;
    private static final String PER_ID =
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) WHERE %s GROUP BY window_end, id"
                    + " HAVING VAR_POP(id) + VAR_POP(id + 1) + VAR_POP(id + 2) = 0";

    @Test
    void manySmallQueriesAreGivenRoomAndStay() {
        assertThat(forksAmong(3200, "id %% 400 = %d %% 400 AND id <> -1 - %<d")).isEmpty();
    }

    @Test
    void queriesThatEachTakeManyBytesOfARowLeave() {
        assertThat(forksAmong(40, "id %% 5 = %d %% 5 AND id <> -1 - %<d")).isNotEmpty();
    }

    private static List<ClusterStatus.HeavyQuery> forksAmong(int queries, String filter) {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(8L << 30), PER_ID.formatted("id % 400 = 0"));
        scene.sql(
                0,
                IntStream.range(1, queries)
                        .mapToObj(i -> "CREATE QUERY q%d AS %s".formatted(i, PER_ID.formatted(filter.formatted(i))))
                        .collect(Collectors.joining(";")));
        scene.subscribe(1);
        scene.world.runFor(2000);

        scene.await(scene.ingest(0, LongStream.range(0, ROWS)));
        scene.world.runFor(5000);

        assertThat(scene.windows().mapToInt(window -> window.rowCount()).sum()).isEqualTo(ROWS / 400);
        return scene.await(scene.node(0).status()).heavyQueries();
    }
}
