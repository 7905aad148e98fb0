package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.StatementResult;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests of thousands of drops. */
final class LongRequestsTest {
    private static final int QUERIES = 2500;

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void aLongListOfDropsGoesInInstalmentsAndSurvivesARestart() {
        scene.sql(0, repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES));
        Catalog catalog = ((Node) scene.node(0)).view().catalog();

        CompletableFuture<List<StatementResult>> reply =
                scene.node(0).sql(repeat("DROP QUERY IF EXISTS p%d", QUERIES + 1), null);
        scene.world.runUntil(() -> catalog.liveQueryCount() <= QUERIES, 5000);
        scene.machine(1).kill();
        List<StatementResult> results = scene.await(reply);

        assertThat(results).hasSize(QUERIES + 1);
        assertThat(results.subList(0, QUERIES).stream()
                        .collect(Collectors.groupingBy(
                                result -> Objects.requireNonNull(result.endsAt()), Collectors.counting()))
                        .values())
                .allMatch(inOneTick -> inOneTick <= 500);
        assertThat(catalog.liveQueryCount()).isEqualTo(1);
    }

    @Test
    void oneWithAnUnknownNameAtItsEndDropsNothing() {
        scene.sql(0, repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES));

        assertThatThrownBy(() -> scene.sql(0, repeat("DROP QUERY p%d", QUERIES + 1)))
                .hasMessageContaining("no such query");

        assertThat(((Node) scene.node(0)).view().catalog().liveQueryCount()).isEqualTo(QUERIES + 1);
    }

    private static String repeat(String statement, int count) {
        return IntStream.range(0, count).mapToObj(statement::formatted).collect(Collectors.joining(";"));
    }
}
