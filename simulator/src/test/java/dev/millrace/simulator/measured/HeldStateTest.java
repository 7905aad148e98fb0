package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Spells;
import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.Machine;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that serves the stream is silent, which holds the watermark, while every meter goes on reporting to another. */
final class HeldStateTest {
    private static final String SECONDS = "TUMBLE(s, ts, INTERVAL '1' SECOND)";
    private static final String ALARM =
            "CREATE ALARM sag ON " + SECONDS + " PER meter RAISE WHEN AVG(volts) < 207 FOR 3 SECONDS";

    private static final String INCREASE = "CREATE QUERY used AS SELECT meter, INCREASE(volts) AS x FROM " + SECONDS
            + " GROUP BY window_end, meter HAVING x > 207";

    @Test
    void theHoldEndsBeforeItStopsAnAlarm() {
        assertCutShort(afterAPause(3500, ALARM));
    }

    @Test
    void andBeforeItFillsTheRoom() {
        assertCutShort(afterAPause(
                500,
                IntStream.range(0, 12)
                        .mapToObj(n -> "CREATE QUERY q" + n + " AS SELECT meter, AVG(volts + " + n + ") AS x FROM "
                                + SECONDS + " WHERE meter <> " + n + " GROUP BY window_end, meter HAVING x < 207")
                        .collect(Collectors.joining(";"))));
    }

    @Test
    void oneThatThereIsRoomForRunsItsCourse() {
        Desk desk = afterAPause(200, ALARM);

        assertThat(longestHoldMs(desk)).isGreaterThan(15_000);
        assertThat(desk.view(0).spells(0).markedBefore()).isZero();
    }

    @Test
    void norDoesASilentSourceStopOneWhereTheWatermarkFollowsTheData() {
        Desk desk = underLoad("ts", 3500, ALARM);
        desk.send(new ProducerNumber("gateway", 0, new Condition.Stated(SentThrough.of(desk.now()), null, true)), "");
        desk.world.runFor(25_000);

        assertThat(desk.status().stoppedQueries())
                .as("stopped by the wait for a source")
                .isEmpty();
        assertThat(desk.view(0).spells(0).timersMarkedBefore()).as("the marks").isPositive();
    }

    @Test
    void norOneThatHasRoomForLessThanTwoMoreSeconds() {
        Desk desk = underLoad("ts", 7_000, ALARM, HeldStateTest::sendUntilTaken);
        desk.send(new ProducerNumber("gateway", 0, new Condition.Stated(SentThrough.of(desk.now()), null, true)), "");
        desk.world.runFor(15_000);

        assertThat(desk.status().stoppedQueries()).isEmpty();
    }

    @Test
    void norAtLevelNineABacklogThatLandsOnceTheCutHasBroughtItBackToItsFirstSize() {
        Desk desk = underLoad("ts", 7_000, ALARM, HeldStateTest::sendUntilTaken, false);
        desk.send(new ProducerNumber("gateway", 0, new Condition.Stated(SentThrough.of(desk.now()), null, true)), "");
        desk.world.runFor(4_000);
        for (int other = 1; other <= 8; other++) {
            sendUntilTaken(desk, readingsOf(7_000 * other, 7_000, desk.now()), new ProducerNumber("p" + other, 0));
        }
        desk.world.runFor(1_000);
        assertThat(desk.view(0).spells(0).holds().isHeldAt(desk.view(0).time())).isTrue();

        // Those rows can never all fit, so this ends while they are being refused.
        assertThat(desk.status().stoppedQueries()).isEmpty();
    }

    @Test
    void oneThatThereIsRoomToWaitForIsNotGivenUp() {
        Desk desk = underLoad("ts", 200, ALARM);
        long stated = desk.now();
        desk.send(new ProducerNumber("gateway", 0, new Condition.Stated(SentThrough.of(stated), null, true)), "");
        desk.world.runFor(25_000);

        assertThat(desk.view(0).watermarks(0).at(desk.view(0).time())).isLessThan(stated);
    }

