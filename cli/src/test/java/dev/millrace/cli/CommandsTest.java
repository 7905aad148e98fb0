package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.TableWriter;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.Stalls;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands as a user runs them, against real node processes. */
@Timeout(300)
class CommandsTest {
    @TempDir
    Path dir;

    record Outcome(int code, String out, String err) {}

    @AfterEach
    void stopNodes() {
        run("cluster", "stop", "--dir", dir.toString());
    }

    @Test
    void aClusterTakesRecordsAndKeepsThemThroughAKillAndAStop() throws Exception {
        int port = FreePorts.inARow(6);
        String url = "--url=http://127.0.0.1:" + port;
        LocalCluster cluster = new LocalCluster(dir, 3, port, null, List.of());
        assertThat(succeed("cluster", "start", "--dir=" + dir, "--port=" + port))
                .contains("3 nodes are ready");
        assertThat(succeed(
                        "sql",
                        url,
                        "CREATE STREAM s (k INT, note VARCHAR); CREATE QUERY big AS SELECT k, note FROM s WHERE k > 1"))
                .contains("s: done", "big: query starts at");
        String good = Files.writeString(dir.resolve("good.csv"), "k,note\n1,a\n2,\"é\nx\"\n3,\n")
                .toString();
        assertThat(succeed("ingest", url, "s", good, "--producer-id=p")).contains("Accepted 3 records");
        String bad = Files.writeString(dir.resolve("bad.ndjson"), "{\"k\":5}\n{\"k\":[]}\n")
                .toString();
        assertFails(run("ingest", url, "s", bad), 1, "line 2");
        assertFails(run("sql", url, "CREATE QUERY q AS SELECT nope FROM s"), 1, "nope");
        assertFails(run("tail", url, "nope"), 1, "nope");

        fillATable(url);

        List<LocalNode> before = cluster.nodes();
        ProcessHandle victim = ProcessHandle.of(before.get(0).pid()).orElseThrow();
        victim.destroyForcibly();
        victim.onExit().join();
        cluster.start();
        assertThat(cluster.nodes().get(0).pid()).isNotEqualTo(victim.pid());
        assertThat(cluster.nodes().subList(1, 3)).isEqualTo(before.subList(1, 3));
        assertThat(succeed("ingest", url, "s", good, "--producer-id=p")).contains("3 had been sent before");
        assertThat(Stalls.outlast(() -> succeed("status", url)))
                .contains("Ready", "ROUTED ON", before.get(2).address());

        assertThat(succeed("cluster", "stop", "--dir=" + dir)).contains("Stopped 3 nodes");
        assertFails(run("status", url, "--timeout=1"), Millrace.EXIT_UNAVAILABLE, "127.0.0.1");
        assertFails(run("cluster", "start", "--dir=" + dir, "--port=" + (port + 2)), 1, "--port " + port);
        cluster.start();
        assertThat(succeed("tail", url, "big", "--from-start", "-n1"))
                .hasLineCount(2)
                .contains("big  k=2  note=\"é\\nx\"", "k=3  note=null");
        raiseAnAlarm(url);
        assertThat(succeed("table", url, "sites").lines())
                .containsExactlyInAnyOrder("{\"k\":2,\"site\":\"north\"}", "{\"k\":4,\"site\":\"last\"}");
        assertFails(run("table", url, "s"), 1, "no table named s");
        succeed("sql", url, "DROP QUERY big");
        assertThat(succeed("tail", url, "big", "--after=0", "--json"))
                .hasLineCount(1)
                .contains("{\"k\":3,\"note\":null}]}");
    }

