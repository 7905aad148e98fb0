package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.seen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.check.Repeatable;
import dev.millrace.simulator.fleet.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watermarks wait for the sources that say how far they have sent. */
final class StatedProgressTest {
    private Desk desk;
    private long sequence;

    @Test
    void aSourceThatKeepsUpHoldsNothing() {
        begin(ON_CLOCK + countPer("1 s"));
        keepUp("a", 10_000);
        state("a", SentThrough.END);
        desk.world.runFor(10_000);

        assertThat(desk.view(0).spells(0).holds().all()).isEmpty();
        assertThat(desk.status().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {2_500, 5_000, 15_000})
    void aSourceThatUploadsLessOftenThanTheDelayIsWaitedForEachTimeAndMarksNothing(long periodMs) {
        begin(ON_CLOCK + countPer("1 s"));
        state("a", SentThrough.of(desk.now()));
        for (int upload = 0; upload < 60_000 / periodMs; upload++) {
            long oldest = desk.now();
            desk.world.runFor(periodMs);
            Condition stated = new Condition.Stated(SentThrough.of(desk.now()), null, true);
            Ack ack = desk.send(
                    new ProducerNumber("a", upload, stated), "{\"ts\":" + oldest + "}\n{\"ts\":" + desk.now() + "}");
            assertThat(ack.late()).isZero();
        }

        assertThat(windows()).hasSizeGreaterThan(2).noneMatch(ResultLine.Window::gap);
    }

    @Test
    void aProducerThatHasStatedItsEndIsNotAwaitedAfterARestart() {
        begin(ON_CLOCK + countPer("1 s"));
        for (int request = 0; request < 20; request++, desk.world.runFor(300)) {
            desk.send(new ProducerNumber("batch", request), "{\"ts\":" + desk.now() + "}");
        }
        state("batch", SentThrough.END);
        desk.fleet.hosts().forEach(Host::hold);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(8_000);
        desk.fleet.hosts().forEach(Host::release);
        desk.world.runFor(3_000);
        for (int request = 0; request < 60; request++, desk.world.runFor(300)) {
            desk.send(desk.now());
        }

        assertThat(windows()).hasSizeGreaterThan(15).noneMatch(ResultLine.Window::gap);
    }

    @Test
    void theClockWaitsForASourceThatStartsAgainUnderANewId() {
        begin(ON_CLOCK + countPer("1 s"));
        long start = desk.now() / 1_000 * 1_000 + 1_000;
        move("first", "", "1", SentThrough.of(start));
        desk.world.runFor(8_000);
        assertThat(desk.status().problems()).singleElement().asString().contains("wait for the source topic");

        assertThat(desk.send(start).late()).isZero();
        for (int position = 1; position < 20; position++) {
            move("second", "" + position, "" + (position + 1), SentThrough.of(desk.now()));
            desk.world.runFor(400);
        }
        state("second", SentThrough.END);
        assertThat(desk.status().problems()).isEmpty();
        assertThat(windows()).singleElement().matches(window -> window.start() == start && !window.gap());
    }

    @Test
    void aSourceThatStaysAwayIsMarkedAndThenGivenUp() {
        begin(ON_CLOCK + countPer("1 s"));
        long start = desk.now();
        desk.send(start + 10_000, start + 50_000);
        state("a", SentThrough.of(start));
        desk.world.runFor(40_000);
        assertThat(desk.status().problems()).singleElement().asString().contains("marked because of the producer a");
        desk.world.runFor(30_000);
        desk.send(desk.now());

        assertThat(desk.status().problems()).isEmpty();
        desk.world.runFor(2_000);
        assertThat(windows()).extracting(ResultLine.Window::gap).containsExactly(true, true, false);
    }

    @Test
    void theDataWaitsForItsSlowestSourceThroughALongRestart() {
        begin(ON_DATA + countPer("1 s"));
        state("slow", SentThrough.of(HISTORY));
        state("quick", SentThrough.of(HISTORY + 30_000));
        desk.send(HISTORY, HISTORY + 30_000);
        assertThat(desk.status().problems()).singleElement().asString().contains("the producer slow");
        desk.fleet.hosts().forEach(Host::hold);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(120_000);
        desk.fleet.hosts().forEach(Host::release);
        desk.world.runFor(40_000);

        assertThat(desk.send(HISTORY + 1).late()).isZero();
        state("slow", SentThrough.of(HISTORY + 10_000));
        state("slow", SentThrough.of(HISTORY));
        assertThat(desk.windows("q")).containsExactly(seen(HISTORY, HISTORY + 1_000, 2));
    }

    @Test
    void whatTheDataClosesOnceASourceIsGivenUpIsMarked() {
        begin(ON_DATA + countPer("1 s"));
        state("silent", SentThrough.of(HISTORY));
        desk.send(HISTORY, HISTORY + 30_000);
        desk.world.runFor(55_000);
        assertThat(windows()).isEmpty();
        desk.world.runFor(10_000);

        assertThat(windows()).singleElement().matches(ResultLine.Window::gap);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsWhatItClosesLaterUnlessTheSourceHasSpokenAgain(boolean speaksAgain) {
        begin(ON_DATA + countPer("1 s"));
        state("silent", SentThrough.of(HISTORY + 1));
        desk.send(HISTORY);
        desk.world.runFor(90_000);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(40_000);
        if (speaksAgain) {
            state("silent", SentThrough.END);
        }
        desk.send(HISTORY + 30_000);
        desk.send(HISTORY + 60_000);

        assertThat(windows()).extracting(ResultLine.Window::gap).containsExactly(!speaksAgain, !speaksAgain);
    }

    @Test
    void anUploadThatPassesASilentSourceIsMarkedAlikeIfItComesInParts() {
        begin(ON_DATA + countPer("1 s"));
        state("silent", SentThrough.of(HISTORY + 1));
        desk.send(HISTORY);
        desk.world.runFor(90_000);
        desk.send(HISTORY + 15_000);
        desk.send(HISTORY + 30_000);

        assertThat(windows())
                .extracting(ResultLine.Window::gap)
                .as("the windows' marks")
                .containsExactly(true, true);
    }

    @Test
    void aSilentSourceIsMissedUntilTheDataReachesTheTimeAtWhichItWasPassed() {
        begin(ON_DATA + countPer("1 s"));
        long start = desk.now();
        state("silent", SentThrough.of(start + 1));
        desk.send(start);
        desk.world.runFor(70_000);
        desk.send(start + 20_000);
        assertThat(desk.status().problems())
                .singleElement()
                .asString()
                .contains("marked because of the producer silent");
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(120_000);
        for (long later : new long[] {40_000, 60_000, 90_000, 110_000, 130_000}) {
            desk.send(start + later);
        }

        assertThat(windows()).extracting(ResultLine.Window::gap).containsExactly(true, true, true, true, false, false);
        assertThat(desk.status().problems()).isEmpty();
    }

    @Test
    void aProducerEndsTheMarksOfTheSourceThatItMoved() {
        begin(ON_DATA + countPer("1 s"));
        move("silent", "", "1", SentThrough.of(HISTORY + 1));
        desk.send(HISTORY);
        desk.world.runFor(70_000);
        desk.send(HISTORY + 15_000);
        state("silent", SentThrough.END);
        desk.send(HISTORY + 30_000);

        assertThat(windows()).extracting(ResultLine.Window::gap).containsExactly(true, false);
    }

    @Test
    void neitherARefusedMoveNorAStrayRepeatStatesAnything() {
        begin(ON_DATA + countPer("1 s"));
        ProducerNumber early = new ProducerNumber("a", 99, new Condition.Stated(SentThrough.of(HISTORY), null, true));
        desk.send(early, "");
        state("a", SentThrough.END);
        assertThat(desk.send(early, "").duplicate()).isTrue();
        assertThatThrownBy(() -> move("b", "elsewhere", "1", SentThrough.of(HISTORY)))
                .hasMessageContaining("not at 'elsewhere'");
        desk.send(HISTORY, HISTORY + 30_000);

        assertThat(windows()).singleElement().matches(window -> !window.gap());
    }

    @Test
    void aTimeFromAWrongClockCountsOnlyForMaxAhead() {
        begin(ON_CLOCK + countPer("1 s"));
        state("a", SentThrough.of(desk.now() + 86_400_000));
        for (int turn = 0; turn < 7; turn++) {
            desk.world.runFor(10_000);
            state("a", SentThrough.of(0));
        }

        assertThat(desk.view(0).spells(0).holds().lastUntil()).isGreaterThan(desk.now());
    }

    @Test
    void sourcesAreLimitedAndADroppedStreamFreesItsOwn() {
        desk = new Desk(ON_DATA + "CREATE STREAM t (ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '1 s')");
        for (int first = 0; first < Limits.STATED_SOURCES; first += 500) {
            desk.await(CompletableFuture.allOf(IntStream.range(first, first + 500)
                    .mapToObj(each -> desk.nextNode()
                            .ingest("t", RecordFormat.BINARY, Bytes.EMPTY, statement("p" + each, SentThrough.of(0))))
                    .toArray(CompletableFuture[]::new)));
        }
        desk.send("t", statement("p0", SentThrough.of(1)), "");
        assertThatThrownBy(() -> state("more", SentThrough.of(0))).hasMessageContaining("limit of 10000");
        desk.sql("DROP STREAM t");

        assertThat(state("more", SentThrough.of(0)).accepted()).isZero();
    }

    private void begin(String statements) {
        desk = new Desk(statements);
        Repeatable.watch(desk.fleet);
    }

    private void keepUp(String id, long forMs) {
        for (long end = desk.now() + forMs; desk.now() < end; desk.world.runFor(500)) {
            state(id, SentThrough.of(desk.now()));
        }
    }

    private Ack state(String id, SentThrough through) {
        return desk.send(statement(id, through), "");
    }

    private static ProducerNumber statement(String id, SentThrough through) {
        return new ProducerNumber(id, 0, new Condition.Stated(through, null, false));
    }

    private void move(String id, String from, String to, SentThrough through) {
        Condition stated = new Condition.Stated(through, new Condition.Move("topic", from, to), true);
        desk.send(new ProducerNumber(id, sequence++, stated), "");
    }

    private List<ResultLine.Window> windows() {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L)));
    }
}
