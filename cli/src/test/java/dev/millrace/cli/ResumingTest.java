package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.freePorts;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.MillraceClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands that go on from where they stopped, against a real node. */
@Timeout(300)
class ResumingTest {
    /** Rows are wide, so that few of them make many parts. */
    private static final String PADDING = "x".repeat(1000);

    @TempDir
    static Path dir;

    private static String address;
    private static String url;

    @BeforeAll
    static void startNode() {
        int port = freePorts(2);
        address = "http://127.0.0.1:" + port;
        url = "--url=" + address;
        succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);
    }

    @AfterAll
    static void stopNode() {
        run("cluster", "stop", "--dir=" + dir);
    }

    @Test
    void anIngestThatWasKilledGoesOnWithNoRecordTwice() throws IOException {
        succeed(
                "sql",
                url,
                "CREATE STREAM killed (n INT) WITH (unknown_fields = 'ignore'); CREATE QUERY begun AS SELECT n FROM killed WHERE n = 0");
        String file = write("killed.csv", 100_000, -1);
        Process ingest = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Millrace.class.getName(),
                        "ingest",
                        url,
                        "killed",
                        file)
                .start();
        succeed("tail", url, "begun", "--from-start", "-n1");
        ingest.toHandle().destroyForcibly();
        ingest.onExit().join();
        // On a slow machine it may have got to the end first. Then it has said so, and its user would not run it again.
        if (ingest.getInputStream().readAllBytes().length == 0) {
            assertThat(succeed("ingest", url, "killed", file)).contains("Accepted 100000 records, of which");
        }
        assertThat(numbersIn("killed"))
                .isEqualTo(IntStream.range(0, 100_000).boxed().toList());
    }

    @Test
    void aFileGoesOnOnceItsBadRecordIsMendedAndIsThenNewAgain() throws IOException {
        succeed("sql", url, "CREATE STREAM mended (n INT) WITH (unknown_fields = 'ignore')");
        assertFails(run("ingest", url, "mended", write("mended.csv", 12_000, 11_000)), 1, "line 11002, field 'n'");
        int before = numbersIn("mended").size();
        assertThat(before).isBetween(8000, 11_000);
        assertFails(run("ingest", url, "mended", write("shorter.csv", 6000, -1)), 1, "--restart");

        String file = write("mended.csv", 12_000, -1);
        assertThat(succeed("ingest", url, "mended", file, "--json"))
                .isEqualToIgnoringNewLines("{\"accepted\":12000,\"sent_before\":" + before + ",\"late\":0}");
        assertThat(numbersIn("mended"))
                .isEqualTo(IntStream.range(0, 12_000).boxed().toList());
        assertThat(succeed("ingest", url, "mended", file)).doesNotContain("before");
        assertThat(numbersIn("mended")).hasSize(24_000);
    }

    @Test
    void aNamedFileCountsOnceUntilItIsRestarted() throws IOException {
        succeed("sql", url, "CREATE STREAM named (n INT) WITH (unknown_fields = 'ignore')");
        String file = write("named.csv", 3, -1);
        succeed("ingest", url, "named", file, "--producer-id=march");
        assertThat(succeed("ingest", url, "named", file, "--producer-id=march")).contains("3 had been sent before");
        String other = write("other.csv", 2, -1);
        assertFails(run("ingest", url, "named", other, "--producer-id=march"), 1, "is now different");
        succeed("ingest", url, "named", other, "--producer-id=march", "--restart");
        assertThat(numbersIn("named")).containsExactly(0, 1, 2, 0, 1);
    }

    @Test
    void tailGoesOnFromItsCursorFile() throws IOException {
        succeed("sql", url, "CREATE STREAM ticks (n INT); CREATE QUERY every AS SELECT n FROM ticks");
        for (int n = 0; n < 4; n++) {
            succeed(
                    "ingest",
                    url,
                    "ticks",
                    Files.writeString(dir.resolve("one.csv"), "n\n" + n).toString());
        }
        String cursor = "--cursor=" + dir.resolve("every.cursor");
        assertThat(succeed("tail", url, "every", cursor, "--from-start", "-n1")).endsWith("n=0\n");
        assertThat(succeed("tail", url, "every", cursor, "--from-start", "-n2"))
                .hasLineCount(2)
                .contains("n=1\n", "n=2\n");
        assertThat(succeed("tail", url, "every", cursor, "-n1")).endsWith("n=3\n");
        assertFails(run("tail", url, "every", "--cursor=" + dir.resolve("one.csv")), 1, "is not a cursor file");
    }

    @Test
    void exportedDefinitionsAreTheVeryOnesThatTheClusterHas() throws IOException {
        String query = "CREATE QUERY odd AS SELECT n FROM notes\nWHERE note = 'a\033;b'";
        succeed("sql", url, "CREATE STREAM notes (n INT, note VARCHAR); " + query);
        String exported = succeed("export", url);
        assertThat(exported).contains(query + ";\n");
        // A CREATE can be repeated only with the same text.
        Path file = Files.writeString(dir.resolve("all.sql"), exported);
        assertThat(succeed("sql", url, "--json", "--file=" + file))
                .startsWith("{\"results\":[")
                .contains("\"odd\"");
    }

    private static String write(String name, int rows, int badRow) throws IOException {
        Stream<String> lines = IntStream.range(0, rows).mapToObj(row -> (row == badRow ? "oops" : row) + "," + PADDING);
        return Files.write(
                        dir.resolve(name),
                        Stream.concat(Stream.of("n,note"), lines).toList())
                .toString();
    }

    private static List<Integer> numbersIn(String stream) {
        List<Integer> numbers = new ArrayList<>();
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)))) {
            client.readLog(
                    stream,
                    0,
                    record -> numbers.add(Integer.valueOf(record.substring("{\"n\":".length(), record.indexOf(',')))));
        }
        return numbers;
    }
}
