package dev.millrace.simulator;

import static dev.millrace.simulator.LargeStateTest.each;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What has been dropped, or has rejoined, gives back what it took. */
class NothingUsedUpTest {
    @Test
    void purgedQueriesMakeRoomForOthers() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        String select = " AS SELECT id FROM s WHERE id IN (0" + each(1, 4000, n -> "," + n * 1_000_003L) + ");";
        scene.sql(0, "CREATE QUERY kept" + select + "DROP QUERY kept");
        scene.sql(0, each(0, 100, n -> "CREATE QUERY big" + n + select));
        scene.sql(0, each(0, 100, n -> "DROP QUERY big" + n + "; PURGE QUERY big" + n + ";"));
        assertThat(view(scene).catalog().bytes()).isGreaterThan(7 << 20);

        scene.world.runFor(30_000);

        assertThat(view(scene).catalog().bytes()).isLessThan(1 << 20);
        assertThat(scene.sql(0, "DROP QUERY kept").endsAt()).as("not purged").isNotNull();
    }

    @Test
    void theForksOfAQueryThatHasRejoinedAreRetired() {
        Scene scene = new Scene(Shape.ofNodes(3).withShardBudget(9), "SELECT id FROM s WHERE id < 0");
        scene.sql(0, """
        CREATE QUERY hot WITH (retention = '3 seconds') AS SELECT COUNT(*)
        FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND, INTERVAL '2' SECOND) GROUP BY window_end""");
        for (int request = 0; request < 80; request++) {
            scene.await(scene.ingest(0, LongStream.range(0, 100)));
            scene.world.runFor(50);
        }
        assertThat(view(scene).shardMap().forks()).isNotEmpty();

        scene.world.runFor(60_000);

        assertThat(view(scene).shardMap().forks()).isEmpty();
    }

    @Test
    void aSubqueryGoesWithALastReaderThatNamedItInQuotes() {
        Scene scene = new Scene(1, "SELECT id FROM (SELECT id FROM s WHERE id > 0)");
        String hidden = view(scene).catalog().queries().iterator().next().name().written();
        scene.sql(0, "CREATE QUERY peek AS SELECT id FROM \"" + hidden + "\"");
        assertThatThrownBy(() -> scene.sql(0, "DROP QUERY \"" + hidden + "\" CASCADE"))
                .hasMessageContaining("is a subquery");

        scene.sql(0, "DROP QUERY q");
        scene.sql(0, "DROP QUERY peek");

        assertThat(scene.rows(0, "SHOW QUERIES")).isEmpty();
    }

    @Test
    void droppedStreamsAreForgottenAndTheOthersKeepTheirOffsets() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        String columns =
                "(ts TIMESTAMP" + each(0, 200, n -> ", c" + n + "x".repeat(100) + " INT") + ", WATERMARK FOR ts AS ts)";
        for (int n = 0; n < 60; n++) {
            scene.sql(0, "CREATE STREAM gone" + n + columns);
            scene.await(scene.node(0).ingest("gone" + n, RecordFormat.CSV, utf8("ts\n1700000000000\n"), null));
            scene.sql(0, "DROP STREAM gone" + n);
        }
        scene.sql(0, "CREATE STREAM last (k INT)");
        scene.await(scene.node(0).ingest("last", RecordFormat.CSV, utf8("k\n1\n2\n"), null));
        scene.world.runFor(330_000);
        assertThat(view(scene).catalog().streams()).hasSizeLessThan(20);

        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.machine(2).disk().wipe();
        scene.world.runFor(3000);
        scene.awaitReady();

        assertThat(scene.await(scene.node(2).ingest("last", RecordFormat.CSV, utf8("k\n3\n"), null))
                        .firstOffset())
                .isEqualTo(2);
        assertThat(scene.rows(2, "SHOW CREATE STREAM last").toString()).contains("(k INT)");
    }

    private static Bytes utf8(String text) {
        return Bytes.of(text.getBytes(StandardCharsets.UTF_8));
    }

    private static ClusterView view(Scene scene) {
        return ((Node) scene.node(0)).view();
    }
}
