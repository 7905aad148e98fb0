package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every limit here is in virtual time. */
class RaftConsensusTest {
    private static final List<String> THREE = Group.addresses(3);
    private static final List<String> FIVE = Group.addresses(5);

    private Group group;
    private World world;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void restartsByItselfAfterEveryNodeLosesPower(int size) {
        List<String> all = Group.addresses(size);
        startSettled(all);
        OptionalLong id = group.node("n0").clusterId();
        world.machines().forEach(Machine::cutPower);
        all.forEach(group::start);
        group.awaitVoters(all, 1_500);
        assertThat(all).allMatch(address -> group.node(address).clusterId().equals(id));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOverWithinHalfASecond(boolean pause) {
        startSettled(FIVE);
        Machine leader = world.machine(leader());
        if (pause) {
            leader.pause();
        } else {
            leader.kill();
        }
        world.runFor(20);
        group.awaitCommit(480);
    }

    @Test
    void aLeaderWhoseProcessHasEndedIsNotWaitedFor() {
        startSettled(FIVE);
        world.machine(leader()).kill();
        world.runFor(20);
        group.awaitCommit(70);
    }

    @Test
    void aVoterStopsIfItsSnapshotFails() {
        startSettled(THREE);
        group.history.failSnapshots();

        world.machine("n1").execute(group.node("n1")::takeSnapshot);

        assertThatThrownBy(() -> world.runFor(100)).hasStackTraceContaining(History.NO_SNAPSHOT);
    }

    @Test
    void keepsItsLeaderThroughShortPausesSlowSyncsAndReturningNodes() {
        startSettled(THREE);
        String leader = leader();
        world.every(5, () -> assertThat(group.node(leader).isLeader()).isTrue());
        for (int round = 0; round < 60; round++) {
            Machine machine = world.machine(THREE.get(round % 3));
            machine.pause();
            world.runFor(100);
            machine.resume();
            world.runFor(137);
        }
        world.network().isolate(follower());
        world.runFor(5_000);
        world.network().heal();
        world.machines().forEach(machine -> machine.disk().setLatencyMicros(150_000, 20));
        world.runFor(5_000);
        group.awaitVoters(THREE, 2_000);
    }

    @Test
    void handsOverOnlyToAVoterThatSuits() {
        startSettled(FIVE);
        for (String wanted : FIVE) {
            String before = leader();
            world.machine(before).execute(() -> group.node(before).handOver(wanted::equals, "a test asks"));
            world.runFor(1_000);
            assertThat(leader()).isEqualTo(wanted);
        }
    }

    @Test
    void electsALeaderThoughEverySyncTakesASecond() {
        begin(FIVE);
        FIVE.forEach(address -> world.machine(address).disk().setLatencyMicros(1_000_000, 20));
        FIVE.forEach(group::start);
        world.every(
                50,
                () -> assertThat(FIVE).allMatch(address -> group.node(address).problem() == null));

        group.awaitVoters(FIVE, 60_000);
    }

    @Test
    void aWipedVoterCatchesUpWithinASecond() {
        startSettled(THREE);
        world.runFor(30_000);
        restartWiped(follower());
        group.awaitVoters(THREE, 1_000);
    }

    @Test
    void aLargeCommandIsSentOnceThoughItIsSlowToArrive() {
        startSettled(THREE);
        world.network().setDelayMicros(100_000, 100_000);
        long before = world.network().bytesSent();
        group.enlargeNextCommand(10 << 20);
        world.runFor(2_000);
        assertThat(world.network().bytesSent() - before).isBetween(20L << 20, 21L << 20);
        group.awaitVoters(THREE, 1_000);
    }

    @Test
    void theDiskStaysFlat() {
        startSettled(THREE);
        world.runFor(56_000);
        long early = world.machine("n0").disk().usedBytes();
        world.runFor(200_000);
        assertThat(world.machine("n0").disk().usedBytes()).isLessThan(2 * early);
    }

    @Test
    void aNodeWithoutASeatFallsSilent() {
        startSettled(List.of("n0"));
        group.start("n1");
        world.runFor(1_000);
        long frames = world.network().framesSent();
        world.runFor(10_000);
        assertThat(world.network().framesSent()).isEqualTo(frames);
        assertThat(group.node("n1").clusterId()).isEqualTo(group.node("n0").clusterId());
    }

    @Test
    void growsReplacesADeadVoterAndDrainsItsLeader() {
        startSettled(List.of("n0"));
        Group.addresses(7).subList(1, 7).forEach(group::start);
        moveTo(THREE);
        moveTo(FIVE);
        world.machine("n1").kill();
        moveTo(List.of("n0", "n2", "n3", "n4", "n5"));
        moveTo(List.of("n2", "n3", "n4", "n5", "n6"));
        group.await(
                "the old leader falls dormant",
                2_000,
                () -> group.node("n0").voters().isEmpty());
        moveTo(List.of("n0", "n5", "n6"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWipedLoneFounderRejoinsTheClusterThatGrewFromIt(boolean stillAVoter) {
        growFromLoneFounder();
        List<String> voters = stillAVoter ? THREE : List.of("n1", "n2", "n3");
        moveTo(voters);
        group.setJoin(List.of());
        restartWiped("n0");
        world.runFor(3_000);
        group.awaitVoters(voters, 1_000);
        assertThat(group.node("n0").clusterId()).isEqualTo(group.node("n1").clusterId());
    }

    @Test
    void aLoneFounderWithItsFirstDiskDoesNotGoOnAlone() {
        FakeDisk.Image alone = growFromLoneFounder();
        world.machine("n0").kill();
        world.machine("n0").disk().restore(alone);
        group.start("n0");
        group.awaitVoters(THREE, 3_000);
    }

    @Test
    void aLoneFounderThatWentOnAloneStopsWhenItMeetsItsCluster() {
        FakeDisk.Image alone = growFromLoneFounder();
        group.stopProposing();
        world.machine("n0").kill();
        world.machine("n0").disk().restore(alone);
        world.network().isolate("n0");
        group.start("n0");
        group.await("it leads", 3_000, () -> group.node("n0").isLeader());
        world.network().heal();
        assertThatThrownBy(() -> world.runFor(3_000)).hasMessageContaining("ran alone from an old disk");
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft/charter", "raft/snapshot"})
    void aDamagedLoneVoterDoesNotStartAfresh(String path) {
        startSettled(List.of("n0"));
        world.runFor(30_000);
        world.machine("n0").kill();
        corruptBothCopies("n0", path);
        group.start("n0");
        assertThat(world.runUntil(() -> group.leader().isPresent(), 10_000)).isFalse();
    }

    @Test
    void aLoneVoterSurvivesAFlippedBitInEveryFile() {
        startSettled(List.of("n0"));
        world.runFor(30_000);
        world.machine("n0").kill();
        FakeDisk disk = world.machine("n0").disk();
        disk.paths().stream().filter(path -> !path.endsWith(".twin")).forEach(disk::corruptFile);

        group.start("n0");

        group.awaitCommit(2_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft/charter", "raft/snapshot"})
    void aRunningVoterMendsItsFilesBeforeAnotherDiskIsLost(String path) {
        startSettled(THREE);
        world.runFor(15_000);
        corruptBothCopies("n0", path);
        world.runFor(1_000);
        world.machine("n2").kill();
        world.runFor(2_000);

        world.machines().forEach(Machine::cutPower);
        world.machine("n1").disk().wipe();
        THREE.forEach(group::start);

        group.awaitVoters(THREE, 3_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void whenMostVotersLoseTheirLogsNobodyLeadsUntilTheLossIsAccepted(int size) {
        List<String> all = Group.addresses(size);
        List<String> wiped = all.subList(0, size / 2 + 1);
        startSettled(all);
        group.node("n0").acceptLoss();

        wiped.forEach(this::restartWiped);
        world.runFor(3_000);
        // What they know of their loss must outlast another restart.
        world.machines().forEach(Machine::cutPower);
        all.forEach(group::start);

        assertThat(world.runUntil(() -> group.leader().isPresent(), 10_000)).isFalse();
        all.forEach(address -> assertThat(group.node(address).problem()).contains("have lost their logs"));
        group.node("n0").acceptLoss();
        group.awaitVoters(all, 3_000);
    }

    @Test
    void twoWipedVotersOfFiveWaitForTheOneThatMayHoldTheLastCommits() {
        startSettled(FIVE);
        world.machines().forEach(Machine::cutPower);
        List.of("n0", "n1").forEach(this::restartWiped);
        List.of("n2", "n3").forEach(group::start);
        assertThat(world.runUntil(() -> group.leader().isPresent(), 10_000)).isFalse();

        group.start("n4");

        group.awaitVoters(FIVE, 3_000);
    }

    @Test
    void aRestartBesideAMissingVoterWaitsUntilThatIsDeclaredLost() {
        startSettled(THREE);
        group.start("n3");
        world.machine("n2").kill();
        world.machine("n1").kill();
        group.start("n1");
        world.runFor(10_000);
        assertThat(group.leader()).isEmpty();

        group.node("n3").declareLost("n2");
        group.awaitCommit(2_000);
        moveTo(List.of("n0", "n1", "n3"));
    }

    @Test
    void aVoterThatReturnsIsNoLongerLost() {
        startSettled(THREE);
        world.machine("n2").kill();
        group.node("n0").declareLost("n2");
        world.runFor(2_000);
        group.start("n2");
        group.awaitVoters(THREE, 3_000);
        world.runFor(2_000);

        world.machine("n2").kill();
        world.machine("n1").kill();
        group.start("n1");
        world.runFor(10_000);

        assertThat(group.leader()).isEmpty();
    }

    @Test
    void aThirdVoterWithAStaleTailCountsAfterARestartHasPutItsPromotionInDoubt() {
        startSettled(Group.addresses(2));
        group.start("n2");
        moveTo(THREE);
        while (!leader().equals("n2")) {
            Machine leader = world.machine(leader());
            leader.pause();
            world.runFor(2_000);
            leader.resume();
            group.awaitVoters(THREE, 2_000);
        }
        world.network().isolate("n2");
        world.runFor(3_000);
        world.machines().forEach(Machine::cutPower);
        world.network().heal();

        List.of("n1", "n2").forEach(group::start);
        group.node("n1").declareLost("n0");

        group.awaitCommit(5_000);
    }

    @Test
    void aThirdVoterIsNotAddedBehindTheBackOfTheSecond() {
        startSettled(Group.addresses(2));
        String leader = leader();
        String follower = follower();
        group.start("n2");
        group.steerTo(THREE);
        group.await("the learner catches up", 1_000, () -> group.applied("n2") > 0);
        group.steerTo(List.of());
        world.runFor(200);
        world.network().isolate(follower);
        world.runFor(100);
        group.steerTo(THREE);
        world.runFor(400);

        restartWiped(leader);
        world.network().heal();
        world.network().isolate("n2");
        world.runFor(3_000);
        world.network().heal();
        group.awaitVoters(THREE, 3_000);
    }

    @Test
    void anOldDiskCannotTalkAFormerFounderBackIntoItsSeat() {
        List<String> founders = Group.addresses(2);
        List<String> successors = List.of("n2", "n3", "n4");
        startSettled(founders);
        String firstToLeave = follower();
        String lastToLeave = leader();
        FakeDisk.Image old = world.machine(lastToLeave).disk().copy();
        successors.forEach(group::start);
        moveTo(successors);
        world.runFor(1_000);
        restartWiped(firstToLeave);
        world.runFor(1_000);

        world.network().partition(founders, successors);
        world.machine(lastToLeave).kill();
        world.machine(lastToLeave).disk().restore(old);
        world.network().partitionOneWay(List.of(firstToLeave), List.of(lastToLeave));
        group.start(lastToLeave);
        world.runFor(500);
        world.network().heal();
        world.network().partition(founders, successors);
        world.runFor(3_000);
        assertThat(founders).noneMatch(group::isVoting);
    }

    @Test
    void foundersWithDifferentListsFoundNothing() {
        begin(THREE);
        List.of("n0", "n1").forEach(group::start);
        group.setJoin(List.of("n2", "n1", "n0"));
        group.start("n2");
        world.runFor(5_000);
        assertThat(THREE).allMatch(address -> group.node(address).clusterId().isEmpty());
    }

    private void begin(List<String> founders) {
        group = new Group(1, founders, new Tuning(1_000, true));
        world = group.world;
    }

    private void startSettled(List<String> founders) {
        begin(founders);
        founders.forEach(group::start);
        group.awaitVoters(founders, 1_500);
        world.runFor(6_000);
    }

    /** Gives the founder's disk from when it was alone. */
    private FakeDisk.Image growFromLoneFounder() {
        startSettled(List.of("n0"));
        FakeDisk.Image alone = world.machine("n0").disk().copy();
        List.of("n1", "n2", "n3").forEach(group::start);
        moveTo(THREE);
        return alone;
    }

    private void moveTo(List<String> voters) {
        group.steerTo(voters);
        group.awaitVoters(voters, 3_000);
    }

    private void corruptBothCopies(String address, String path) {
        List.of(path, path + ".twin").forEach(world.machine(address).disk()::corruptFile);
    }

    private void restartWiped(String address) {
        world.machine(address).kill();
        world.machine(address).disk().wipe();
        group.start(address);
    }

    private String leader() {
        return group.leader().orElseThrow();
    }

    private String follower() {
        return leader().equals("n0") ? "n1" : "n0";
    }
}
