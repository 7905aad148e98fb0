package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.log.history.TickHistory;
import dev.millrace.cluster.shards.ShardHost;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskCpuTest {
    private long nanos;
    private int readings;
    private final TaskCpu cpu = new TaskCpu(() -> {
        readings++;
        return nanos;
    });

    @Test
    void workInsideOtherWorkIsChargedOnceAndTimeBetweenTasksNotAtAll() {
        on("cpu-1", () -> {
            cpu.charge(FoldStage.class, () -> {
                nanos += 10;
                cpu.charge(ShardHost.class, () -> nanos += 300);
                nanos += 20;
            });
            nanos += 5000;
            cpu.charge(String.class, () -> nanos += 7);
        });
        assertThat(cpu.totals())
                .containsExactly(
                        new TaskCpu.Total(ThreadKind.CPU, Cause.FOLDING, 30),
                        new TaskCpu.Total(ThreadKind.CPU, Cause.WINDOWS, 300),
                        new TaskCpu.Total(ThreadKind.CPU, Cause.OTHER, 7));
    }

    @Test
    void aTaskThatFailsIsChargedUpToItsFailure() {
        on("disk-3", () -> {
            assertThatThrownBy(() -> cpu.charge(Log.class, () -> {
                        nanos += 4;
                        throw new IllegalStateException();
                    }))
                    .isInstanceOf(IllegalStateException.class);
            nanos += 100;
            cpu.charge(TickHistory.class, () -> nanos += 9);
        });
        assertThat(cpu.totals())
                .containsExactly(
                        new TaskCpu.Total(ThreadKind.DISK, Cause.BATCHES, 4),
                        new TaskCpu.Total(ThreadKind.DISK, Cause.TICKS, 9));
    }

    /** The margin is over ten standard deviations of the sample. */
    @Test
    void anEventLoopTimesFewOfItsTasksAndStillGivesTheirTotal() {
        int rounds = 1_000_000;
        on("loop-2-1", () -> {
            for (int round = 0; round < rounds; round++) {
                cpu.charge(FoldStage.class, () -> nanos += 1);
                cpu.charge(ShardHost.class, () -> cpu.charge(Log.class, () -> nanos += 3));
            }
        });
        assertThat(readings).isLessThan(rounds / 4);
        assertThat(cpu.totals()).extracting(TaskCpu.Total::cause).containsExactly(Cause.BATCHES, Cause.FOLDING);
        assertThat(cpu.totals().get(0).nanos()).isCloseTo(3L * rounds, withinPercentage(10));
        assertThat(cpu.totals().get(1).nanos()).isCloseTo(rounds, withinPercentage(10));
    }

    private static void on(String threadName, Runnable work) {
        CompletableFuture.runAsync(work, task -> new Thread(task, threadName).start())
                .join();
    }
}
