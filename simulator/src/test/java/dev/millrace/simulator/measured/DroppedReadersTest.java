package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.StatementResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A reader is dropped while the heavy query under it gets no time to run, and so has yet to give an acknowledged row's window. */
final class DroppedReadersTest {
    private final Desk desk = new Desk("""
            CREATE STREAM s (ts TIMESTAMP, kw BIGINT);
            CREATE QUERY q AS SELECT kw FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end, kw;
            CREATE QUERY r AS SELECT kw FROM q""");

    @Test
    void itEndsAsUsualIfItsInputGoesOnInTime() {
        assertThat(dropInAStallOf(5).notice()).isNull();
        assertThat(linesOfReader()).hasExactlyElementsOfTypes(ResultLine.Window.class, ResultLine.Ended.class);
    }

    /** A DROP cannot tell this stall from one that never ends. */
    @Test
    void otherwiseItsAuthorAndItsSubscribersAreToldAndTheInputKeepsTheWindow() {
        assertThat(dropInAStallOf(20).notice()).contains("not getting through");
        assertThat(linesOfReader())
                .singleElement()
                .isInstanceOfSatisfying(
                        ResultLine.Stopped.class,
                        stopped -> assertThat(stopped.message()).contains("its last windows were given up"));
    }

    private StatementResult dropInAStallOf(long seconds) {
        desk.slice("q");
        desk.world.runFor(5_000);
        desk.fleet.hosts().forEach(host -> host.machine().setBackgroundWaitMicros(seconds * 1_000_000));
        desk.send(desk.now());
        desk.world.runFor(1_000);
        CompletableFuture<List<StatementResult>> drop = desk.nextNode().sql("DROP QUERY r", null);
        desk.world.runUntil(drop::isDone, seconds * 1_000);
        desk.fleet.hosts().forEach(host -> host.machine().setBackgroundWaitMicros(0));
        desk.world.runFor(30_000);
        assertThat(desk.windows("q")).hasSize(1);
        return desk.await(drop).get(0);
    }

    private List<ResultLine> linesOfReader() {
        return desk.follow(new Cursor("r", 0L)).stream()
                .filter(line -> !(line instanceof ResultLine.Progress))
                .toList();
    }
}
