package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutOffAndClocksTest {
    private static final long DAY_MS = 86_400_000;

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void aNodeThatIsCutOffSaysSoThoughItsLastViewSaysOverloaded() {
        for (int node = 0; node < 3; node++) {
            scene.machine(node).setCpuTaskMicros(3_000_000);
        }
        for (int second = 0; second < 30 && !isOverloaded(); second++) {
            var unused = scene.ingest(0, 1, 1);
            scene.world.runFor(1000);
        }
        scene.world.runFor(100);
        assertThat(refusal()).isEqualTo(ErrorCode.OVERLOADED);

        scene.world.network().isolate("n0:7000");
        scene.world.runFor(2100);

        assertThat(refusal()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoClocksOfThreeThatJumpDoNotMoveTheTime(int right) {
        scene.world.runFor(1000);
        scene.machine((right + 1) % 3).setClockErrorMs(DAY_MS);
        scene.world.runFor(700);
        scene.machine((right + 2) % 3).setClockErrorMs(DAY_MS);
        scene.world.runFor(10_000);

        long acceptedAt = scene.await(scene.ingest(0, 1, 1)).acceptedAt();

        assertThat(scene.world.wallMs() - acceptedAt).isBetween(0L, 100L);
    }

    private boolean isOverloaded() {
        return scene.await(scene.node(0).status()).problems().stream().anyMatch(problem -> problem.contains("refused"));
    }

    private ErrorCode refusal() {
        return scene.await(scene.ingest(0, 1, 1).handle((ack, error) -> ((MillraceException) error).code()));
    }
}
