package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.ShardMap;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each shard that holds a pattern pays for it in heap, and in time at every split. So spreading many patterns must not multiply them. */
final class ManyPatternsTest {
    private static final int PATTERNS = 300;

    @Test
    void thoseThatPickTheirRowsInASubqueryAreSharedOut() {
        assertSharedOut("(SELECT * FROM s WHERE feeder = %1$d)", "v < 207");
    }

    @KnownBug(value = "M2", shows = "to be less than or equal to: 300")
    @Test
    void soAreThoseThatPickThemInTheirFirstVariable() {
        assertSharedOut("s", "v < 207 AND feeder = %1$d");
    }

    @Test
    @KnownBug(value = "XM3", shows = "the forks that hold both patterns")
    void aCheapOneIsNotSlicedWithACostlyOneOnTheSameColumns() {
        Desk desk = new Desk(Shape.ofNodes(3).withShardBudget(1_000), """
                CREATE STREAM s (meter BIGINT, v BIGINT);
                CREATE QUERY swells AS SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY meter ORDER BY accepted_at
                    MEASURES A.v AS peak PATTERN (A B) DEFINE A AS v > 253, B AS v <= 253);
                CREATE QUERY sags AS SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY meter ORDER BY accepted_at
                    MEASURES MIN(L.v) AS depth PATTERN (S L* E) WITHIN INTERVAL '1' HOUR
                    DEFINE S AS v < 207, L AS v <= 212, E AS v > 212)""");
        String readings = IntStream.range(0, 100)
                .mapToObj("{\"meter\":%d,\"v\":180}\n"::formatted)
                .collect(Collectors.joining());
        for (int request = 0; request < 100; request++) {
            desk.send(null, readings);
            desk.world.runFor(200);
        }

        ShardMap map = desk.view(0).shardMap();
        assertThat(map.workingForks()).as("the costly one's forks").isNotEmpty();
        assertThat(map.workingForks())
                .filteredOn(fork -> map.foldedAfter(fork.shard(), fork.queryIds(), desk.now())
                                .size()
                        > 1)
                .as("the forks that hold both patterns")
                .isEmpty();
    }

    private static void assertSharedOut(String source, String opening) {
        String pattern = "CREATE QUERY p%1$d AS SELECT * FROM " + source
                + " MATCH_RECOGNIZE (PARTITION BY meter ORDER BY accepted_at MEASURES S.v AS v PATTERN (S E) DEFINE S AS "
                + opening + ");";
        Desk desk = new Desk(
                Shape.ofNodes(3).withShardBudget(1_000),
                "CREATE STREAM s (meter BIGINT, feeder INT, v BIGINT);"
                        + IntStream.range(0, PATTERNS)
                                .mapToObj(pattern::formatted)
                                .collect(Collectors.joining()));
        String readings = IntStream.range(0, 10 * PATTERNS)
                .mapToObj(meter -> "{\"meter\":%d,\"feeder\":%d,\"v\":200}\n".formatted(meter, meter % PATTERNS))
                .collect(Collectors.joining());
        for (int request = 0; request < 30; request++) {
            desk.send(null, readings);
            desk.world.runFor(500);
        }

        ShardMap map = desk.view(0).shardMap();
        assertThat(map.workingForks().stream()
                        .mapToInt(fork -> map.foldedAfter(fork.shard(), fork.queryIds(), desk.now())
                                .size())
                        .sum())
                .isLessThanOrEqualTo(PATTERNS);
    }
}
