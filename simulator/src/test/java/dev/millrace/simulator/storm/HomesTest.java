package dev.millrace.simulator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.Machine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers of a few regions enter all over a cluster. */
class HomesTest {
    private static final int NODES = 12;
    private static final int PRODUCERS = 48;
    private static final int ROWS = 50;

    private CountingCluster cluster = new CountingCluster(1, NODES, "default", 1, 1);
    private final int[] entries =
            IntStream.range(0, PRODUCERS).map(producer -> producer % NODES).toArray();
    private final List<MillraceException> errors = new ArrayList<>();
    private final List<Long> acksMs = new ArrayList<>();
    private long sequence;
    private int paddingBytes;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRegionGathersAtItsHomes(boolean follow) {
        paddingBytes = follow ? 0 : 20_000;
        offer(4500, follow, producer -> 7);
        long[] before = folded();
        long passedBefore = passedOn();
        offer(500, follow, producer -> 7);

        // Those that are passed on gather at the first home, and those that enter beside it stay there.
        assertThat(busySince(before)).hasSize(follow ? 1 : 3);
        assertThat(passedOn() == passedBefore).isEqualTo(follow);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {NODES, 100})
    void smallRequestsArePassedOnOnlyIntoTheFirstPool(int nodes) {
        cluster = new CountingCluster(1, nodes, "default", 1, 1);

        offer(3000, false, producer -> 7);

        assertThat(passedOn() > 0).isEqualTo(nodes > NODES);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    /** Each of the two nodes has over 15% of its link taken, and neither is crowded. */
    @Test
    void whereNoHomeHasRoomProducersStillJoinTheirFirstUntilItIsATenthBusier() {
        cluster = new CountingCluster(1, 2, "default", 1, 1);
        Arrays.setAll(entries, producer -> producer % 2);
        offer(4500, true, producer -> 7);
        int home = entries[0];
        assertThat(entries).containsOnly(home);
        paddingBytes = 160_000;
        Arrays.setAll(entries, producer -> producer < 20 ? home : 1 - home);

        offer(4000, true, producer -> 7);

        assertThat(IntStream.of(entries).filter(entry -> entry == home).count()).isBetween(24L, 26L);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @Test
    void regionsHaveHomesOfTheirOwn() {
        offer(4500, true, producer -> producer % 8);

        assertThat(IntStream.range(0, PRODUCERS)).allMatch(producer -> entries[producer] == entries[producer % 8]);
        assertThat(IntStream.of(entries).distinct().count()).isGreaterThan(3);
    }

    @Test
    void aRegionThatTurnsHotSpreadsAtOnceAndGathersAgainAfterwards() {
        offer(4500, true, producer -> 7);
        int home = entries[0];
        paddingBytes = 250_000;
        offer(200, true, producer -> 7);
        assertThat(IntStream.of(entries).distinct().count()).isGreaterThan(NODES / 2);
        paddingBytes = 0;
        offer(6000, true, producer -> 7);

        assertThat(entries).containsOnly(home);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @Test
    void producersOfManyBytesAndLittleWorkDoNotFillOneHomesLink() {
        paddingBytes = 90_000;
        offer(3000, true, producer -> 7);

        assertThat(IntStream.of(entries).distinct()).hasSizeBetween(2, 3);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @Test
    void aStormsFirstRequestsDoNotWaitForCreditAtTheirCalmHome() {
        offer(4500, true, producer -> 7);
        long passedBefore = passedOn();
        acksMs.clear();

        paddingBytes = 250_000;
        offer(100, true, producer -> 7);
        cluster.settleAndCheck();

        assertThat(errors).isEmpty();
        assertThat(passedOn() - passedBefore).isGreaterThan(PRODUCERS * ROWS / 4);
        assertThat(acksMs.stream().mapToLong(Long::longValue).average().orElseThrow())
                .isLessThan(30);
    }

    @Test
    void onALargeClusterABusyRegionHasSeveralHomesAndAQuietOneHasOne() {
        cluster = new CountingCluster(1, 48, "default", 1, 1);
        offer(4500, true, producer -> 7);
        assertThat(IntStream.of(entries).distinct()).hasSize(1);

        paddingBytes = 20_000;
        offer(4500, true, producer -> 7);
        assertThat(IntStream.of(entries).distinct()).hasSizeBetween(4, 8);

        paddingBytes = 3000;
        offer(4500, true, producer -> 7);
        assertThat(IntStream.of(entries).distinct()).hasSize(1);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @Test
    void aLargeClusterKeepsALightLoadOnItsFirstPool() {
        cluster = new CountingCluster(1, 100, "default", 1, 1);

        offer(4500, true, producer -> producer);

        assertThat(IntStream.of(entries).distinct().count()).isBetween(16L, 24L);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @Test
    void othersStandInForAHomeThatIsBackedUpUntilItRecovers() {
        offer(4500, true, producer -> 7);
        int home = entries[0];
        long[] before = folded();

        cluster.machine(home).setCpuTaskMicros(40_000);
        offer(2000, true, producer -> 7);
        cluster.machine(home).setCpuTaskMicros(20);
        long[] after = folded();
        // The leader holds a slow node on probation for 10 s.
        offer(15_000, true, producer -> 7);

        assertThat(after[home] - before[home]).isLessThan(2000 / 100 * PRODUCERS * ROWS / 4);
        assertThat(entries).containsOnly(home);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @Test
    void eachProducerIsToldOnceOfASecondNodeInTheFirstPool() {
        cluster = new CountingCluster(1, 100, "default", 1, 1);
        offer(6000, true, producer -> 7);

        List<String> seconds = IntStream.range(0, PRODUCERS)
                .mapToObj(producer -> cluster.takeSecondNode(entries[producer], new ProducerNumber("p" + producer, 0)))
                .toList();

        assertThat(seconds)
                .doesNotContainNull()
                .doesNotContain(cluster.machine(entries[0]).address());
        assertThat(seconds.stream().distinct()).hasSizeBetween(16, 23);
        offer(2000, true, producer -> 7);
        assertThat(cluster.takeSecondNode(entries[0], new ProducerNumber("p0", 0)))
                .isNull();
    }

    @Test
    void everyNodeSendsANewProducerToTheFirstPool() {
        cluster = new CountingCluster(1, 100, "default", 1, 1);
        offer(4500, true, producer -> producer);

        List<String> firsts =
                IntStream.range(0, 100).mapToObj(cluster::firstHome).toList();

        assertThat(firsts.stream().distinct()).hasSize(24);
        assertThat(entries)
                .satisfies(homes -> IntStream.of(homes)
                        .forEach(home -> assertThat(firsts.get(home))
                                .isEqualTo(cluster.machine(home).address())));
    }

    /** Slices of 3 ms are too short to be seen as stalls. */
    @Test
    void producersLeaveAHomeWhileItsHostIsRobbed() {
        offer(4500, true, producer -> 7);
        int home = entries[0];
        for (int ms = 0; ms < 6000; ms += 10) {
            cluster.world().after(ms, () -> cluster.machine(home).steal(3));
        }
        long passedBefore = passedOn();

        offer(3000, true, producer -> 7);
        assertThat(entries).doesNotContain(home);
        assertThat(cluster.status().nodes())
                .filteredOn(node -> node.roles().contains("robbed"))
                .extracting(ClusterStatus.NodeStatus::address)
                .containsExactly(cluster.machine(home).address());

        offer(14_000, true, producer -> 7);
        assertThat(entries).containsOnly(home);
        assertThat(passedOn()).isEqualTo(passedBefore);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @Test
    void whereAllHostsAreRobbedTheProducersGoToTheBetterHalf() {
        for (int ms = 0; ms < 8000; ms += 10) {
            cluster.world()
                    .after(
                            ms,
                            () -> IntStream.range(0, NODES)
                                    .forEach(node -> cluster.machine(node).steal(node % 2 == 0 ? 1 : 3)));
        }

        offer(8000, true, producer -> producer);

        assertThat(IntStream.of(entries).distinct()).hasSizeGreaterThan(3).allMatch(node -> node % 2 == 0);
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"link", "disk"})
    void aHomeWithASlowLinkOrDiskIsRoutedRound(String slowPart) {
        offer(4500, true, producer -> 7);
        Machine home = cluster.machine(entries[0]);
        if (slowPart.equals("link")) {
            cluster.world().network().setSlowLinks((from, to) -> from.equals(home.address()), 150);
        } else {
            home.disk().setLatencyMicros(300_000, 20);
        }
        acksMs.clear();
        offer(1000, true, producer -> 7);
        assertThat(acksMs).allMatch(ms -> ms < 450);
        acksMs.clear();
        offer(1500, true, producer -> 7);
        cluster.settleAndCheck();

        assertThat(errors).isEmpty();
        assertThat(acksMs).isNotEmpty().allMatch(ms -> ms < 100);
    }

    @Test
    void requestsThatWerePassedToAHomeThatStandsStillAreTakenWhereTheyEntered() {
        paddingBytes = 20_000;
        offer(4500, false, producer -> 7);
        long[] folded = folded();
        int home = IntStream.range(0, NODES)
                .boxed()
                .max(Comparator.comparingLong(node -> folded[node]))
                .orElseThrow();
        Arrays.setAll(entries, producer -> entries[producer] == home ? (home + 1) % NODES : entries[producer]);
        offer(2000, false, producer -> 7);
        // One that the home has already logged would wait for its reply, since only that can say that it was no repeat.
        cluster.world().runFor(100);

        acksMs.clear();
        cluster.machine(home).freeze(500);
        offer(1000, false, producer -> 7);
        cluster.settleAndCheck();

        assertThat(errors).isEmpty();
        assertThat(acksMs).hasSizeGreaterThan(9 * PRODUCERS).allMatch(ms -> ms < 250);
    }

    /** Each producer sends every 100 ms. */
    private void offer(long forMs, boolean follow, IntUnaryOperator regions) {
        for (long ms = 0; ms < forMs; ms += 100, sequence++) {
            for (int index = 0; index < PRODUCERS; index++) {
                int producer = index;
                int node = entries[producer];
                ProducerNumber number = new ProducerNumber("p" + producer, sequence);
                Ingest request = new Ingest(
                        CountingCluster.streamName(0),
                        paddingBytes > 0 ? RecordFormat.CSV : RecordFormat.BINARY,
                        bodyOf(regions.applyAsInt(producer)),
                        number);
                long dueAt = cluster.world().wallMs() + 2L * producer;
                cluster.world()
                        .after(
                                2L * producer,
                                () -> cluster.send(node, request, ROWS, dueAt, error -> {
                                    acksMs.add(cluster.world().wallMs() - dueAt);
                                    if (error != null) {
                                        errors.add(error);
                                    } else if (follow) {
                                        entries[producer] = cluster.nextNode(node, number);
                                    }
                                }));
            }
            cluster.world().runFor(100);
        }
    }

    private Bytes bodyOf(int region) {
        return paddingBytes > 0
                ? Bytes.of(("k\n" + (region + "\n").repeat(ROWS) + "\n".repeat(paddingBytes))
                        .getBytes(StandardCharsets.US_ASCII))
                : CountingCluster.rowsOf(region, ROWS);
    }

    private List<Integer> busySince(long[] before) {
        long[] now = folded();
        return IntStream.range(0, NODES)
                .filter(node -> now[node] > before[node])
                .boxed()
                .toList();
    }

    private long passedOn() {
        return cluster.status().nodes().stream()
                .flatMap(node -> node.steps().stream())
                .filter(counts -> counts.step().equals("ingest"))
                .mapToLong(StepCounts::routedOn)
                .sum();
    }

    private long[] folded() {
        cluster.world().runFor(600);
        List<ClusterStatus.NodeStatus> nodes = cluster.status().nodes();
        return IntStream.range(0, NODES)
                .mapToLong(node -> nodes.stream()
                        .filter(status ->
                                status.address().equals(cluster.machine(node).address()))
                        .flatMap(status -> status.steps().stream())
                        .filter(counts -> counts.step().equals("fold"))
                        .mapToLong(StepCounts::ranHere)
                        .sum())
                .toArray();
    }
}
