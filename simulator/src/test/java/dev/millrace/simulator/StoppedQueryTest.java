package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.access.Backend;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoppedQueryTest {
    /** With a large id, a row takes some 200 bytes. */
    private static final String ALERT = "SELECT id"
            + IntStream.range(1, 20).mapToObj(n -> ", id - " + n + " AS c" + n).collect(Collectors.joining())
            + " FROM s";

    /** One request of so many gives more than a tenth of the heap, and cannot be split. */
    private static final int TOO_MANY = 150_000;

    @Test
    void aStopShowsEverywhereThroughARestartUntilTheQueryIsReplaced() {
        Scene scene = new Scene(3, ALERT);
        long lastGivenEnd = scene.await(scene.ingest(0, 1, 1)).acceptedAt() + 1;
        long overfullEnd = overfill(scene);
        long stoppedAt = status(scene).stoppedQueries().get(0).stoppedAt();
        assertThat(stoppedAt).isBetween(lastGivenEnd + 1, overfullEnd);
        assertStopped(scene, stoppedAt);

        scene.await(scene.ingest(0, 2, 1));
        scene.world.runFor(11_000);
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.world.runFor(1000);
        scene.awaitReady();
        assertStopped(scene, stoppedAt);

        long startsAt = scene.sql(1, "CREATE OR REPLACE QUERY q AS " + ALERT).startsAt();
        assertThat(scene.sql(2, "CREATE OR REPLACE QUERY q AS " + ALERT).startsAt())
                .isEqualTo(startsAt)
                .isGreaterThan(stoppedAt);
        scene.await(scene.ingest(0, 3, 1));
        scene.subscribe(2);
        scene.world.runFor(1000);
        assertThat(scene.results()).containsExactly(1L, 3L);
        assertThat(scene.lines).filteredOn(ResultLine.Stopped.class::isInstance).hasSize(1);
        ClusterStatus status = status(scene);
        assertThat(status.problems()).isEmpty();
        assertThat(status.stoppedQueries()).singleElement().returns(startsAt, ClusterStatus.StoppedQuery::endedAt);
        assertThat(scene.rows(0, "SHOW QUERIES").get(0)).endsWith(startsAt, null, null, null);
    }

    @Test
    void aStopIsToldThoughTheQueryIsDroppedBeforeItsShardComesToIt() {
        Scene scene = new Scene(1, ALERT);
        scene.await(scene.ingest(0, Long.MAX_VALUE / 2, TOO_MANY));
        scene.sql(0, "DROP QUERY q");
        scene.subscribe(0);
        scene.world.runFor(3000);
        assertThat(scene.lines)
                .filteredOn(line -> !(line instanceof ResultLine.Progress))
                .hasExactlyElementsOfTypes(ResultLine.Stopped.class);
        assertThat(status(scene).problems()).isEmpty();
    }

    @Test
    void aReplacementThatCannotStartTheQueryAgainIsRefused() {
        Scene scene = new Scene(1, ALERT);
        String joined = "CREATE OR REPLACE QUERY joined AS " + ALERT.replace("SELECT", "SELECT feeder,")
                + " LEFT JOIN meters USING (id)";
        scene.sql(0, "CREATE TABLE meters (id BIGINT PRIMARY KEY, feeder INT);" + joined);
        overfill(scene);
        scene.sql(0, "ALTER STREAM s ADD COLUMN feeder INT");

        assertThatThrownBy(() -> scene.sql(0, joined)).hasMessageContaining("more than one source");
    }

    /** Gives the end of the alert's window that had too many rows. */
    private static long overfill(Scene scene) {
        long acceptedAt =
                scene.await(scene.ingest(0, Long.MAX_VALUE / 2, TOO_MANY)).acceptedAt();
        scene.world.runFor(3000);
        return acceptedAt + 1;
    }

    private static void assertStopped(Scene scene, long at) {
        ClusterStatus status = status(scene);
        assertThat(status.problems()).singleElement().asString().contains("Query q stopped", "rows");
        assertThat(status.stoppedQueries()).hasSize(1);
        String reason = status.stoppedQueries().get(0).reason();
        assertThat(status.stoppedQueries()).containsExactly(new ClusterStatus.StoppedQuery("q", at, reason, null));
        for (int node = 0; node < 3; node++) {
            List<Object> listed = scene.rows(node, "SHOW QUERIES").get(0);
            assertThat(listed).endsWith(at, reason, null);
            assertThat(scene.await(((Backend) scene.node(node)).vitals()).stoppedQueries())
                    .isEqualTo(1);
        }
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }
}
