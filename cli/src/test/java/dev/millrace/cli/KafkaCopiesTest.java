package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.millrace.connector.Fields;
import dev.millrace.connector.SoleWriter;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A connector's copies, which follow each other or run side by side. */
class KafkaCopiesTest extends KafkaFixture {
    @Test
    void aWriterThatIsBusyGoesOnShowingLife() {
        client.sql("CREATE STREAM busy (id BIGINT)");
        SoleWriter writer =
                Target.open(client, "busy", Fields.BY_NAME, line -> {}).soleWriter("source");
        Set<String> signs = new HashSet<>();

        int seen = writer.whileBusy(() -> {
            await(() -> signs.add(client.position("busy", "pulse:source").join()) && signs.size() == 3);
            return signs.size();
        });

        assertThat(seen).isEqualTo(3);
        assertThat(client.position("busy", "source").join())
                .as("its own position")
                .isEmpty();
    }

    /** The writer does nothing between its signs. The standby's looks are counted, so no time is judged. */
    @Test
    void aStandbyWaitsLongerWhileTheWriterWarnsOfPauses() {
        client.sql("CREATE STREAM paused (id BIGINT)");
        Target target = Target.open(client, "paused", Fields.BY_NAME, line -> {});
        SoleWriter writer = target.soleWriter("source");
        writer.write(Source.NO_ROWS, "first", null);
        List<Integer> looks = new ArrayList<>();

        for (boolean mayPause : List.of(true, false)) {
            writer.warnOfPauses(mayPause);
            List<String> seen = new ArrayList<>();
            target.soleWriter("source").standBy(() -> {}, seen::add);
            looks.add(seen.size());
        }

        assertThat(looks).containsExactly(201, 11);
    }

    @Test
    void anExportStartsAgainOnceADroppedQueryHasExpired() throws Exception {
        client.sql("""
                CREATE STREAM s (id BIGINT);
                CREATE QUERY old WITH (retention = '10 seconds') AS SELECT id FROM s;
                CREATE QUERY live AS SELECT id FROM s""");
        ChildJvm first = connector("out", "old", "--topic=both");
        first.awaitOutput("Writing to");
        client.sql("DROP QUERY old");
        first.assertExits(0, "old was dropped");
        connectors.clear();
        await(() -> catchThrowable(() -> client.cursorsOfKept(List.of("old"))) != null);

        connector("out", "old", "live", "--topic=both").awaitOutput("Writing to");
        client.producer("s").append(1L).join();
        assertThat(firstMessageOf("both")).contains("live");
        assertFails(run("out", "typo", "live", "--topic=both"), "no query named typo");
    }

    @Test
    void oneThatExpiredBeforeItsEndWasSeenMayHaveHadMoreResults() throws Exception {
        client.sql(
                "CREATE STREAM u (id BIGINT); CREATE QUERY gone WITH (retention = '10 seconds') AS SELECT id FROM u");
        connector("out", "gone", "--topic=unseen").awaitOutput("Writing to");
        stopConnectors();
        client.sql("DROP QUERY gone");
        await(() -> catchThrowable(() -> client.cursorsOfKept(List.of("gone"))) != null);

        assertFails(run("out", "gone", "--topic=unseen"), "may not all have reached Kafka");
    }

    @Test
    void anExportThatIsCutOffFromTheClusterGivesWay() throws Exception {
        client.sql("CREATE STREAM t (id BIGINT); CREATE QUERY q AS SELECT id FROM t");
        ChildJvm standby = connector("out", "q", "--topic=cut");
        standby.awaitOutput("Writing to");
        try (Cable cable = new Cable(cluster.nodes().get(0).url().getPort())) {
            connectors.add(new ChildJvm(
                    Files.createTempFile(dir, "cut", ".log"),
                    Millrace.class.getName(),
                    "kafka",
                    "out",
                    "q",
                    "--topic=cut",
                    "--url=http://127.0.0.1:" + cable.port(),
                    "--brokers=" + broker.address));
            standby.awaitOutput("Standing by");
        }
        client.producer("t").append(1L).join();

        assertThat(firstMessageOf("cut")).contains("\"id\":1");
    }
}
