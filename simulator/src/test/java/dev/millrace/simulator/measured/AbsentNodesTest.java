package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Spells;
import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    void rowsCountAsHeldUpFromWhenAStoppingNodeClosesItsPort() {
        desk.world.runFor(10_000);
        long closedAt = desk.now();
        ((Node) leaving.node()).onPortClosed();
        desk.world.runUntil(() -> spells().delayedBefore() > desk.now(), 1_000);

        assertThat(spells().delayedBefore()).isGreaterThan(desk.now());
        assertThat(spells().stalledFrom()).isBetween(closedAt - 300, closedAt + 300);
        assertThat(spells().holds().lastUntil()).isGreaterThan(desk.now());
    }

    @Test
    void aDrainedNodeThatIsStoppedLeavesNoMark() {
        drain();
        stop();
        desk.world.runFor(45_000);

        assertThat(spells().markedBefore()).isZero();
        assertThat(spells().delayedBefore()).isLessThan(desk.now() - 35_000);
    }

    @Test
    void norIfTheLeaderDiesJustAfterIt() {
        drain();
        String leader = desk.status().leader();
        stop();
        desk.world.machine(leader).kill();
        desk.world.runFor(45_000);

        assertThat(spells().markedBefore()).isZero();
        assertThat(spells().delayedBefore()).isLessThan(desk.now() - 20_000);
    }

    @Test
    void aProducerIsNotTakenForAnotherWhoseIdHasTheSameHashCode() {
        assertWaitedForBeside(new ProducerNumber("gw-AP", 0), new ProducerNumber("gw-B1", 0));
    }

    @Test
    void norIsOneOfLineProtocolTakenForAnother() {
        assertWaitedForBeside(
                new ProducerNumber("line protocol", 0, new Condition.Unseen(1, 1)),
                new ProducerNumber("line protocol", 0, new Condition.Unseen(2, 2)));
    }

    private void assertWaitedForBeside(ProducerNumber own, ProducerNumber others) {
        desk.world.runFor(301_000);
        send(leaving, own);
        desk.world.runFor(1_000);
        leaving.machine().kill();
        send(desk.fleet.hosts().get(0), others);
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isTrue();
    }

    @Test
    void norIfItsMachineNoLongerAnswers() {
        drain();
        prepareToStop();
        long delayedBefore = spells().delayedBefore();
        leaving.machine().cutPower();
        desk.world.runFor(45_000);

        assertThat(spells().markedBefore()).isZero();
        assertThat(spells().delayedBefore()).isEqualTo(delayedBefore);
    }

    @Test
    void aProducerThatGoesOnAfterTheOrderToDrainIsWaitedFor() {
        drain();
        desk.sendThrough(leaving);
        desk.world.runFor(1_000);
        stop();
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneWhoseNodeEndsWhileDrainingAndBeforeItsNextRequest(boolean isOrderly) {
        // A slow disk keeps the others from being ready to do without it.
        desk.fleet.hosts().get(0).machine().disk().setLatencyMicros(2_000_000, 100_000);
        setStanding(Member.Standing.DRAINING);
        desk.world.runFor(2_000);
        assertThat(desk.status().nodes()).anyMatch(node -> node.state().equals("draining"));
        if (isOrderly) {
            prepareToStop();
        }
        leaving.machine().kill();
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isTrue();
    }

    @Test
    void soIsOneWhoseNodeCrashesOnceItIsDrained() {
        drain();
        leaving.machine().kill();
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"60000, true", "5000, false"})
    void aDrainedNodeIsStoppedBeforeOrAfterAProducerHasMissedItsTurn(long periodMs, boolean isWaitedFor) {
        sendAsGateway(leaving, 0);
        desk.world.runFor(periodMs);
        sendAsGateway(leaving, 1);
        drain();
        stop();
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isEqualTo(isWaitedFor);
    }

    @Test
    void aProducerThatSendsEveryTenMinutesIsWaitedFor() {
        sendAsGateway(leaving, 0);
        desk.world.runFor(600_000);
        sendAsGateway(leaving, 1);
        desk.world.runFor(330_000);
        leaving.machine().kill();
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 1_000, 10_000})
    void aNodeThatDiesAgainBeforeItsProducerIsBackIsStillWaitedFor(long livesMs) {
        keepSending();
        restartAfter(30_000);
        desk.world.runFor(livesMs);
        leaving.machine().kill();
        desk.world.runFor(360_000);

        assertThat(isMarkedNow()).isTrue();
    }

    @Test
    void aNodeInheritsNoProducerThatHasGoneElsewhere() {
        desk.world.runFor(301_000);
        sendAsGateway(leaving, 0);
        desk.world.runFor(1_000);
        sendAsGateway(desk.fleet.hosts().get(0), 1);
        desk.world.runFor(1_000);
        restartAfter(2_000);
        desk.world.runFor(10_000);
        leaving.machine().kill();
        desk.world.runFor(45_000);

        assertThat(spells().markedBefore()).isZero();
    }

    @Test
    void marksOutlastTheClustersGivingUpAndEndWhenTheNodeIsDeclaredLost() {
        keepSending();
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
        keepSending();
        desk.fleet.hosts().forEach(host -> host.machine().cutPower());
        desk.world.runFor(360_000);

        assertThat(isMarkedNow()).isTrue();
        assertThat(desk.view(0).spells(1).markedBefore()).isLessThan(desk.now());
    }

    @Test
    void aProducerThatCameFromAnotherNodeIsWaitedForUntilItGoesBack() {
        desk.world.runFor(301_000);
        sendAsGateway(desk.fleet.hosts().get(0), 0);
        desk.world.runFor(1_000);
        sendAsGateway(leaving, 1);
        desk.world.runFor(1_000);
        leaving.machine().kill();
        desk.world.runFor(45_000);
        assertThat(isMarkedNow()).isTrue();

        sendAsGateway(desk.fleet.hosts().get(0), 2);
        desk.world.runFor(5_000);
        assertThat(isMarkedNow()).isFalse();
    }

    @Test
    void aProducerThatFailsOverIsNotWaitedForThoughAllNodesHaveJustRestarted() {
        desk.world.runFor(301_000);
        sendAsGateway(leaving, 0);
        desk.world.runFor(1_000);
        leaving.release();
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(30_000);
        leaving.hold();
        leaving.machine().kill();
        sendAsGateway(desk.fleet.hosts().get(0), 1);
        desk.world.runFor(45_000);

        assertThat(spells().markedBefore()).isLessThan(desk.now() - 45_000);
    }

    @Test
    void whatAnotherNodeHasInheritedShowsNoFailover() {
        desk.world.runFor(301_000);
        sendAsGateway(desk.fleet.hosts().get(0), 0);
        sendAsGateway(leaving, 1);
        desk.world.runFor(1_000);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        leaving.release();
        desk.world.runFor(30_000);
        desk.fleet.hosts().get(0).machine().kill();
        desk.world.runFor(15_000);
        leaving.hold();
        leaving.machine().kill();
        desk.world.runFor(45_000);

        assertThat(isMarkedNow()).isTrue();
    }

    /** So that its next request is due when the node goes away. */
    private void keepSending() {
        for (int request = 0; request < 3; request++) {
            desk.sendThrough(leaving);
            desk.world.runFor(1_000);
        }
    }

    private void drain() {
        setStanding(Member.Standing.DRAINING);
        desk.world.runFor(20_000);
        assertThat(desk.status().nodes()).anyMatch(node -> node.state().equals("drained"));
    }

    private void stop() {
        prepareToStop();
        leaving.machine().kill();
    }

    private void prepareToStop() {
        ((Node) leaving.node()).onPortClosed();
        desk.world.runUntil(((Node) leaving.node()).prepareToStop()::isDone, 1_000);
    }

    private void restartAfter(long downMs) {
        int incarnation = desk.view(0).member(leaving.address()).incarnation();
        leaving.machine().kill();
        desk.world.runFor(downMs);
        leaving.release();
        assertThat(desk.world.runUntil(
                        () -> desk.view(0).member(leaving.address()).incarnation() != incarnation, 30_000))
                .isTrue();
        leaving.hold();
    }

    private void sendAsGateway(Host entry, long sequence) {
        send(entry, new ProducerNumber("gateway", sequence));
    }

    private void send(Host entry, ProducerNumber number) {
        Bytes row = Bytes.of("{}".getBytes(StandardCharsets.UTF_8));
        desk.await(entry.node().ingest("s", RecordFormat.NDJSON, row, number));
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
