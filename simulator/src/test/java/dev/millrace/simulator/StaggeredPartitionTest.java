package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.Ack;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node loses all but the leader. It takes a record, and then the leader is cut off with it. */
class StaggeredPartitionTest {
    private static final long LAST_OF_THE_TWO = 7;

    private Scene scene;
    private List<String> all;
    private int leader;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void theMajorityOfFiveGoesOn(int afterLeader) {
        start(5);
        int follower = (leader + afterLeader) % 5;
        int inMajority = otherThan(follower);
        CompletableFuture<Ack> last = cut(follower);

        scene.subscribe(inMajority);
        scene.await(scene.ingest(inMajority, 8, 1));
        scene.world.runFor(2_000);

        assertThat(last).isCompletedExceptionally();
        assertThat(scene.results()).containsExactly(8L);
    }

    /** Four nodes have three voters, and so await no third holder. */
    @Test
    void statusNamesTheNodesThatResultsWaitForUntilTheyReturn() {
        start(4);
        List<String> voters = ((Node) scene.node(leader)).view().voters();
        int follower = IntStream.range(0, 4)
                .filter(node -> !voters.contains(all.get(node)))
                .findFirst()
                .orElseThrow();
        int inMajority = otherThan(follower);
        assertThat(cut(follower)).isCompleted();
        for (int second = 0; second < 60; second += 3) {
            assertThat(status(inMajority).problems())
                    .anySatisfy(problem -> assertThat(problem)
                            .contains("no copy of some records of stream s", all.get(leader), all.get(follower)));
            scene.world.runFor(3_000);
        }

        scene.world.network().heal();
        scene.world.runFor(5_000);
        assertThat(status(inMajority).problems()).noneMatch(problem -> problem.contains("no copy"));
        scene.subscribe(inMajority);
        scene.world.runFor(1_000);
        assertThat(scene.results()).containsExactly(LAST_OF_THE_TWO);
    }

    @KnownBug(value = "H11", shows = "results in the majority")
    @Test
    void theMajorityOfFourGoesOn() {
        start(4);
        List<String> voters = ((Node) scene.node(leader)).view().voters();
        int follower = IntStream.range(0, 4)
                .filter(node -> !voters.contains(all.get(node)))
                .findFirst()
                .orElseThrow();
        int inMajority = otherThan(follower);
        var unused = cut(follower);
        scene.subscribe(inMajority);
        unused = scene.ingest(inMajority, 8, 1);
        scene.world.runFor(10_000);

        assertThat(scene.results()).as("results in the majority").contains(8L);
    }

    /** The leader's two neighbours on the ring are its holders. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aHolderThatIsPausedDelaysNoAcknowledgement(int afterLeader) {
        start(5);
        long usualMs = slowestAckMs();

        scene.machine((leader + afterLeader) % 5).pause();

        assertThat(slowestAckMs()).isLessThanOrEqualTo(usualMs + 2);
    }

    @Test
    void twoNodesWithRoomAreStillEnough() {
        start(5);
        for (int full = 2; full < 5; full++) {
            FakeDisk disk = scene.machine((leader + full) % 5).disk();
            disk.setCapacityBytes(disk.usedBytes() + (32 << 20));
        }
        scene.world.runFor(3_000);
        assertThat(status(leader).problems())
                .filteredOn(problem -> problem.contains("takes no records"))
                .hasSize(3);

        assertThat(scene.await(scene.ingest(leader, 1, 1)).accepted()).isOne();
    }

    private void start(int nodes) {
        scene = new Scene(nodes, "SELECT id FROM s");
        all = scene.fleet.hosts().stream().map(Host::address).toList();
        leader = all.indexOf(status(0).leader());
    }

    private int otherThan(int follower) {
        return IntStream.range(0, all.size())
                .filter(node -> node != leader && node != follower)
                .findFirst()
                .orElseThrow();
    }

    private CompletableFuture<Ack> cut(int follower) {
        List<String> majority = IntStream.range(0, all.size())
                .filter(node -> node != leader && node != follower)
                .mapToObj(all::get)
                .toList();
        scene.world.network().partition(List.of(all.get(follower)), majority);
        CompletableFuture<Ack> ack = scene.ingest(follower, LAST_OF_THE_TWO, 1);
        scene.world.runUntil(ack::isDone, 1_000);
        scene.world.network().partition(List.of(all.get(leader), all.get(follower)), majority);
        scene.world.runFor(8_000);
        return ack;
    }

    private long slowestAckMs() {
        long slowestMs = 0;
        for (int id = 0; id < 20; id++) {
            long sentAtMs = scene.world.nowMs();
            scene.await(scene.ingest(leader, id, 1));
            slowestMs = Math.max(slowestMs, scene.world.nowMs() - sentAtMs);
        }
        return slowestMs;
    }

    private ClusterStatus status(int node) {
        return scene.await(scene.node(node).status());
    }
}
