package dev.millrace.simulator;

import static dev.millrace.simulator.LargeStateTest.each;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogMemoryTest {
    private static final String LONG_LIST = LongStream.range(0, 4000)
            .map(n -> n * 1_000_003)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(","));

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void definitionsThatDoNotFitAreRefusedUntilOthersAreDropped() {
        int[] created = {0};
        assertThatThrownBy(() -> {
                    for (; created[0] < 1000; created[0]++) {
                        scene.sql(0, create(created[0]));
                    }
                })
                .rootCause()
                .isInstanceOfSatisfying(
                        MillraceException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));

        assertThat(created[0]).isGreaterThan(10);
        assertThat(scene.sql(0, create(0)).startsAt()).as("a repeat").isNotNull();
        scene.sql(0, "DROP QUERY big0; DROP QUERY big1");
        assertThat(scene.sql(0, create(created[0])).startsAt()).isNotNull();
    }

    @Test
    void textsCount() {
        String comment = "/* " + "x".repeat(60_000) + " */";

        assertThatThrownBy(() -> IntStream.range(0, 700)
                        .forEach(n -> scene.sql(n % 3, "CREATE QUERY t" + n + " AS SELECT id " + comment + " FROM s")))
                .hasMessageContaining("past the limit");
    }

    @Test
    void schemasCount() {
        String columns = each(0, 250, n -> ", c" + n + "x".repeat(200) + " INT");

        assertThatThrownBy(() -> IntStream.range(0, 300)
                        .forEach(n -> scene.sql(0, "CREATE STREAM w" + n + " (k INT" + columns + ")")))
                .hasMessageContaining("past the limit");
    }

    @Test
    void aShortRequestWhoseColumnNamesAreLongIsRefusedEvenIfItRepeats() {
        scene.sql(0, "CREATE STREAM w (k INT" + each(0, 250, n -> ", c" + n + "x".repeat(200) + " INT") + ")");
        String create = "CREATE QUERY p AS SELECT * FROM w;";
        scene.sql(0, create);

        assertThatThrownBy(() -> scene.sql(0, create.repeat(400))).hasMessageContaining("for a request");
    }

    @Test
    void requestsThatEachFitAreNotAllTakenAtOnce() {
        List<CompletableFuture<List<StatementResult>>> replies = IntStream.range(0, 3)
                .mapToObj(node -> scene.node(node).sql(script(node * 1000, 120), null))
                .toList();
        scene.world.runUntil(() -> replies.stream().allMatch(CompletableFuture::isDone), 30_000);

        assertThat(replies)
                .filteredOn(reply -> !reply.isCompletedExceptionally())
                .hasSize(1);
    }

    @Test
    void aLongRequestIsNotChargedTwiceAndCanBeAppliedAgain() {
        MemoryAccount.Share catalog = scene.machine(0).memory().share(MemoryUse.CATALOG);
        long[] mostBytes = {0};
        scene.world.every(5, () -> mostBytes[0] = Math.max(mostBytes[0], catalog.usedBytes()));

        long startsAt = scene.sql(0, script(0, 120)).startsAt();

        assertThat(mostBytes[0]).isBetween(catalog.limitBytes() / 2, catalog.limitBytes());
        assertThat(scene.sql(0, script(0, 120).replace("CREATE", "CREATE OR REPLACE"))
                        .startsAt())
                .isEqualTo(startsAt);
    }

    @Test
    void longRepliesAreKeptOnceAndWithinALimit() {
        MemoryAccount.Share catalog = scene.machine(0).memory().share(MemoryUse.CATALOG);
        IntFunction<String> script =
                run -> each(0, 2000, n -> "DROP QUERY IF EXISTS q" + run + "_" + n + "x".repeat(200) + ";");
        IntFunction<List<StatementResult>> same =
                run -> scene.await(scene.node(0).sql(script.apply(0), new ProducerNumber("same" + run, 0)));
        IntFunction<List<StatementResult>> other =
                run -> scene.await(scene.node(0).sql(script.apply(run), new ProducerNumber("other" + run, 0)));

        assertThat(IntStream.range(0, 12).mapToObj(same)).hasSize(12);
        assertThat(same.apply(0)).hasSize(2000);
        assertThat(catalog.usedBytes()).isBetween(400_000L, 1_000_000L);

        assertThat(IntStream.range(1, 13).mapToObj(other)).hasSize(12);
        scene.world.runFor(500);
        assertThat(catalog.usedBytes()).isLessThan(catalog.limitBytes() / 15);
        assertThat(other.apply(12)).hasSize(2000);
        assertThatThrownBy(() -> other.apply(1)).hasMessageContaining("nothing was applied again");
    }

    @Test
    void shortRepliesAreKeptWithinALimit() {
        Scene small = new Scene(Shape.ofNodes(1).withHeap(16 << 20), "SELECT id FROM s");
        IntFunction<CompletableFuture<List<StatementResult>>> drop =
                n -> small.node(0).sql("DROP QUERY IF EXISTS absent", new ProducerNumber("p" + n / 50, n % 50));
        for (int from = 0; from < 16_000; from += 500) {
            small.await(
                    IntStream.range(from, from + 500).mapToObj(drop).toList().get(499));
        }

        assertThat(small.await(drop.apply(15_999))).hasSize(1);
        assertThatThrownBy(() -> small.await(drop.apply(0))).hasMessageContaining("too old to check");
    }

    private static String script(int first, int count) {
        return each(first, first + count, n -> create(n) + ";");
    }

    private static String create(int number) {
        return "CREATE QUERY big" + number + " AS SELECT id FROM s WHERE id IN (" + LONG_LIST + ")";
    }
}
