package dev.millrace.cli;

import static dev.millrace.cli.PostgresCluster.assertRefused;
import static dev.millrace.cli.PostgresCluster.execute;
import static dev.millrace.cli.PostgresCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** MATCH_RECOGNIZE on real nodes, through PostgreSQL's protocol, the commands, a layer and a sink. */
@Timeout(400)
class PatternsOnAClusterTest {
    private static final String SAGS = """
            CREATE QUERY sags AS SELECT * FROM r MATCH_RECOGNIZE (PARTITION BY m ORDER BY ts
              MEASURES S.ts AS began, LEAST(S.v, MIN(L.v)) AS depth, E.ts AS ended
              PATTERN (S L* E) DEFINE S AS v < 207, L AS v <= 212, E AS v > 212);
            """;
    private static final String SQL =
            "CREATE STREAM r (m VARCHAR, ts TIMESTAMP, v DOUBLE, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);" + SAGS
                    + """
            CREATE QUERY trips AS SELECT * FROM (SELECT * FROM r WHERE v = 0) MATCH_RECOGNIZE (PARTITION BY m ORDER BY ts
              MEASURES LAST(ts) - FIRST(ts) AS ms, ts - PREV(ts) AS pause AFTER MATCH SKIP TO NEXT ROW
              PATTERN (T{3}) WITHIN INTERVAL '1' MINUTE DEFINE T AS v = 0);
            CREATE QUERY counted AS SELECT COUNT(*) AS n FROM TUMBLE(sags, window_end, INTERVAL '30' SECOND) GROUP BY window_end;
            CREATE ALARM deep ON sags PER m RAISE WHEN depth < 190;
            """;
    private static final String HEADER = "m,ts,v\n";

    /** It ends with a sag and two runs of trips under way. */
    private static final String BEFORE = csv("a,00:00,230 b,00:00,0 c,00:00,0 a,00:01,205 a,00:02,180 a,00:03,209");

    private static final String AFTER =
            csv("a,00:04,230 a,00:05,200 a,00:06,230 b,00:20,0 c,00:20,0 b,00:59,0 c,01:01,0 a,01:30,230");

    @TempDir
    Path dir;

    @Test
    void matchesAreThoseOfARunThoughANodeIsKilledInTheMiddleOfThem() throws Exception {
        PostgresCluster cluster = PostgresCluster.start(dir, 3, true);
        try (Receiver webhook = new Receiver(() -> 204);
                Connection ana = connect(cluster, "ana", "read,define");
                Connection bob = connect(cluster, "bob", "read")) {
            execute(ana, SQL);
            assertRefused("42501", "needs the role define", () -> execute(bob, SAGS.replace("sags", "own")));
            assertRefused(
                    "42601",
                    "use DROP and CREATE",
                    () -> execute(ana, "CREATE OR REPLACE QUERY trips AS SELECT m FROM r"));
            cluster.command(
                    "sql",
                    "CREATE SINK feed FROM sags WITH (connector = 'http', url = '" + webhook.url()
                            + "', format = 'json')");
            cluster.ingest("r", HEADER + BEFORE);
            ProcessHandle victim = ProcessHandle.of(new LocalCluster(dir, 3, cluster.port(), null, List.of())
                            .nodes()
                            .get(2)
                            .pid())
                    .orElseThrow();
            victim.destroyForcibly();
            victim.onExit().join();
            cluster.ingest("r", HEADER + AFTER);

            List<String> ofRun = CommandsTest.succeed(
                            "run",
                            Files.writeString(dir.resolve("all.sql"), SQL).toString(),
                            Files.writeString(dir.resolve("r.csv"), HEADER + BEFORE + AFTER)
                                    .toString(),
                            "--json")
                    .lines()
                    .toList();
            assertThat(ofRun).hasSize(6);
            // The node's death may mark them.
            assertThat(cluster.command("tail", "sags", "trips", "counted", "deep", "--from-start", "--json", "-n6")
                            .lines()
                            .filter(line -> line.contains("\"rows\""))
                            .map(line -> line.replace("\"gap\":true,", "")))
                    .containsExactlyInAnyOrderElementsOf(ofRun);
            assertThat(
                            rows(
                                    bob,
                                    "SELECT m, EXTRACT(SECOND FROM began)::INT, depth, EXTRACT(SECOND FROM ended)::INT FROM sags"))
                    .containsExactly("a|1|180.0|4", "a|5|200.0|6");
            assertThat(rows(bob, "SELECT m, ms, pause FROM trips")).containsExactly("b|59000|39000");
            assertThat(rows(bob, "SHOW QUERIES LIKE 'sags'").toString()).contains("|pattern|");
            assertThat(rows(bob, "EXPLAIN trips").toString())
                    .contains("filter|by_value", "opening|by_value", "keeps|every_key");
            while (webhook.postsWith("\"depth\":200.0").isEmpty()) {
                Thread.sleep(20);
            }
            assertThat(webhook.postsWith("\"depth\":180.0")).isNotEmpty();
        } finally {
            cluster.stop();
        }
    }

    private static String csv(String rows) {
        return rows.replaceAll("\\d\\d:\\d\\d", "2026-07-01T10:$0Z").replace(' ', '\n') + "\n";
    }

    private static Connection connect(PostgresCluster cluster, String user, String roles) throws SQLException {
        String token =
                cluster.command("token", "create", user, "--roles=" + roles).strip();
        return cluster.connect(
                0, token, "sslmode=verify-full&sslrootcert=" + cluster.keys().authority());
    }
}
