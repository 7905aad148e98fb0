package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecondFoundingTest {
    private static final NodeOptions ALONE = joining();

    private final World world = new World(1);
    private final Machine founder = world.machine("n0:1");
    private final Machine second = world.machine("n1:1");
    private final Machine third = world.machine("n2:1");

    @Test
    void aNodeWhoseVotersHaveFoundedAgainServesNothingAndSaysWhy() {
        Scene scene = new Scene(5, "SELECT id FROM s");
        // The founders are not told of it.
        Host survivor = scene.fleet.addHost();
        scene.awaitReady();
        scene.await(scene.ingest(5, 1, 1));
        List<String> voters = scene.await(scene.node(0).status()).nodes().stream()
                .filter(node -> node.roles().contains("voter"))
                .map(ClusterStatus.NodeStatus::address)
                .toList();
        assertThat(voters).doesNotContain(survivor.address());
        survivor.hold();
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.fleet.hosts().subList(0, 5).forEach(host -> host.machine().disk().wipe());
        scene.world.runFor(10_000);

        survivor.release();

        scene.world.runFor(5_000);
        assertThatThrownBy(() -> scene.await(scene.node(5).status()))
                .hasMessageContaining("have since founded or joined another");
        assertThatThrownBy(() -> scene.await(scene.ingest(5, 1, 1))).hasCauseInstanceOf(MillraceException.class);
        assertThat(scene.await(scene.node(0).status()).nodes()).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6, 9})
    void emptyFoundersWaitForEveryNodeThatTheyWereToldOf(int nodes) {
        assertEmptiedFoundersWaitForTheRest(nodes, nodes, false);
    }

    /** Their command lines, disks and messages are then those of a new cluster's first start. Only the order is missing. */
    @Test
    void andForThoseThatTheyWereNotToldOf() {
        assertEmptiedFoundersWaitForTheRest(7, 5, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void nodesThatAwaitInitSaySoAndAreFoundedOnceThroughAnyOfThem(int through) {
        NodeOptions options = awaitingInit(joining("n0:1", "n1:1", "n2:1", "n3:1"));
        List<AtomicReference<Node>> nodes = options.join().stream()
                .map(address -> start(world.machine(address), options))
                .toList();
        world.runFor(10_000);
        nodes.forEach(node -> assertThatThrownBy(() -> statusOf(node)).hasMessageContaining("millrace init"));

        init(nodes.get(through));
        world.runFor(10_000);

        assertThat(statusOf(nodes.get(0)).nodes()).hasSize(4);
        nodes.forEach(node -> assertThatThrownBy(() -> init(node)).hasMessageContaining("already belongs"));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 5, 20})
    void ordersAtEveryNodeAtOnceFoundOneClusterEvenIfTheFounderThenLosesPower(long afterMs) {
        NodeOptions options = awaitingInit(joining("n0:1", "n1:1", "n2:1"));
        List<AtomicReference<Node>> nodes = options.join().stream()
                .map(address -> start(world.machine(address), options))
                .toList();
        world.runFor(2_000);
        List<CompletableFuture<Void>> replies =
                nodes.stream().map(node -> node.get().init()).toList();
        assertThat(world.runUntil(
                        () -> replies.stream().anyMatch(reply -> reply.isDone() && !reply.isCompletedExceptionally()),
                        3_000))
                .isTrue();
        world.runFor(afterMs);
        founder.cutPower();
        world.runFor(3_000);
        AtomicReference<Node> again = start(founder, options);
        world.runFor(10_000);

        assertThat(statusOf(again).ready()).isTrue();
        assertThat(statusOf(nodes.get(2)).nodes()).hasSize(3);
    }

    @Test
    void anInitWhoseAnswerCameTooLateSucceedsWhenItIsRepeatedAtAnyNode() {
        NodeOptions options = awaitingInit(joining("n0:1", "n1:1", "n2:1", "n3:1"));
        List<AtomicReference<Node>> nodes = options.join().stream()
                .map(address -> start(world.machine(address), options))
                .toList();
        ProducerNumber number = new ProducerNumber("operator", 0);
        world.runFor(2_000);
        founder.pause();
        assertThatThrownBy(() -> init(nodes.get(1), number)).hasMessageContaining("does not answer");
        founder.resume();
        world.runFor(3_000);

        for (AtomicReference<Node> node : nodes) {
            init(node, number);
            assertThatThrownBy(() -> init(node, new ProducerNumber("another", 0)))
                    .hasMessageContaining("already belongs");
        }
    }

    @Test
    void anInitThatCameTooEarlyNamesWhoIsMissingAndFoundsNothingLater() {
        NodeOptions options = awaitingInit(joining("n0:1", "n1:1", "n2:1"));
        AtomicReference<Node> node = start(second, options);
        world.runFor(2_000);
        assertThatThrownBy(() -> init(node)).hasMessageContaining("n0:1, the first node in --join, does not answer");
        start(founder, options);
        world.runFor(2_000);
        assertThatThrownBy(() -> init(node)).hasMessageContaining("yet to hear from [n2:1]");

        start(third, options);
        world.runFor(10_000);

        assertThat(founder.disk().paths()).noneMatch(path -> path.startsWith("raft/"));
    }

    @Test
    void anEmptiedNodeRejoinsWithNoInitAndRefusesOne() {
        NodeOptions options = awaitingInit(joining("n0:1", "n1:1", "n2:1"));
        start(second, options);
        start(third, options);
        AtomicReference<Node> first = start(founder, options);
        world.runFor(2_000);
        init(first);
        world.runFor(5_000);
        founder.kill();
        founder.disk().wipe();

        AtomicReference<Node> emptied = start(founder, options);
        world.runFor(1);
        assertThatThrownBy(() -> init(emptied)).hasCauseInstanceOf(MillraceException.class);
        world.runFor(10_000);

        assertThat(statusOf(emptied).ready()).isTrue();
        assertThatThrownBy(() -> init(emptied)).hasMessageContaining("already belongs");
    }

    @Test
    void aWaitingFounderSaysForWhom() {
        NodeOptions options = joining("n0:1", "n1:1", "n2:1", "n3:1");
        AtomicReference<Node> node = start(founder, options);
        start(second, options);
        start(third, options);
        world.runFor(5_000);
        assertThatThrownBy(() -> statusOf(node)).hasMessageContaining("waits to hear from [n3:1]");

        start(world.machine("n3:1"), options);
        world.runFor(10_000);
        assertThat(statusOf(node).nodes()).hasSize(4);
    }

    @Test
    void aNodeToldOfNoOtherIsJoinedOnlyOnceItIsAndThenNeverFoundsAgain() {
        NodeOptions all = joining("n0:1", "n1:1", "n2:1");
        AtomicReference<Node> alone = start(founder, ALONE);
        start(second, joining("n0:1"));
        start(third, all);
        world.runFor(5_000);
        assertThat(statusOf(alone).nodes()).hasSize(1);

        founder.kill();
        AtomicReference<Node> grown = start(founder, all);
        world.runFor(10_000);
        assertThat(statusOf(grown).nodes()).hasSize(3);

        List.of(founder, second, third).forEach(Machine::kill);
        founder.disk().wipe();
        AtomicReference<Node> wiped = start(founder, all);
        world.runFor(10_000);
        assertThat(founder.disk().paths()).noneMatch(path -> path.startsWith("raft/"));

        start(second, joining("n0:1"));
        start(third, all);
        world.runFor(10_000);
        assertThat(statusOf(wiped).ready()).isTrue();
    }

    @Test
    void aWipedFounderThatWentOnAloneStopsAndItsClusterLivesOn() {
        start(founder, joining("n0:1"));
        start(second, joining("n0:1"));
        start(third, joining("n0:1"));
        world.runFor(10_000);
        List.of(founder, second, third).forEach(Machine::kill);
        founder.disk().wipe();
        start(founder, joining("n0:1"));
        world.runFor(3_000);

        start(second, joining("n0:1"));
        AtomicReference<Node> node = start(third, joining("n0:1"));
        assertThatThrownBy(() -> world.runFor(5_000)).hasStackTraceContaining("belongs to a second cluster");

        founder.kill();
        founder.disk().wipe();
        start(founder, joining("n1:1", "n2:1", "n0:1"));
        world.runFor(1_000);
        var unused = node.get().setStanding("n0:1", Member.Standing.LOST);
        world.runFor(20_000);
        CompletableFuture<ClusterStatus> status = node.get().status();
        world.runFor(1_000);
        assertThat(status.getNow(null).nodes()).hasSize(3);
    }

    @Test
    void aFolderThatLostOnlyItsRaftFilesNeitherFoundsNorJoinsAnotherCluster() {
        start(founder, ALONE);
        start(second, joining("n1:1"));
        world.runFor(3_000);
        founder.kill();
        founder.disk().deleteAll("raft/");
        start(founder, ALONE);
        world.runFor(3_000);
        assertThat(founder.disk().paths()).noneMatch(path -> path.startsWith("raft/"));

        founder.kill();
        AtomicReference<Node> node = start(founder, joining("n1:1"));
        world.runFor(3_000);
        assertThatThrownBy(() -> statusOf(node)).hasMessageContaining("another cluster than n1:1");
        assertThat(founder.disk().paths()).noneMatch(path -> path.startsWith("raft/"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oldNodesThatBootDoNotStopTheClusterThatReplacedTheirs(int booting) {
        NodeOptions old = awaitingInit(joining("n0:1", "n1:1", "n2:1", "n3:1", "n4:1"));
        found(old);
        world.machines().forEach(Machine::kill);
        List.of(founder, second).forEach(machine -> machine.disk().wipe());
        AtomicReference<Node> node = found(awaitingInit(joining("n0:1", "n1:1", "n5:1")));

        old.join().subList(2, 2 + booting).forEach(address -> start(world.machine(address), old));
        world.runFor(10_000);
        assertThat(statusOf(node).ready()).isTrue();
    }

    @Test
    void theHostOfARetiredNodeCanBeInANewCluster() {
        AtomicReference<Node> old = retireTheFounder();

        AtomicReference<Node> node = found(awaitingInit(joining("n0:1", "n5:1", "n6:1")));
        assertThat(statusOf(node).nodes()).hasSize(3);
        assertThat(statusOf(old).nodes())
                .extracting(ClusterStatus.NodeStatus::address)
                .doesNotContain("n5:1");
    }

    @Test
    void orRunANodeAlone() {
        retireTheFounder();

        AtomicReference<Node> node = start(founder, ALONE);
        world.runFor(10_000);
        assertThat(statusOf(node).nodes()).hasSize(1);
    }

    private AtomicReference<Node> retireTheFounder() {
        AtomicReference<Node> node = found(awaitingInit(joining("n0:1", "n1:1", "n2:1", "n3:1")));
        var unused = node.get().setStanding("n0:1", Member.Standing.DRAINING);
        world.runFor(20_000);
        founder.kill();
        founder.disk().wipe();
        unused = node.get().setStanding("n0:1", Member.Standing.LOST);
        world.runFor(5_000);
        return node;
    }

    /** Gives the last of the nodes. */
    private AtomicReference<Node> found(NodeOptions options) {
        List<AtomicReference<Node>> nodes = options.join().stream()
                .map(address -> start(world.machine(address), options))
                .toList();
        world.runFor(2_000);
        init(nodes.get(0));
        world.runFor(10_000);
        return nodes.get(nodes.size() - 1);
    }

    private void assertEmptiedFoundersWaitForTheRest(int nodes, int named, boolean awaitsInit) {
        List<Machine> all = IntStream.range(0, nodes)
                .mapToObj(n -> world.machine("n" + n + ":1"))
                .toList();
        NodeOptions unasked =
                joining(all.stream().limit(named).map(Machine::address).toArray(String[]::new));
        NodeOptions options = awaitsInit ? awaitingInit(unasked) : unasked;
        List<Machine> founders = all.subList(0, nodes < 5 ? 3 : 5);
        List<AtomicReference<Node>> first =
                all.stream().map(machine -> start(machine, options)).toList();
        if (awaitsInit) {
            world.runFor(2_000);
            init(first.get(0));
        }
        world.runFor(10_000);
        all.forEach(Machine::kill);
        founders.forEach(machine -> machine.disk().wipe());

        AtomicReference<Node> node = start(founder, options);
        founders.stream().skip(1).forEach(machine -> start(machine, options));
        world.runFor(20_000);
        assertThat(founder.disk().paths()).noneMatch(path -> path.startsWith("raft/"));

        all.stream().skip(founders.size()).forEach(machine -> start(machine, options));
        world.runFor(10_000);
        assertThatThrownBy(() -> statusOf(node)).hasMessageContaining("have lost their logs");
    }

    private void init(AtomicReference<Node> node) {
        init(node, null);
    }

    private void init(AtomicReference<Node> node, @Nullable ProducerNumber number) {
        CompletableFuture<Void> reply = node.get().init(number);
        assertThat(world.runUntil(reply::isDone, 3_000)).isTrue();
        reply.join();
    }

    private static NodeOptions awaitingInit(NodeOptions options) {
        return new NodeOptions(options.join(), options.rack(), options.router(), options.shardBudget(), true);
    }

    private ClusterStatus statusOf(AtomicReference<Node> node) {
        CompletableFuture<ClusterStatus> status = node.get().status();
        assertThat(world.runUntil(status::isDone, 3_000)).isTrue();
        return status.join();
    }

    private static AtomicReference<Node> start(Machine machine, NodeOptions options) {
        AtomicReference<Node> node = new AtomicReference<>();
        Environment environment = machine.start();
        machine.execute(() -> node.set(new Node(environment, options)));
        return node;
    }

    private static NodeOptions joining(String... seeds) {
        return new NodeOptions(List.of(seeds), null, Routers.DEFAULT, NodeOptions.DEFAULT_SHARD_BUDGET);
    }
}
