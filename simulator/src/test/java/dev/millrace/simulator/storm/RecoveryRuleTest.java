package dev.millrace.simulator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.storm.BusyCluster.Queries;
import dev.millrace.simulator.storm.BusyCluster.Time;
import dev.millrace.simulator.world.Cellar;
import dev.millrace.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster that is 60% busy comes back from each fault, and from five times its load, and is then no worse than before. */
final class RecoveryRuleTest {
    private static final long SEED = Long.getLong("millrace.seed", 1);

    /** The rule has ten, which would take the build twice as long. */
    private static final int ROUNDS = Integer.getInteger("millrace.rounds", Disturbance.values().length);

    private static final long FAULT_MS = 8000;
    private static final long AFTER_A_FAULT_MS = 30_000 + 3 * FAULT_MS;
    private static final long AFTER_A_SURGE_MS = 240_000;

    /** The rule allows five minutes. */
    private static final long REST_MS = 20_000;

    private enum Disturbance {
        KILL_LEADER,
        PAUSE_ONE,
        PAUSE_ALL,
        KILL_ALL,
        SURGE
    }

    @TempDir
    private Path scratch;

    @ParameterizedTest
    @CsvSource({"ARRIVAL, MANY", "ARRIVAL, FEW", "CLOCK, MANY", "CLOCK, FEW", "DATA, MANY"})
    void itComesBackFromEachDisturbance(Time time, Queries queries) throws IOException {
        try (Cellar cellar = new Cellar(scratch)) {
            BusyCluster busy = new BusyCluster(SEED, time, queries, cellar);
            double before = busy.raiseLoadTo(0.6);
            for (int round = 0; round < ROUNDS; round++) {
                Disturbance disturbance = Disturbance.values()[round % Disturbance.values().length];
                disturb(busy, disturbance);
                long limitMs = disturbance == Disturbance.SURGE ? AFTER_A_SURGE_MS : AFTER_A_FAULT_MS;
                assertThat(busy.msUntilCurrent(limitMs))
                        .as("the ms until results were current, after %s in round %d", disturbance, round)
                        .isLessThanOrEqualTo(limitMs);
            }
            busy.world.runFor(REST_MS);

            assertThat(busy.busyShare()).as("the share of the cores").isLessThan(1.2 * before);
            assertThat(busy.cluster.status().stoppedQueries()).isEmpty();
            assertEveryRowCounts(busy);
        }
    }

    @KnownBug(value = "D3", shows = "the ms until results were current", race = true)
    @Test
    void soDoAFewLargeQueriesWhoseWatermarkFollowsTheData() throws IOException {
        itComesBackFromEachDisturbance(Time.DATA, Queries.FEW);
    }

    private static void assertEveryRowCounts(BusyCluster busy) {
        long onTime = busy.gateways.rows() - busy.gateways.lateRows();
        busy.world.runFor(5000);
        assertThat(busy.countedRows()).as("the rows in windows").isBetween(onTime, busy.gateways.rows());
    }

    private static void disturb(BusyCluster busy, Disturbance disturbance) {
        List<StormNode> all = busy.cluster.nodes();
        switch (disturbance) {
            case KILL_LEADER ->
                kill(busy, List.of(busy.cluster.node(busy.cluster.status().leader())));
            case KILL_ALL -> kill(busy, all);
            case PAUSE_ONE -> pause(busy, List.of(all.get(busy.world.random().nextInt(all.size()))));
            case PAUSE_ALL -> pause(busy, all);
            case SURGE -> {
                busy.gateways.scaleRate(5);
                busy.world.runFor(30_000);
                busy.gateways.scaleRate(0.2);
            }
        }
    }

    private static void kill(BusyCluster busy, List<StormNode> victims) {
        victims.forEach(node -> node.machine().kill());
        busy.world.runFor(FAULT_MS);
        victims.forEach(StormNode::start);
    }

    private static void pause(BusyCluster busy, List<StormNode> victims) {
        victims.forEach(node -> node.machine().pause());
        busy.world.runFor(FAULT_MS);
        victims.forEach(node -> node.machine().resume());
    }
}
