package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.records.ErrorCode;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Most of a shard's machines are gone for good, and it gets three working replicas again. */
class LostReplicasTest {
    private static final int NODES = 9;

    private enum Kind {
        FOUNDING,
        FORK,
        FINISHED_FORK
    }

    private Scene scene;
    private QueryInfo query;
    private ShardId shard;

    @ParameterizedTest
    @EnumSource(Kind.class)
    void onceTheLossOfAllThreeIsAccepted(Kind kind) {
        start(kind);
        List<Member> gone = replicas();
        gone.forEach(this::kill);
        scene.world.runFor(3000);
        gone.forEach(this::declareLost);
        scene.world.runFor(5000);
        assertThat(replicas())
                .containsAll(
                        gone.stream().map(member -> view().member(member.id())).toList());

        scene.await(scene.node(via()).acceptLoss());

        assertWhole();
        scene.subscribe(via(), query.name().written());
        scene.world.runFor(3000);
        assertThat(scene.lines)
                .filteredOn(ResultLine.Failed.class::isInstance)
                .singleElement()
                .isInstanceOfSatisfying(
                        ResultLine.Failed.class,
                        failed -> assertThat(failed.error().code()).isEqualTo(ErrorCode.DATA_LOST));
    }

    @Test
    void withNothingLostIfTwoDieAndThenTheFirstNewcomer() {
        start(Kind.FOUNDING);
        List<Member> before = replicas();
        before.subList(0, 2).forEach(this::kill);
        assertThat(scene.world.runUntil(() -> replicas().size() == 4, 30_000)).isTrue();
        kill(replicas().get(3));
        scene.world.runFor(40_000);

        assertThat(replicas()).hasSize(3).allMatch(Member::up);
        view().members().stream().filter(member -> !member.up()).toList().forEach(this::declareLost);
        assertWhole();
        scene.subscribe(via(), query.name().written());
        scene.world.runFor(3000);
        assertThat(scene.results()).isNotEmpty();
        assertThat(scene.lines).noneMatch(ResultLine.Failed.class::isInstance);
    }

    /** Chooses a query whose shard's replicas are not most of the voters. */
    private void start(Kind kind) {
        Shape shape = Shape.ofNodes(NODES);
        scene = new Scene(kind == Kind.FOUNDING ? shape : shape.withShardBudget(9), "SELECT id FROM s WHERE id < 0");
        scene.sql(
                0,
                IntStream.range(0, 6)
                        .mapToObj(n -> "CREATE QUERY p" + n
                                + " AS SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND,"
                                + " INTERVAL '2' SECOND) WHERE id <> -" + (n + 1) + " GROUP BY window_end")
                        .collect(Collectors.joining(";")));
        load(8000);
        query = view().catalog().queries().stream()
                .filter(each -> each.name().written().startsWith("p")
                        && shardOf(each).isForked() == (kind != Kind.FOUNDING)
                        && view().replicaMembers(shardOf(each).partition()).stream()
                                .anyMatch(member -> !view().voters().contains(member.address())))
                .findFirst()
                .orElseThrow();
        shard = shardOf(query);
        if (kind == Kind.FINISHED_FORK) {
            scene.sql(0, "DROP QUERY " + query.name().written());
        }
        load(25_000);
        assertThat(view().shardMap().isFinished(shard)).isEqualTo(kind == Kind.FINISHED_FORK);
    }

    private void load(long durationMs) {
        for (long ms = 0; ms < durationMs; ms += 100) {
            scene.await(scene.ingest(0, 1, 20));
            scene.world.runFor(100);
        }
    }

    private void assertWhole() {
        scene.world.runFor(25_000);
        assertThat(replicas()).hasSize(3).allMatch(Member::up);
        assertThat(view().cut().time()).isGreaterThan(view().time() - 21_000);
        assertThat(scene.await(scene.node(via()).status()).ready()).isTrue();
    }

    private ShardId shardOf(QueryInfo of) {
        return view().shardMap().at(of, Stay.STILL_THERE).get(0).shard();
    }

    private List<Member> replicas() {
        return view().replicaMembers(shard.partition());
    }

    private void kill(Member member) {
        Host host = scene.fleet.hosts().stream()
                .filter(each -> each.address().equals(member.address()))
                .findAny()
                .orElseThrow();
        host.hold();
        host.machine().kill();
    }

    private void declareLost(Member member) {
        scene.await(scene.node(via()).setStanding(member.address(), Member.Standing.LOST));
    }

    private ClusterView view() {
        return ((Node) scene.node(via())).view();
    }

    private int via() {
        return IntStream.range(0, NODES)
                .filter(node -> scene.machine(node).isUp())
                .findFirst()
                .orElseThrow();
    }
}
