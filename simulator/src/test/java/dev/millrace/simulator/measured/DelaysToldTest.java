package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the cluster's delay may have changed is marked or in a notice, and nothing else is. */
final class DelaysToldTest {
    private static final String PLAIN = "CREATE STREAM s (ts TIMESTAMP, kw INT);";
    private static final String JOINED = ON_CLOCK
            + "CREATE TABLE t (kw INT PRIMARY KEY, hi INT); INSERT INTO t VALUES (1, 1);"
            + count("joined", "TUMBLE(s, ts, INTERVAL '1 s') JOIN t USING (kw)");

    private Ward ward;
    private long sequence;

    @Test
    void anAlarmWithTimersHearsOfARequestThatLayAtANodeThatServedNobody() {
        ward = new Ward(3, PLAIN + "CREATE ALARM dead ON s RAISE WHEN SILENT FOR 1 SECOND;");
        ward.read(ward.well, next());
        long from = freezeAfter(5_000);
        ward.read(ward.sick, next());
        wakeAfter(1_200);

        assertThat(delays("dead")).anyMatch(notice -> notice.covers(from + 500));
    }

    @ParameterizedTest
    @ValueSource(longs = {600, 30_000})
    void anAlertHearsOfAStallThatGoesOn(long frozenMs) {
        ward = new Ward(
                3,
                PLAIN
                        + "CREATE QUERY alert AS SELECT kw FROM s WHERE kw > 5; CREATE ALARM high ON s RAISE WHEN kw > 5;");
        ward.gateway("gateway", () -> ward.sick, 60_000, 1_000, 0);
        long from = freezeAfter(5_000);
        List<ResultLine> live = ward.lines("alert");
        ward.runFor(frozenMs - 500);
        if (frozenMs < 1_000) {
            wakeAfter(0);
            assertThat(delays("alert")).isEmpty();
            return;
        }

        for (List<Notice> told : List.of(Desk.noticesIn(live, "alert"), delays("high"))) {
            assertThat(told)
                    .anyMatch(notice -> notice.covers(from + 200))
                    .anyMatch(notice -> notice.covers(from + frozenMs));
        }
    }

    /** A first producer may be waiting in a socket, so a stream need not have had one. But it must have existed. */
    @ParameterizedTest
    @ValueSource(longs = {-4_000, -1_000, 0, 5, 20, 50, 100, 300, 1_000})
    void anAlertOnANewStreamHearsOnlyOfAStallThatItsStreamWasThereFor(long createdAfterWakingMs) {
        ward = new Ward(3, PLAIN);
        String create = "CREATE STREAM fresh (kw INT); CREATE ALARM high ON fresh RAISE WHEN kw > 5";
        long wakesAt = ward.now() + 4_500;
        ward.desk.world.after(
                4_500 + createdAfterWakingMs,
                () -> ward.desk.fleet.call("sql", ward.well, api -> api.sql(create, null), done -> {}, error -> {}));
        ward.runFor(1_000);
        ward.desk.fleet.hosts().forEach(host -> host.machine().pause());
        ward.runFor(3_500);
        ward.desk.fleet.hosts().forEach(host -> host.machine().resume());
        ward.runFor(15_000);

        if (createdAfterWakingMs < -3_500) {
            assertThat(delays("high")).anyMatch(notice -> notice.covers(wakesAt - 3_000));
        } else {
            assertThat(delays("high")).isEmpty();
        }
    }

    @Test
    void aSecondStreamOfOneProducerIsToldOfItsWait() {
        ward = new Ward(3, PLAIN + "CREATE STREAM first (kw INT);");
        long from = freezeAfter(3_000);
        send(ward.sick, "first", next(), "{}");
        ward.runFor(6_000);
        ward.sick.machine().resume();
        ward.runFor(200);
        ward.read(ward.sick, next());
        ward.runFor(5_000);

        assertThat(delays("arrival")).anyMatch(notice -> notice.covers(from + 1_000));
    }

