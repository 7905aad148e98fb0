package dev.millrace.simulator.delays;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.judge.Judge;
import dev.millrace.judge.StreamRule;
import dev.millrace.simulator.delays.Habit.Ids;
import dev.millrace.simulator.delays.Habit.Route;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.World;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stalls like those in which the judge has missed a mark, written out so that no seed's course can move away from them. There are five nodes and one stream. */
final class JudgedStallsTest {
    private static final int NODES = 5;

    private final World world = new World(1);
    private final DelaySimulation run = new DelaySimulation(world, NODES, line -> {});
    private final int leader;

    JudgedStallsTest() {
        leader = run.fleet.hosts().stream()
                .map(Host::address)
                .toList()
                .indexOf(run.awaitReady().leader());
        run.addStream(new StreamRule("s", StreamRule.Watermark.CLOCK, 2000));
    }

    @Test
    void aSlowProducerIsAwaitedAtANodeThatRestartsAndThenFreezes() {
        begin(Route.FAILS_OVER, 1, 7000, 12_000);
        world.runFor(18_000);
        killFor(1, 7000);
        run.awaitReady();
        pauseFor(1, 15_000);
        assertKept();
    }

    @Test
    void soIsOneWhoseNodeIsDownThroughAnElection() {
        begin(Route.STAYS, 1, 13_000, 4000);
        world.runFor(30_000);
        host(1).hold();
        host(1).machine().kill();
        world.runFor(8000);
        pauseFor(0, 2500);
        world.runFor(7000);
        host(1).release();
        assertKept();
    }

    @Test
    void andOneThatIsRefusedAndFailsOverToAFrozenNode() {
        begin(Route.FAILS_OVER, Habit.MOST_AHEAD, 250, 15_000);
        world.runFor(15_000);
        host(2).machine().pause();
        world.network().isolate(host(1).address());
        world.runFor(3000);
        world.network().heal();
        world.runFor(9000);
        host(2).machine().resume();
        assertKept();
    }

    @Test
    @KnownBug(value = "JD2", shows = "no mark")
    void aProducerThatKeepsComingBackToItsFirstNodeHasNotLeftIt() {
        begin(Route.FAILS_BACK, 1, 300, 3000);
        for (int i = 0; i < 3; i++) {
            world.runFor(13_000);
            killFor(1, 1500);
        }
        world.runFor(13_000);
        pauseFor(1, 35_000);
        assertKept();
    }

    @Test
    void norHasOneThatDrawsLotsLeftALeaderThatFroze() {
        begin(Route.AT_RANDOM, 1, 200, 3000);
        world.runFor(8000);
        pauseFor(0, 40_000);
        assertKept();
    }

    /** It begins at the node after the leader. */
    private void begin(Route route, int inFlight, long periodMs, long timeoutMs) {
        Habit habit = new Habit(route, Ids.ONE, inFlight, periodMs, timeoutMs, false, false, false);
        run.addGateway("gateway", List.of("s"), habit, (leader + 1) % NODES, 0);
    }

    private Host host(int afterLeader) {
        return run.fleet.hosts().get((leader + afterLeader) % NODES);
    }

    private void pauseFor(int afterLeader, long ms) {
        host(afterLeader).machine().pause();
        world.runFor(ms);
        host(afterLeader).machine().resume();
    }

    private void killFor(int afterLeader, long ms) {
        host(afterLeader).hold();
        host(afterLeader).machine().kill();
        world.runFor(ms);
        host(afterLeader).release();
    }

    private void assertKept() {
        assertThat(Judge.of(run.finish(List.of(), List.of())).breaches()).isEmpty();
    }
}
