package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.Backend;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.overview.Overview;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverviewTest {
    private final Scene scene = new Scene(5, "SELECT id FROM s WHERE id = 1");

    @Test
    void ratesDelaysAndRankingsFollowTheLoadOnAnyNode() {
        scene.sql(0, "CREATE QUERY busy AS SELECT id FROM s; CREATE ALARM low ON s PER id RAISE WHEN v < 207");
        follow(2, "q");

        Overview overview = watch(8, () -> {
            var unused = scene.ingest(1, 1, 10);
            var unusedToo = scene.ingest(1, 2, 90);
        });

        assertThat(overview.alarms()).isEqualTo(1);
        assertThat(overview.hottest()).map(Overview.HotQuery::query).containsExactly("busy", "q");
        assertThat(overview.hottest().get(0).rows()).isBetween(900L, 1100L);
        assertThat(overview.slowest()).isNotEmpty().allMatch(slow -> slow.delayMs() < 300);
        assertThat(ratesOf(overview, 1).recordsEntered()).isBetween(850L, 1150L);
        assertThat(ratesOf(overview, 2).windowsDelivered()).isBetween(8L, 12L);
        assertThat(ratesOf(overview, 3).windowsDelivered()).isZero();
        assertThat(overview.delays().counts().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isBetween(7L, 13L);
    }

    @Test
    void theWaitForAWatermarkIsNoDelay() {
        scene.sql(0, """
                CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND);
                CREATE QUERY measured AS SELECT COUNT(*) FROM TUMBLE(m, ts, INTERVAL '0.2' SECOND) GROUP BY window_end""");
        follow(2, "measured");

        Overview overview = watch(6, () -> {
            byte[] row = ("{\"ts\": " + ask().time() + "}").getBytes(StandardCharsets.UTF_8);
            scene.await(scene.node(1).ingest("m", RecordFormat.NDJSON, Bytes.of(row), null));
        });

        List<Long> counts = overview.delays().counts();
        int firstLate = overview.delays().boundsMs().indexOf(300L) + 1;
        assertThat(counts.subList(0, firstLate)).anyMatch(count -> count > 0);
        assertThat(counts.subList(firstLate, counts.size())).containsOnly(0L);
    }

    @Test
    void nothingIsTalliedOrRememberedWhileNobodyWatches() {
        assertThat(watch(8, () -> scene.await(scene.ingest(1, 1, 10))).hottest())
                .isNotEmpty();
        for (int second = 0; second < 15; second++) {
            scene.await(scene.ingest(1, 1, 10));
            pass(1000);
        }

        Overview overview = watch(2, () -> {});

        assertThat(overview.hottest()).isEmpty();
        assertThat(overview.delays().counts()).containsOnly(0L);
    }

    @Test
    void aNodeThatIsDownHasNoRates() {
        String leader = watch(2, () -> {}).leader();
        int victim = leader.equals(scene.machine(4).address()) ? 1 : 4;
        scene.machine(victim).pause();

        Overview.NodeLoad node = nodeOf(watch(4, () -> {}), victim);

        assertThat(node.heard()).isFalse();
        assertThat(node.perSecond()).isNull();
    }

    private void follow(int index, String query) {
        Backend node = (Backend) scene.node(index);
        scene.await(node.subscribe(List.of(new Cursor(query, null)), node.metered((lines, sent) -> sent.run())))
                .start();
    }

    /** Asks once a second, and does the other thing ten times as often. */
    private Overview watch(int seconds, Runnable meanwhile) {
        for (int step = 0; step < 10 * seconds; step++) {
            if (step % 10 == 0) {
                ask();
            }
            meanwhile.run();
            pass(100);
        }
        return ask();
    }

    private Overview ask() {
        return scene.await(scene.node(3).overview()).cluster();
    }

    private void pass(long ms) {
        scene.world.runUntil(() -> false, ms);
    }

    private Overview.NodeLoad nodeOf(Overview overview, int index) {
        return overview.nodes().stream()
                .filter(node -> node.address().equals(scene.machine(index).address()))
                .findFirst()
                .orElseThrow();
    }

    private Overview.Rates ratesOf(Overview overview, int index) {
        return nodeOf(overview, index).perSecond();
    }
}
