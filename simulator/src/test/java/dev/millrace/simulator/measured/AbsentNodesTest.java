package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Spells;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last of four nodes has had rows from a producer that no other has seen, and goes away. */
final class AbsentNodesTest {
    private final Desk desk = new Desk(Shape.ofNodes(4), ON_CLOCK + countPer("1 s"));
    private final Host leaving = desk.fleet.hosts().get(3);

    @BeforeEach
    void useIt() {
        desk.sendThrough(leaving);
        desk.world.runFor(1_000);
        leaving.hold();
    }

    @Test
    void aDrainedNodeThatIsStoppedLeavesNoMark() {
        drain();
        leaving.machine().kill();
        desk.world.runFor(45_000);

        assertThat(spells().markedBefore()).isZero();
        assertThat(spells().delayedBefore()).isLessThan(desk.now() - 35_000);
    }

    @Test
    void aDrainedNodeThatDoesNotAnswerMarksOnlyWhileRequestsMayWaitInIt() {
        drain();
        leaving.machine().cutPower();
        desk.world.runFor(60_000);
        assertThat(isMarkedNow()).isTrue();

        desk.world.runFor(280_000);
        assertThat(isMarkedNow()).isFalse();
    }

    @Test
    void aProducerThatGoesOnAfterTheOrderToDrainIsWaitedFor() {
        drain();
        desk.sendThrough(leaving);
        desk.world.runFor(1_000);
        leaving.machine().kill();
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isTrue();
    }

    @KnownBug("W15")
    @Test
    void soIsOneWhoseNodeCrashesBeforeItsNextRequest() {
        // A slow disk keeps the others from being ready to do without it.
        desk.fleet.hosts().get(0).machine().disk().setLatencyMicros(2_000_000, 100_000);
        setStanding(Member.Standing.DRAINING);
        desk.world.runFor(2_000);
        assertThat(desk.status().nodes()).anyMatch(node -> node.state().equals("draining"));
        leaving.machine().kill();
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isTrue();
    }

    @Test
    void marksOutlastTheClustersGivingUpAndEndWhenTheNodeIsDeclaredLost() {
        leaving.machine().kill();
        assertThat(desk.world.runUntil(
                        () -> desk.view(0).member(leaving.address()).standing() == Member.Standing.LOST, 400_000))
                .isTrue();
        desk.world.runFor(25_000);
        assertThat(isMarkedNow()).isTrue();
        assertThat(desk.status().problems()).anyMatch(problem -> problem.contains("waiting for " + leaving.address()));

        setStanding(Member.Standing.LOST);
        desk.world.runFor(5_000);
        assertThat(isMarkedNow()).isFalse();
    }

    @Test
    void aLeaderThatNeverHeardFromTheNodeGoesOnMarkingItsStreamsAndNoOthers() {
        desk.sql(ON_CLOCK.replace(" s ", " other "));
        desk.fleet.hosts().forEach(host -> host.machine().cutPower());
        desk.world.runFor(360_000);

        assertThat(isMarkedNow()).isTrue();
        assertThat(desk.view(0).spells(1).markedBefore()).isLessThan(desk.now());
    }

    private void drain() {
        setStanding(Member.Standing.DRAINING);
        desk.world.runFor(20_000);
        assertThat(desk.status().nodes()).anyMatch(node -> node.state().equals("drained"));
    }

    private void setStanding(Member.Standing standing) {
        desk.await(desk.fleet.hosts().get(0).node().setStanding(leaving.address(), standing));
    }

    private boolean isMarkedNow() {
        return spells().markedBefore() > desk.now();
    }

    private Spells spells() {
        return desk.view(0).spells(0);
    }
}