    /** By a file, by SQL and by the Java client. */
    private void fillATable(String url) throws IOException {
        assertThat(succeed("sql", url, "CREATE TABLE sites (k INT PRIMARY KEY, site VARCHAR)"))
                .contains("sites: done");
        succeed(
                "ingest",
                url,
                "sites",
                Files.writeString(dir.resolve("sites.csv"), "k,site\n1,a\n2,b\n")
                        .toString());
        assertThat(succeed("sql", url, "UPDATE sites SET site = 'north' WHERE k = 2"))
                .contains("sites: table changes at");
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(url.substring("--url=".length()))));
                TableWriter sites = client.tableWriter("sites")) {
            for (int i = 0; i < 30_000; i++) {
                var unused = sites.upsert(4, "version " + i);
            }
            var unused = sites.upsert(4, "last");
            unused = sites.delete(1);
        }
    }

    @Test
    void aTableGainsAColumnAndIsReplacedOnlyByAFileThatIsSound() throws IOException {
        int port = FreePorts.inARow(2);
        String url = "--url=http://127.0.0.1:" + port;
        succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);
        fillATable(url);
        succeed("sql", url, "ALTER TABLE sites ADD COLUMN kva DOUBLE");
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create("http://127.0.0.1:" + port)));
                TableWriter sites = client.tableWriter("sites")) {
            var unused = sites.upsert(5, "new", 0.5);
            unused = sites.delete(4);
        }
        String bad = Files.writeString(dir.resolve("bad.csv"), "k,site,kva\n7,a,1\n8,b,many\n")
                .toString();
        assertFails(run("ingest", url, "sites", bad, "--replace"), 1, "no row was replaced");
        assertThat(succeed("table", url, "sites").lines())
                .containsExactlyInAnyOrder(
                        "{\"k\":2,\"site\":\"north\",\"kva\":null}", "{\"k\":5,\"site\":\"new\",\"kva\":0.5}");

        String good = Files.writeString(dir.resolve("good.csv"), "k,site,kva\n2,south,1.5\n")
                .toString();
        assertThat(succeed("ingest", url, "SITES", good, "--replace")).contains("replaced all the rows");
        assertThat(succeed("table", url, "sites").lines()).containsExactly("{\"k\":2,\"site\":\"south\",\"kva\":1.5}");

        Path moves = Files.writeString(dir.resolve("moves.csv"), "k,site\n9,east\n");
        succeed("ingest", url, "sites", moves.toString(), "--producer-id=moves");
        Files.writeString(moves, "k,site\n9,east\n2,west\n");
        succeed("ingest", url, "sites", moves.toString(), "--producer-id=moves");
        assertThat(succeed("table", url, "sites").lines())
                .as("a column that a resumed file leaves out")
                .contains("{\"k\":2,\"site\":\"west\",\"kva\":1.5}");

        Path none = Files.writeString(dir.resolve("none.csv"), "");
        assertThat(run("ingest", url, "sites", none.toString(), "--replace").err())
                .contains("is empty");
        assertThat(run("ingest", url, "sites", Files.writeString(none, "k,site").toString(), "--replace")
                        .err())
                .contains("names all of the table's columns");
        assertThat(succeed("table", url, "sites")).isNotBlank();
        succeed("ingest", url, "sites", Files.writeString(none, "k,site,kva\n").toString(), "--replace");
        assertThat(succeed("table", url, "sites")).isBlank();
    }

    @Test
    void historyIsReplayedInItsOwnTimeAndLateRowsAreReadBack() throws IOException {
        int port = FreePorts.inARow(2);
        String url = "--url=http://127.0.0.1:" + port;
        succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);
        succeed("sql", url, """
                CREATE STREAM s (ts TIMESTAMP, kw INT, WATERMARK FOR ts AS ts);
                CREATE QUERY daily AS SELECT SUM(kw) AS kw
                FROM TUMBLE(s, ts, INTERVAL '1' DAY, 'Europe/Paris') GROUP BY window_end""");
        Path first = Files.writeString(dir.resolve("a.csv"), "ts,kw\n2007-03-25T12:00:00Z,1\n2007-03-26T00:00:00Z,2\n");
        Path second =
                Files.writeString(dir.resolve("b.csv"), "ts,kw\n2007-03-26T01:00:00Z,4\n2007-03-25T13:00:00Z,8\n");

        assertThat(succeed("ingest", url, "s", first.toString())).doesNotContain("late");
        assertThat(succeed("ingest", url, "s", second.toString(), "--allow-late"))
                .contains("1 came too late", "s_late");

        assertThat(succeed("tail", url, "daily", "--from-start", "--json", "-n1"))
                .contains("\"window_start\":1174777200000,\"window_end\":1174860000000,\"rows\":[{\"kw\":1}]");
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create("http://127.0.0.1:" + port)))) {
            List<String> late = new ArrayList<>();
            assertThat(client.readLog("s_late", 0, late::add)).isEqualTo(3);
            assertThat(late).singleElement().asString().contains("\"kw\":8,\"_offset\":2");
        }
    }

    private void raiseAnAlarm(String url) throws IOException {
        assertThat(succeed("sql", url, """
                CREATE STREAM volts (k INT, v INT); CREATE ALARM low ON volts PER k RAISE WHEN v < 207;
                CREATE QUERY few AS SELECT k FROM TUMBLE(volts, accepted_at, INTERVAL '1 s')
                GROUP BY window_end, k HAVING COUNT(*) < 10""")).contains("RAISE WHEN SILENT");
        succeed(
                "ingest",
                url,
                "volts",
                Files.writeString(dir.resolve("volts.csv"), "k,v\n1,200\n2,201\n1,230\n")
                        .toString());
        assertThat(succeed("alarms", url))
                .hasLineCount(1)
                .contains("low  [raised now]  k=2  alarm=\"raised\"", "v=201")
                .containsPattern("since=\\d{4}-\\d\\d-\\d\\dT");
        assertFails(run("alarms", url, "few"), 1, "not an alarm");
        succeed("sql", url, "DROP ALARM low");
        assertThat(succeed("tail", url, "low", "--raised", "--json"))
                .hasLineCount(1)
                .contains("\"raised\":[]");
    }

    @Test
    void commandsThatActReportAsJson() {
        int port = FreePorts.inARow(2);
        String address = "127.0.0.1:" + port;
        Path keys = dir.resolve("security");
        String credentials = "\"ca\":\"%s/ca.pem\",\"token_file\":\"%s/admin.token\"}".formatted(keys, keys);
        assertThat(succeed("secure", "--dir=" + keys, "--hosts=a", "--json").lines())
                .containsExactly(
                        "{\"host\":\"a\",\"folder\":\"" + keys + "/hosts/a\",\"made\":true}", "{" + credentials);
        assertThat(succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port, "--secure", "--json"))
                .hasLineCount(1)
                .contains("{\"nodes\":[{\"id\":0,\"url\":\"https://" + address, credentials);

        Function<String, String> asAdmin = command -> succeed(Stream.concat(
                                Stream.of(command.split(" ", -1)),
                                Stream.of(
                                        "--json",
                                        "--url=https://" + address,
                                        "--ca=" + keys.resolve("ca.pem"),
                                        "--token-file=" + keys.resolve("admin.token")))
                        .toArray(String[]::new))
                .strip();
        assertThat(asAdmin.apply("token create t --roles=read"))
                .startsWith("{\"name\":\"t\",\"user\":\"t\",\"roles\":[\"read\"],\"token\":\"");
        assertThat(asAdmin.apply("token revoke t")).isEqualTo("{\"name\":\"t\",\"revoked\":true}");
        assertThat(asAdmin.apply("activate " + address)).startsWith("{\"address\":\"" + address);
        assertThat(asAdmin.apply("accept-loss")).isEqualTo("{\"accepted\":true}");
        assertThat(succeed("cluster", "stop", "--dir=" + dir, "--json").strip()).isEqualTo("{\"stopped\":1}");
    }

    @Test
    void aStartThatCannotWorkSaysWhyInOneLine() throws IOException {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertFails(
                    run("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + taken.getLocalPort()),
                    1,
                    "is in use");
        }
        Files.writeString(dir.resolve("node-0"), "");
        assertFails(
                run("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + FreePorts.inARow(2)),
                1,
                "node 0 exited: cannot write to the data folder");
        assertFails(run("cluster", "start", "--dir=" + dir, "--router=nope"), 1, "nope");
    }

    @Test
    void badUsageGetsOneLine() {
        assertFails(run("frobnicate"), 2, "frobnicate");
        assertFails(run("node", "--data-dir=" + dir, "--address=7400"), 2, "host:port");
        assertFails(run("status", "--url=ftp://x"), 2, "http://host:port");
        assertFails(run("tail"), 2, "QUERY");
        assertThat(succeed("ingest", "--help")).contains("Examples:");
    }

    static void assertFails(Outcome outcome, int code, String text) {
        assertThat(outcome.err()).startsWith("millrace: ").contains(text).hasLineCount(1);
        assertThat(outcome.code()).isEqualTo(code);
    }

    static String succeed(String... arguments) {
        Outcome outcome = run(arguments);
        assertThat(outcome.code()).as(outcome.toString()).isZero();
        return outcome.out();
    }

    /** A command that is sent to nodes outlasts their stalls, and what it says of those is left out. */
    static Outcome run(String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int code = Millrace.run(new PrintWriter(out, true), new PrintWriter(err, true), patient(arguments));
        if (!hasOption("--url", arguments)) {
            return new Outcome(code, out.toString(), err.toString());
        }
        // Only a try that went unanswered puts a refusal in doubt.
        return err.toString().contains("an earlier attempt may have been applied, and a later one was refused")
                ? run(arguments)
                : new Outcome(code, Stalls.leftOutOf(out.toString()), Stalls.leftOutOf(err.toString()));
    }

    /** A stall and an election can use up the usual timeout. */
    static String[] patient(String... arguments) {
        return hasOption("--url", arguments) && !hasOption("--timeout", arguments)
                ? Stream.concat(Stream.of(arguments), Stream.of("--timeout=120"))
                        .toArray(String[]::new)
                : arguments;
    }

    private static boolean hasOption(String name, String... arguments) {
        return Stream.of(arguments).anyMatch(word -> word.startsWith(name));
    }
}
