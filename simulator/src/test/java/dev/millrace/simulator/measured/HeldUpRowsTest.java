package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.status.Vitals;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Spells;
import dev.millrace.records.Notice;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.ResultValues;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A meter reads ten times a second, and sends each reading to one node until it is taken, whatever the cluster does. */
final class HeldUpRowsTest {
    private static final long WINDOW_MS = 2_000;
    private static final long READING_GAP_MS = 100;
    private static final String RULES = ReportedTimeFaultsTest.countPer("2 s")
            + "CREATE ALARM low ON TUMBLE(s, ts, INTERVAL '2 s') RAISE WHEN SUM(kw) < 15;"
            + "CREATE ALARM quiet ON s PER kw TIMED BY ts RAISE WHEN SILENT FOR 1 SECOND;";

    private static final String BY_ARRIVAL = "CREATE STREAM s (ts TIMESTAMP, kw DOUBLE);"
            + ReportedTimeFaultsTest.count("q", "HOP(s, accepted_at, INTERVAL '0.1 s', INTERVAL '1 s')")
            + "CREATE QUERY layered AS SELECT COUNT(*) FROM q GROUP BY window_end;"
            + "CREATE ALARM low ON HOP(s, accepted_at, INTERVAL '0.1 s', INTERVAL '1 s') RAISE WHEN COUNT(*) < 5;";

    /** The meter's node is the first. */
    enum Trouble {
        ALL_PAUSED,
        ALL_RESTARTED,
        ENTRY_PAUSED,
        ENTRY_RESTARTED,
        ENTRY_KILLED,
        ENTRY_CUT_OFF,
        OTHERS_PAUSED,
        SLOW_DISKS,
        REFUSALS
    }

    private Desk desk;
    private long start;
    private long nextStamp;
    private long nextNumber;
    private long lateRows;