    @ParameterizedTest
    @CsvSource({"accepted_at, true", "ts, true", "accepted_at, false", "ts, false"})
    void aBacklogThatLandsAtOnceStopsNoAlarm(String watermark, boolean isFinalized) {
        Desk desk = underLoad(watermark, 3500, ALARM, HeldStateTest::sendUntilTaken, isFinalized);
        long frozenAt = desk.now();
        if (watermark.equals("ts")) {
            desk.send(new ProducerNumber("gateway", 0, new Condition.Stated(SentThrough.of(frozenAt), null, true)), "");
        }
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(18_000);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
        desk.world.runFor(30_000);

        assertThat(desk.status().stoppedQueries()).as("stopped by a backlog").isEmpty();
        assertThat(desk.view(0).nextOffset(0))
                .as("the rows that were taken in the end")
                .isGreaterThan(3500L * 65);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesOneStopAnIncrease(boolean isFinalized) {
        Desk desk = underLoad("ts", 3000, INCREASE, HeldStateTest::sendUntilTaken, isFinalized);
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(25_000);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
        desk.world.runFor(40_000);

        assertThat(desk.status().stoppedQueries())
                .as("stopped by rows that came at once")
                .isEmpty();
        assertThat(desk.view(0).nextOffset(0))
                .as("the rows that were taken in the end")
                .isGreaterThan(3000L * 80);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norOneThatHasHadNoRowsBefore(boolean isFinalized) {
        Desk desk = new Desk(
                Shape.ofNodes(3).withHeap(12 << 20),
                "CREATE STREAM s (ts TIMESTAMP, meter BIGINT, volts DOUBLE, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND);"
                        + INCREASE,
                isFinalized);
        for (int second = 0; second < 25; second++) {
            long stamp = desk.now() - 1000L * (25 - second);
            sendUntilTaken(desk, readingsOf(3000, stamp), new ProducerNumber("meters", second));
        }
        desk.world.runFor(15_000);

        assertThat(desk.status().stoppedQueries())
                .as("stopped by its first rows")
                .isEmpty();
    }

    private static Bytes readingsOf(int meters, long stamp) {
        return readingsOf(0, meters, stamp);
    }

    private static Bytes readingsOf(int first, int meters, long stamp) {
        String csv = IntStream.range(first, first + meters)
                .mapToObj(meter -> stamp + "," + meter + ",230.5\n")
                .collect(Collectors.joining("", "ts,meter,volts\n", ""));
        return Bytes.of(csv.getBytes(StandardCharsets.UTF_8));
    }

    private static void assertCutShort(Desk desk) {
        assertThat(desk.status().stoppedQueries()).as("stopped by a hold").isEmpty();
        assertThat(longestHoldMs(desk)).isBetween(1_000L, 14_000L);
        Spells spells = desk.view(0).spells(0);
        long from = spells.holds().clockAt(spells.holds().lastUntil() - 1);
        assertThat(spells.markedTimers().get(0).from())
                .isLessThan(spells.holds().lastUntil());
        assertThat(spells.markedBefore()).isGreaterThan(from + 15_000);
    }

    private static long longestHoldMs(Desk desk) {
        return desk.view(0).spells(0).holds().all().stream()
                .mapToLong(hold -> hold.until() - hold.from())
                .max()
                .orElse(0);
    }

    private static Desk afterAPause(int meters, String queries) {
        Desk desk = underLoad("accepted_at", meters, queries);
        desk.sendThrough(desk.fleet.hosts().get(2));
        desk.world.runFor(1_000);
        Machine silent = desk.fleet.hosts().get(2).machine();
        silent.pause();
        desk.world.runFor(15_000);
        silent.resume();
        desk.world.runFor(15_000);
        return desk;
    }

    private static Desk underLoad(String watermark, int meters, String queries) {
        return underLoad(watermark, meters, queries, (desk, body) -> send(desk, body, null, () -> {}));
    }

    private static Desk underLoad(String watermark, int meters, String queries, BiConsumer<Desk, Bytes> send) {
        return underLoad(watermark, meters, queries, send, true);
    }

    private static Desk underLoad(
            String watermark, int meters, String queries, BiConsumer<Desk, Bytes> send, boolean isFinalized) {
        Desk desk = new Desk(
                Shape.ofNodes(3).withHeap(12 << 20),
                "CREATE STREAM s (ts TIMESTAMP, meter BIGINT, volts DOUBLE," + " WATERMARK FOR ts AS " + watermark
                        + " - INTERVAL '2' SECOND);" + queries,
                isFinalized);
        desk.world.every(1000, () -> send.accept(desk, readingsOf(meters, desk.now())));
        desk.world.runFor(20_000);
        assertThat(desk.status().stoppedQueries())
                .as("stopped while all was well")
                .isEmpty();
        return desk;
    }

    private static void sendUntilTaken(Desk desk, Bytes body) {
        sendUntilTaken(desk, body, new ProducerNumber("meters", desk.now()));
    }

    private static void sendUntilTaken(Desk desk, Bytes body, ProducerNumber number) {
        send(desk, body, number, () -> desk.world.after(20, () -> sendUntilTaken(desk, body, number)));
    }

    private static void send(Desk desk, Bytes body, @Nullable ProducerNumber number, Runnable onError) {
        desk.fleet.call(
                "ingest",
                desk.fleet.hosts().get(0),
                node -> node.ingest("s", RecordFormat.CSV, body, number),
                ack -> {},
                error -> onError.run());
    }
}
