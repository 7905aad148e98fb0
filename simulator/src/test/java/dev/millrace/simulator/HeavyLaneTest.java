package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.Ack;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeavyLaneTest {
    private static final int RECORDS_PER_REQUEST = 100;
    private static final int SLIDES_IN_WINDOW = 10;

    /** The query reads one group and writes one row in each window, which is 10 units a second. */
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND, INTERVAL '2' SECOND) GROUP BY window_end";

    private final List<CompletableFuture<Ack>> replies = new ArrayList<>();

    @Test
    void aQueryWithinTheBudgetStays() {
        Scene scene = subscribedScene(10);
        load(scene, 5000);

        assertThat(status(scene).heavyQueries()).isEmpty();
        assertThat(status(scene).shards()).hasSameSizeAs(ShardId.ORDINARY);
    }

    @Test
    void aQueryOverTheBudgetMovesAndItsSubscriberCannotTell() {
        Scene scene = subscribedScene(9);
        load(scene, 8000);

        assertThat(status(scene).heavyQueries()).singleElement().satisfies(heavy -> {
            assertThat(heavy.query()).isEqualTo("q");
            assertThat(heavy.moving()).isFalse();
            assertThat(heavy.cost()).isEqualTo(10);
        });
        assertThat(status(scene).queries()).isEqualTo(1);
        assertEveryRecordCounted(scene);
        assertThat(scene.lines).noneMatch(ResultLine.Ended.class::isInstance);
        List<ResultLine.Window> moved = windows(scene)
                .filter(window -> window.query().shard().lane().isHeavy())
                .toList();
        assertThat(moved).isNotEmpty().noneMatch(ResultLine.Window::isPartial);
    }

    @Test
    void aQueryGroupedLikeAHeavyOneStartsHeavyAndLeavesOnceItProvesCheap() {
        Scene scene = new Scene(Shape.ofNodes(5).withShardBudget(9), COUNT + ", id");
        load(scene, 5000);
        scene.await(scene.node(0)
                .sql(
                        "CREATE QUERY twin AS " + COUNT + ", id; CREATE QUERY unlike AS "
                                + COUNT.replace("GROUP", "WHERE id < 0 GROUP") + "; CREATE QUERY cheap AS "
                                + COUNT.replace("GROUP", "WHERE id < 0 GROUP") + ", id",
                        null));
        assertThat(status(scene).heavyQueries())
                .noneMatch(ClusterStatus.HeavyQuery::moving)
                .extracting(ClusterStatus.HeavyQuery::query)
                .containsExactlyInAnyOrder("q", "twin", "cheap");

        load(scene, 10_000);
        assertThat(status(scene).heavyQueries())
                .extracting(ClusterStatus.HeavyQuery::query)
                .containsExactlyInAnyOrder("q", "twin");
    }

    @Test
    void aStarvedHeavyQueryIsNamedRefusesNothingAndCatchesUp() {
        Scene scene = subscribedScene(9);
        load(scene, 5000);
        setBackgroundWait(scene, 2_000_000);
        load(scene, 20_000);

        assertThat(status(scene).problems()).singleElement().asString().contains("holding the log back", "queries: q.");

        setBackgroundWait(scene, 0);
        load(scene, 10_000);

        assertThat(status(scene).problems()).isEmpty();
        assertEveryRecordCounted(scene);
    }

    @Test
    void aQueryDroppedWhileItMovesEndsOnce() {
        Scene scene = subscribedScene(9);
        while (status(scene).heavyQueries().isEmpty()) {
            load(scene, 100);
        }
        assertThat(status(scene).heavyQueries().get(0).moving()).isTrue();
        scene.await(scene.node(0).sql("DROP QUERY q", null));
        load(scene, 5000);

        assertThat(scene.lines).filteredOn(ResultLine.Ended.class::isInstance).hasSize(1);
        assertThat(windows(scene))
                .noneMatch(window -> window.query().shard().lane().isHeavy());
        assertThat(status(scene).heavyQueries()).isEmpty();
        assertThat(status(scene).queries()).isZero();
    }

    @Test
    void shardsLeaveANodeThatStaysSlowButNotOneThatStumbles() {
        Scene scene = new Scene(5, COUNT);
        scene.subscribe(0);
        List<String> replicas = replicasOfQuery(scene);
        Machine slow = scene.world.machine(replicas.get(0));

        slow.setCpuTaskMicros(300_000);
        load(scene, 1000);
        slow.setCpuTaskMicros(20);
        load(scene, 10_000);
        assertThat(replicasOfQuery(scene)).isEqualTo(replicas);

        slow.setCpuTaskMicros(300_000);
        load(scene, 10_000);
        assertThat(status(scene).shards())
                .allSatisfy(shard ->
                        assertThat(shard.replicas()).hasSize(ClusterView.COPIES).doesNotContain(slow.address()));
        assertEveryRecordCounted(scene);
    }

    private static Scene subscribedScene(long shardBudget) {
        Scene scene = new Scene(Shape.ofNodes(5).withShardBudget(shardBudget), COUNT);
        scene.subscribe(1);
        return scene;
    }

    private void load(Scene scene, long durationMs) {
        for (long ms = 0; ms < durationMs; ms += 100) {
            replies.add(scene.ingest(4, ms, RECORDS_PER_REQUEST));
            scene.world.runFor(100);
        }
    }

    private void assertEveryRecordCounted(Scene scene) {
        scene.world.runFor(5000);
        assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompleted());
        assertThat(windows(scene).map(ResultLine.Window::end).toList())
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum())
                .isEqualTo((long) replies.size() * RECORDS_PER_REQUEST * SLIDES_IN_WINDOW);
    }

    private List<String> replicasOfQuery(Scene scene) {
        load(scene, 1000);
        String shard = windows(scene).findFirst().orElseThrow().query().shard().toString();
        return status(scene).shards().stream()
                .filter(status -> status.shard().equals(shard))
                .findAny()
                .orElseThrow()
                .replicas();
    }

    private static Stream<ResultLine.Window> windows(Scene scene) {
        return scene.lines.stream().filter(ResultLine.Window.class::isInstance).map(ResultLine.Window.class::cast);
    }

    private static void setBackgroundWait(Scene scene, long micros) {
        scene.fleet.hosts().forEach(host -> host.machine().setBackgroundWaitMicros(micros));
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }
}
