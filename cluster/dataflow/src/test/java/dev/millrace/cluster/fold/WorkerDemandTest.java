package dev.millrace.cluster.fold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerDemandTest {
    private static final Clock STILL = new Clock() {
        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public long steadyNanos() {
            return 0;
        }
    };

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 1"})
    void aBacklogCallsOnAnotherWorkerOnlyWhileTheCoresHaveRoom(boolean hasSpareCpu, int workers) {
        WorkerDemand demand = new WorkerDemand(STILL, () -> hasSpareCpu);
        demand.onOffered(10_000);
        demand.onDone(0, 10_000, 1_000_000);

        assertThat(demand.workersFor(5_000_000)).isEqualTo(workers);
    }
}
