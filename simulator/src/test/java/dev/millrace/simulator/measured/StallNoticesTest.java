package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Host;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who is told that the cluster held rows up, and when. No query here gives any result. */
final class StallNoticesTest {
    private static final String SUM =
            "CREATE OR REPLACE QUERY %s AS SELECT SUM(kw) AS kw FROM %s GROUP BY window_end HAVING SUM(kw) > 99;";
    private static final String SECONDS = "TUMBLE(s, accepted_at, INTERVAL '1 s')";

    private final Desk desk = new Desk("""
            CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND);
            CREATE QUERY alert AS SELECT kw FROM s WHERE kw > 99;
            CREATE QUERY over_alert AS SELECT kw FROM alert;"""
            + SUM.formatted("seconds", SECONDS)
            + SUM.formatted("measured", "TUMBLE(s, ts, INTERVAL '1 s')")
            + SUM.formatted("sliding", "HOP(s, accepted_at, INTERVAL '1 s', INTERVAL '30 s')")
            + SUM.formatted("alert_sums", "TUMBLE(alert, accepted_at, INTERVAL '1 s')")
            + "CREATE QUERY over_sliding AS SELECT kw FROM sliding");

    private Host leader;
    private Host entry;

    @BeforeEach
    void sendSteadily() {
        String address = desk.status().leader();
        leader = desk.fleet.hosts().stream()
                .filter(host -> host.address().equals(address))
                .findAny()
                .orElseThrow();
        entry = desk.fleet.hosts().get(desk.fleet.hosts().get(1).equals(leader) ? 2 : 1);
        desk.world.every(200, () -> desk.sendThrough(entry));
        desk.world.runFor(3_000);
    }

    @Test
    void aHealthyClusterGivesNone() {
        List<ResultLine> lines = desk.follow(new Cursor("seconds", 0L), new Cursor("over_sliding", 0L));
        desk.world.runFor(20_000);

        assertThat(lines).allMatch(ResultLine.Progress.class::isInstance);
    }

    @Test
    void aLiveSubscriberIsToldOfEachPartOnceBeforeProgressPassesIt() {
        List<ResultLine> lines = desk.followOn(leader, new Cursor("seconds", null));
        long stalledAt = stall();

        Notice whole = desk.notices("seconds").get(0);
        assertThat(whole.covers(stalledAt + 1_000)).isTrue();
        long toldThrough = whole.from();
        for (ResultLine line : lines) {
            if (line instanceof ResultLine.StreamNotice told) {
                assertThat(told.notice().from()).isEqualTo(toldThrough);
                assertThat(told.queries()).isEmpty();
                toldThrough = told.notice().to();
            } else if (toldThrough < whole.to()) {
                assertThat(((ResultLine.Progress) line).time()).isLessThanOrEqualTo(toldThrough);
            }
        }
        assertThat(toldThrough).isEqualTo(whole.to());
    }

    @Test
    void aNameThatComesBackInTheLastOfALaterStallIsToldOfIt() {
        desk.sql("CREATE STREAM t (kw BIGINT); CREATE QUERY other AS SELECT kw FROM t");
        List<ResultLine> lines = desk.followOn(leader, new Cursor("seconds", null), new Cursor("other", null));
        stall();
        desk.sql("DROP QUERY seconds; CREATE QUERY seconds AS SELECT kw FROM t");
        desk.world.runFor(2_000);
        desk.sql("DROP QUERY seconds");
        desk.world.runFor(3_000);
        entry.machine().pause();
        desk.world.runFor(1_000);
        entry.machine().resume();
        desk.world.runFor(500);
        desk.world.runUntil(() -> desk.view(0).spells(0).delayedBefore() < desk.now() + 800, 10_000);
        long startsAt = desk.sql(SUM.formatted("seconds", SECONDS)).get(0).startsAt();
        desk.world.runFor(5_000);

        assertThat(Desk.noticesIn(lines, "seconds")).anyMatch(notice -> notice.covers(startsAt));
    }

