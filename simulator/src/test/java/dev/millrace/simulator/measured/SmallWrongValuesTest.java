package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.measured.Desk.Seen;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Clock faults that leave no mark, and corners in which a value is slightly wrong. */
final class SmallWrongValuesTest {
    @KnownBug("W13")
    @Test
    void rowsThatAreLateSinceAllNodesStartedWithFastClocksAreToldOf() {
        Desk desk = new Desk(ON_CLOCK + countPer("1 s"));
        for (Host host : desk.fleet.hosts()) {
            host.machine().setClockErrorMs(10_000);
            host.machine().kill();
        }
        desk.world.runFor(45_000);
        long stamp = desk.now();
        desk.send(stamp);
        desk.world.runFor(4_000);

        assertThat(desk.follow(new Cursor("q", stamp)))
                .anyMatch(line -> line instanceof ResultLine.Window || line instanceof ResultLine.Lost);
    }

    @KnownBug("W13")
    @Test
    void aStepOfUnder100MsMarksTheWindowThatItStretches() {
        Desk desk = new Desk(ON_CLOCK + count("q", "TUMBLE(s, accepted_at, INTERVAL '200 ms')"));
        desk.world.every(10, () -> sendThrough(desk.fleet.hosts().get(0), desk));
        desk.world.runFor(2_000);
        long steppedAt = desk.now();
        desk.fleet.hosts().forEach(host -> host.machine().setClockErrorMs(-90));
        desk.world.runFor(2_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", steppedAt - 500))))
                .isNotEmpty()
                .allMatch(window -> window.gap() || Desk.valuesOf(window).get(0) <= 25);
    }

    @KnownBug("W13")
    @Test
    void recordsWithOneStampGoByOffsetBesideIncrease() {
        Desk desk = new Desk(
                ON_DATA
                        + "CREATE QUERY q AS SELECT FIRST_VALUE(kw), INCREASE(kw) FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end");
        desk.send(null, "{\"ts\":%1$d,\"kw\":9}\n{\"ts\":%1$d,\"kw\":3}".formatted(HISTORY));
        desk.send(HISTORY + 10_000);
        desk.world.runFor(2_000);

        assertThat(desk.windows("q").get(0).values()).startsWith(9L);
    }

    @KnownBug("W13")
    @Test
    void aLocalTimeStaysOneThroughAnotherQuerysColumn() {
        Desk desk = new Desk(ON_DATA + "CREATE QUERY paris AS SELECT ts AT TIME ZONE 'Europe/Paris' AS wall FROM s;"
                + "CREATE QUERY q AS SELECT wall AT TIME ZONE 'Europe/Paris' FROM paris");
        desk.send(HISTORY);
        desk.world.runFor(2_000);

        assertThat(desk.windows("q")).flatMap(Seen::values).containsExactly(HISTORY);
    }

    @KnownBug("W13")
    @Test
    void aSpreadsheetsDayNumberIsNotTakenFor1970() {
        Desk desk = new Desk(ON_DATA);

        assertThatThrownBy(() -> desk.send(46_389)).hasMessageContaining("ts");
    }

    @KnownBug("W13")
    @Test
    void aFaultInAJoinKeyIsCounted() {
        Desk desk = new Desk(ON_DATA + "CREATE TABLE t (id BIGINT PRIMARY KEY, name VARCHAR);"
                + "CREATE QUERY q AS SELECT kw, name FROM s LEFT JOIN t ON t.id = 10 / (kw - 1)");
        desk.send(HISTORY);

        assertThat(status(desk).arithmeticFaults()).containsExactly(new ClusterStatus.QueryFaults("q", 1));
    }

    @KnownBug("W13")
    @Test
    void aCursorThatIsLevelWithTheWatermarkHearsOfTheDrop() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(HISTORY + 500, HISTORY + 3_000);
        desk.sql("DROP QUERY q");
        desk.sql(countPer("2 s"));

        assertThat(Desk.only(ResultLine.Ended.class, desk.follow(new Cursor("q", HISTORY + 1_000))))
                .hasSize(1);
    }

    @KnownBug("W13")
    @Test
    void statusTellsOfTheQueriesThatItLeavesOut() {
        Desk desk = new Desk(ON_DATA
                + IntStream.range(0, 101)
                        .mapToObj(i -> "CREATE QUERY q%d AS SELECT %d / (kw - 1) FROM s;".formatted(i, i))
                        .collect(Collectors.joining()));
        desk.send(HISTORY);

        ClusterStatus status = status(desk);
        assertThat(status.arithmeticFaults().size() == 101
                        || status.problems().stream().anyMatch(problem -> problem.contains("101")))
                .isTrue();
    }

    @KnownBug("W9")
    @Test
    void aWrongStampJustBeforeAPauseSpoilsNothing() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(LongStream.range(HISTORY, HISTORY + 100).toArray());
        desk.send(HISTORY + 20 * ReportedTimeFaultsTest.HOUR);
        desk.world.runFor(5_000);

        assertThat(desk.send(HISTORY + 100).late()).isZero();
    }

    @KnownBug("W9")
    @Test
    void aHoldThatAWrongStampBeginsEndsWithNoFurtherReading() {
        Desk desk = new Desk(ON_DATA + "CREATE ALARM a ON s PER kw RAISE WHEN kw > 1 FOR 5 SECONDS");
        desk.send(HISTORY);
        desk.send(null, "{\"ts\":" + (HISTORY + 365 * ReportedTimeFaultsTest.DAY) + ",\"kw\":2}");
        desk.send(HISTORY + 30_000);

        assertThat(desk.raised("a").get(0).keys().rowCount()).isEqualTo(1);
    }

    @KnownBug("W2")
    @Test
    void aWindowThatClosesAsANodeStallsIsMarked() {
        Desk desk = new Desk(ON_CLOCK + count("q", "TUMBLE(s, accepted_at, INTERVAL '200 ms')"));
        String leader = status(desk).leader();
        Host entry = desk.fleet.hosts().stream()
                .filter(host -> !host.address().equals(leader))
                .findFirst()
                .orElseThrow();
        desk.world.every(10, () -> sendThrough(entry, desk));
        desk.world.runFor(1_900 - desk.now() % 1_000);
        long pausedAt = desk.now();
        entry.machine().pause();
        desk.world.runFor(2_000);
        entry.machine().resume();
        desk.world.runFor(1_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", pausedAt))))
                .first()
                .matches(ResultLine.Window::gap);
    }

    private static void sendThrough(Host entry, Desk desk) {
        Bytes row = Bytes.of("{}".getBytes(StandardCharsets.UTF_8));
        desk.fleet.call(
                "ingest", entry, node -> node.ingest("s", RecordFormat.NDJSON, row, null), ack -> {}, error -> {});
    }

    private static ClusterStatus status(Desk desk) {
        desk.world.runFor(3_000);
        CompletableFuture<ClusterStatus> status =
                Objects.requireNonNull(desk.fleet.hosts().get(0).node()).status();
        assertThat(desk.world.runUntil(status::isDone, 5_000)).isTrue();
        return status.join();
    }
}