    @Test
    void soIsARequestBehindOneThatHasJustBeenSentAgain() {
        ward = new Ward(3, PLAIN);
        long from = freezeAfter(3_000);
        ProducerNumber first = next();
        send(ward.sick, "s", first, "{}");
        send(ward.sick, "s", next(), "{}");
        ward.runFor(6_000);
        send(ward.well, "s", first, "{}");
        wakeAfter(200);

        assertThat(delays("arrival")).anyMatch(notice -> notice.covers(from + 1_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUploadIsDatedByItsFirstByte(boolean beganInTheStall) {
        ward = new Ward(3, PLAIN);
        long from = freezeAfter(3_000);
        ward.runFor(10_000);
        ward.sick.machine().resume();
        ward.runFor(1_500);
        ward.sick.node().noteUpload("s", null, beganInTheStall ? 1_490 : 900);
        ward.read(ward.sick, null);
        ward.runFor(5_000);

        assertThat(delays("arrival").stream().anyMatch(notice -> notice.covers(from + 4_000)))
                .isEqualTo(beganInTheStall);
    }

    @Test
    void oneWritersOldBacklogHidesNoOthers() {
        ward = Ward.forMinutes(3, PLAIN);
        ward.runFor(620_000);
        ward.read(ward.sick, next());
        long from = freezeAfter(1_000);
        wakeAfter(2_000);
        ward.well.node().noteAge("s", 3_600_000);
        ward.runFor(20_000);
        ward.well.node().noteAge("s", ward.now() - from);
        ward.runFor(200);

        assertThat(ward.spells().delayedBefore()).isGreaterThan(ward.now());
        assertThat(delays("arrival")).allMatch(notice -> notice.from() > from - 500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStallMarksMeasuredTimeIfTheClusterStampsTheRows(boolean isStampedOnArrival) {
        ward = new Ward(3, ON_CLOCK);
        ward.gateway("gateway", () -> ward.sick, 60_000, 1_000, 0);
        if (isStampedOnArrival) {
            ward.sick.node().noteArrivalStamps("s");
        }
        long from = freezeAfter(5_000);
        wakeAfter(6_000);
        ward.runFor(15_000);

        assertThat(ward.markedIn("measured", from, from + 12_000)).isEqualTo(isStampedOnArrival ? 12 : 0);
        assertThat(ward.markedIn("measured", from + 16_000, from + 22_000)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"stream", "table", "idle", "first", "unchanged"})
    void aJoinIsToldIfItsTableChangesWhileEitherSideIsDelayed(String frozen) {
        ward = new Ward(3, JOINED);
        boolean isOfTable = frozen.equals("table") || frozen.equals("idle");
        ward.gateway("gateway", () -> isOfTable || frozen.equals("first") ? ward.well : ward.sick, 60_000, 1_000, 0);
        if (frozen.equals("table")) {
            send(ward.sick, "t", null, "{\"kw\":1,\"hi\":2}");
        }
        long from = freezeAfter(5_000);
        if (frozen.equals("first")) {
            ward.read(ward.sick, null);
        }
        ward.runFor(2_000);
        if (!frozen.equals("unchanged")) {
            send(isOfTable ? ward.sick : ward.well, "t", null, "{\"kw\":1,\"hi\":3}");
        }
        wakeAfter(4_000);

        long wrongAt = from + (isOfTable ? 4_000 : 1_000);
        assertThat(delays("joined").stream().anyMatch(notice -> notice.covers(wrongAt)))
                .isEqualTo(!frozen.equals("unchanged"));
        assertThat(delays("measured")).isEmpty();
    }

    @Test
    void aConnectionThatIsShutOutIsAStallOfTheStreamsThatTheNodeServes() {
        ward = new Ward(3, ON_CLOCK + "CREATE STREAM other (kw INT);");
        ward.read(ward.sick, next());
        ward.runFor(2_000);
        ((Node) ward.sick.node()).noteShutOut();
        ward.runFor(200);

        assertThat(ward.spells().delayedBefore()).isGreaterThan(ward.now());
        assertThat(ward.spells().holds().lastUntil()).isGreaterThanOrEqualTo(ward.now());
        assertThat(ward.view().spells(1).delayedBefore()).isZero();
    }

    @Test
    void aStartingNodeMarksOnlyTheStreamsWhoseRowsItRefuses() {
        ward = new Ward(3, ON_CLOCK + "CREATE STREAM \"Other\" (kw INT);");
        ward.gateway("gateway", () -> ward.well, 60_000, 1_000, 0);
        ward.runFor(3_000);
        ward.sick.machine().disk().setLatencyMicros(300_000, 1_000);
        ward.sick.machine().kill();
        ward.desk.world.every(20, () -> send(ward.sick, "Other", null, "{}"));
        ward.runFor(20_000);

        assertThat(ward.view().spells(1).delayedBefore()).isPositive();
        assertThat(ward.spells().delayedBefore()).isZero();
        assertThat(ward.spells().holds().all()).isEmpty();
    }

    @Test
    void aStepForwardIsAStallSinceASuspendLooksTheSame() {
        ward = new Ward(3, PLAIN);
        ward.gateway("gateway", () -> ward.well, 60_000, 1_000, 0);
        ward.runFor(5_000);
        long steppedAt = ward.now();
        stepAllClocks(20_000);
        ward.runFor(1_000);

        assertThat(ward.spells().delayedBefore()).isGreaterThan(ward.view().time());
        assertThat(ward.spells().stalledFrom()).isBetween(steppedAt - 200, steppedAt + 50);
    }

    @Test
    void aQueryThatIsCreatedJustAfterItLacksTheRowsOfTheStep() {
        ward = new Ward(3, ON_CLOCK);
        stepAllClocks(30_000);
        ward.runFor(10_000);
        ward.desk.sql(count("later", "TUMBLE(s, ts, INTERVAL '10 s')"));
        ward.runFor(500);

        assertThat(ward.view().catalog().findLives("later").get(0).completeFrom())
                .isBetween(ward.now() + 29_000, ward.now() + 30_000);
    }

    /** To the cluster, a suspend is a step of its clocks and then a backlog. */
    @Test
    @KnownBug(value = "XZ13", shows = "the windows of the backlog")
    void aSlowBacklogAfterASuspendIsMarkedToItsEnd() {
        ward = new Ward(3, PLAIN);
        ward.gateway("gateway", () -> ward.well, 60_000, 1_000, 0);
        ward.runFor(5_000);
        long from = ward.now();
        stepAllClocks(20_000);
        for (int request = 0; request < 100; request++) {
            ward.send(() -> ward.well, new ProducerNumber("backlog", request), List.of(from, from), 60_000, () -> {});
            ward.runFor(100);
        }
        ward.runFor(2_000);

        assertThat(ward.distortedAndUnmarked(from, from + 10_000, 7, 13))
                .as("the windows of the backlog")
                .isEmpty();
    }

    @Test
    @KnownBug(value = "XZ14", shows = "what is raised has a mark")
    void whatIsRaisedHasAMarkWhileNothingGetsThrough() {
        ward = new Ward(3, PLAIN + "CREATE ALARM high ON s RAISE WHEN kw > 5;");
        ward.gateway("gateway", () -> ward.sick, 60_000, 1_000, 0);
        ward.runFor(3_000);
        ward.kill(ward.sick);
        ward.runFor(10_000);

        List<ResultLine> lines = ward.desk.await(ward.well.node().raised(List.of("high")));
        assertThat(Desk.only(ResultLine.Raised.class, lines).get(0).keys().gap())
                .as("what is raised has a mark")
                .isTrue();
    }

    private void stepAllClocks(long ms) {
        ward.desk.fleet.hosts().forEach(host -> host.machine().setClockErrorMs(ms));
    }

    private List<Notice> delays(String query) {
        return Desk.noticesIn(ward.lines(query), query).stream()
                .filter(notice -> notice.cause() == Notice.Cause.DELAYED)
                .toList();
    }

    private void send(Host node, String stream, @Nullable ProducerNumber number, String row) {
        Bytes body = Bytes.of(row.getBytes(StandardCharsets.UTF_8));
        ward.desk.fleet.call(
                "ingest", node, api -> api.ingest(stream, RecordFormat.NDJSON, body, number), ack -> {}, error -> {});
    }

    private long freezeAfter(long ms) {
        ward.runFor(ms);
        ward.sick.machine().pause();
        return ward.now();
    }

    private void wakeAfter(long ms) {
        ward.runFor(ms);
        ward.sick.machine().resume();
        ward.runFor(8_000);
    }

    private ProducerNumber next() {
        return new ProducerNumber("gateway", sequence++);
    }
}
