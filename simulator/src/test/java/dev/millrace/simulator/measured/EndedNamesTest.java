package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber has read a name's query to its end, and comes back once the name has expired. */
final class EndedNamesTest {
    @ParameterizedTest
    @ValueSource(strings = {"kw FROM s", "COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end"})
    void itIsRefusedOnlyIfAnotherQueryHasHadTheNameMeanwhile(String select) {
        Desk desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s');
                CREATE QUERY other AS SELECT kw FROM s""");
        long life = liveAndExpire(desk, select);
        Cursor ended = new Cursor("Q", life + 2_000, false, true, null, life);
        Cursor other = new Cursor("other", 0L);
        assertThat(Desk.windowsIn(desk.follow(ended, other))).hasSize(1);

        liveAndExpire(desk, select);

        assertThatThrownBy(() -> desk.follow(ended, other)).hasMessageContaining("past its retention");
    }

    private static long liveAndExpire(Desk desk, String select) {
        desk.sql("CREATE QUERY q WITH (retention = '20 seconds') AS SELECT " + select);
        desk.world.runFor(500);
        long startsAt = desk.view(0).catalog().findLives("q").get(0).startsAt();
        desk.send(desk.now());
        desk.world.runFor(3_000);
        desk.sql("DROP QUERY q");
        desk.world.runFor(40_000);
        assertThat(desk.view(0).catalog().findLives("q")).isEmpty();
        return startsAt;
    }
}