    @Test
    void itIsForAllOnArrivalAndThoseAboveThem() {
        stall();
        Notice direct = desk.notices("seconds").get(0);

        List<ResultLine> lines = desk.follow(
                List.of("alert", "over_alert", "seconds", "measured", "sliding", "alert_sums", "over_sliding").stream()
                        .map(name -> new Cursor(name, 0L))
                        .toArray(Cursor[]::new));

        assertThat(Desk.only(ResultLine.StreamNotice.class, lines))
                .containsExactly(
                        new ResultLine.StreamNotice(
                                "s", direct, List.of("alert", "over_alert", "seconds", "sliding", "alert_sums")),
                        new ResultLine.StreamNotice(
                                "s",
                                new Notice(Notice.Cause.DELAYED, direct.from(), direct.to() + 29_000, 0),
                                List.of("over_sliding")));
    }

    @Test
    void aCursorIsToldWhileAWindowToComeHoldsAnyOfIt() {
        stall();
        Notice told = desk.notices("seconds").get(0);
        desk.world.runFor(30_000);

        assertThat(noticesAfter("seconds", told.to() - 1_000)).containsExactly(told);
        assertThat(noticesAfter("seconds", told.to())).isEmpty();
        assertThat(noticesAfter("sliding", told.to() + 28_000)).containsExactly(told);
        assertThat(noticesAfter("sliding", told.to() + 29_000)).isEmpty();
        assertThat(noticesAfter("over_sliding", told.to() + 28_000)).hasSize(1);
        assertThat(noticesAfter("over_sliding", told.to() + 29_000)).isEmpty();
    }

    @Test
    void everyNodeTellsTheSameAfterItsDiskIsLostAndTheQueryHasForkedOrBeenDropped() {
        desk.outgrow(desk.view(0).catalog().findLives("seconds").get(0), List.of(new long[] {
            desk.view(0).catalog().findLives("seconds").get(0).id()
        }));
        stall();
        Notice direct = desk.notices("seconds").get(0);
        Notice above = desk.notices("over_sliding").get(0);
        desk.sql("DROP QUERY over_sliding");
        desk.world.runFor(60_000);
        entry.machine().kill();
        entry.machine().disk().wipe();
        desk.world.runFor(20_000);

        for (int node = 0; node < 3; node++) {
            assertThat(desk.notices("seconds")).startsWith(direct);
        }
        for (int node = 0; node < 3; node++) {
            assertThat(desk.notices("over_sliding")).containsExactly(above);
        }
    }

    @Test
    void aQueryThatIsCreatedInAStallsWakeIsToldAndALaterOneIsNot() {
        desk.sql("DROP QUERY seconds");
        List<ResultLine> lines = desk.followOn(leader, new Cursor("seconds", null));
        desk.world.runFor(1_000);
        entry.machine().pause();
        desk.world.runFor(1_500);
        entry.machine().resume();
        desk.world.runFor(300);
        assertThat(Desk.noticesIn(lines, "seconds")).isEmpty();

        desk.sql(SUM.formatted("seconds", SECONDS));
        long createdAt = desk.now();
        desk.world.runFor(10_000);
        desk.sql(SUM.formatted("later", "TUMBLE(s, accepted_at, INTERVAL '1' HOUR)"));

        assertThat(Desk.noticesIn(lines, "seconds")).anyMatch(notice -> notice.covers(createdAt));
        assertThat(desk.notices("later")).isEmpty();
    }

    @Test
    void aStopOfTheWholeClusterIsTold() {
        long stoppedAt = desk.now();
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(4_000);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
        desk.world.runFor(10_000);

        assertThat(desk.notices("seconds"))
                .singleElement()
                .matches(notice -> notice.covers(stoppedAt + 100) && notice.covers(stoppedAt + 4_000));
    }

    private List<Notice> noticesAfter(String query, long after) {
        return Desk.noticesIn(desk.follow(new Cursor(query, after)), query);
    }

    /** Gives the time at which it began. */
    private long stall() {
        long began = desk.now();
        entry.machine().pause();
        desk.world.runFor(4_000);
        entry.machine().resume();
        desk.world.runFor(12_000);
        return began;
    }
}
