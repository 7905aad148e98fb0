package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.simulator.check.Repeatable;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TrimmedProducersTest {
    private static final int IDLE = 20;

    private final Scene scene = new Scene(Shape.ofNodes(3).withHeap(1 << 20), "SELECT id FROM s WHERE id < 0");

    @Test
    void everyVoterTrimsTheSameWhileTheLeaderHoldsFollowers() {
        Repeatable.watch(scene.fleet);
        IntStream.range(0, IDLE).forEach(idle -> scene.await(send("idle" + idle, 1)));

        for (int busy = 0; busy < 600; busy++) {
            offerFollowerOf("idle" + busy % IDLE);
            String id = "busy" + busy;
            IntStream.range(0, 8)
                    .mapToObj(sequence -> send(id, sequence))
                    .toList()
                    .forEach(scene::await);
        }

        for (int idle = 0; idle < IDLE; idle++) {
            CompletableFuture<Ack> skipped = send("idle" + idle, 0);
            assertThatThrownBy(() -> scene.await(skipped)).hasMessageContaining("is too old to check");
        }
        assertThat(scene.await(send("busy599", 7)).duplicate()).isTrue();
    }

    /** The leader looks for the request that it follows. It is past its deadline, so nothing of it is logged. */
    private void offerFollowerOf(String producerId) {
        Submission batch = new Submission.DurableBatch(new BatchId(0, 0), 0, 0, new int[] {0}, List.of(), 0);
        scene.machine(0)
                .execute(() -> ((Node) scene.node(0))
                        .ticks()
                        .submit(new Submission.Follower(producerId, 2, batch), outcome -> {}));
    }

    private CompletableFuture<Ack> send(String producerId, long sequence) {
        return scene.node(0)
                .ingest(
                        "s",
                        RecordFormat.NDJSON,
                        PipelinedProducer.body("1", 1),
                        new ProducerNumber(producerId, sequence));
    }
}
