package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.Ack;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiredLivesTest {
    private static final long RETENTION_MS = 1_000;
    private static final String CREATE = "CREATE QUERY brief WITH (retention = '1 second') AS SELECT id FROM s";

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void aCursorInAnExpiredLifeIsRefusedOnlyIfItMissedAResult() {
        long lastWindowEnd = liveExpireAndLiveAgain();
        // Each replica in turn learns from the others what was deleted.
        for (int node = 0; node < 3; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().wipe();
            scene.world.runFor(5_000);
        }

        assertThatThrownBy(() -> scene.subscribe(0, "brief", lastWindowEnd - 1))
                .hasMessageContaining("past its retention");
        scene.subscribe(1, "brief", lastWindowEnd);
        scene.world.runFor(1_000);

        assertThat(scene.lines).filteredOn(ResultLine.Ended.class::isInstance).hasSize(1);
        assertThat(scene.results()).containsExactly(2L);
    }

    @Test
    void aThousandExpiredLivesLaterItsLastWindowIsStillKnown() {
        long lastWindowEnd = liveExpireAndLiveAgain();
        createAndDrop(1_000);
        scene.world.runFor(25_000);

        assertThatThrownBy(() -> scene.subscribe(0, "brief", lastWindowEnd - 1))
                .hasMessageContaining("a dropped query named brief");
        scene.subscribe(1, "brief", lastWindowEnd);
        scene.world.runFor(1_000);
        assertThat(scene.results()).containsExactly(2L);
    }

    /** A slower query's progress takes a cursor to before its own query's start. */
    @Test
    void namesThatAreForgottenPastTheLimitRefuseNoCursorThatHasItsLife() {
        long lastWindowEnd = liveExpireAndLiveAgain();
        createAndDrop(11_100);
        scene.world.runFor(40_000);
        long life =
                Objects.requireNonNull(scene.await(scene.node(0).sql("CREATE QUERY fresh AS SELECT id FROM s", null))
                        .get(0)
                        .startsAt());
        Cursor bare = new Cursor("fresh", lastWindowEnd - 1);

        assertThatThrownBy(() -> scene.await(scene.node(0).subscribe(List.of(bare), (lines, sent) -> {})))
                .hasMessageContaining("if it had any");
        assertThat(scene.await(scene.node(0).subscribe(List.of(bare.withLife(life)), (lines, sent) -> {})))
                .isNotNull();
    }

    @Test
    void queriesThatWereDroppedTogetherExpireAThousandATick() {
        createAndDrop(2_500);
        ClusterView view = ((Node) scene.node(0)).ticks().view();
        List<Long> left = endsOfDropped(view);
        assertThat(left).hasSize(2_500);
        while (!left.isEmpty()) {
            List<Long> before = left;
            long cutBefore = view.cut().time();
            assertThat(scene.world.runUntil(() -> view.catalog().queries().size() != 1 + before.size(), 30_000))
                    .isTrue();
            left = endsOfDropped(view);
            // The list was dropped over several ticks, so a cut may fall among them. One may also come while a step is
            // on its way.
            assertThat((long) before.size() - left.size())
                    .isIn(stepAt(cutBefore, before), stepAt(view.cut().time(), before));
        }
    }

    private static long stepAt(long cutTime, List<Long> ends) {
        return ends.stream()
                .filter(end -> end + RETENTION_MS <= cutTime)
                .limit(1_000)
                .count();
    }

    private static List<Long> endsOfDropped(ClusterView view) {
        return view.catalog().queries().stream()
                .filter(QueryInfo::isDropped)
                .map(QueryInfo::endsAt)
                .toList();
    }

    private void createAndDrop(int count) {
        for (String statement : List.of(CREATE, "DROP QUERY brief")) {
            String forEach = IntStream.range(0, count)
                    .mapToObj(number -> statement.replace("brief", "other" + number))
                    .collect(Collectors.joining(";"));
            scene.await(scene.node(0).sql(forEach, null));
        }
    }

    private long liveExpireAndLiveAgain() {
        scene.await(scene.node(0).sql(CREATE, null));
        Ack first = scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(1_000);
        scene.await(scene.node(0).sql("DROP QUERY brief", null));
        scene.world.runFor(35_000);
        scene.await(scene.node(0).sql("CREATE QUERY brief AS SELECT id FROM s", null));
        scene.await(scene.ingest(0, 2, 1));
        return first.acceptedAt() + 1;
    }
}
