package dev.millrace.cli;

import static dev.millrace.cli.PostgresCluster.assertRefused;
import static dev.millrace.cli.PostgresCluster.execute;
import static dev.millrace.cli.PostgresCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What operators' own tools send: reads that group, and queries on the catalogs. */
@Timeout(300)
class PostgresToolsTest {
    /** Debian's packages are for its own Python. */
    private static final String PYTHON = System.getProperty("python", "/usr/bin/python3");

    @TempDir
    static Path dir;

    private static PostgresCluster cluster;
    private static Connection jdbc;

    @BeforeAll
    static void start() throws Exception {
        cluster = PostgresCluster.start(dir, 1, false);
        jdbc = cluster.connect(0, "", "");
        execute(jdbc, """
                CREATE STREAM readings (feeder INT, kw DOUBLE, ts TIMESTAMP);
                CREATE QUERY loads AS SELECT * FROM readings;
                CREATE TABLE feeders (id INT PRIMARY KEY, name VARCHAR(20), built TIMESTAMPTZ);
                INSERT INTO feeders (id, name) VALUES (1, 'north'), (2, 'south'), (3, 'gone');
                DELETE FROM feeders WHERE id = 3""");
        cluster.ingest("readings", """
                feeder,kw,ts
                1,1,2027-01-01T12:00:00Z
                2,4,2027-01-01T12:00:20Z
                1,1.5,2027-01-01T12:01:00Z
                3,8,2027-01-01T12:02:59Z
                """);
    }

    @AfterAll
    static void stop() throws SQLException {
        jdbc.close();
        cluster.stop();
    }

