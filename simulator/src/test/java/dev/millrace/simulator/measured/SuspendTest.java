package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Ack;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All clocks step forward by more than {@code max_ahead}, the producers' too, as on waking from a suspend. */
final class SuspendTest {
    private static final long DAY_MS = 86_400_000;

    private Desk desk;
    private final List<Long> lateStamps = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, false, 70000", "3, false, 70000", "5, false, 3000000", "3, true, 70000"})
    void rowsCountAgainWithinSecondsAndTheOthersAreMarked(int nodes, boolean followsData, long stepMs) {
        begin(nodes, followsData ? ON_DATA : ON_CLOCK, stepMs);
        long wokeAt = desk.now() + stepMs;
        send(stepMs, 30_000);

        assertThat(lateStamps).isNotEmpty().allMatch(stamp -> stamp < wokeAt + 3_000);
        assertLateRowsAreMarked();
        assertThat(Desk.only(ResultLine.Window.class, lines())).last().matches(window -> !window.gap());
        assertThat(desk.status().problems()).isEmpty();
    }

    @Test
    void soDoRowsThatAreAlwaysBehindTheClock() {
        long lagMs = 20_000;
        long stepMs = 900_000;
        desk = new Desk(ON_DATA + countPer("1 s"));
        send(-lagMs, 5_000);
        desk.fleet.hosts().forEach(host -> host.stepClock(stepMs, false));
        long wokeAt = desk.now() + stepMs;
        send(stepMs - lagMs, 30_000);

        assertThat(lateStamps).isNotEmpty().allMatch(stamp -> stamp < wokeAt - lagMs + 3_000);
        assertLateRowsAreMarked();
        assertThat(Desk.only(ResultLine.Window.class, lines())).last().matches(window -> !window.gap());
    }

    @Test
    void theNextLeaderKeepsTheNewTime() {
        begin(3, ON_CLOCK, 70_000);
        send(70_000, 10_000);
        desk.world.machine(desk.status().leader()).kill();
        desk.world.runFor(20_000);

        assertThat(desk.view(0).time() - desk.now()).isBetween(69_000L, 71_000L);
    }

    @Test
    void aLongStepIsDoubtedAsEverAndMarksMeanwhile() {
        begin(3, ON_CLOCK + "CREATE ALARM sag ON s RAISE WHEN kw < 0;", DAY_MS);
        long steppedAt = desk.now();
        send(DAY_MS, 30_000);

        assertThat(desk.view(0).time()).isLessThanOrEqualTo(desk.now());
        assertThat(Desk.only(ResultLine.Lost.class, desk.follow(new Cursor("sag", 0L))))
                .anyMatch(lost -> lost.from() <= steppedAt + 20_000 && steppedAt + 20_000 < lost.to());
        send(DAY_MS, 260_000);
        desk.world.runFor(30_000);
        assertLateRowsAreMarked();
    }

    @Test
    void aStepIsNotBelievedWhileAProducerKeepsTheOldTime() {
        begin(3, ON_CLOCK, 70_000);
        for (int round = 0; round < 20; round++) {
            send(0, 400);
            send(70_000, 400);
        }
        desk.fleet.hosts().forEach(host -> host.stepClock(0, false));
        send(0, 10_000);

        assertThat(desk.view(0).time()).isLessThanOrEqualTo(desk.now());
        assertThat(desk.view(0).spells(0).markedBefore()).isBetween(desk.now() - 10_000, desk.now() - 5_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 600000, true", "1, 600000, true", "1, 7200000, false"})
    void aSlowClockOfTheOnlyTwoVotersThatReturnIsDoubtedLikewise(int slow, long slowMs, boolean isOverruled) {
        long shutdownMs = 2 * slowMs;
        begin(3, ON_CLOCK, 0);
        List<Host> hosts = desk.fleet.hosts();
        hosts.get(2).hold();
        for (Host host : hosts) {
            host.machine().kill();
            host.stepClock(shutdownMs - (host.equals(hosts.get(slow)) ? slowMs : 0), false);
        }
        desk.world.runFor(5_000);
        desk.await(Objects.requireNonNull(hosts.get(0).node())
                .setStanding(hosts.get(2).address(), Member.Standing.LOST));
        desk.world.runFor(40_000);
        assertThat(desk.status().problems()).as("the tie is told").anyMatch(told -> told.contains("clocks disagree"));

        long sentFrom = desk.now() + shutdownMs;
        send(shutdownMs, 10_000);

        if (isOverruled) {
            assertThat(lateStamps).allMatch(stamp -> stamp < sentFrom + 3_000);
            assertThat(desk.status().problems()).noneMatch(told -> told.contains("clocks"));
        } else {
            assertThat(desk.view(0).spells(0).markedBefore())
                    .isGreaterThan(desk.view(0).time());
        }
    }

    private void begin(int nodes, String stream, long stepMs) {
        desk = new Desk(Shape.ofNodes(nodes), stream + countPer("1 s"));
        send(0, 5_000);
        desk.fleet.hosts().forEach(host -> host.stepClock(stepMs, false));
    }

    private void send(long aheadMs, long forMs) {
        for (long end = desk.now() + forMs; desk.now() < end; desk.world.runFor(200)) {
            long stamp = desk.now() + aheadMs;
            if (sendRow(stamp).late() > 0) {
                lateStamps.add(stamp);
            }
        }
    }

    private Ack sendRow(long stamp) {
        if (desk.fleet.hosts().stream().allMatch(host -> host.node() != null)) {
            return desk.send(stamp);
        }
        Bytes row = Bytes.of(("{\"ts\": " + stamp + "}").getBytes(StandardCharsets.UTF_8));
        return desk.await(
                Objects.requireNonNull(desk.fleet.hosts().get(0).node()).ingest("s", RecordFormat.NDJSON, row, null));
    }

    private void assertLateRowsAreMarked() {
        List<ResultLine> lines = lines();
        assertThat(lateStamps)
                .allMatch(stamp -> lines.stream()
                        .anyMatch(line -> line instanceof ResultLine.Lost lost
                                ? lost.from() <= stamp && stamp < lost.to()
                                : line instanceof ResultLine.Window window
                                        && window.gap()
                                        && window.start() <= stamp
                                        && stamp < window.end()));
    }

    private List<ResultLine> lines() {
        return desk.follow(new Cursor("q", 0L));
    }
}
