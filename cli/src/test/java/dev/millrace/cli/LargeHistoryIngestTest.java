package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.server.runtime.FreePorts;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class LargeHistoryIngestTest {
    private static final long START = 1_700_000_400_000L;
    private static final int METERS = 10_000;
    private static final int SECONDS = 40;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartThatAnIncreaseHasNoRoomForInOneStepIsTaken(boolean isPiped, @TempDir Path dir)
            throws IOException, InterruptedException {
        int port = FreePorts.inARow(2);
        String url = "--url=http://127.0.0.1:" + port;
        List<String> start = List.of("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);
        Path file = dir.resolve("readings.csv");
        Files.write(
                file,
                IntStream.range(-1, METERS * SECONDS)
                        .mapToObj(row -> row < 0
                                ? "ts,meter,kwh"
                                : START + row / METERS * 1000L + "," + row % METERS + "," + row / METERS * 3)
                        .toList());
        try {
            startOnASmallHeap(start);
            succeed(
                    "sql",
                    url,
                    "CREATE STREAM s (ts TIMESTAMP, meter INT, kwh INT, WATERMARK FOR ts AS ts); CREATE QUERY used AS"
                            + " SELECT meter, INCREASE(kwh) AS kwh FROM TUMBLE(s, ts, INTERVAL '10' SECOND)"
                            + " GROUP BY window_end, meter HAVING meter = 7");

            assertThat(isPiped ? pipe(file, url) : succeed("ingest", url, "s", file.toString()))
                    .startsWith("Accepted 400000 records");

            assertThat(succeed("tail", url, "used", "--from-start", "--json", "-n3")
                            .lines()
                            .skip(1))
                    .hasSize(2)
                    .allMatch(window -> window.contains("{\"meter\":7,\"kwh\":30}"));
        } finally {
            run("cluster", "stop", "--dir=" + dir);
        }
    }

    private static String pipe(Path file, String url) throws IOException {
        InputStream keyboard = System.in;
        System.setIn(new ByteArrayInputStream(Files.readAllBytes(file)));
        try {
            return succeed("ingest", url, "s");
        } finally {
            System.setIn(keyboard);
        }
    }

    private static void startOnASmallHeap(List<String> arguments) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Millrace.class.getName())
                .redirectErrorStream(true);
        command.command().addAll(arguments);
        command.environment().merge("MILLRACE_NODE_OPTS", "-Xmx256m", (given, heap) -> given + " " + heap);
        Process process = command.start();
        List<String> output = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as("%s", output).isZero();
    }
}
