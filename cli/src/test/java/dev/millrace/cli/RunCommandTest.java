package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.CommandsTest.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunCommandTest {
    private static final String READINGS = "CREATE STREAM r (ts TIMESTAMP, k INT, v DOUBLE%s);\n";
    private static final List<String> WATERMARKS = List.of(
            "",
            ", WATERMARK FOR ts AS ts - INTERVAL '2' SECOND",
            ", WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND");

    @TempDir
    Path dir;

    @Test
    void windowsAreTheSameOnEveryClockAndInAnyOrderOfRows() throws IOException {
        Random random = new Random(1);
        List<String> rows = new ArrayList<>();
        Map<Long, long[]> byMinute = new TreeMap<>();
        // Over one part, so that the rows of several runs are merged.
        for (int row = 0; row < 300_000; row++) {
            long time = 1_700_000_000_000L + random.nextInt(3_600_000);
            int value = random.nextInt(100);
            rows.add(time + ",1," + value);
            long[] totals = byMinute.computeIfAbsent(time / 60_000, minute -> new long[2]);
            totals[0]++;
            totals[1] += value;
        }
        String data = write("data.csv", "ts,k,v\n" + String.join("\n", rows));
        List<String> expected = byMinute.values().stream()
                .map(totals -> totals[0] + "," + totals[1] + ".0")
                .toList();
        for (String watermark : WATERMARKS) {
            String sql = READINGS.formatted(watermark)
                    + "CREATE QUERY q AS SELECT COUNT(*) AS n, SUM(v) AS total FROM TUMBLE(r, "
                    + (watermark.isEmpty() ? "accepted_at" : "ts") + ", INTERVAL '1' MINUTE) GROUP BY window_end";
            assertThat(csv(sql, data).stream().map(line -> line.split(",", 4)[3]))
                    .as(watermark)
                    .isEqualTo(expected);
        }
    }

    @Test
    void anExportsSinksArePassedOverAndARaiseInAPartialWindowSaysSo() throws IOException {
        String export = """
                CREATE STREAM s (v DOUBLE);
                CREATE ALARM a ON TUMBLE(s, accepted_at, INTERVAL '1' HOUR) RAISE WHEN MAX(v) > 253;
                CREATE ALARM b ON s RAISE WHEN v > 253;
                CREATE SINK page FROM a WITH (connector = 'http', url = 'http://127.0.0.1:1/', format = 'json');
                ALTER SINK page PAUSE""";
        String data = write("s.csv", "accepted_at,v\n2026-07-01T10:57:00Z,260\n2026-07-01T11:01:00Z,260\n");

        assertThat(succeed("run", write("q.sql", export), data, "--json").lines())
                .hasSize(2)
                .allMatch(line -> line.contains("\"partial\":true") == line.contains("\"query\":\"a\""));
    }

    @Test
    void anotherQueryThatNeedsEveryInstantChangesNoResult() throws IOException {
        Random random = new Random(2);
        StringBuilder rows = new StringBuilder("ts,k,v\n");
        for (long row = 0, time = 0; row < 3000; row++, time += random.nextInt(900)) {
            rows.append(time + "," + random.nextInt(4) + "," + random.nextInt(10) + "\n");
        }
        String data = write("data.csv", rows.toString());
        for (String watermark : WATERMARKS) {
            String window = "HOP(r, " + (watermark.isEmpty() ? "accepted_at" : "ts")
                    + ", INTERVAL '4' SECOND, INTERVAL '10' SECOND)";
            for (String query : List.of(
                    "CREATE QUERY q AS SELECT k, LAST_VALUE(v) AS v FROM " + window + " GROUP BY window_end, k",
                    "CREATE ALARM q ON " + window + " PER k RAISE WHEN AVG(v) > 5 FOR 4 SECONDS",
                    "CREATE ALARM q ON r PER k RAISE WHEN v < 3 FOR 2 SECONDS CLEAR WHEN v > 6",
                    "CREATE ALARM q ON r PER k RAISE WHEN SILENT FOR 5 SECONDS")) {
                String sql = READINGS.formatted(watermark) + query;
                List<String> alone = csv(sql, data, "--epoch=ms");
                List<String> beside =
                        csv(sql + "; CREATE QUERY z AS SELECT k FROM r WHERE accepted_at < ts", data, "--epoch=ms");
                assertThat(alone).as(sql).hasSizeGreaterThan(10);
                assertThat(beside.stream().map(line -> line.substring("q,".length())))
                        .as(sql)
                        .containsExactlyInAnyOrderElementsOf(alone);
            }
        }
    }

    @Test
    void alarmsStopWhereTheFileDoesUnlessTheClockRunsOn() throws IOException {
        String data = write("data.csv", "ts,k,v\n0,1,200\n0,2,230\n5,1,201\n20,1,230\n21,1,199\n");
        for (String watermark : WATERMARKS) {
            String sag = READINGS.formatted(watermark) + "CREATE ALARM sag ON r PER k RAISE WHEN v < 207 FOR 3 SECONDS";
            assertThat(csv(sag, data, "--epoch=s"))
                    .containsExactly(
                            "1,raised,1970-01-01T00:00:03.000Z,1970-01-01T00:00:00.000Z,200.0",
                            "1,cleared,1970-01-01T00:00:20.000Z,1970-01-01T00:00:20.000Z,230.0");
            assertThat(csv(sag, data, "--epoch=s", "--until=1970-01-01T00:00:24.001Z"))
                    .hasSize(3);
            assertThat(csv(sag, data, "--epoch=s", "--until=1970-01-01T00:01Z")).hasSize(3);
            String dead =
                    READINGS.formatted(watermark) + "CREATE ALARM dead ON r PER k RAISE WHEN SILENT FOR 18 SECONDS";
            assertThat(csv(dead, data, "--epoch=s"))
                    .containsExactly("2,raised,1970-01-01T00:00:18.000Z,1970-01-01T00:00:00.000Z");
        }
    }

    @Test
    void recordsSeeTheTableOfTheirTime() throws IOException {
        String sql = READINGS.formatted("") + """
                CREATE TABLE meters (k INT PRIMARY KEY, feeder VARCHAR);
                INSERT INTO meters VALUES (3, 'spare');
                CREATE QUERY q AS SELECT r.k, m.feeder FROM r JOIN meters m ON r.k = m.k;
                CREATE ALARM dead ON r PER k RAISE WHEN SILENT FOR 15 SECONDS EXPECTING meters""";
        String data = write("data.csv", "ts,k,v\n10,1,0\n20,1,0\n20,2,0\n30,2,0\n");
        String table = write("meters.csv", "K;Feeder\n1;north\n2;north\n");
        String switching =
                "meters=" + write("switching.ndjson", "{\"k\": 1, \"feeder\": \"south\", \"accepted_at\": 20}");
        assertThat(csv(sql, data, table, switching, "--epoch=s", "-q", "q"))
                .containsExactly("1,north", "1,south", "2,north", "2,north");
        assertThat(csv(sql, data, table, "--epoch=s", "-q", "dead"))
                .singleElement()
                .asString()
                .startsWith("3,raised,1970-01-01T00:00:25.000Z");
    }

    @Test
    void aTableKeepsAColumnThatAFilesHeaderLeavesOut() throws IOException {
        String sql = READINGS.formatted("") + """
                CREATE TABLE meters (k INT PRIMARY KEY, feeder INT, hi INT);
                CREATE QUERY q AS SELECT feeder, hi FROM r JOIN meters USING (k)""";
        String limits = "meters=" + write("limits.csv", "k,feeder,hi\n1,17,5\n2,17,6\n");
        String moves = "meters=" + write("moves.csv", "k,feeder\n1,18\n");
        String lifted = "meters=" + write("lifted.csv", "k,hi\n2,\n");
        assertThat(csv(sql, "r=" + write("data.csv", "ts,k\n10,1\n20,2\n"), limits, moves, lifted, "--epoch=s"))
                .containsExactly("18,5", "17,");
    }

    @Test
    void aLogThatWasReadBackKeepsItsLateRows() throws IOException {
        String data = write("log.ndjson", """
                {"ts": 10, "k": 1, "_offset": 0, "accepted_at": 10}
                {"ts": 30, "k": 2, "_offset": 1, "accepted_at": 30}
                {"ts": 11, "k": 3, "_offset": 2, "accepted_at": 31}
                """);
        for (String watermark : WATERMARKS.subList(1, 3)) {
            String sql = write("q.sql", READINGS.formatted(watermark) + "CREATE QUERY q AS SELECT k FROM r_late");
            Outcome outcome = run("run", sql, data, "--epoch=s", "--json");
            assertThat(outcome.out())
                    .isEqualTo("{\"query\":\"q\",\"window_start\":31000,\"window_end\":31001,\"rows\":[{\"k\":3}]}\n");
            assertThat(outcome.err()).contains("late or with no time: 1", "r_late");
        }
    }

    @Test
    void aLateRowCountsInOpenWindowsAndOtherwiseItsQueryIsNamed() throws IOException {
        String data = write("log.csv", "accepted_at,ts,v\n10,10,1\n30,30,2\n31,11,4\n");
        String sum = "CREATE QUERY %s AS SELECT SUM(v) AS v FROM TUMBLE(r, ts, INTERVAL '%s') GROUP BY window_end;";
        for (String watermark : WATERMARKS.subList(1, 3)) {
            String sql = READINGS.formatted(watermark) + sum.formatted("coarse", "1 minute")
                    + sum.formatted("fine", "1 s") + "CREATE QUERY above AS SELECT v FROM fine";
            Outcome outcome = run("run", write("q.sql", sql), data, "--epoch=s", "--json");
            assertThat(outcome.out()).contains("\"v\":7").doesNotContain("\"v\":4");
            assertThat(outcome.err())
                    .contains(
                            "fine: late rows left out: 1, stamped from 1970-01-01T00:00:11Z",
                            "above: late rows left out: 1")
                    .doesNotContain("coarse");
        }
    }

    @Test
    void aWindowThatALogLeftOpenIsPartialAndRaisesNoAlarm() throws IOException {
        String data = write("log.csv", "accepted_at,ts,v\n9000,10,1\n9001,70,1\n");
        String window = "TUMBLE(r, ts, INTERVAL '1' MINUTE)";
        String sql = READINGS.formatted(WATERMARKS.get(1))
                + "CREATE QUERY q AS SELECT SUM(v) AS v FROM " + window + " GROUP BY window_end;"
                + "CREATE ALARM low ON " + window + " RAISE WHEN SUM(v) < 2 CLEAR WHEN SUM(v) > 2";
        assertThat(csv(sql, data, "--epoch=s", "-q", "q").stream().map(line -> line.split(",", 4)[2]))
                .containsExactly("false", "true");
        assertThat(csv(sql, write("short.csv", "accepted_at,ts,v\n9000,10,1\n"), "--epoch=s", "-q", "low"))
                .isEmpty();
    }

    @Test
    void textStaysTextInASpreadsheetAndOnATerminal() throws IOException {
        String sql = "CREATE STREAM s (note VARCHAR, n INT); CREATE QUERY q AS SELECT note AS \"=x\", n FROM s";
        String data = write("data.csv", "note,n\n=1+1,-1\n@A1,\n\"a;=B\",3\n\"\",4\n,5\n\033[2J,6\n");
        assertThat(succeed("run", write("q.sql", sql), data, "--as=csv"))
                .startsWith("'=x,n\n'=1+1,-1\n'@A1,\n\"a;=B\",3\n\"\",4\n,5\n");
        assertThat(succeed("run", write("q.sql", sql), data))
                .contains("== q", "\\u001b[2J")
                .doesNotContain("\033");
    }

    @Test
    void whatCannotBeRunIsRefusedInOneLine() throws IOException {
        String sql = write("q.sql", READINGS.formatted("") + "CREATE ALARM dead ON r RAISE WHEN SILENT FOR 1 SECOND");
        String timeless = write("timeless.csv", "k,v\n1,2\n");
        assertFails(run("run", sql, timeless), 1, "--column ts=FIELD");
        assertFails(
                run("run", sql, write("bad.csv", "k,v\n1,2\n1,?\n")),
                1,
                "bad.csv, line 3, field 'v': '?' is not a finite number. If it stands for no value, give --null '?'");
        assertFails(run("run", sql, "nope=" + timeless), 1, "no stream or table named nope");
        assertFails(run("run", sql, timeless, "-q", "nope"), 1, "no query named nope");
        assertFails(run("run", sql, timeless, "-o", timeless), 1, "would overwrite");
        assertFails(run("run", sql, timeless, "--time=k"), 1, "no stream has such a TIMESTAMP");
    }

    /** The result's lines, without the header. */
    @Test
    void aDateThatCouldBeginWithItsYearNeedsItsOrder() throws IOException {
        String sql = READINGS.formatted("") + "CREATE QUERY q AS SELECT ts FROM r";
        String data = write("dates.csv", "ts,k,v\n26-10-24 10:00,1,1\n26-10-25 10:00,1,1\n");
        assertFails(run("run", write("q.sql", sql), data, "--zone=UTC"), 1, "--dates ymd");
        assertThat(csv(sql, data, "--zone=UTC", "--dates=ymd")).allMatch(line -> line.startsWith("2026-10-2"));
        assertThat(csv(sql, write("dates.csv", "ts,k,v\n26-10-99 10:00,1,1\n"), "--zone=UTC"))
                .singleElement()
                .asString()
                .startsWith("1999-10-26");
    }

    @Test
    void influxDbsAnnotationsAreNotesAndItsRepeatedHeadersAreNoRecords() throws IOException {
        String sql = READINGS.formatted("") + "CREATE QUERY q AS SELECT v FROM r";
        String table = """
                #group,false,false,false,false,true
                #datatype,string,long,dateTime:RFC3339,double,string
                #default,_result,,,,
                ,result,table,_time,_value,k
                ,,0,2026-06-01T10:00:0%1$dZ,%1$d.5,7

                """;
        String data = write("influx.csv", table.formatted(1) + table.formatted(2));
        assertThat(csv(sql, data, "--column=ts=_time", "--column=v=_value", "--skip-unknown", "--skip-lines=#"))
                .containsExactly("1.5", "2.5");
        assertFails(
                run("run", write("q.sql", sql), data, "--column=ts=_time", "--column=v=_value", "--skip-unknown"),
                1,
                "--skip-lines");
    }

    @Test
    void aRecordMayBeginAsItsHeaderDoes() throws IOException {
        String sql = "CREATE STREAM r (site VARCHAR, ts TIMESTAMP); CREATE QUERY q AS SELECT site FROM r";
        assertThat(csv(sql, write("sites.csv", "site,ts\nsite,2026-06-01T10:00:00Z\n")))
                .containsExactly("site");
    }

    @Test
    void anHourThatIsANumberIsOnTheClockOrCountsFromMidnight() throws IOException {
        String sql = READINGS.formatted("") + "CREATE QUERY q AS SELECT ts FROM r";
        String summer = write("summer.csv", "Hora;Fecha;v\n1;13/06/2026;1\n24;13/06/2026;1\n");
        for (String count : List.of("clock", "elapsed")) {
            assertThat(csv(sql, inHours(summer, count)))
                    .satisfiesExactly(
                            first -> assertThat(first).containsPattern("2026-06-12.23:00"),
                            last -> assertThat(last).containsPattern("2026-06-13.22:00"));
        }
        String longDay = write("long.csv", "Fecha;Hora;v\n25/10/2026;3;1\n25/10/2026;25;1\n");
        assertThat(csv(sql, inHours(longDay, "elapsed")))
                .satisfiesExactly(
                        first -> assertThat(first).containsPattern("2026-10-25.01:00"),
                        last -> assertThat(last).containsPattern("2026-10-25.23:00"));
        assertFails(runOn(sql, inHours(longDay, "clock")), 1, "--hours elapsed");
        assertFails(
                runOn(sql, inHours(write("short.csv", "Fecha;Hora;v\n29/03/2026;24;1\n"), "elapsed")),
                1,
                "--hours clock");
        assertFails(runOn(sql, summer, "--column=ts=Fecha", "--column=ts=Hora", "--zone=UTC"), 1, "Give --hours");
    }

    @Test
    void anOutputWhoseNamePromisesAnotherFormatIsRefused() throws IOException {
        String sql = READINGS.formatted("") + "CREATE QUERY q AS SELECT v FROM r";
        String data = write("r.csv", "ts,k,v\n2026-06-23T00:00:00Z,1,120\n");
        for (String name : List.of("x.parquet", "x.XLSX", "x.csv.gz")) {
            assertFails(runOn(sql, data, "--output=" + dir.resolve(name)), 1, "only text");
            assertThat(dir.resolve(name)).doesNotExist();
        }
    }

    @Test
    void titleLinesMayBeAsWideAsTheHeader() throws IOException {
        String sql = READINGS.formatted("") + "CREATE QUERY q AS SELECT v FROM r";
        String records = "ts,k,v\n2026-06-23T00:00:00Z,1,120\n";
        assertThat(csv(sql, write("wide.csv", "Export|v3\n\n,Inverter 1,Inverter 1\n,Phase,Total\n" + records)))
                .containsExactly("120.0");
        assertFails(run("run", write("q.sql", sql), write("wide.csv", ",1,Total\n" + records)), 1, "header");
    }

    @Test
    void eachAlertHasTheTimeOfItsOwnRecord() throws IOException {
        String sql = READINGS.formatted("") + "CREATE QUERY q AS SELECT k FROM r WHERE v < 207";
        String data = write("sags.csv", "ts,k,v\n1782867600000,1,190\n1782871200000,2,195\n1782946800000,3,230\n");
        assertThat(succeed("run", write("q.sql", sql), data, "--json").lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("\"window_start\":1782867600000"),
                        line -> assertThat(line).contains("\"window_start\":1782871200000"));
    }

    @Test
    void aSessionThatTheFilesStartMayHaveCutIsMarkedAndSoIsItsReader() throws IOException {
        String sql = READINGS.formatted(WATERMARKS.get(2))
                + "CREATE QUERY runs AS SELECT k, COUNT(*) AS n FROM SESSION(r, ts, INTERVAL '1' MINUTE) GROUP BY window_end, k;"
                + "CREATE QUERY total AS SELECT SUM(n) AS n FROM runs GROUP BY window_end";
        String data = write(
                "runs.csv", "ts,k,v\n1782900000000,1,1\n1782900030000,1,1\n1782901000000,1,1\n1782903600000,1,1\n");
        for (String query : List.of("runs", "total")) {
            List<String> lines = succeed("run", write("q.sql", sql), data, "--json", "-q", query)
                    .lines()
                    .toList();
            assertThat(lines.get(0)).containsAnyOf("\"gap\":true", "\"partial\":true");
            assertThat(lines.get(1)).doesNotContain("gap", "partial");
        }
    }

    @Test
    void aJoinGivesItsWindowsWhileOneInputIsQuiet() throws IOException {
        String perMinute =
                " AS SELECT k, COUNT(*) AS n FROM TUMBLE(r, ts, INTERVAL '1' MINUTE) %s GROUP BY window_end, k;";
        String sql = READINGS.formatted(WATERMARKS.get(1))
                + "CREATE QUERY busy" + perMinute.formatted("")
                + "CREATE QUERY quiet" + perMinute.formatted("WHERE v < 0")
                + "CREATE QUERY joined AS SELECT COUNT(*) AS n FROM busy LEFT JOIN quiet USING (window_end, k) GROUP BY window_end";
        StringBuilder rows = new StringBuilder("ts,k,v\n");
        for (long minute = 0; minute < 100; minute++) {
            rows.append(1_782_900_000_000L + 60_000 * minute).append(",1,1\n");
        }
        List<String> lines = succeed("run", write("q.sql", sql), write("rows.csv", rows.toString()), "--json")
                .lines()
                .toList();
        assertThat(lines).filteredOn(line -> line.contains("joined")).hasSize(100);
        assertThat(lines.subList(0, 20)).as("none waits for the file's end").anyMatch(line -> line.contains("joined"));
    }

    private List<String> csv(String sql, String... arguments) throws IOException {
        Stream<String> command = Stream.of("run", write("q.sql", sql), "--as=csv");
        return succeed(Stream.concat(command, Stream.of(arguments)).toArray(String[]::new))
                .lines()
                .skip(1)
                .toList();
    }

    private CommandsTest.Outcome runOn(String sql, String... arguments) throws IOException {
        return run(Stream.concat(Stream.of("run", write("q.sql", sql)), Stream.of(arguments))
                .toArray(String[]::new));
    }

    private static String[] inHours(String file, String count) {
        return new String[] {file, "--column=ts=Fecha", "--column=ts=Hora", "--zone=Europe/Madrid", "--hours=" + count};
    }

    private String write(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text).toString();
    }
}
