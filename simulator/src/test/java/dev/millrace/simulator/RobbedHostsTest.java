package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.Ack;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts lose time in slices, as shared virtual machines do. All times are virtual. */
class RobbedHostsTest {
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";
    private static final int SPACIOUS = 16;

    private final List<CompletableFuture<Ack>> acks = new ArrayList<>();
    private Scene scene;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void noReplicasPauseHoldsUpAWindow(int turn) {
        begin(SPACIOUS);
        ShardId shard = shardOfQuery();
        List<String> replicas = replicasOf(shard);
        assertThat(replicas).doesNotContain(leader());
        int bystander = indexOf(address -> !replicas.contains(address));
        scene.subscribe(bystander);
        load(bystander);
        scene.world.runFor(2_995 - scene.world.wallMs() % 1_000);
        long end = scene.world.wallMs() + 5;

        replicas.stream()
                .filter(replica -> view().topology().turnOf(replica, shard) == turn)
                .forEach(replica -> scene.world.machine(replica).pause());
        scene.world.runFor(45);

        assertThat(scene.windows()).last().extracting(ResultLine.Window::end).isEqualTo(end);
    }

    @Test
    void aRelaysPauseHoldsUpNoAcknowledgment() {
        begin(40);
        Member relay = view().topology().relays().get(0);
        int child = indexOf(address ->
                relay.equals(view().topology().tree().parentOf(Objects.requireNonNull(view().member(address)))));
        load(child);
        scene.world.runFor(2_000);

        scene.world.machine(relay.address()).pause();
        CompletableFuture<Ack> ack = scene.ingest(child, 1, 1);
        scene.world.runFor(45);

        assertThat(ack).isCompleted();
    }

    @Test
    void theLeadLeavesAHostThatKeepsLosingTimeAndNothingIsMarked() {
        begin(SPACIOUS);
        String first = leader();
        int entry = indexOf(address -> !address.equals(first));
        scene.subscribe(entry);
        load(entry);
        Machine robbed = scene.world.machine(first);

        // Too short for an election.
        rob(robbed, 60, 1);
        scene.world.runFor(2_000);
        assertThat(leader()).isEqualTo(first);

        rob(robbed, 60, 8);
        assertThat(leader()).isNotEqualTo(first);
        scene.world.runFor(4_000);
        assertThat(scene.windows()).isNotEmpty().noneMatch(ResultLine.Window::gap);
        assertThat(acks).noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void aShardMovesAtOnceWhenASecondOfItsReplicasIsSlow() {
        begin(SPACIOUS);
        ShardId shard = shardOfQuery();
        List<String> replicas = replicasOf(shard);
        load(indexOf(address -> !replicas.contains(address)));

        slowDownUntilDegraded(replicas.get(0));
        assertThat(replicasOf(shard)).isEqualTo(replicas);

        slowDownUntilDegraded(replicas.get(1));
        assertThat(replicasOf(shard)).hasSize(ClusterView.COPIES + 1);
    }

    private void slowDownUntilDegraded(String address) {
        scene.world.machine(address).setCpuTaskMicros(300_000);
        assertThat(scene.world.runUntil(() -> view().isSlow(Objects.requireNonNull(view().member(address))), 10_000))
                .isTrue();
        scene.world.runFor(300);
    }

    private void begin(int nodes) {
        scene = new Scene(nodes, COUNT);
        scene.world.runFor(5_000);
    }

    private void load(int entry) {
        scene.world.every(10, () -> acks.add(scene.ingest(entry, 1, 1)));
    }

    private void rob(Machine machine, long sliceMs, int slices) {
        for (int slice = 0; slice < slices; slice++) {
            machine.pause();
            scene.world.runFor(sliceMs);
            machine.resume();
            scene.world.runFor(sliceMs);
        }
    }

    private ShardId shardOfQuery() {
        return view().catalog().findLives("q").get(0).shard();
    }

    private List<String> replicasOf(ShardId shard) {
        return view().replicaMembers(shard.partition()).stream()
                .map(Member::address)
                .toList();
    }

    private int indexOf(Predicate<String> suits) {
        return IntStream.range(0, scene.fleet.hosts().size())
                .filter(index -> suits.test(scene.machine(index).address()))
                .findFirst()
                .orElseThrow();
    }

    private String leader() {
        return scene.await(scene.node(0).status()).leader();
    }

    private ClusterView view() {
        return ((Node) scene.node(0)).view();
    }
}
