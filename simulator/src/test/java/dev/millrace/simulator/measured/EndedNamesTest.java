package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber has read a name's query to its end, and comes back once the name has expired. */
final class EndedNamesTest {
    private static final String STREAM = """
            CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s');
            CREATE QUERY other AS SELECT kw FROM s""";
    private static final String ALERT = "kw FROM s";
    private static final String COUNT = "COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end";
    private static final String BRIEF = "retention = '20 seconds'";
    private static final String QUOTED = "\"Q\"";
    private static final Cursor OTHER = new Cursor("other", 0L);

    @ParameterizedTest
    @ValueSource(strings = {ALERT, COUNT})
    void itIsRefusedOnlyIfAnotherQueryHasHadTheNameMeanwhile(String select) {
        Desk desk = new Desk(STREAM);
        long life = liveAndExpire(desk, "q", select);
        Cursor ended = new Cursor("Q", life + 2_000, false, true, null, life);
        assertThat(Desk.windowsIn(desk.follow(ended, OTHER))).hasSize(1);

        liveAndExpire(desk, "q", select);

        assertRefused(desk, ended);
    }

    @ParameterizedTest
    @ValueSource(strings = {"q", QUOTED})
    void alsoOnceBothAreForgotten(String name) {
        Desk desk = new Desk(STREAM);
        long life = liveAndExpire(desk, name, ALERT);
        Cursor ended = new Cursor("Q", life + 2_000, false, true, null, life);
        long next = liveAndExpire(desk, name, ALERT);
        forgetExpired(desk);

        assertThat(Desk.windowsIn(desk.follow(new Cursor("Q", next + 2_000, false, true, null, next), OTHER)))
                .hasSize(2);
        assertRefused(desk, ended);
    }

    @Test
    void alsoIfAnOlderQueryHadTheSameSpellingInQuotes() {
        Desk desk = new Desk(STREAM);
        liveAndExpire(desk, QUOTED, ALERT);
        long life = liveAndExpire(desk, "q", ALERT);
        liveAndExpire(desk, "q", ALERT);

        assertRefused(desk, new Cursor("Q", life + 2_000, false, true, null, life));
    }

    @Test
    void alsoIfTheForgottenWindowsEndBeforeItsLastNotice() {
        long stamp = Desk.at("2007-01-01T00:00:00Z");
        Desk desk = new Desk(STREAM.replace("accepted_at", "ts"));
        long life = create(desk, "QUERY q WITH (" + BRIEF, COUNT);
        desk.send(stamp, stamp + 2_000);
        Cursor ended = new Cursor("Q", stamp + 1_000, false, true, desk.now(), life);
        expire(desk, "q");
        create(desk, "QUERY q WITH (" + BRIEF, COUNT);
        desk.send(stamp + 5_000, stamp + 7_000);
        expire(desk, "q");
        forgetExpired(desk);

        assertRefused(desk, ended);
    }

    @Test
    void butNotForTheDefinitionThatItsOwnReplacedWithABackfill() {
        Desk desk = new Desk(STREAM);
        desk.world.runFor(10_000);
        long first = create(desk, "QUERY q WITH (" + BRIEF, COUNT);
        long life = create(desk, "OR REPLACE QUERY q WITH (backfill = '9 seconds', " + BRIEF, "1 + " + COUNT);
        assertThat(life).isLessThan(first);
        desk.world.runFor(70_000);
        Cursor ended = new Cursor("Q", desk.now(), false, true, null, life);
        expire(desk, "q");

        assertThat(desk.follow(ended, OTHER)).hasOnlyElementsOfType(ResultLine.Progress.class);
    }

    private static void assertRefused(Desk desk, Cursor ended) {
        assertThatThrownBy(() -> desk.follow(ended, OTHER)).hasMessageContaining("past its retention");
    }

    private static long liveAndExpire(Desk desk, String name, String select) {
        long startsAt = create(desk, "QUERY " + name + " WITH (" + BRIEF, select);
        desk.send(desk.now());
        expire(desk, name);
        return startsAt;
    }

    private static long create(Desk desk, String head, String select) {
        Long startsAt =
                desk.sql("CREATE " + head + ") AS SELECT " + select).get(0).startsAt();
        desk.world.runFor(500);
        return Objects.requireNonNull(startsAt);
    }

    private static void expire(Desk desk, String name) {
        desk.world.runFor(3_000);
        desk.sql("DROP QUERY " + name);
        desk.world.runFor(40_000);
        assertThat(desk.view(0).catalog().findLives("Q")).isEmpty();
    }

    /** The catalog remembers 1,000 expired lives. */
    private static void forgetExpired(Desk desk) {
        desk.sql(thousandTimes("CREATE QUERY q%d WITH (" + BRIEF + ") AS SELECT " + ALERT));
        desk.sql(thousandTimes("DROP QUERY q%d"));
        assertThat(desk.world.runUntil(() -> desk.view(0).catalog().queries().size() == 1, 120_000))
                .isTrue();
        desk.world.runFor(1_000);
    }

    private static String thousandTimes(String statement) {
        return IntStream.range(0, 1_000).mapToObj(statement::formatted).collect(Collectors.joining(";"));
    }
}
