package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A notice's times go no further than what it tells of. */
final class NoticeBoundsTest {
    private static final long T = 1_600_000_020_000L;
    private static final String STREAM = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);";
    private static final String SECONDS =
            "CREATE QUERY q AS SELECT COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end;";

    @Test
    void aLossOnAWatermarkThatFollowsTheDataIsToldFromTheSameStampLater() {
        Desk desk = new Desk(STREAM + SECONDS);
        sendEachSecond(desk, 0, 20);
        desk.restartWithAnEmptyDisk();
        assertThat(lossesFrom(desk)).as("at first").containsExactly(T + 19_000);

        sendEachSecond(desk, 20, 200);

        assertThat(lossesFrom(desk)).as("three minutes later").containsExactly(T + 19_000);
        desk.restartFromCheckpoints();
        assertThat(lossesFrom(desk)).as("after a restart").containsExactly(T + 19_000);
    }

    /** Each request has a late row and closes a window. So the reader is never level with its input, and ends where it had come. */
    @Test
    @KnownBug(value = "W61", shows = "the last notice")
    void aDroppedReadersLastNoticeIsAtItsEnd() {
        Desk desk = new Desk(STREAM + SECONDS + "CREATE QUERY r AS SELECT n FROM q");
        desk.send(T + 10_000);
        List<ResultLine> lines = desk.follow(new Cursor("r", 0L));
        desk.world.runFor(2_050 - desk.now() % 1_000);
        desk.send(T, T + 11_000);
        CompletableFuture<?> drop = desk.nextNode().sql("DROP QUERY r", null);
        for (long stamp = T + 12_000; !drop.isDone(); stamp += 1_000) {
            desk.send(T, stamp);
        }
        desk.world.runFor(3_000);

        List<ResultLine.Ended> ends = Desk.only(ResultLine.Ended.class, lines);
        assertThat(ends).hasSize(1);
        assertThat(Desk.noticesIn(lines, "r"))
                .map(Notice::at)
                .last()
                .as("the last notice")
                .isEqualTo(ends.get(0).query().endsAt());
    }

    @Test
    void anAlarmOnRaisedKeysEndsNoEarlierThanItsDropWasSent() {
        Desk desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s');
                CREATE ALARM n ON TUMBLE(s, ts, INTERVAL '1 s') PER kw RAISE WHEN COUNT(*) > 5;
                CREATE ALARM r ON RAISED(n) RAISE WHEN COUNT(*) > 1""");
        List<ResultLine> lines = desk.follow(new Cursor("r", 0L));
        desk.world.runFor(5_600 - desk.now() % 1_000);
        long sentAt = desk.now();
        desk.sql("DROP ALARM r");
        desk.world.runFor(3_000);

        assertThat(Desk.only(ResultLine.Ended.class, lines).get(0).query().endsAt())
                .as("its end")
                .isGreaterThanOrEqualTo(sentAt);
    }

    /** Its windows close between those of its input, which gives nothing until its own second ends. */
    @Test
    void aDroppedReaderWithAShorterSlideHasGivenEveryWindowThatClosedByItsEnd() {
        Desk desk = new Desk(
                "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s');" + SECONDS
                        + "CREATE QUERY r AS SELECT SUM(n) AS n FROM HOP(q, window_end, INTERVAL '200 ms', INTERVAL '10 s') GROUP BY window_end");
        List<ResultLine> lines = desk.follow(new Cursor("r", 0L));
        desk.world.runFor(3_000);
        desk.send(desk.now());
        desk.world.runFor(3_650 - desk.now() % 1_000);
        long sentAt = desk.now();
        desk.sql("DROP QUERY r");
        desk.world.runFor(3_000);

        long endsAt = Desk.only(ResultLine.Ended.class, lines).get(0).query().endsAt();
        assertThat(endsAt).isGreaterThanOrEqualTo(sentAt);
        assertThat(Desk.windowsIn(lines)).map(Desk.Seen::end).last().isEqualTo(endsAt - 1_000 - endsAt % 200);
    }

    private static void sendEachSecond(Desk desk, int from, int to) {
        for (int second = from; second < to; second++) {
            desk.send(T + 1_000L * second);
            desk.world.runFor(1_000);
        }
    }

    private static List<Long> lossesFrom(Desk desk) {
        return desk.notices("q").stream()
                .filter(notice -> notice.cause() == Notice.Cause.LOST)
                .map(Notice::from)
                .toList();
    }
}
