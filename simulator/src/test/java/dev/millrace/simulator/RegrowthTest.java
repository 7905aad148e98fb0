package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Copies stay where they were made, while the members that should hold them change. */
class RegrowthTest {
    private static final int RECORDS = 60;

    private Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void recordsStayReadableWhenHalfAClusterIsDrainedAndOthersJoin() {
        List<Host> temporary = joinAndTakeBatches();
        temporary.forEach(host -> scene.await(scene.node(0).setStanding(host.address(), Member.Standing.DRAINING)));
        temporary.forEach(host -> awaitState(host, "drained"));
        temporary.forEach(scene.fleet::takeAway);

        awaitArrivalOf(Stream.generate(scene.fleet::addHost).limit(3).toList());

        assertThat(readableRecords()).isEqualTo(RECORDS);
    }

    @Test
    void nodesThatReturnEmptyFindTheirCopiesWithTheStandIns() {
        List<Host> replaced = joinAndTakeBatches();
        for (Host host : replaced) {
            stopAndDeclareLost(host);
            awaitStatus(ClusterStatus::ready);
            host.machine().disk().wipe();
        }

        replaced.forEach(Host::release);
        awaitArrivalOf(replaced);

        assertThat(readableRecords()).isEqualTo(RECORDS);
        assertThat(status().problems()).isEmpty();
    }

    @Test
    void recordsAreGoneOnlyOnceTheirHoldersAreDeclaredLostAndTheLossIsAccepted() {
        List<Host> victims = IntStream.rangeClosed(7, 12)
                .mapToObj(nodes -> {
                    scene = new Scene(nodes, "SELECT id FROM s");
                    ingestEverywhere();
                    scene.world.runFor(12_000);
                    return holdersThatTheClusterOutlives();
                })
                .filter(found -> !found.isEmpty())
                .findFirst()
                .orElseThrow();
        victims.forEach(Host::hold);
        victims.forEach(host -> host.machine().kill());
        awaitStatus(
                status -> victims.stream()
                        .allMatch(host -> Operator.stateOf(host, status).equals("lost")),
                700_000);
        scene.await(survivor().acceptLoss());
        scene.world.runFor(15_000);

        assertReadFailsWith(ErrorCode.UNAVAILABLE);
        assertThat(status().problems())
                .noneMatch(problem -> problem.contains("is gone"))
                .anyMatch(problem -> problem.contains("Copies may be on ")
                        && problem.contains(victims.get(0).address()));

        victims.forEach(this::stopAndDeclareLost);
        assertReadFailsWith(ErrorCode.UNAVAILABLE);

        scene.await(survivor().acceptLoss());
        awaitStatus(ClusterStatus::ready);
        assertReadFailsWith(ErrorCode.DATA_LOST);
    }

    /** All the holders of some batch, who are not most voters, nor all the replicas of a shard. None if no batch has such. */
    private List<Host> holdersThatTheClusterOutlives() {
        ClusterView view = ((Node) scene.node(0)).view();
        List<String> addresses = batches()
                .map(batch -> Arrays.stream(batch.holders()).boxed().toList())
                .filter(ids ->
                        view.shards().stream().noneMatch(shard -> ids.containsAll(view.replicas(shard.partition()))))
                .map(ids -> ids.stream().map(id -> view.member(id).address()).toList())
                .filter(three -> !view.voters().containsAll(three))
                .findFirst()
                .orElse(List.of());
        return scene.fleet.hosts().stream()
                .filter(host -> addresses.contains(host.address()))
                .toList();
    }

    /** Three more nodes, who alone hold some of the batches. With no query, no node is a better entry than the one that is asked. */
    private List<Host> joinAndTakeBatches() {
        scene.sql(0, "DROP QUERY q");
        List<Host> added = join(3);
        scene.world.runFor(15_000);
        ingestEverywhere();
        assertThat(batches()).anyMatch(batch -> Arrays.stream(batch.holders()).allMatch(id -> id >= 3));
        return added;
    }

    private Stream<TickBatch> batches() {
        Node node = (Node) scene.node(0);
        return LongStream.rangeClosed(1, node.view().tickIndex())
                .mapToObj(node.ticks()::recent)
                .filter(Objects::nonNull)
                .flatMap(tick -> tick.batches().stream());
    }

    /** All are members before any has fetched a copy, as when there is much to fetch. */
    private void awaitArrivalOf(List<Host> hosts) {
        ClusterView view = ((Node) scene.node(0)).view();
        List<Host> awaited = new ArrayList<>(hosts);
        Predicate<Host> isIn = host -> view.topology().active().stream()
                .anyMatch(member -> member.address().equals(host.address()));
        while (!awaited.isEmpty()) {
            assertThat(scene.world.runUntil(() -> awaited.stream().anyMatch(isIn), 30_000))
                    .isTrue();
            awaited.stream().filter(isIn).forEach(host -> host.machine().pause());
            awaited.removeIf(isIn);
        }
        scene.world.runFor(100);
        hosts.forEach(host -> host.machine().resume());
        scene.awaitReady();
    }

    private List<Host> join(int count) {
        List<Host> added = Stream.generate(scene.fleet::addHost).limit(count).toList();
        scene.awaitReady();
        return added;
    }

    private void ingestEverywhere() {
        for (int id = 0; id < RECORDS; id++) {
            ProducerNumber number = new ProducerNumber("p" + id, 0);
            Bytes body = Bytes.of(("id\n" + id).getBytes(StandardCharsets.UTF_8));
            scene.await(scene.node(id % scene.fleet.hosts().size()).ingest("s", RecordFormat.CSV, body, number));
        }
    }

    private void stopAndDeclareLost(Host host) {
        host.hold();
        host.machine().kill();
        scene.world.runFor(1000);
        scene.await(survivor().setStanding(host.address(), Member.Standing.LOST));
    }

    private void assertReadFailsWith(ErrorCode code) {
        assertThatThrownBy(this::readableRecords)
                .cause()
                .isInstanceOfSatisfying(
                        MillraceException.class,
                        error -> assertThat(error.code()).isEqualTo(code));
    }

    private long readableRecords() {
        StreamInfo stream = scene.await(survivor().stream("s"));
        long offset = 0;
        while (offset < RECORDS) {
            offset = scene.await(survivor().read(stream, offset)).nextOffset();
        }
        return offset;
    }

    private void awaitState(Host host, String state) {
        awaitStatus(status -> Operator.stateOf(host, status).equals(state));
    }

    private void awaitStatus(Predicate<ClusterStatus> condition) {
        awaitStatus(condition, 60_000);
    }

    private void awaitStatus(Predicate<ClusterStatus> condition, long limitMs) {
        CompletableFuture<Boolean> seen = new CompletableFuture<>();
        new Operator(scene.fleet).whenStatus(condition, () -> seen.complete(true));
        assertThat(scene.world.runUntil(seen::isDone, limitMs)).isTrue();
    }

    private ClusterStatus status() {
        return scene.await(survivor().status());
    }

    private NodeApi survivor() {
        return scene.fleet.hosts().stream()
                .flatMap(host -> Stream.ofNullable(host.node()))
                .findFirst()
                .orElseThrow();
    }
}
