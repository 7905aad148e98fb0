package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Small nodes stop the ticks again and again while they take in their queries. Nobody has a backlog from that, unless somebody was sending. */
final class StopsBeforeAnyRecordTest {
    private static final int STOPS = 15;

    private final Desk desk = new Desk(
            "CREATE STREAM s (ts TIMESTAMP, kw BIGINT);"
                    + " CREATE QUERY q AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");

    @Test
    void theirMarksEndSoonAfterTheLast() {
        assertThat(markedForMsAfter(STOPS, 1_000)).isBetween(2_500L, 4_500L);
    }

    @Test
    void afterARecordTheyCountAsOne() {
        desk.send(desk.now());

        assertThat(markedForMsAfter(STOPS, 1_000)).isGreaterThan(25_000);
    }

    @Test
    void soDoThoseInWhichARequestWouldHaveFailed() {
        assertThat(markedForMsAfter(4, 4_000)).isGreaterThan(16_000);
    }

    private long markedForMsAfter(int stops, long eachMs) {
        long endedAt = 0;
        for (int stop = 0; stop < stops; stop++) {
            desk.fleet.hosts().forEach(host -> host.machine().pause());
            desk.world.runFor(eachMs);
            desk.fleet.hosts().forEach(host -> host.machine().resume());
            endedAt = desk.now();
            desk.world.runFor(1_000);
        }
        desk.world.runFor(60_000);
        return desk.view(0).spells(0).delayedBefore() - endedAt;
    }
}
