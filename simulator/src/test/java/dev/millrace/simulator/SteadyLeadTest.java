package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lead moves only where that helps. All times are virtual. */
class SteadyLeadTest {
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";
    private static final int NODES = 16;

    private final Scene scene = new Scene(NODES, COUNT);
    private final List<Machine> machines =
            IntStream.range(0, NODES).mapToObj(scene::machine).toList();
    private final SplittableRandom dice = new SplittableRandom(7);
    private final Set<String> claimants = new HashSet<>();
    private final List<String> leaders = new ArrayList<>();

    SteadyLeadTest() {
        scene.world.runFor(5_000);
        scene.world.every(5, this::noteLeader);
        scene.world.runFor(10);
    }

    /** As with collectors, or with many nodes on few cores. */
    @ParameterizedTest
    @CsvSource({"20, 90, 400", "100, 300, 2000", "200, 600, 5000"})
    void itStaysWhereAllHostsPauseAlike(long shortestMs, long longestMs, long usualGapMs) {
        machines.forEach(machine -> pauseNowAndThen(machine, shortestMs, longestMs, usualGapMs, () -> true));
        scene.world.runFor(30_000);
        int changesAtFirst = changes();
        scene.world.runFor(90_000);

        assertThat(changesAtFirst)
                .as("changes until the voters know of the pauses")
                .isLessThanOrEqualTo(2);
        assertThat(changes() - changesAtFirst).as("changes after that").isZero();
    }

    @Test
    void itStaysWhereHostsAreRobbedInTurn() {
        List<Machine> robbed = new ArrayList<>();
        scene.world.every(2_000, () -> {
            robbed.clear();
            machines.stream().filter(machine -> dice.nextInt(4) == 0).forEach(robbed::add);
        });
        machines.forEach(machine -> pauseNowAndThen(machine, 20, 60, 40, () -> robbed.contains(machine)));
        scene.world.runFor(30_000);
        int changesAtFirst = changes();
        scene.world.runFor(90_000);

        assertThat(changesAtFirst).as("changes until each has been robbed").isLessThanOrEqualTo(2);
        assertThat(changes() - changesAtFirst).as("changes after that").isZero();
    }

    @ParameterizedTest
    @CsvSource({"20, 60, 40, 1", "200, 400, 3000, 3"})
    void pausesThatGoWithTheLeadDoNotKeepItMoving(long shortestMs, long longestMs, long usualGapMs, int mostChanges) {
        machines.forEach(
                machine -> pauseNowAndThen(machine, shortestMs, longestMs, usualGapMs, () -> machine.equals(leader())));
        scene.world.runFor(120_000);

        assertThat(changes()).isBetween(1, mostChanges);
    }

    @Test
    void theLeadersPausesWhileItTakesInQueriesDoNotMoveIt() {
        String queries = IntStream.range(0, 10_000)
                .mapToObj(number -> "CREATE QUERY q" + number + " AS " + COUNT)
                .collect(Collectors.joining(";"));
        CompletableFuture<?> reply = scene.node(0).sql(queries, null);
        pauseNowAndThen(leader(), 40, 60, 60, () -> !reply.isDone());
        scene.await(reply);
        scene.world.runFor(3_000);

        assertThat(changes()).isZero();
    }

    @Test
    void norDoesASlownessThatGoesWithIt() {
        scene.world.network().setSlowLinks((from, to) -> from.equals(leader().address()), 35);
        scene.world.runFor(120_000);

        assertThat(changes()).isOne();
    }

    @Test
    void eachLeaderThatIsRobbedAloneIsSoonReplaced() {
        for (int round = 1; round <= 3; round++) {
            Machine robbed = leader();
            long untilMs = scene.world.nowMs() + 1_000;
            pauseNowAndThen(robbed, 55, 60, 60, () -> scene.world.nowMs() < untilMs);
            scene.world.runFor(1_000);
            assertThat(changes()).isEqualTo(round);
            scene.world.runFor(15_000);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 1_500})
    void oneLeadersPausesDoNotSlowTheNextFailover(long pauseMs) {
        Machine sick = leader();
        for (int again = 0; again < 3; again++) {
            sick.freeze((double) pauseMs);
            scene.world.runFor(pauseMs + 1_000);
        }
        assertThat(changes()).isOne();

        leader().pause();
        scene.world.runFor(300);
        assertThat(changes()).isEqualTo(2);
    }

    @Test
    void whereAllHostsPauseALeaderThatDiesIsStillNotWaitedFor() {
        long untilMs = scene.world.nowMs() + 30_000;
        machines.forEach(machine -> pauseNowAndThen(machine, 200, 600, 3_000, () -> scene.world.nowMs() < untilMs));
        scene.world.runFor(31_000);
        int before = changes();

        scene.fleet.hosts().get(machines.indexOf(leader())).hold();
        leader().kill();
        scene.world.runFor(120);

        assertThat(changes()).isEqualTo(before + 1);
    }

    private void pauseNowAndThen(
            Machine machine, long shortestMs, long longestMs, long usualGapMs, BooleanSupplier when) {
        long pauseMs = dice.nextLong(shortestMs, longestMs);
        scene.world.after(dice.nextLong(usualGapMs / 2, usualGapMs * 3 / 2), () -> {
            if (when.getAsBoolean()) {
                machine.freeze((double) pauseMs);
            }
            scene.world.after(pauseMs, () -> pauseNowAndThen(machine, shortestMs, longestMs, usualGapMs, when));
        });
    }

    private int changes() {
        return leaders.size() - 1;
    }

    private Machine leader() {
        return scene.world.machine(leaders.get(leaders.size() - 1));
    }

    /** A leader that stands still goes on naming itself, so each counts only when it begins to. */
    private void noteLeader() {
        for (int index = 0; index < NODES; index++) {
            String address = machines.get(index).address();
            if (!machines.get(index).isUp()
                    || !address.equals(((TickLink) ((Node) scene.node(index)).ticks()).leader())) {
                claimants.remove(address);
            } else if (claimants.add(address)) {
                leaders.add(address);
            }
        }
    }
}
