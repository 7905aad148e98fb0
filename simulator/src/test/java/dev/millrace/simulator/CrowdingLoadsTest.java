package dev.millrace.simulator;

import static dev.millrace.simulator.LargeStateTest.each;
import static dev.millrace.simulator.LargeStateTest.keys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load is refused before it takes the room that running queries' windows use. */
class CrowdingLoadsTest {
    private static final int HEAP_BYTES = 4 << 20;
    private static final int ROWS = 10;

    /** Of five nodes, the one that takes the loads has room to spare. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void aLoadStopsNoQueryAndLosesNothing(int nodes) {
        Scene scene = withLargeAlarms(nodes);
        int entry = roomiestOf(scene, nodes);

        int taken = loadUntilRefused(scene, entry);
        scene.world.runFor(15_000);

        assertThat(scene.await(scene.node(0).status()).stoppedQueries()).isEmpty();
        assertThatThrownBy(() -> scene.await(load(scene, entry, taken)))
                .satisfies(error -> assertThat(error instanceof MillraceException ? error : error.getCause())
                        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED));
        assertThat(scene.await(load(scene, entry, taken - 1)).duplicate()).isTrue();
        TableVersion table = scene.await(scene.node(0).table("t"));
        assertThat(table.table().rowCountAt(table.time())).isEqualTo(taken * ROWS);
    }

    @Test
    void aStatementStillGetsInAndADropMakesRoom() {
        Scene scene = withLargeAlarms(3);
        int taken = loadUntilRefused(scene, 0);

        scene.sql(0, "INSERT INTO t (k) VALUES (-1)" + each(2, 2 * ROWS, k -> ",(-" + k + ")"));
        scene.sql(0, each(0, 12, n -> "DROP ALARM a" + n + ";"));
        scene.world.runFor(30_000);

        assertThat(scene.await(load(scene, 0, taken + 1)).accepted()).isEqualTo(ROWS);
    }

    /** They come to many times the room that is left, so the rows that they replace must be freed too. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void updatesStillGetInAndStopNoQuery(int nodes) {
        Scene scene = withLargeAlarms(nodes);
        int entry = roomiestOf(scene, nodes);
        int taken = loadUntilRefused(scene, entry);

        for (int update = 0; update < 200; ) {
            String row = "k,c1\n" + update % ROWS + "," + update + "\n";
            CompletableFuture<Ack> reply = scene.node(entry)
                    .ingest("t", RecordFormat.CSV, Bytes.of(row.getBytes(StandardCharsets.UTF_8)), null);
            scene.world.runFor(500);
            Throwable refusal = reply.handle((ack, error) -> error).getNow(new IllegalStateException("no reply"));
            if (refusal == null) {
                update++;
            } else {
                assertThat(refusal).hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
            }
        }

        assertThat(scene.await(scene.node(0).status()).stoppedQueries()).isEmpty();
        TableVersion table = scene.await(scene.node(0).table("t"));
        assertThat(table.table().rowCountAt(table.time())).isEqualTo(taken * ROWS);
    }

    private static int roomiestOf(Scene scene, int nodes) {
        return IntStream.range(0, nodes)
                .boxed()
                .min(Comparator.comparingLong(node -> windowBytes(scene, node)))
                .orElseThrow();
    }

    /** On the fullest node they take over a quarter of the heap. */
    private static Scene withLargeAlarms(int nodes) {
        Scene scene = new Scene(Shape.ofNodes(nodes).withHeap(HEAP_BYTES), "SELECT id FROM s WHERE id < 0");
        scene.sql(0, LargeStateTest.WIDE);
        scene.sql(0, each(0, 12, n -> "CREATE ALARM a" + n + " ON s PER id RAISE WHEN id > " + n + " FOR 1 HOUR;"));
        for (long first = 0;
                IntStream.range(0, nodes).allMatch(node -> windowBytes(scene, node) < HEAP_BYTES / 4);
                first += 50) {
            scene.await(scene.ingest(0, LongStream.range(first, first + 50)));
            scene.world.runFor(1_000);
        }
        scene.world.runFor(10_000);
        assertThat(scene.await(scene.node(0).status()).stoppedQueries()).isEmpty();
        return scene;
    }

    private static int loadUntilRefused(Scene scene, int node) {
        for (int piece = 0; ; piece++) {
            CompletableFuture<Ack> reply = load(scene, node, piece);
            scene.world.runFor(500);
            assertThat(reply).isDone();
            if (reply.isCompletedExceptionally()) {
                assertThatThrownBy(reply::join)
                        .cause()
                        .hasMessageContaining("would stop a query")
                        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
                return piece;
            }
        }
    }

    private static CompletableFuture<Ack> load(Scene scene, int node, int piece) {
        Bytes rows = Bytes.of(keys(piece * ROWS, (piece + 1) * ROWS).getBytes(StandardCharsets.UTF_8));
        return scene.node(node).ingest("t", RecordFormat.CSV, rows, new ProducerNumber("loader", piece));
    }

    private static long windowBytes(Scene scene, int node) {
        return scene.machine(node).memory().share(MemoryUse.WINDOWS).usedBytes();
    }
}
