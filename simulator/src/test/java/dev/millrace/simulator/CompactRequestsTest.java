package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Ack;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.OwnHeap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A binary request may have millions of rows in a few kB. What its stamps take must follow neither their number nor that of such requests. */
class CompactRequestsTest {
    private static final int HEAP_MIB = 160;
    private static final int ROWS = 4000 * ColumnBatch.MAX_ROWS;
    private static final long DAY_MS = 86_400_000;

    @Test
    @OwnHeap(mib = HEAP_MIB)
    void manyAreTakenAtOnceAndTheirLateRowsCounted() {
        Scene scene = sceneWith("WATERMARK FOR ts AS ts");
        long first = scene.await(scene.node(0).time()) - DAY_MS;
        Bytes body = body(ROWS, row -> first + row / ColumnBatch.MAX_ROWS);

        List<CompletableFuture<Ack>> replies =
                IntStream.range(0, 6).mapToObj(each -> send(scene, body)).toList();

        assertThat(replies.stream().map(scene::await)).allMatch(ack -> ack.accepted() == ROWS);
        scene.world.runFor(1000);
        assertThat(scene.await(send(scene, body(ROWS, row -> first + (row < 5000 ? -1 : 5000))))
                        .late())
                .isEqualTo(5000);
    }

    @Test
    @OwnHeap(mib = HEAP_MIB)
    void thoseThatNeedSortingTakeTurnsOrAreRefused() {
        Scene scene = sceneWith("WATERMARK FOR ts AS ts) WITH (max_jump = '1 second'");
        long now = scene.await(scene.node(0).time());
        Bytes history = body(ROWS / 8, row -> now - DAY_MS + row / 4096 * 500);

        List<CompletableFuture<Ack>> replies =
                IntStream.range(0, 6).mapToObj(each -> send(scene, history)).toList();

        assertThat(replies.stream().map(scene::await)).allMatch(ack -> ack.accepted() == ROWS / 8);
        for (Bytes tooMuch :
                List.of(body(ROWS, row -> now - DAY_MS + row / 4096 * 500), body(400_000, row -> now - 2000 * row))) {
            Throwable refusal = scene.await(send(scene, tooMuch).handle((ack, error) -> error));
            assertThat(refusal)
                    .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
                    .hasMessageContaining("smaller requests");
        }
    }

    private static Scene sceneWith(String watermark) {
        Scene scene = new Scene(Shape.ofNodes(1).withHeap(HEAP_MIB << 20), "SELECT id FROM s");
        scene.sql(0, "CREATE STREAM pulses (ts TIMESTAMP, " + watermark + ")");
        return scene;
    }

    /** It is sent again after a 429. */
    private static CompletableFuture<Ack> send(Scene scene, Bytes body) {
        CompletableFuture<Ack> reply = new CompletableFuture<>();
        sendUntilDone(scene, body, reply);
        return reply;
    }

    private static void sendUntilDone(Scene scene, Bytes body, CompletableFuture<Ack> reply) {
        var unused = scene.node(0)
                .ingest("pulses", RecordFormat.BINARY, body, null)
                .whenComplete((ack, error) -> {
                    if (error == null) {
                        reply.complete(ack);
                    } else if (error instanceof MillraceException refusal && refusal.code() == ErrorCode.OVERLOADED) {
                        scene.world.after(200, () -> sendUntilDone(scene, body, reply));
                    } else {
                        reply.completeExceptionally(error);
                    }
                });
    }

    private static Bytes body(int rows, LongUnaryOperator stampOf) {
        RowsWriter writer = new RowsWriter(List.of(ColumnType.TIMESTAMP));
        for (int row = 0; row < rows; row++) {
            writer.putLong(0, stampOf.applyAsLong(row));
            writer.endRow();
        }
        return Bytes.of(writer.finish().bytes().toArray());
    }
}