    @ParameterizedTest
    @EnumSource
    void rowsSentOnTimeCountAndRaiseNoAlarm(Trouble trouble) {
        begin(ReportedTimeFaultsTest.ON_CLOCK + RULES, Integer.MAX_VALUE);
        suffer(trouble, 8_000);
        desk.world.runFor(12_000);

        assertThat(lateRows).isZero();
        assertThat(windows("q")).hasSizeGreaterThan(8).allMatch(window -> isWhole(window) && !window.gap());
        assertThat(windows("low")).isEmpty();
        assertThat(windows("quiet")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aShortDelayIsHeldSooner(Trouble trouble) {
        String stream = ReportedTimeFaultsTest.ON_CLOCK.replace("'2' SECOND", "'0.4' SECOND");
        begin(stream + RULES, Integer.MAX_VALUE);
        suffer(trouble, 450);
        desk.world.runFor(7_000);
        suffer(trouble, 2_000);
        desk.world.runFor(7_000);

        assertThat(lateRows).isZero();
        assertThat(windows("q")).hasSizeGreaterThan(8).allMatch(window -> isWhole(window) && !window.gap());
    }

    @ParameterizedTest
    @EnumSource(names = {"ENTRY_PAUSED", "ENTRY_CUT_OFF", "REFUSALS"})
    void silenceByArrivalThatTheClusterCausedIsMarked(Trouble trouble) {
        begin(
                "CREATE STREAM s (ts TIMESTAMP, kw DOUBLE); CREATE ALARM quiet ON s PER kw RAISE WHEN SILENT FOR 3 SECOND",
                Integer.MAX_VALUE);
        suffer(trouble, 8_000);
        desk.world.runFor(12_000);
        assertThat(windows("quiet")).hasSize(2).allMatch(ResultLine.Window::gap);

        nextStamp += 3_600_000;
        desk.world.runFor(5_000);
        assertThat(windows("quiet")).hasSize(3).last().matches(realSilence -> !realSilence.gap());
    }

    @Test
    void aProducerThatSendsOneRowAtATimeHasTimeToCatchUp() {
        begin(ReportedTimeFaultsTest.ON_CLOCK + RULES, 1);
        desk.fleet.hosts().forEach(host -> host.machine().disk().setLatencyMicros(10_000, 100));
        suffer(Trouble.ALL_PAUSED, 8_000);
        desk.world.runFor(20_000);

        assertThat(lateRows).isZero();
    }

    @Test
    void stragglersDoNotKeepAHoldGoing() {
        begin(ReportedTimeFaultsTest.ON_CLOCK + RULES, Integer.MAX_VALUE);
        desk.world.every(500, () -> send(2, List.of(desk.now() - 3_000), nextNumber++, () -> {}));
        suffer(Trouble.ALL_PAUSED, 1_000);
        desk.world.runFor(7_000);

        assertThat(desk.now() - progressIn(desk.follow(new Cursor("q", 0L)))).isLessThan(3_500);
    }

    @Test
    void anotherProducerDoesNotMoveAWatermarkOnTheDataPastThem() {
        begin(ReportedTimeFaultsTest.ON_DATA + RULES, Integer.MAX_VALUE);
        desk.world.every(500, () -> send(2, List.of(desk.now()), nextNumber++, () -> {}));
        suffer(Trouble.ENTRY_PAUSED, 8_000);
        desk.world.runFor(8_000);

        assertThat(lateRows).isZero();
        assertThat(windows("q")).hasSizeGreaterThan(6);
    }

    @ParameterizedTest
    @EnumSource(names = {"ALL_PAUSED", "ENTRY_PAUSED", "REFUSALS"})
    void pastTheBoundWindowsAreWholeOrMarked(Trouble trouble) {
        begin(ReportedTimeFaultsTest.ON_CLOCK + RULES, Integer.MAX_VALUE);
        suffer(trouble, 40_700);
        desk.world.runFor(20_000);

        List<ResultLine.Window> windows = windows("q");
        assertThat(windows).allMatch(window -> isWhole(window) || window.gap()).anyMatch(ResultLine.Window::gap);
        assertThat(windows.subList(windows.size() - 2, windows.size())).noneMatch(ResultLine.Window::gap);
        assertThat(windows("quiet"))
                .filteredOn(HeldUpRowsTest::beginsWithRaise)
                .as("raises")
                .allMatch(ResultLine.Window::gap);
    }

    @ParameterizedTest
    @EnumSource(names = {"ALL_PAUSED", "ENTRY_PAUSED", "ENTRY_KILLED", "ENTRY_CUT_OFF", "REFUSALS"})
    void pastTheBoundWhatHasNoLineIsToldAsLost(Trouble trouble) {
        begin(
                ReportedTimeFaultsTest.ON_CLOCK + RULES + "CREATE ALARM high ON s RAISE WHEN kw > 1;"
                        + "CREATE QUERY layered AS SELECT COUNT(*) FROM (SELECT COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '2 s') GROUP BY window_end) GROUP BY window_end",
                Integer.MAX_VALUE);
        long from = desk.now();
        // Its rows are still sent to the node that is away.
        desk.world.after(30_000, () -> send(0, List.of(desk.now()), nextNumber++, () -> {}));
        suffer(trouble, 45_000);
        long to = desk.now();
        desk.world.runFor(20_000);

        for (String name : List.of("q", "layered")) {
            List<ResultLine> lines = desk.follow(new Cursor(name, 0L));
            for (long stamp = from; stamp < to; stamp += WINDOW_MS) {
                long at = stamp;
                assertThat(lines)
                        .as("%s at %d", name, at - from)
                        .anyMatch(line -> line instanceof ResultLine.Lost lost
                                ? lost.from() <= at && at < lost.to()
                                : line instanceof ResultLine.Window window
                                        && window.start() <= at
                                        && at < window.end()
                                        && (window.gap()
                                                || name.equals("layered")
                                                || Desk.valuesOf(window).get(0) >= WINDOW_MS / READING_GAP_MS));
            }
        }
        assertThat(Desk.only(ResultLine.Lost.class, desk.follow(new Cursor("high", 0L))))
                .anyMatch(lost -> lost.from() < from + 35_000 && lost.to() >= from + 35_000)
                .allMatch(lost -> lost.to() < to + 12_000);
        CompletableFuture<List<ResultLine>> raised =
                desk.fleet.hosts().get(1).node().raised(List.of("high"));
        desk.world.runFor(500);
        assertThat(((ResultLine.Raised) raised.join().get(0)).keys().gap()).isTrue();
    }

    @Test
    void aLongShutdownIsOneLoss() {
        desk = new Desk(ReportedTimeFaultsTest.ON_CLOCK + ReportedTimeFaultsTest.countPer("10 ms")
                + "CREATE ALARM high ON s RAISE WHEN kw > 1");
        suffer(Trouble.ALL_RESTARTED, ReportedTimeFaultsTest.DAY);
        desk.world.runFor(15_000);

        for (String name : List.of("q", "high")) {
            assertThat(Desk.only(ResultLine.Lost.class, desk.follow(new Cursor(name, 0L))))
                    .hasSizeLessThan(1_000)
                    .anyMatch(lost -> lost.to() - lost.from() >= ReportedTimeFaultsTest.DAY);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "ALL_PAUSED, 500",
        "OTHERS_PAUSED, 550",
        "ENTRY_PAUSED, 500",
        "ENTRY_PAUSED, 5000",
        "ENTRY_KILLED, 40000",
        "ENTRY_CUT_OFF, 5000",
        "SLOW_DISKS, 3000",
        "REFUSALS, 5000"
    })
    void aDelayMarksWindowsAndAlarmsByArrival(Trouble trouble, long forMs) {
        begin(BY_ARRIVAL, Integer.MAX_VALUE);
        long from = desk.now();
        suffer(trouble, forMs);
        long to = desk.now();
        // Within the grace for retries, no time is added for a backlog.
        long backlogMs = forMs > 2_500 ? forMs : 0;
        desk.world.runFor(15_000 + backlogMs);

        for (String name : List.of("q", "layered")) {
            assertThat(windows(name))
                    .filteredOn(window ->
                            window.end() >= from + 500 && window.start() < to + Math.max(200, backlogMs - 1_000))
                    .isNotEmpty()
                    .allMatch(ResultLine.Window::gap);
            assertThat(windows(name))
                    .filteredOn(window -> window.end() < from || window.start() > to + 12_000 + backlogMs)
                    .isNotEmpty()
                    .noneMatch(ResultLine.Window::gap);
        }
        assertThat(windows("low")).filteredOn(line -> line.end() >= from + 500).allMatch(ResultLine.Window::gap);
    }

    @Test
    void refusalsBlindNoAlarmByArrivalAndMarkNoOtherStream() {
        begin(
                BY_ARRIVAL
                        + "CREATE STREAM other (kw INT); CREATE ALARM beside ON TUMBLE(other, accepted_at, INTERVAL '1 s') RAISE WHEN COUNT(*) < 1 FOR 8 SECONDS",
                Integer.MAX_VALUE);
        fillDisks();
        desk.world.runFor(10_000);

        assertThat(windows("low")).singleElement().matches(ResultLine.Window::gap);
        assertThat(windows("beside")).singleElement().matches(raise -> !raise.gap());
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 650})
    void shortPausesAddUp(long pauseMs) {
        begin(ReportedTimeFaultsTest.ON_CLOCK.replace("'2' SECOND", "'1.5' SECOND") + RULES, Integer.MAX_VALUE);
        Machine entry = desk.fleet.hosts().get(0).machine();
        // Each of a request's steps on the disk then waits through another pause.
        entry.disk().setLatencyMicros(4_000, 100);
        for (int round = 0; round < 8; round++) {
            entry.pause();
            send(0, List.of(desk.now() - 400), nextNumber++, () -> {});
            desk.world.runFor(pauseMs);
            entry.resume();
            desk.world.runFor(1);
        }
        desk.world.runFor(8_000);

        assertThat(lateRows).isZero();
    }

    @Test
    void refusalsHoldOnlyTheirOwnStreamAndOnlyUpToTheBound() {
        String other = ReportedTimeFaultsTest.ON_CLOCK.replace(" s ", " other ")
                + ReportedTimeFaultsTest.count("beside", "TUMBLE(other, ts, INTERVAL '2 s')");
        begin(ReportedTimeFaultsTest.ON_CLOCK + RULES + other, Integer.MAX_VALUE);
        List<ResultLine> held = desk.follow(new Cursor("q", 0L));
        List<ResultLine> beside = desk.follow(new Cursor("beside", 0L));
        fillDisks();

        desk.world.runFor(15_000);
        assertThat(desk.now() - progressIn(held)).isGreaterThan(14_000);
        assertThat(desk.now() - progressIn(beside)).isLessThan(3_000);
        desk.world.runFor(15_000);
        assertThat(desk.now() - progressIn(held)).isLessThan(3_000);
    }

    /** Each of the three is tried, so one is the leader. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aKilledNodeWhoseProducersKnowAnotherIsNotWaitedForLong(int killed) {
        desk = new Desk(ReportedTimeFaultsTest.ON_CLOCK + RULES);
        for (int host = 0; host < 3; host++) {
            Bytes body = Bytes.of(("{\"ts\":" + desk.now() + ",\"kw\":1}").getBytes(StandardCharsets.UTF_8));
            var unused = desk.fleet
                    .hosts()
                    .get(host)
                    .node()
                    .ingest("s", RecordFormat.NDJSON, body, new ProducerNumber("roamer", host));
            desk.world.runFor(600);
        }
        stop(desk.fleet.hosts().subList(killed, killed + 1), Machine::kill);
        if (killed == 2) {
            // Its last request went there, so only another can show that it was not moved there for good.
            Bytes body = Bytes.of(("{\"ts\":" + desk.now() + ",\"kw\":1}").getBytes(StandardCharsets.UTF_8));
            var unused = desk.fleet
                    .hosts()
                    .get(0)
                    .node()
                    .ingest("s", RecordFormat.NDJSON, body, new ProducerNumber("roamer", 3));
        }
        desk.world.runFor(9_000);

        Ticks ticks = ((Node) desk.fleet.hosts().get((killed + 1) % 3).node()).ticks();
        Spells spells = ticks.view().spells(0);
        assertThat(spells.holds().lastUntil()).isLessThan(desk.now() - 1_000);
        assertThat(spells.markedBefore()).isLessThan(desk.now() - 9_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatIsSlowToStartAgainIsWaitedForIfItServesAndIsToldOfOtherwise(boolean serves) {
        long stamp = sendToANodeThatIsSlowToStartAgain(serves, serves ? 8_000 : 35_000);

        assertThat(lateRows).isEqualTo(serves ? 0 : 1);
        assertThat(windows("q")).hasSize(serves ? 1 : 0);
        assertThat(desk.notices("q").stream().anyMatch(notice -> notice.covers(stamp)))
                .isEqualTo(!serves);
    }

    @Test
    void ifItServesAndItsHoldHasRunOutTheRowsWindowIsMarked() {
        long stamp = sendToANodeThatIsSlowToStartAgain(true, 35_000);

        assertThat(Desk.only(ResultLine.Lost.class, desk.follow(new Cursor("q", 0L))))
                .anyMatch(lost -> lost.from() <= stamp && stamp < lost.to());
        assertThat(desk.notices("q")).anyMatch(notice -> notice.cause() == Notice.Cause.LATE && notice.covers(stamp));
    }

    /** Gives the row's stamp. */
    private long sendToANodeThatIsSlowToStartAgain(boolean serves, long downMs) {
        desk = new Desk(ReportedTimeFaultsTest.ON_CLOCK + RULES);
        Host entry = desk.fleet.hosts().get(0);
        if (serves) {
            desk.sendThrough(entry);
            desk.world.runFor(500);
        }
        Runnable start = stop(List.of(entry), Machine::kill);
        desk.world.runFor(downMs);
        start.run();
        assertThat(desk.world.runUntil(() -> entry.node() != null, 5_000)).isTrue();
        entry.machine().pause();
        long stamp = desk.now();
        send(0, List.of(stamp), nextNumber++, () -> {});
        desk.world.runFor(5_000);
        entry.machine().resume();
        desk.world.runFor(8_000);
        return stamp;
    }

    @ParameterizedTest
    @CsvSource({"2, 7000", "0.4, 7000", "2, 40000"})
    void aNodeThatReportsBeforeItHasSeenItsOwnStartIsWaitedFor(String delaySeconds, long forMs) {
        begin(ReportedTimeFaultsTest.ON_CLOCK.replace("'2'", "'" + delaySeconds + "'") + RULES, Integer.MAX_VALUE);
        List<String> all = desk.fleet.hosts().stream().map(Host::address).toList();
        long oldStart = desk.view(1).members().get(0).startId();
        suffer(Trouble.ENTRY_KILLED, 1_000);
        desk.world.runUntil(() -> desk.view(1).members().get(0).startId() != oldStart, 5_000);
        // The tick that admits it is slow to come, as behind a large snapshot.
        desk.world.network().partitionOneWay(all.subList(1, 3), all.subList(0, 1));
        desk.world.runFor(forMs);
        desk.world.network().heal();
        desk.world.runFor(12_000);

        assertThat(windows("q")).hasSizeGreaterThan(8).allMatch(window -> isWhole(window) || window.gap());
        if (forMs < HoldRule.BOUND_MS) {
            assertThat(lateRows).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewNodeThatHasYetToSeeItsStartHoldsOnlyIfRowsWaitInIt(boolean getsRows) {
        desk = new Desk(ReportedTimeFaultsTest.ON_CLOCK + RULES);
        List<String> old = desk.fleet.hosts().stream().map(Host::address).toList();
        long heldUntil = desk.view(0).spells(0).holds().lastUntil();
        String added = desk.fleet.addHost().address();
        Host host = desk.fleet.hosts().get(3);
        assertThat(desk.world.runUntil(() -> host.node() != null && desk.view(3).time() > 0, 5_000))
                .isTrue();
        desk.world.network().partitionOneWay(old, List.of(added));
        desk.world.runFor(3_000);
        assertThat(((Node) host.node()).ticks().self()).isNull();
        assertThat(desk.view(0).member(added)).isNotNull();
        if (getsRows) {
            send(3, List.of(desk.now() - 1_000), nextNumber++, () -> {});
        }
        desk.world.runFor(7_000);
        desk.world.network().heal();
        desk.world.runFor(8_000);

        assertThat(lateRows).isZero();
        assertThat(windows("q")).hasSize(getsRows ? 1 : 0);
        assertThat(desk.view(0).spells(0).holds().lastUntil() > heldUntil).isEqualTo(getsRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE STREAM other (kw INT)", "CREATE STREAM s (kw INT)"})
    void aNodeWhoseViewLacksTheStreamIsWaitedFor(String before) {
        desk = new Desk(before);
        desk.fleet.addHost();
        desk.world.runFor(5_000);
        List<String> all = desk.fleet.hosts().stream().map(Host::address).toList();
        desk.world.network().partitionOneWay(all.subList(0, 3), all.subList(3, 4));
        desk.await(desk.fleet.hosts().get(0).node().sql("DROP STREAM IF EXISTS s", null));
        desk.await(desk.fleet.hosts().get(0).node().sql(ReportedTimeFaultsTest.ON_CLOCK + RULES, null));
        desk.world.runFor(6_000);
        send(3, List.of(desk.now()), nextNumber++, () -> {});
        desk.world.runFor(7_000);
        desk.world.network().heal();
        desk.world.runFor(8_000);

        assertThat(lateRows).isZero();
        assertThat(windows("q")).hasSize(1);
    }

    @Test
    void rowsForAStreamThatDoesNotExistHoldNothing() {
        desk = new Desk(ReportedTimeFaultsTest.ON_CLOCK.replace(" s ", " other "));
        long heldUntil = desk.view(0).spells(0).holds().lastUntil();
        desk.world.every(10, () -> desk.sendThrough(desk.fleet.hosts().get(1)));
        desk.world.runFor(5_000);

        assertThat(desk.view(0).spells(0).holds().lastUntil()).isEqualTo(heldUntil);
    }

    @Test
    void aNewLeaderDoesNotWaitAgainForANodeThatTheLastOneGaveUpOn() {
        desk = new Desk(ReportedTimeFaultsTest.ON_CLOCK + RULES);
        desk.fleet.addHost();
        Host dead = desk.fleet.addHost();
        desk.world.runFor(5_000);
        stop(List.of(dead), Machine::cutPower);
        desk.world.runFor(25_000);
        Ticks ticks = ((Node) desk.fleet.hosts().get(0).node()).ticks();
        long heldUntil = ticks.view().spells(0).holds().lastUntil();

        for (Host host : desk.fleet.hosts().subList(0, 4)) {
            var unused = ((Node) host.node()).prepareToStop();
            desk.world.runFor(1_500);
        }
        assertThat(ticks.view().spells(0).holds().lastUntil()).isEqualTo(heldUntil);
    }

    @Test
    void aLateRowIsCountedOnceHoweverOftenItIsSent() {
        desk = new Desk(ReportedTimeFaultsTest.ON_CLOCK);
        List<Long> stamps = List.of(desk.now() - 5_000, desk.now());
        send(0, stamps, 0, () -> send(0, stamps, 0, () -> {}));
        desk.world.runFor(500);
        CompletableFuture<Vitals> vitals = ((Node) desk.fleet.hosts().get(0).node()).vitals();
        desk.world.runFor(100);

        assertThat(vitals.join().recordsLate()).isEqualTo(1);
    }

    private void begin(String statements, int mostRowsAtOnce) {
        desk = new Desk(statements);
        start = nextStamp = (desk.now() / WINDOW_MS + 1) * WINDOW_MS;
        sendWhatIsDue(mostRowsAtOnce);
        desk.world.runFor(start + 4_500 - desk.now());
    }

    private void suffer(Trouble trouble, long forMs) {
        List<Host> all = desk.fleet.hosts();
        List<Host> entry = all.subList(0, 1);
        Runnable end = switch (trouble) {
            case ALL_PAUSED -> each(all, Machine::pause, Machine::resume);
            case ENTRY_PAUSED -> each(entry, Machine::pause, Machine::resume);
            case OTHERS_PAUSED -> each(all.subList(1, 3), Machine::pause, Machine::resume);
            case ALL_RESTARTED -> stop(all, Machine::cutPower);
            case ENTRY_RESTARTED -> stop(entry, Machine::cutPower);
            case ENTRY_KILLED -> stop(entry, Machine::kill);
            case ENTRY_CUT_OFF ->
                each(
                        entry,
                        machine -> desk.world.network().isolate(machine.address()),
                        machine -> desk.world.network().heal());
            case SLOW_DISKS ->
                each(
                        all,
                        machine -> machine.disk().setLatencyMicros(1_500_000, 100),
                        machine -> machine.disk().setLatencyMicros(1_000, 100));
            case REFUSALS -> fillDisks();
        };
        desk.world.runFor(forMs);
        end.run();
    }

    private Runnable fillDisks() {
        return each(
                desk.fleet.hosts(),
                machine -> machine.disk().setCapacityBytes(machine.disk().usedBytes() + (8 << 20)),
                machine -> machine.disk().setCapacityBytes(1L << 40));
    }

    private static Runnable stop(List<Host> hosts, Consumer<Machine> how) {
        hosts.forEach(Host::hold);
        hosts.forEach(host -> how.accept(host.machine()));
        return () -> hosts.forEach(Host::release);
    }

    private static Runnable each(List<Host> hosts, Consumer<Machine> begin, Consumer<Machine> end) {
        hosts.forEach(host -> begin.accept(host.machine()));
        return () -> hosts.forEach(host -> end.accept(host.machine()));
    }

    private void sendWhatIsDue(int mostRows) {
        List<Long> due = LongStream.iterate(nextStamp, stamp -> stamp <= desk.now(), stamp -> stamp + READING_GAP_MS)
                .limit(mostRows)
                .boxed()
                .toList();
        nextStamp += due.size() * READING_GAP_MS;
        if (due.isEmpty()) {
            desk.world.after(nextStamp - desk.now(), () -> sendWhatIsDue(mostRows));
        } else {
            send(0, due, nextNumber++, () -> sendWhatIsDue(mostRows));
        }
    }

    private void send(int host, List<Long> stamps, long number, Runnable then) {
        String text =
                stamps.stream().map(ts -> "{\"ts\":" + ts + ",\"kw\":1}\n").collect(Collectors.joining());
        Bytes body = Bytes.of(text.getBytes(StandardCharsets.UTF_8));
        desk.fleet.call(
                "ingest",
                desk.fleet.hosts().get(host),
                node -> node.ingest("s", RecordFormat.NDJSON, body, new ProducerNumber("meter" + host, number)),
                ack -> {
                    lateRows += Objects.requireNonNullElse(ack.late(), 0);
                    then.run();
                },
                error -> desk.world.after(
                        Math.max(200, error == null ? 0 : error.retryAfterMs()),
                        () -> send(host, stamps, number, then)));
    }

    private List<ResultLine.Window> windows(String name) {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor(name, 0L)));
    }

    private static boolean beginsWithRaise(ResultLine.Window changes) {
        ByteReader values = new ByteReader(changes.rows());
        ResultValues.read(values);
        Object change = ResultValues.read(values);
        assertThat(change).isIn("raised", "cleared");
        return change.equals("raised");
    }

    private static boolean isWhole(ResultLine.Window window) {
        return Desk.valuesOf(window).equals(List.of(WINDOW_MS / READING_GAP_MS));
    }

    private static long progressIn(List<ResultLine> lines) {
        return Desk.only(ResultLine.Progress.class, lines).stream()
                .mapToLong(ResultLine.Progress::time)
                .max()
                .orElseThrow();
    }
}
