package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Host;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clock faults that are too small, or too widely shared, to look like one. */
final class SmallClockFaultsTest {
    @Test
    void rowsThatAreLateSinceAllNodesStartedWithFastClocksAreToldOf() {
        Desk desk = restartedWithClocksAhead(10_000);
        desk.world.runFor(45_000);
        long stamp = desk.now();
        desk.send(stamp);
        desk.world.runFor(4_000);

        assertThat(desk.follow(new Cursor("q", stamp)))
                .anyMatch(line -> line instanceof ResultLine.Window || line instanceof ResultLine.Lost);
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000, 10_000, 60_000})
    void noWindowOfASteadyMeterIsPassedOverInSilence(long errorMs) {
        Desk desk = restartedWithClocksAhead(errorMs);
        desk.world.runFor(2_000);
        long from = desk.now();
        for (int second = 0; second < 100; second++) {
            desk.send(desk.now());
            desk.world.runFor(1_000);
        }

        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        for (long stamp = from + 1_000; stamp < desk.now() - 5_000; stamp += 1_000) {
            long at = stamp;
            assertThat(lines)
                    .as("at %d", at - from)
                    .anyMatch(line -> line instanceof ResultLine.Lost lost
                            ? lost.from() <= at && at < lost.to()
                            : line instanceof ResultLine.Window window && window.start() <= at && at < window.end());
        }
    }

    /** The meter's clock is as fast as the nodes', or faster. */
    @ParameterizedTest
    @CsvSource({"0, 10000", "150, 10000", "150, 30000"})
    void aFewFastMetersDoNotEndTheMarks(int firstAt, long errorMs) {
        Desk desk = restartedWithClocksAhead(10_000);
        desk.world.runFor(30_000);
        for (int row = 0; row < 400; row++) {
            if (row >= firstAt && row % 50 == 0) {
                assertThat(desk.send(desk.now() + errorMs).late()).isZero();
                desk.world.runFor(1_000);
            }
            assertThat(desk.send(desk.now()).late()).isOne();
            desk.world.runFor(100);
            assertThat(row < 100
                            || desk.view(0).spells(0).markedBefore()
                                    > desk.view(0).time())
                    .as("row %d", row)
                    .isTrue();
        }
    }

    @Test
    void theMarksOfABacklogAfterAShutdownEndOnceRowsAreCurrent() {
        Desk desk = new Desk(ON_CLOCK + countPer("1 s"));
        desk.send(desk.now());
        shutDown(desk, 60_000);
        desk.send(LongStream.range(0, 5_000)
                .map(row -> desk.now() - 60_000 + 10 * row)
                .toArray());
        desk.world.runFor(2_000);
        assertThat(desk.view(0).spells(0).markedBefore()).isGreaterThan(desk.now());
        for (int row = 0; row < 100; row++) {
            desk.send(desk.now());
            desk.world.runFor(100);
        }

        assertThat(desk.view(0).spells(0).markedBefore()).isLessThan(desk.now());
    }

    @Test
    void theFirstRowsOfANewClusterOnFastClocksAreToldOf() {
        Desk desk = new Desk(ON_CLOCK + countPer("1 s"));
        // What the nodes see if their clocks are 4 s fast.
        desk.world.runFor(5_000);
        long first = desk.now() - 4_000;
        for (int second = 0; second < 15; second++) {
            desk.send(first + second * 1_000L);
            desk.world.runFor(1_000);
        }

        List<Notice> late = desk.notices("q").stream()
                .filter(notice -> notice.cause() == Notice.Cause.LATE)
                .toList();
        assertThat(late.stream().mapToLong(Notice::count).sum()).isEqualTo(15);
        assertThat(LongStream.range(0, 15))
                .allMatch(second -> late.stream().anyMatch(notice -> notice.covers(first + second * 1_000)));
    }

    @Test
    void aStragglerAfterAShutdownMarksNothingOnceAnyNodeHasHadARowOnTime() {
        Desk desk = new Desk(ON_CLOCK + countPer("1 s"));
        shutDown(desk, 10_000);
        desk.send(desk.now());
        desk.world.runFor(1_000);
        assertThat(desk.send(desk.now() - 5_000).late()).isOne();
        desk.world.runFor(5_000);

        assertThat(desk.view(0).spells(0).markedBefore()).isZero();
    }

    @Test
    void aSecondRestartDoesNotEndTheMarks() {
        Desk desk = restartedWithClocksAhead(120_000);
        desk.world.runFor(10_000);
        shutDown(desk, 4_000);
        desk.send(desk.now());
        desk.world.runFor(10_000);

        assertThat(desk.view(0).spells(0).markedBefore())
                .isGreaterThan(desk.view(0).time());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldShutdownMarksNoStreamThatIsNewerOrHasBeenOnTimeSince(boolean isNewer) {
        Desk desk = new Desk(isNewer ? "CREATE STREAM other (kw INT)" : ON_CLOCK);
        shutDown(desk, 10_000);
        if (isNewer) {
            desk.sql(ON_CLOCK);
        } else {
            desk.send(desk.now());
            for (Host host : desk.fleet.hosts()) {
                desk.world.runFor(3_000);
                host.machine().kill();
            }
        }
        desk.world.runFor(10_000);
        assertThat(desk.send(desk.now() - 5_000).late()).isOne();
        desk.world.runFor(5_000);

        assertThat(desk.view(0).spells(isNewer ? 1 : 0).markedBefore()).isLessThan(desk.now() - 5_000);
    }

    @Test
    void aStreamThatIsCreatedOnFastClocksIsMarkedToo() {
        Desk desk = restartedWithClocksAhead(120_000);
        desk.world.runFor(45_000);
        desk.sql("DROP STREAM s CASCADE");
        desk.sql(ON_CLOCK + countPer("1 s").replace(" q ", " again "));
        long stamp = desk.now();
        assertThat(desk.send(stamp).late()).isOne();
        desk.world.runFor(10_000);

        assertThat(desk.follow(new Cursor("again", 0L))).anyMatch(ResultLine.Lost.class::isInstance);
    }

    @Test
    void aNewStreamIsNotDoubtedOnceAnotherHasHadARowOnTime() {
        Desk desk = new Desk(ON_CLOCK);
        shutDown(desk, 10_000);
        desk.send(desk.now());
        desk.world.runFor(1_000);
        desk.sql("DROP STREAM s");
        desk.sql(ON_CLOCK);
        assertThat(desk.send(desk.now() - 5_000).late()).isOne();
        desk.world.runFor(5_000);

        assertThat(desk.view(0).spells(1).markedBefore()).isZero();
    }

    /** With stamps a minute old, the nodes see what a new cluster sees whose clocks are a minute fast. */
    @ParameterizedTest
    @CsvSource({"1000, false, true", "1000, true, false", "3000, false, false", "0, false, false"})
    void withNoJumpOnlyLiveRowsThatAreAllLateAreToldOf(long stepMs, boolean wasOnTime, boolean isMarked) {
        Desk desk = new Desk(ON_CLOCK + countPer("1 s"));
        if (wasOnTime) {
            desk.send(desk.now());
        }
        long first = desk.now() - 60_000;
        for (int second = 0; second < 15; second++) {
            assertThat(desk.send(first + second * stepMs).late()).isOne();
            desk.world.runFor(1_000);
        }

        assertThat(desk.follow(new Cursor("q", desk.now() - 5_000)).stream()
                        .anyMatch(ResultLine.Lost.class::isInstance))
                .isEqualTo(isMarked);
    }

    @Test
    void aRowThatWasOnTimeJustBeforeAJumpProvesNothingAfterIt() {
        Desk desk = new Desk(ON_CLOCK + countPer("1 s"));
        shutDown(desk, 4_000);
        desk.fleet.hosts().forEach(host -> host.machine().setClockErrorMs(60_000));
        desk.world.runFor(299_900);
        desk.send(desk.now());
        desk.world.runFor(10_000);
        assertThat(desk.send(desk.now()).late()).isOne();
        desk.world.runFor(2_000);

        assertThat(desk.view(0).spells(0).markedBefore())
                .isGreaterThan(desk.view(0).time());
    }

    /** Depending on the moment, the row's window is open or closed. */
    @ParameterizedTest
    @ValueSource(longs = {0, 250, 500, 750})
    void rowsThatFastClocksMakeLateCountOrAreToldThoughOthersAreOnTime(long laterMs) {
        Desk desk = restartedWithClocksAhead(1_500);
        desk.world.runFor(45_000 + laterMs);
        desk.send(desk.now());
        desk.world.runFor(3_000);
        long stamp = desk.now() - 900;
        assertThat(desk.send(stamp).late()).isOne();
        desk.world.runFor(4_000);

        List<ResultLine> lines = desk.follow(new Cursor("q", stamp));
        long counted = Desk.windowsIn(lines).stream()
                .filter(window -> window.start() <= stamp && stamp < window.end())
                .mapToLong(window -> window.values().get(0))
                .sum();
        long told = Desk.noticesIn(lines, "q").stream()
                .filter(notice -> notice.covers(stamp))
                .mapToLong(Notice::count)
                .sum();
        assertThat(counted + told).isOne();
    }

    @ParameterizedTest
    @CsvSource({"-90, 3", "90, 3", "-40, 3", "-90, 1", "90, 1", "90, 2", "-130, 3", "130, 3", "-400, 3"})
    void aSmallStepStretchesNoWindowThatIsNotMarked(long stepMs, int nodes) {
        Desk desk = new Desk(ON_CLOCK + count("q", "TUMBLE(s, accepted_at, INTERVAL '200 ms')"));
        String leader = desk.status().leader();
        boolean isDoubted = Math.abs(stepMs) > 100;
        Runnable step = () -> desk.fleet.hosts().stream()
                .sorted(Comparator.comparing(host -> !host.address().equals(leader)))
                .limit(nodes)
                .forEach(host -> host.machine().setClockErrorMs(stepMs));
        desk.world.after(2_000, step);
        desk.world.runFor(isDoubted ? 298_000 : 0);
        long from = desk.now() + 1_000;
        desk.world.every(10, () -> desk.sendThrough(desk.fleet.hosts().get(0)));
        desk.world.runFor(20_000);

        // One tick's rows may fall on either side of a window's end.
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", from))))
                .hasSizeGreaterThan(80)
                .allMatch(window -> (isDoubted && window.gap())
                        || Math.abs(Desk.valuesOf(window).get(0) - 20) <= 3)
                .last()
                .matches(window -> !window.gap());
        assertThat(desk.send(0).acceptedAt() - desk.now() - (nodes > 1 ? stepMs : 0))
                .isBetween(-70L, 50L);
    }

    private static void shutDown(Desk desk, long forMs) {
        desk.fleet.hosts().forEach(Host::hold);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(forMs);
        desk.fleet.hosts().forEach(Host::release);
        desk.world.runFor(10_000);
    }

    private static Desk restartedWithClocksAhead(long errorMs) {
        Desk desk = new Desk(ON_CLOCK + countPer("1 s"));
        for (Host host : desk.fleet.hosts()) {
            host.machine().setClockErrorMs(errorMs);
            host.machine().kill();
        }
        return desk;
    }
}
