package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.Ack;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node's clock steps at once, as when they share a machine or a time server. */
final class ClockStepTest {
    private static final long TWO_DAYS_MS = 172_800_000;
    private static final long DOUBT_MS = 300_000;
    private static final String COUNT =
            "SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end";

    @ParameterizedTest
    @CsvSource({"1, 172800000", "1, -400", "3, 172800000", "3, -10000", "3, 400"})
    void aStepThatIsUndoneMovesNoWindow(int nodes, long stepMs) {
        Scene scene = new Scene(nodes, COUNT);
        sendFor(scene, 2000);
        long steppedAt = scene.world.wallMs();
        setClocks(scene, stepMs);
        sendFor(scene, 4000);
        assertThat(leadMs(scene)).isBetween(-100L, 0L);
        assertThat(status(scene).problems()).singleElement().asString().contains("The clocks have stepped");
        setClocks(scene, 0);
        sendFor(scene, 3000);

        assertThat(status(scene).problems()).isEmpty();
        // A long step forward cannot be told from a suspend, so it marks as a short stall does.
        long markedForMs = stepMs > 500 ? 4000 : 0;
        assertThat(windows(scene))
                .hasSizeGreaterThan(8)
                .filteredOn(ResultLine.Window::gap)
                .hasSizeBetween((int) (markedForMs / 1500), (int) (markedForMs / 1000))
                .allMatch(window -> window.end() > steppedAt - 200 && window.end() <= steppedAt + markedForMs);
        assertThat(scene.results().subList(1, 8)).containsOnly(10L);
    }

    @ParameterizedTest
    @CsvSource({"-114, 0", "-114, 2", "-269, 0", "-269, 2", "-800, 0", "-800, 1"})
    void clocksThatAreSetRightAreBelievedIfOneNodeKeptTheTime(long stepMs, int keepsRunning) {
        Scene scene = new Scene(3, COUNT);
        setClocks(scene, stepMs);
        for (int after = 1; after < 3; after++) {
            scene.machine((keepsRunning + after) % 3).kill();
            scene.world.runFor(3000);
            scene.awaitReady();
        }
        assertThat(leadMs(scene)).isLessThan(-100L);
        setClocks(scene, 0);
        scene.world.runFor(8000);

        assertThat(status(scene).problems()).isEmpty();
        assertThat(leadMs(scene)).isBetween(-100L, 0L);
    }

