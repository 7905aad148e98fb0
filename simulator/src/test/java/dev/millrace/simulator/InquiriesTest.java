package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InquiriesTest {
    private static final String PER_SECOND = " FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) ";

    private final Scene scene = new Scene(5, "SELECT id FROM s WHERE k = 1");

    @Test
    void anyNodeListsWhatAnotherHasAcknowledged() {
        scene.sql(
                0,
                "CREATE STREAM t (a INT); CREATE QUERY Sag_2 AS SELECT a FROM t; CREATE QUERY sag_1 AS SELECT SUM(v)"
                        + PER_SECOND + "GROUP BY window_end; CREATE QUERY sagx AS SELECT a FROM t; DROP QUERY q");
        scene.await(scene.ingest(1, 7, 3));

        assertThat(rows("SHOW STREAMS"))
                .map(row -> row.subList(0, 4))
                .containsExactly(List.of("s", 4L, 3L, 1L), List.of("t", 1L, 0L, 2L));
        assertThat(rows("SHOW QUERIES")).map(row -> row.get(0)).containsExactly("sag_1", "Sag_2", "sagx");
        assertThat(rows("show queries like 'SAG\\_%'")).map(row -> row.get(0)).containsExactly("sag_1", "Sag_2");
        assertThat(rows("SHOW QUERIES LIMIT 1"))
                .map(row -> row.subList(0, 5))
                .containsExactly(List.of("sag_1", "s", "window", 1000L, 1000L));
    }

    @Test
    void describesStreamsAndResults() {
        scene.sql(0, "CREATE STREAM q (a INT)");

        assertThat(rows("DESCRIBE q"))
                .containsExactly(List.of("a", "INT", false), List.of("accepted_at", "TIMESTAMP", true));
        assertThat(rows("DESCRIBE QUERY q")).containsExactly(List.of("id", "BIGINT", false));
        assertThatThrownBy(() -> rows("DESCRIBE nothing")).hasMessageContaining("no such stream or query: nothing");
        assertThatThrownBy(() -> rows("DROP QUERY q; SHOW QUERIES")).hasMessageContaining("cannot share a request");
    }

    @Test
    void theScriptOfEverythingReplaysOnAnEmptyClusterAndOnItsOwn() {
        scene.sql(0, """
                CREATE STREAM "Odd ""name\"\"" (a INT) WITH (retention = '1 hour');
                CREATE QUERY narrow AS SELECT * FROM "Odd ""name\"\"";
                ALTER STREAM "Odd ""name\"\"" ADD COLUMN "B" VARCHAR, ADD c DOUBLE;
                CREATE OR REPLACE QUERY wide AS SELECT * -- all three
                FROM "Odd ""name\"\"";""");
        String script = scriptOf(scene);

        Scene copy = new Scene(1, "SELECT id FROM s WHERE k = 1");
        copy.sql(0, script);
        scene.sql(1, script);

        assertThat(scriptOf(copy)).isEqualTo(scriptOf(scene)).isEqualTo(script);
        assertThat(copy.rows(0, "DESCRIBE narrow")).hasSize(1);
        assertThat(copy.rows(0, "DESCRIBE wide")).hasSize(3);
        assertThat(rows("SHOW CREATE q")).containsExactly(List.of("CREATE QUERY q AS SELECT id FROM s WHERE k = 1;"));
    }

    @Test
    void coversTablesAndAlarms() {
        scene.sql(0, """
                CREATE TABLE meters (id BIGINT, feeder INT, PRIMARY KEY (id));
                CREATE ALARM low ON s PER id RAISE WHEN v < 207 CLEAR WHEN v > 212;
                CREATE QUERY joined AS SELECT feeder FROM s JOIN meters USING (id)""");
        Scene copy = new Scene(1, "SELECT id FROM s WHERE k = 1");
        copy.sql(0, scriptOf(scene));

        assertThat(copy.rows(0, "SHOW ALARMS")).map(row -> row.get(0)).containsExactly("low");
        assertThat(copy.rows(0, "SHOW TABLES")).map(row -> row.get(0)).containsExactly("meters");
        assertThat(copy.rows(0, "DESCRIBE ALARM low")).map(row -> row.get(0)).contains("id");
        assertThat(explain("joined")).containsEntry("stream", "s");
        assertThat(explain("ALARM low")).containsKey("alarm");
    }

    @Test
    void aScriptReplaysOnItsOwnClusterThoughANewColumnHasMadeANameAmbiguous() {
        String joined = "CREATE QUERY joined AS SELECT feeder FROM s JOIN meters USING (id)";
        scene.sql(0, "CREATE TABLE meters (id BIGINT PRIMARY KEY, feeder INT);" + joined);
        scene.sql(0, "ALTER STREAM s ADD COLUMN feeder INT");
        String script = scriptOf(scene);
        List<List<Object>> queries = rows("SHOW QUERIES");

        scene.sql(1, script);

        assertThat(scriptOf(scene)).isEqualTo(script);
        assertThat(rows("SHOW QUERIES")).isEqualTo(queries);
        assertThatThrownBy(() -> scene.sql(0, joined + " WHERE k = 1")).hasMessageContaining("more than one source");
    }

    /** A script that says OR REPLACE is run again after an upgrade too, and a newer release may refuse a text that is running. */
    @Test
    void soDoesAReplacementWithTheSameText() {
        String joined = "CREATE OR REPLACE QUERY joined AS SELECT feeder FROM s JOIN meters USING (id)";
        scene.sql(0, "CREATE TABLE meters (id BIGINT PRIMARY KEY, feeder INT);" + joined);
        scene.sql(0, "ALTER STREAM s ADD COLUMN feeder INT");
        List<List<Object>> queries = rows("SHOW QUERIES");

        scene.sql(1, joined);

        assertThat(rows("SHOW QUERIES")).isEqualTo(queries);
        assertThatThrownBy(() -> scene.sql(0, joined + " WHERE k = 1")).hasMessageContaining("more than one source");
    }

    @Test
    void aScriptOfManyPagesIsWhole() {
        scene.sql(
                0,
                IntStream.range(0, 5000)
                        .mapToObj(i -> "CREATE QUERY q" + i + " AS SELECT id FROM s WHERE k = " + i)
                        .collect(Collectors.joining(";")));

        assertThat(rows("SHOW CREATE ALL"))
                .hasSize(5002)
                .last()
                .isEqualTo(List.of("CREATE QUERY q4999 AS SELECT id FROM s WHERE k = 4999;"));
    }

    @Test
    void anExportPutsAQuerysReadersBeforeAStreamThatTookItsName() {
        scene.sql(0, "CREATE QUERY loads AS SELECT id FROM s; CREATE QUERY limits AS SELECT id FROM s");
        scene.sql(
                0, "CREATE QUERY high AS SELECT id FROM (SELECT id FROM loads UNION ALL SELECT id FROM limits) both_");
        scene.sql(0, "CREATE STREAM loads (id BIGINT); CREATE TABLE limits (id BIGINT PRIMARY KEY, most INT)");
        scene.sql(0, "CREATE QUERY later AS SELECT most FROM loads JOIN limits USING (id)");
        String export = scriptOf(scene);

        assertThat(export).containsSubsequence("QUERY high", "STREAM loads", "QUERY later");
        assertThat(export).containsSubsequence("QUERY high", "TABLE limits", "QUERY later");
        new Scene(1, "SELECT id FROM s").sql(0, export.replaceAll("CREATE QUERY q .*", ""));
    }

    @Test
    void andBeforeOneWhoseLateRowsTookIt() {
        scene.sql(0, "CREATE QUERY x_late AS SELECT id FROM s; CREATE QUERY high AS SELECT id FROM x_late");
        scene.sql(0, "CREATE STREAM x (id BIGINT, ts TIMESTAMP, WATERMARK FOR ts AS ts)");
        scene.sql(0, "CREATE QUERY later AS SELECT id FROM x_late");

        assertThat(scriptOf(scene)).containsSubsequence("QUERY high", "STREAM x", "QUERY later");
    }

    @Test
    void anExportReplaysWhenReadersAreOlderThanAnAddedColumn() {
        scene.sql(0, "CREATE STREAM north (k INT); CREATE STREAM south (k INT, phase VARCHAR)");
        scene.sql(0, "ALTER STREAM north ADD COLUMN phase VARCHAR");
        scene.sql(0, "CREATE QUERY everywhere AS SELECT * FROM north UNION ALL SELECT * FROM south");
        scene.sql(0, "ALTER STREAM south ADD COLUMN hz DOUBLE");
        String export = scriptOf(scene);

        Scene empty = new Scene(1, "SELECT id FROM s");
        empty.sql(0, "DROP STREAM s CASCADE");
        empty.sql(0, export);
        assertThat(scriptOf(empty)).isEqualTo(export);
    }

    @Test
    void explainsWhatIsSharedAndWhatIsScanned() {
        scene.sql(
                0,
                "CREATE QUERY total AS SELECT SUM(v)" + PER_SECOND + "WHERE k = 1 GROUP BY window_end;"
                        + "CREATE QUERY other AS SELECT SUM(v)" + PER_SECOND + "WHERE k = 2 GROUP BY window_end");

        assertThat(
                        explain(
                                "SELECT AVG(v) FROM HOP(s, accepted_at, INTERVAL '2' SECOND, INTERVAL '1' MINUTE) WHERE k = 1 GROUP BY window_end"))
                .containsAllEntriesOf(
                        Map.of("filter", "by_value", "shares_state", "1", "shares_pass", "2", "panes", "30"));
        assertThat(explain("total")).containsAllEntriesOf(Map.of("shares_state", "0", "shares_pass", "1"));
        assertThat(explain("CREATE QUERY x AS SELECT id FROM s WHERE v * 2 > id"))
                .containsEntry("filter", "by_range");
        assertThat(explain("CREATE QUERY x AS SELECT id FROM s WHERE CAST(k AS VARCHAR) NOT LIKE '1_'"))
                .containsEntry("filter", "scan");
        assertThat(rows("SHOW QUERIES")).hasSize(3);
    }

    private Map<Object, Object> explain(String what) {
        return rows("EXPLAIN " + what).stream().collect(Collectors.toMap(row -> row.get(0), row -> row.get(1)));
    }

    private List<List<Object>> rows(String inquiry) {
        return scene.rows(4, inquiry);
    }

    private static String scriptOf(Scene scene) {
        return scene.rows(0, "SHOW CREATE ALL").stream()
                .map(row -> (String) row.get(0))
                .collect(Collectors.joining("\n"));
    }
}
