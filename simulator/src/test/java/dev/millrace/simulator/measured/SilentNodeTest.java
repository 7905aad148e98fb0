package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows wait for a silent node that serves their stream, and are marked if it has stalled. Rows that lay at any other are told of. */
final class SilentNodeTest {
    private static final String RULES = "CREATE STREAM s (kw INT);"
            + "CREATE QUERY q AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '200 ms') GROUP BY window_end";
    private static final Bytes ROW = Bytes.of("{}".getBytes(StandardCharsets.UTF_8));

    enum Stuck {
        KNOWS_ONE_NODE,
        TAKES_NODES_IN_TURN,
        HAS_JUST_BEGUN,
        SENDS_SELDOM,
        TAKES_NEW_IDS
    }

    private Desk desk;
    private Host silent;
    private Host well;
    private long steadySequence;
    private long sequence;
    private long longestHoldMs;
    private long markedFrom = Long.MAX_VALUE;

    @ParameterizedTest
    @ValueSource(ints = {3, 40})
    void anIdleNodesHiccupIsNotWaitedFor(int nodes) {
        begin(nodes, false);
        pauseInMidWindow(300);

        assertThat(longestHoldMs).isZero();
        assertThat(windowsAfter(0)).isNotEmpty().noneMatch(ResultLine.Window::gap);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHiccupOfANodeInUseIsWaitedOutWithNoMark(boolean ofLeader) {
        begin(3, ofLeader);
        desk.world.every(20, () -> {
            long number = sequence++;
            send(silent, "p", number);
            desk.world.after(50, () -> send(well, "p", number));
        });
        pauseInMidWindow(300);

        assertThat(longestHoldMs).isLessThanOrEqualTo(280);
        assertThat(windowsAfter(0)).isNotEmpty().noneMatch(ResultLine.Window::gap);
    }

    @ParameterizedTest
    @EnumSource
    void aProducerWhoseRowsWaitHasTheFirstWindowMarked(Stuck producer) {
        for (boolean ofLeader : List.of(false, true)) {
            begin(3, ofLeader);
            switch (producer) {
                case KNOWS_ONE_NODE -> desk.world.every(10, () -> send(silent, "p", sequence++));
                case TAKES_NODES_IN_TURN ->
                    desk.world.every(10, () -> send(sequence % 2 == 0 ? silent : well, "p", sequence++));
                case HAS_JUST_BEGUN ->
                    desk.world.after(
                            untilPauseMs() - 80, () -> desk.world.every(10, () -> send(silent, "p", sequence++)));
                case SENDS_SELDOM -> desk.world.every(700, () -> send(silent, "p", sequence++));
                case TAKES_NEW_IDS -> desk.world.every(50, () -> send(silent, "p" + sequence++, 0));
            }
            long pausedAt = pauseInMidWindow(2_000);

            assertThat(windowsAfter(pausedAt)).as("leader: " + ofLeader).first().matches(ResultLine.Window::gap);
        }
    }

    @ParameterizedTest
    @CsvSource({"600, false", "1500, false", "1500, true"})
    void theNoticeOfAnIdleNodesStallBeginsInItsFirstWindow(long pauseMs, boolean ofLeader) {
        begin(3, ofLeader);
        List<ResultLine> lines = desk.followOn(well, new Cursor("q", 0L));
        desk.world.after(untilPauseMs() + 1, () -> send(silent, "p", 0));
        long pausedAt = pauseInMidWindow(pauseMs);

        assertThat(Desk.only(ResultLine.StreamNotice.class, lines))
                .anyMatch(line -> line.notice().covers(ofLeader ? pausedAt + 80 : pausedAt)
                        && line.notice().covers(pausedAt + pauseMs))
                .allMatch(line -> line.notice().from() > pausedAt - 400);
    }

    @ParameterizedTest
    @CsvSource({
        "3, false, false",
        "3, true, false",
        "3, false, true",
        "3, true, true",
        "40, false, false",
        "40, true, true"
    })
    void aFirstRequestThatMeetsAnIdleNodesStallIsToldWhenItLands(int nodes, boolean ofLeader, boolean withAlarm) {
        begin(nodes, ofLeader);
        if (withAlarm) {
            desk.sql("CREATE ALARM low ON TUMBLE(s, accepted_at, INTERVAL '200 ms') RAISE WHEN COUNT(*) < 15");
        }
        String name = withAlarm ? "low" : "q";
        List<ResultLine> lines = desk.followOn(well, new Cursor(name, null));
        desk.world.after(untilPauseMs() + 1, () -> send(silent, "p", 0));
        long pausedAt = pauseInMidWindow(2_000);

        assertThat(Desk.noticesIn(lines, name))
                .anyMatch(notice -> notice.covers(pausedAt + (ofLeader ? 80 : 0)) && notice.covers(pausedAt + 2_000));
        assertThat(windowsAfter(pausedAt + 2_200)).isNotEmpty().allMatch(ResultLine.Window::gap);
    }

    @Test
    void aCopyThatLayAtAnIdleNodeWhileItsRequestGotThroughElsewhereIsNotToldOf() {
        begin(3, false);
        desk.world.after(untilPauseMs() + 1, () -> send(silent, "p", 0));
        desk.world.after(untilPauseMs() + 50, () -> send(well, "p", 0));
        long pausedAt = pauseInMidWindow(5_000);

        assertThat(desk.notices("q")).noneMatch(notice -> notice.from() < pausedAt + 4_000);
    }

    @Test
    void aStallMarksOnlyTheStreamsThatTheNodeServes() {
        begin(3, false);
        desk.sql("CREATE STREAM unused (kw INT)");
        send(silent, "p", 0);
        watchFirstMarkOf("unused");
        long pausedAt = pauseInMidWindow(550);

        assertThat(markedFrom).isEqualTo(Long.MAX_VALUE);
        assertThat(windowsAfter(pausedAt)).first().matches(ResultLine.Window::gap);
    }

    @ParameterizedTest
    @CsvSource({"550, false", "550, true", "1200, false", "1200, true"})
    void beforeAnyRecordAStallIsToldOnlyIfRowsWaited(long pauseMs, boolean rowsWait) {
        for (boolean ofLeader : List.of(false, true)) {
            choose(3, ofLeader);
            if (rowsWait) {
                desk.world.after(untilPauseMs() + 1, () -> send(silent, "p", 0));
            }
            long pausedAt = pauseInMidWindow(pauseMs);

            assertThat(desk.notices("q"))
                    .as("leader: %s, paused at %d", ofLeader, pausedAt)
                    .hasSize(rowsWait ? 1 : 0)
                    .allMatch(notice -> notice.covers(pausedAt + 100) && notice.covers(pausedAt + pauseMs));
        }
    }

    @Test
    void aNodeThatWakesMarksNothingForAProducerThatHasLeftIt() {
        begin(3, false);
        send(silent, "p", sequence++);
        desk.world.after(untilPauseMs() + 1, () -> {
            send(silent, "p", sequence);
            desk.world.after(100, () -> desk.world.every(100, () -> send(well, "p", sequence++)));
        });
        long wokeAt = pauseInMidWindow(26_000) + 26_000;
        desk.world.runFor(6_000);

        assertThat(windowsAfter(wokeAt - 5_000))
                .as("the windows after it woke")
                .isNotEmpty()
                .noneMatch(ResultLine.Window::gap);
    }

    /** No tick reaches the node before it reads the request, so it takes itself for cut off. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestThatAWakingNodeRefusesIsMarkedUnlessItWasACopy(boolean isCopy) {
        begin(3, false);
        desk.world.runFor(untilPauseMs());
        long pausedAt = desk.now();
        silent.machine().pause();
        desk.world.network().isolate(silent.address());
        List<Long> refusedAt = new ArrayList<>();
        desk.fleet.call(
                "ingest",
                silent,
                node -> node.ingest("s", RecordFormat.NDJSON, ROW, new ProducerNumber("p", 0)),
                ack -> {},
                error -> {
                    refusedAt.add(desk.now());
                    send(well, "p", 0);
                });
        if (isCopy) {
            desk.world.after(100, () -> send(well, "p", 0));
        }
        desk.world.runFor(26_000);
        silent.machine().resume();
        desk.world.after(20, desk.world.network()::heal);
        desk.world.runFor(6_000);

        assertThat(refusedAt).hasSize(1);
        assertThat(windowsAfter(pausedAt + 21_000).stream().anyMatch(ResultLine.Window::gap))
                .as("windows are marked")
                .isEqualTo(!isCopy);
        assertThat(desk.notices("q").stream()
                        .anyMatch(notice -> notice.covers(pausedAt) && notice.covers(refusedAt.get(0))))
                .as("the wait is told")
                .isEqualTo(!isCopy);
    }

    private void watchFirstMarkOf(String stream) {
        desk.world.every(5, () -> {
            ClusterView view = desk.view(desk.fleet.hosts().indexOf(well));
            StreamInfo info = view.catalog().findStream(stream);
            if (info != null && view.spells(info.id()).delayedBefore() > view.time()) {
                markedFrom = Math.min(markedFrom, view.spells(info.id()).stalledFrom());
            }
        });
    }

    private void choose(int nodes, boolean ofLeader) {
        desk = new Desk(Shape.ofNodes(nodes), RULES);
        String leader = desk.status().leader();
        List<Host> hosts = desk.fleet.hosts();
        silent = hosts.stream()
                .filter(host -> host.address().equals(leader) == ofLeader)
                .reduce((first, last) -> last)
                .orElseThrow();
        well = hosts.get(hosts.get(0).equals(silent) ? 1 : 0);
    }

    private void begin(int nodes, boolean ofLeader) {
        choose(nodes, ofLeader);
        int other = desk.fleet.hosts().indexOf(well);
        desk.world.every(10, () -> {
            send(well, "steady", steadySequence++);
            ClusterView view = desk.view(other);
            longestHoldMs = Math.max(longestHoldMs, view.time() - view.sealedThrough());
        });
    }

    private void send(Host entry, String producer, long number) {
        desk.fleet.call(
                "ingest",
                entry,
                node -> node.ingest("s", RecordFormat.NDJSON, ROW, new ProducerNumber(producer, number)),
                ack -> {},
                error -> {});
    }

    private long untilPauseMs() {
        return 2_900 - desk.now() % 1_000;
    }

    private long pauseInMidWindow(long pauseMs) {
        desk.world.runFor(untilPauseMs());
        long pausedAt = desk.now();
        silent.machine().pause();
        desk.world.runFor(pauseMs);
        silent.machine().resume();
        desk.world.runFor(1_500);
        return pausedAt;
    }

    private List<ResultLine.Window> windowsAfter(long time) {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", time)));
    }
}