    @Test
    void aNewLeaderAndRestartedVotersGoOnIgnoringAStep() {
        Scene scene = new Scene(3, COUNT);
        setClocks(scene, TWO_DAYS_MS);
        String leader = status(scene).leader();
        List<Host> restarted = scene.fleet.hosts().stream()
                .sorted((a, b) ->
                        Boolean.compare(b.address().equals(leader), a.address().equals(leader)))
                .limit(2)
                .toList();
        for (Host host : restarted) {
            host.machine().kill();
            scene.world.runFor(3000);
            scene.awaitReady();
            assertThat(leadMs(scene)).isBetween(-100L, 0L);
        }
        setClocks(scene, 0);
        scene.world.runFor(3000);

        assertThat(leadMs(scene)).isBetween(-100L, 0L);
        assertThat(status(scene).problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {400, -400, -4000, TWO_DAYS_MS})
    void aStepThatLastsIsAdoptedWithAMarkOnEachWindowThatItDistorts(long stepMs) {
        Scene scene = new Scene(1, COUNT);
        sendFor(scene, 1000);
        setClocks(scene, stepMs);
        scene.world.runFor(DOUBT_MS - 3000);
        assertThat(leadMs(scene)).isBetween(-100L, 0L);
        long steadyFrom = scene.world.wallMs() + 100;
        sendFor(scene, 15_000);
        long steadyUntil = scene.world.wallMs() + stepMs - 100;

        assertThat(leadMs(scene) - stepMs).isBetween(-100L, 0L);
        assertThat(status(scene).problems()).isEmpty();
        assertThat(firstPage(scene).endOffset()).isGreaterThan(150);
        List<ResultLine.Window> windows = windows(scene);
        assertThat(windows).anyMatch(ResultLine.Window::gap);
        assertThat(windows.get(windows.size() - 1).gap()).isFalse();
        for (int index = 0; index < windows.size(); index++) {
            ResultLine.Window window = windows.get(index);
            if (!window.gap() && window.start() >= steadyFrom && window.end() <= steadyUntil) {
                assertThat(scene.results().get(index)).isBetween(9L, 11L);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void afterARestartWithAFastClockOnlyRunningTimeCounts(int nodes) {
        Scene scene = new Scene(nodes, COUNT);
        scene.sql(
                0, "CREATE STREAM brief (id INT) WITH (retention = '60 s'); CREATE QUERY gone AS SELECT id FROM brief");
        ProducerNumber number = new ProducerNumber("meter", 0);
        scene.await(send(scene, "brief", "{\"id\":7}", number));
        sendFor(scene, 2000);
        scene.sql(0, "DROP QUERY gone");
        scene.world.runFor(12_000);
        restart(scene, TWO_DAYS_MS);
        sendFor(scene, 1000);
        scene.world.runFor(25_000);

        assertThat(firstPage(scene).endOffset()).isEqualTo(30);
        assertThat(scene.await(send(scene, "brief", "{\"id\":7}", number)).duplicate())
                .isTrue();
        scene.subscribe(0, "gone");
        scene.subscribe(0);
        scene.world.runFor(1000);
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum()).isEqualTo(7 + 30);
        var brief = scene.await(scene.node(0).stream("brief"));
        scene.await(scene.node(0).read(brief, 0));

        scene.world.runFor(25_000);
        assertThatThrownBy(() -> scene.await(scene.node(0).read(brief, 0))).hasMessageContaining("past retention");
    }

    @Test
    void afterARestartWithASlowClockIngestGoesOnAndTheCorrectionIsTakenAtOnce() {
        Scene scene = new Scene(3, COUNT);
        restart(scene, -TWO_DAYS_MS);
        sendFor(scene, 6000);
        assertThat(status(scene).problems()).singleElement().asString().contains("ahead of", "half speed");
        setClocks(scene, 0);
        scene.world.runFor(2000);

        assertThat(leadMs(scene)).isBetween(-100L, 0L);
        assertThat(status(scene).problems()).isEmpty();
        assertThat(windows(scene)).hasSizeGreaterThan(2).allMatch(ResultLine.Window::gap);
    }

    @Test
    void windowsOnMeasuredTimeAreMarkedWhileTheClustersTimeIsAheadOfTheClocks() {
        Scene scene = new Scene(1, COUNT);
        scene.sql(
                0,
                "CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND);"
                        + "CREATE QUERY n AS SELECT COUNT(*) FROM TUMBLE(m, ts, INTERVAL '1 s') GROUP BY window_end");
        restart(scene, 1500);
        scene.world.runFor(10_000);
        setClocks(scene, 0);
        scene.world.runFor(2000);
        int late = 0;
        for (int row = 0; row < 60; row++) {
            long ts = scene.world.wallMs() - row % 2 * 1000L;
            late += scene.await(send(scene, "m", "{\"ts\":" + ts + "}", null)).late();
            scene.world.runFor(100);
        }
        scene.subscribe(0, "n");
        scene.world.runFor(3000);

        assertThat(late).isPositive();
        assertThat(scene.windows()).hasSizeGreaterThan(4).allMatch(ResultLine.Window::gap);
    }

    private static void setClocks(Scene scene, long errorMs) {
        scene.world.machines().forEach(machine -> machine.setClockErrorMs(errorMs));
    }

    private static void restart(Scene scene, long errorMs) {
        scene.world.machines().forEach(Machine::kill);
        setClocks(scene, errorMs);
        scene.awaitReady();
    }

    /** Ten records a second, however long the replies take. */
    private static void sendFor(Scene scene, long durationMs) {
        for (long sentMs = 0; sentMs < durationMs; sentMs += 100) {
            CompletableFuture<Ack> ack = scene.ingest(0, 1, 1);
            scene.world.runFor(100);
            // A batch that is on its way when the time jumps is past its deadline.
            boolean takenOrRetryable = scene.await(ack.handle((done, error) ->
                    error == null || ((MillraceException) error).code().retryable()));
            assertThat(takenOrRetryable).isTrue();
        }
    }

    private static CompletableFuture<Ack> send(
            Scene scene, String stream, String json, @Nullable ProducerNumber number) {
        return scene.node(0)
                .ingest(stream, RecordFormat.NDJSON, Bytes.of(json.getBytes(StandardCharsets.UTF_8)), number);
    }

    /** How far the cluster's time is ahead of the true time. */
    private static long leadMs(Scene scene) {
        return status(scene).time() - scene.world.wallMs();
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }

    private static LogPage firstPage(Scene scene) {
        return scene.await(scene.node(0).read(scene.await(scene.node(0).stream("s")), 0));
    }

    private static List<ResultLine.Window> windows(Scene scene) {
        scene.subscribe(0);
        scene.world.runFor(1500);
        return scene.windows().toList();
    }
}