    /** Skipped where the clients are not installed. CI installs them. */
    @Test
    void pythonsClientsConnectBrowseAndRead() throws Exception {
        assumeTrue(Files.isExecutable(Path.of(PYTHON))
                && new ProcessBuilder(PYTHON, "-c", "import asyncpg, psycopg, psycopg2, sqlalchemy")
                                .start()
                                .waitFor()
                        == 0);
        Process python = new ProcessBuilder(PYTHON, "-B", "src/test/python/postgres_clients.py", "" + cluster.port())
                .redirectErrorStream(true)
                .start();
        String output = new String(python.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(python.waitFor()).as(output).isZero();
    }

    @Test
    void psqlListsAndDescribes() throws Exception {
        assertThat(cluster.psql(
                        Map.of(),
                        "\\dt\n\\d\n\\dt+ fee*\n\\d loads\n\\d+ public.feeders\n\\dn\n\\l\n\\dv\n\\di\n\\d nothing\n"))
                .doesNotContain("ERROR")
                .contains(
                        "public|loads|table|millrace",
                        "public|feeders|table|millrace|permanent|||table\n(1 row)",
                        "feeder|integer|||\nkw|double precision|||\nts|timestamp with time zone|||",
                        "id|integer||not null|",
                        "Did not find any relation named \"nothing\"");
    }

    @Test
    void jdbcBrowsesTheSchema() throws Exception {
        DatabaseMetaData schema = jdbc.getMetaData();
        assertThat(columnsOf(
                        schema.getTables(null, "public", "%s", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE"))
                .containsExactly("feeders TABLE", "loads TABLE", "readings TABLE");
        assertThat(columnsOf(
                        schema.getColumns(null, null, "feeders", "%"),
                        "ORDINAL_POSITION",
                        "COLUMN_NAME",
                        "TYPE_NAME",
                        "IS_NULLABLE"))
                .containsExactly("1 id int4 NO", "2 name text YES", "3 built timestamptz YES");
        assertThat(columnsOf(schema.getSchemas(), "TABLE_SCHEM")).contains("public");
        assertThat(columnsOf(schema.getCatalogs(), "TABLE_CAT")).containsExactly("millrace");
        assertThat(rows(schema.getPrimaryKeys(null, null, "loads"))).isEmpty();
        assertThat(rows(schema.getImportedKeys(null, null, "loads"))).isEmpty();
        assertThat(rows(schema.getIndexInfo(null, null, "loads", false, true))).isEmpty();
    }

    /** Grafana cannot be installed from Debian, so these have the forms of its probes, its editor's lists and its macros. */
    @Test
    void grafanasQueriesAreAnswered() throws Exception {
        assertThat(rows(jdbc, "SELECT current_setting('server_version_num')::int/100 as version"))
                .containsExactly("1500");
        assertThat(rows(jdbc, "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"))
                .isEmpty();
        assertThat(rows(jdbc, """
                        SELECT floor(extract(epoch from ts)/60)*60 AS "time", avg(kw) AS "kw" FROM public.loads
                        WHERE window_end BETWEEN '2020-01-01T00:00:00.123Z' AND '2200-01-01T00:00:00Z' GROUP BY 1 ORDER BY 1""")).containsExactly("1.7988048E9|2.5", "1.79880486E9|1.5", "1.79880492E9|8.0");
        assertThat(rows(jdbc, """
                        SELECT quote_ident(column_name), data_type FROM information_schema.columns
                        WHERE CASE WHEN array_length(parse_ident('readings'),1) = 2 THEN table_name = (parse_ident('readings'))[2]
                          ELSE quote_ident(table_name) = 'readings' AND quote_ident(table_schema) IN (
                            SELECT trim(s[i]) FROM generate_series(1, 1) as i, string_to_array(current_setting('search_path'),',') s) END"""))
                .containsExactly("feeder|integer", "kw|double precision", "ts|timestamp with time zone");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SELECT count(*), count(DISTINCT feeder), median(kw), max_by(feeder, kw) FROM public.loads => [4|3|2.75|3]
            SELECT count(*), sum(kw) FROM loads WHERE feeder = 9                             => [0|null]
            SELECT feeder FROM loads WHERE feeder = 9 GROUP BY feeder                        => []
            SELECT count(*)                                                                  => [1]
            SELECT DISTINCT feeder % 2 AS odd FROM loads ORDER BY odd DESC                   => [1, 0]
            SELECT feeder AS f, sum(kw) AS s FROM loads GROUP BY f HAVING s < 8 ORDER BY -s  => [2|4.0, 1|2.5]
            SELECT l.feeder FROM loads l ORDER BY kw LIMIT 2 OFFSET 1                        => [1, 2]
            SELECT max(n) FROM (SELECT count(*) AS n FROM loads GROUP BY feeder) AS counts   => [2]
            SELECT f.* FROM (SELECT id, upper(name) FROM feeders) f ORDER BY 1               => [1|NORTH, 2|SOUTH]
            SELECT sum(DISTINCT feeder), avg(DISTINCT feeder), last_value(kw ORDER BY ts DESC) FROM loads => [6|2.0|1.0]
            SELECT last(feeder ORDER BY kw), first_value(kw ORDER BY feeder DESC) FROM loads => [3|8.0]
            SELECT typname FROM pg_type WHERE oid IN (25, 16, '20') ORDER BY oid             => [bool, int8, text]
            SELECT tablename FROM pg_tables WHERE tablename IN ('loads', 'feeders') ORDER BY 1 => [feeders, loads]
            SELECT oid FROM pg_type WHERE oid >= 20 AND oid <= 23 ORDER BY oid               => [20, 21, 23]
            SELECT table_catalog FROM information_schema.tables GROUP BY table_catalog       => [millrace]
            SELECT count(*) FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM pg_class) => [1]
            SELECT oid FROM pg_type ORDER BY oid LIMIT 3                                     => [16, 19, 20]
            SELECT count(*) FROM pg_trigger                                                  => [0]
            """)
    void readsGroupAndNest(String sql, String expected) throws SQLException {
        assertThat(rows(jdbc, sql)).hasToString(expected);
    }

    @Test
    void groupsOfManyRowsAreExact() throws Exception {
        execute(jdbc, "CREATE STREAM many (k INT, v DOUBLE); CREATE QUERY many_all AS SELECT * FROM many");
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, BigDecimal> sums = new TreeMap<>();
        StringBuilder csv = new StringBuilder("k,v\n");
        for (int row = 0; row < 80_000; row++) {
            int key = random.nextInt(25_000);
            double value = random.nextDouble(-1e9, 1e9);
            sums.merge(key, new BigDecimal(value), BigDecimal::add);
            csv.append(key).append(',').append(value).append('\n');
        }
        cluster.ingest("many", csv.toString());
        assertThat(rows(jdbc, "SELECT k, sum(v) FROM many_all GROUP BY k"))
                .isEqualTo(sums.entrySet().stream()
                        .map(sum -> sum.getKey() + "|"
                                + Double.valueOf(sum.getValue().toString()))
                        .toList());
        execute(jdbc, "DROP STREAM many CASCADE");
    }

    @Test
    void aNameMayBeginAsACatalogsDoes() throws SQLException {
        execute(jdbc, "CREATE TABLE pg_unit (id INT PRIMARY KEY); INSERT INTO pg_unit VALUES (7)");
        assertThat(rows(jdbc, "SELECT id FROM pg_unit")).containsExactly("7");
    }

    @Test
    void theCommandLineTakesASelect() {
        assertThat(cluster.command("sql", "SELECT feeder, avg(kw), min(ts) FROM loads GROUP BY 1 LIMIT 1;"))
                .containsPattern("feeder +avg +min\\s+1 +1.25 +2027-01-01");
        assertThat(cluster.command("sql", "--json", "select name from feeders where id = 2"))
                .isEqualToIgnoringWhitespace(
                        "{\"results\":[{\"columns\":[\"name\"],\"types\":[\"VARCHAR\"],\"rows\":[[\"south\"]]}]}");
    }

    @Test
    void aSavepointTakesBackLaterChangesAndAFailedTransactionAppliesNone() throws Exception {
        try (Connection db = cluster.connect(0, "", "")) {
            execute(db, "CREATE TABLE saved (k INT PRIMARY KEY)");
            db.setAutoCommit(false);
            execute(db, "INSERT INTO saved VALUES (1)");
            Savepoint one = db.setSavepoint();
            execute(db, "INSERT INTO saved VALUES (2)");
            assertRefused("42601", "", () -> execute(db, "INSERT nonsense"));
            db.rollback(one);
            db.commit();
            execute(db, "INSERT INTO saved VALUES (3); SAVEPOINT again");
            assertRefused("3B001", "other", () -> execute(db, "RELEASE other"));
            execute(db, "END");
            assertThat(rows(jdbc, "SELECT k FROM saved")).containsExactly("1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SELECT file_read('missing') FROM pg_class                      => 0A000 => 'file_read' is not supported
            SELECT * FROM pg_class, csvread('missing')                     => 0A000 => is not supported
            SELECT * FROM information_schema.users                         => 0A000 => is not supported
            SELECT * FROM pg_class JOIN loads ON TRUE                      => 0A000 => 'loads' is not supported
            SELECT repeat('x', 2000000000) FROM pg_class                   => 0A000 => 'repeat' is not supported
            SELECT '1e999999999'::numeric FROM pg_class                    => 0A000 => 'numeric' is not supported
            SELECT "a"") FROM dual --" FROM pg_class                       => 0A000 => not found
            SELECT 1 FROM pg_class WHERE relname ~ '(a{1000}){1000}'       => 0A000 => 2000 parts
            SELECT * FROM pg_type a, pg_type b, pg_type c, pg_type d, pg_type e, pg_type f, pg_type g => 53200 => no memory is left
            SELECT * FROM readings                                         => 42P01 => through a query
            SELECT kw FROM loads GROUP BY feeder                           => 42601 => 'kw' must be in GROUP BY
            SELECT LAG(kw) OVER (ORDER BY window_end) FROM loads           => 42601 => put it in a CREATE QUERY
            SELECT * FROM loads JOIN feeders ON TRUE                       => 0A000 => JOIN is not supported
            SELECT * FROM loads MATCH_RECOGNIZE (PATTERN (A))              => 0A000 => a standing query can
            """)
    void whatCannotBeAnsweredIsRefused(String sql, String state, String words) throws SQLException {
        assertRefused(state, words, () -> execute(jdbc, sql));
        assertThat(rows(jdbc, "SELECT count(*) FROM pg_namespace")).containsExactly("2");
    }

    @Test
    void aQueryOnTheCatalogsCanBeCancelled() throws Exception {
        try (Connection db = cluster.connect(0, "", "options=-c%20statement_timeout=5")) {
            String all = "(SELECT DISTINCT a.oid AS x, b.oid AS y FROM pg_type a, pg_type b)";
            assertRefused(
                    "57014",
                    "statement_timeout",
                    () -> execute(
                            db,
                            "SELECT count(*) FROM "
                                    + String.join(
                                            ", ",
                                            Stream.of("a", "b", "c", "d", "e")
                                                    .map(alias -> all + alias)
                                                    .toList())));
        }
    }

    private static List<String> columnsOf(ResultSet results, String... labels) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (results.next()) {
            StringJoiner row = new StringJoiner(" ");
            for (String label : labels) {
                row.add(results.getString(label));
            }
            rows.add(row.toString());
        }
        return rows;
    }
}
