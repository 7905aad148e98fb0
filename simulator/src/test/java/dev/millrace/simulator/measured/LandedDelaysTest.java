package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.check.Repeatable;
import dev.millrace.simulator.fleet.Host;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A meter's node pauses twice, inside long windows on {@code accepted_at}. */
final class LandedDelaysTest {
    private static final String WINDOWS = " FROM HOP(s, accepted_at, INTERVAL '1 s', INTERVAL '20 s') ";

    private final Desk desk =
            new Desk("CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' MINUTE);"
                    + "CREATE TABLE t (kw BIGINT PRIMARY KEY);"
                    + "INSERT INTO t VALUES (1);"
                    + ("CREATE QUERY total AS SELECT SUM(kw) AS kw" + WINDOWS + "GROUP BY window_end;")
                    + ("CREATE QUERY ordered AS SELECT LAST_VALUE(kw) AS kw" + WINDOWS + "GROUP BY window_end;")
                    + ("CREATE QUERY timed AS SELECT MAX(accepted_at) AS newest" + WINDOWS + "GROUP BY window_end;")
                    + ("CREATE QUERY joined AS SELECT COUNT(*) AS n" + WINDOWS
                            + "JOIN t USING (kw) GROUP BY window_end"));

    private Host entry;
    private long begunAt;
    private long behindMs;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyWindowThatMeetsADelayIsMarkedAndNoOther(boolean restarts) {
        pauseTwice(number -> new ProducerNumber("meter", number));
        List<Gap> delays = delays();
        if (restarts) {
            desk.world.runFor(8_000);
            desk.fleet.hosts().stream()
                    .filter(host -> !host.equals(entry))
                    .limit(1)
                    .forEach(host -> host.machine().kill());
        }
        desk.world.runFor(22_000);

        assertThat(delays).hasSize(2);
        for (Host host : desk.fleet.hosts()) {
            List<ResultLine.Window> windows =
                    Desk.only(ResultLine.Window.class, desk.followOn(host, new Cursor("total", 0L)));
            assertThat(windows)
                    .filteredOn(window -> window.start() >= begunAt
                            && window.start() < delays.get(1).to())
                    .isNotEmpty()
                    .allMatch(window -> window.gap() == delays.stream().anyMatch(delay -> overlaps(window, delay)))
                    .allMatch(window -> window.gap() || Desk.valuesOf(window).equals(List.of(200L)));
        }
        List.of("ordered", "timed", "joined").forEach(this::assertEveryOverlapIsMarked);
    }

    @Test
    void theyAreIfTheMeterHasNoId() {
        pauseTwice(number -> null);
        assertEveryOverlapIsMarked("total");
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 10})
    void orIfItsNumbersShowThatARequestNeverCame(long periodMs) {
        begin(
                periodMs,
                number -> entry.machine().isPaused() && number % 5 == 0 ? null : new ProducerNumber("meter", number),
                true);
        pause();
        assertEveryOverlapIsMarked("total");
    }

    @Test
    void orIfOneIsRetriedLaterAndTheNextNeverComes() {
        List<ProducerNumber> failed = new ArrayList<>();
        begin(
                100,
                sequence -> {
                    ProducerNumber number = new ProducerNumber("meter", sequence);
                    boolean fails = entry.machine().isPaused() && failed.size() < 2;
                    if (fails) {
                        failed.add(number);
                    }
                    return fails ? null : number;
                },
                true);
        desk.world.after(2_000, () -> send(failed.get(0)));
        pause();
        assertEveryOverlapIsMarked("total");
    }

    @Test
    void orIfItsStampsShowThatItIsStillBehind() {
        begin(100, number -> new ProducerNumber("meter", number), false);
        desk.world.after(600, () -> behindMs = 600);
        pause();
        assertEveryOverlapIsMarked("total");
    }

    private void assertEveryOverlapIsMarked(String name) {
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor(name, 0L))))
                .as(name)
                .filteredOn(window -> delays().stream().anyMatch(delay -> overlaps(window, delay)))
                .hasSizeGreaterThan(6)
                .allMatch(ResultLine.Window::gap);
    }

    private static boolean overlaps(ResultLine.Window window, Gap delay) {
        return delay.from() < window.end() && window.start() < delay.to();
    }

    private List<Gap> delays() {
        return List.copyOf(desk.view(desk.fleet.hosts().indexOf(entry))
                .shortfalls()
                .delays()
                .get(0));
    }

    private void pauseTwice(LongFunction<@Nullable ProducerNumber> numbers) {
        begin(100, numbers, false);
        pause();
        pause();
    }

    private void begin(long periodMs, LongFunction<@Nullable ProducerNumber> numbers, boolean dropsUnnumbered) {
        Repeatable.watch(desk.fleet);
        String leader = desk.status().leader();
        entry = desk.fleet.hosts().stream()
                .filter(host -> !host.address().equals(leader))
                .findFirst()
                .orElseThrow();
        long[] sent = {0};
        desk.world.runFor(1_020 - desk.now() % 1_000);
        begunAt = desk.now();
        desk.world.every(periodMs, () -> {
            ProducerNumber number = numbers.apply(sent[0]++);
            if (number != null || !dropsUnnumbered) {
                send(number);
            }
        });
        desk.world.runFor(21_300);
    }

    private void send(@Nullable ProducerNumber number) {
        Bytes row = Bytes.of(("{\"kw\":1,\"ts\":" + (desk.now() - behindMs) + "}").getBytes(StandardCharsets.UTF_8));
        desk.fleet.call(
                "ingest", entry, node -> node.ingest("s", RecordFormat.NDJSON, row, number), ack -> {}, error -> {});
    }

    private void pause() {
        entry.machine().pause();
        desk.world.runFor(600);
        entry.machine().resume();
        desk.world.runFor(7_400);
    }
}
