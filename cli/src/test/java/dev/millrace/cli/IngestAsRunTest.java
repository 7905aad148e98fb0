package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A file gives a real node the windows that it gives {@code run}, or {@code ingest} fails. */
@Timeout(300)
class IngestAsRunTest {
    private static final long START = 1_700_000_400_000L;
    private static final String STREAM =
            "CREATE STREAM %s (ts TIMESTAMP, meter INT, kwh BIGINT, note VARCHAR, WATERMARK FOR ts AS %s);";

    @TempDir
    static Path dir;

    private static String url;

    @BeforeAll
    static void startNode() {
        int port = FreePorts.inARow(2);
        url = "--url=http://127.0.0.1:" + port;
        succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);
    }

    @AfterAll
    static void stopNode() {
        run("cluster", "stop", "--dir=" + dir);
    }

    @Test
    void aLargeExportSortedByMeterGivesTheSameWindows() throws IOException {
        StringBuilder rows = new StringBuilder("ts,meter,kwh,note\n,0,0,no time\n");
        // Wide rows make several parts, and each meter's run newest first.
        for (int meter = 0; meter < 20; meter++) {
            for (int second = 600; second >= 0; second--) {
                rows.append(
                        START + 1000L * second + "," + meter + "," + second * meter + "," + "x".repeat(1000) + "\n");
            }
        }
        String file = write("export.csv", rows.toString());
        String sql = STREAM.formatted("export", "ts")
                + "CREATE QUERY used AS SELECT meter, COUNT(*) AS n, LAST(kwh) - FIRST(kwh) AS kwh"
                + " FROM TUMBLE(export, ts, INTERVAL '1' MINUTE) GROUP BY window_end, meter";
        succeed("sql", url, sql);
        assertThat(succeed("ingest", url, "export", file, "--producer-id=once"))
                .startsWith("Accepted 12021 records\n1 came too late");
        assertThat(succeed("ingest", url, "export", file, "--producer-id=once")).contains("12021 had been sent before");

        List<String> alone = succeed("run", write("q.sql", sql), file, "--json")
                .lines()
                .limit(10)
                .toList();
        assertThat(alone).allMatch(window -> window.contains("{\"meter\":2,\"n\":60,\"kwh\":118}"));
        assertThat(succeed("tail", url, "used", "--from-start", "--json", "-n10")
                        .lines())
                .isEqualTo(alone);
    }

    @Test
    void aFileThatWouldBeLateIsNotSentUnlessThatIsAllowed() throws IOException {
        succeed("sql", url, STREAM.formatted("live", "accepted_at - INTERVAL '2' SECOND"));
        String old = write("old.csv", "ts\n" + START);
        assertFails(
                run("ingest", url, "live", old), 1, "a new stream with WATERMARK FOR ts AS ts, or give --allow-late");
        assertFails(run("ingest", url, "live", write("ahead.csv", "ts\n2099-01-01T00:00Z")), 1, "max_ahead");
        assertThat(succeed("ingest", url, "live", old, "--allow-late", "--json"))
                .contains("\"late\":1");
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(url.substring("--url=".length()))))) {
            assertThat(client.readLog("live", 0, record -> {})).isEqualTo(1);
        }
    }

    @Test
    void anOlderFileOrPipeFailsOnceTheWatermarkHasPassedIt() throws IOException {
        succeed("sql", url, STREAM.formatted("history", "ts"));
        succeed("ingest", url, "history", write("june.csv", "ts\n" + (START + 1)));
        String may = "ts\n" + START + "\n";
        assertFails(run("ingest", url, "history", write("may.csv", may)), 1, "They were not sent");
        InputStream keyboard = System.in;
        System.setIn(new ByteArrayInputStream(may.getBytes(StandardCharsets.UTF_8)));
        try {
            assertFails(
                    run("ingest", url, "history"), 1, "lack 1 of the records, which were late. A pipe is not sorted");
        } finally {
            System.setIn(keyboard);
        }
    }

    private static String write(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text).toString();
    }
}
