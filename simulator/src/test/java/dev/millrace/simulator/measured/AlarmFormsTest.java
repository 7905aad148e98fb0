package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm gives the changes of its rule, in whatever form it is written and whatever order its readings come, or else is refused. */
final class AlarmFormsTest {
    private static final String SECONDS = "TUMBLE(s, accepted_at, INTERVAL '1' SECOND)";

    private static final String COUNTS =
            "CREATE OR REPLACE QUERY counts AS SELECT m, COUNT(*) AS n FROM " + SECONDS + " GROUP BY window_end, m %s";

    private final Desk desk = new Desk(
            Shape.ofNodes(1),
            "CREATE STREAM s (ts TIMESTAMP, m INT, v INT, WATERMARK FOR ts AS accepted_at - INTERVAL '5' SECOND)");

    @Test
    void oneOnAQuerysCountClearsWhenItsKeyHasNoRows() {
        desk.sql("CREATE QUERY trips AS SELECT m, COUNT(*) AS n FROM " + SECONDS + " GROUP BY window_end, m");
        if (isTaken("CREATE ALARM a ON trips PER m RAISE WHEN n >= 1 CLEAR WHEN n = 0")) {
            for (int burst = 0; burst < 2; burst++) {
                send(0, 7, 1);
                desk.world.runFor(5000);
            }
            assertTwoEpisodes();
        }
    }

    @Test
    void oneOnAFilteredAggregateClearsWhenNoRowPassesTheFilter() {
        if (isTaken("CREATE ALARM a ON " + SECONDS + " PER m RAISE WHEN MIN(v) FILTER (WHERE v < 207) < 207")) {
            sagTwice();
            assertTwoEpisodes();
        }
    }

    @Test
    void aCountdownFollowsATableThatIsJoinedInItsSubquery() {
        desk.sql("CREATE TABLE limits (m INT PRIMARY KEY, hi INT); INSERT INTO limits VALUES (1, 10), (2, 10)");
        if (isTaken("CREATE ALARM a ON (SELECT ts, m, v, hi, LAG(v) OVER (PARTITION BY m ORDER BY ts) AS prev"
                + " FROM s JOIN limits USING (m)) PER m RAISE WHEN v > hi AND prev > hi FOR 20 SECONDS")) {
            desk.world.runFor(6000);
            for (int reading = 0; reading < 2; reading++) {
                send(0, 1, 12);
                send(0, 2, 12);
                desk.world.runFor(500);
            }
            desk.world.runFor(8000);
            desk.sql("UPDATE limits SET hi = 20 WHERE m = 1");
            desk.world.runFor(30_000);
            assertThat(desk.raised("a").get(0).keys().rowCount())
                    .as("the keys that raise")
                    .isEqualTo(1);
        }
    }

    @Test
    void anEditUnderOneDoesNotKeepItFromClearing() {
        String lows =
                "CREATE OR REPLACE QUERY lows AS SELECT m, MIN(v) AS v FROM " + SECONDS + " %s GROUP BY window_end, m";
        desk.sql(lows.formatted("") + "; CREATE ALARM a ON lows PER m RAISE WHEN v < 207");
        isTaken(lows.formatted("WHERE v < 207"));
        sagTwice();
        assertTwoEpisodes();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TUMBLE(s, ts, INTERVAL '1' SECOND) RAISE WHEN COALESCE(INCREASE(v), 0) < 1",
                "sums RAISE WHEN COALESCE(SUM(v), 0) < 5",
                "TUMBLE(sums, window_end, INTERVAL '2' SECOND) RAISE WHEN COUNT(*) = 0"
            })
    void oneWithNoKeyRaisesForAStreamThatWasDeadAtItsCreation(String alarm) {
        desk.sql(
                "CREATE QUERY sums AS SELECT m, SUM(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, m");
        send(0, 7, 9);
        desk.world.runFor(10_000);
        desk.sql("CREATE ALARM a ON " + alarm);
        desk.world.runFor(15_000);
        assertThat(changes()).containsExactly("raised");
    }

    @Test
    void oneOnAQuerysCountClearsAfterARestart() {
        desk.sql(COUNTS.formatted("")
                + "; CREATE ALARM a ON counts PER m RAISE WHEN n >= 1 CLEAR WHEN n = 0 FOR 1 MINUTE");
        desk.world.runFor(2000);
        send(0, 7, 1);
        desk.restartFromCheckpoints();
        assertThat(changes()).containsExactly("raised");
        desk.world.runFor(60_000);
        assertThat(changes()).containsExactly("raised", "cleared");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "APPLY;"})
    void anEditThatHidesRowsTakesTheAlarmAboveWithIt(String how) {
        String alarm = "; CREATE OR REPLACE ALARM a ON counts PER m RAISE WHEN n < 2";
        String hiding = COUNTS.formatted("HAVING MAX(v) > 5");
        desk.sql(COUNTS.formatted("") + alarm);
        assertThatThrownBy(() -> desk.sql(hiding)).hasMessageContaining("replace the alarm too");
        desk.sql(how + hiding + alarm);
        desk.world.runFor(5000);
        for (int second = 0; second < 10; second++) {
            desk.send(null, "{\"m\":7,\"v\":%d}\n".formatted(second < 3 ? 9 : 1).repeat(2));
            desk.world.runFor(500);
        }
        desk.world.runFor(3000);
        assertThat(changes()).isEmpty();
    }

    @Test
    void oneFromBeforeTheUpgradeHasTheOldPlanAndIsNamed() {
        Desk older = new Desk(Shape.ofNodes(1), "CREATE STREAM s (m INT, v INT);" + COUNTS.formatted(""), false);
        assertThatThrownBy(() -> older.sql("CREATE ALARM a ON counts PER m RAISE WHEN n > 0"))
                .hasMessageContaining("could never clear");
        older.sql("CREATE ALARM a ON counts PER m RAISE WHEN n > 2");
        assertThat(older.view(0)
                        .catalog()
                        .lives(Name.unquoted("a"))
                        .get(0)
                        .registration()
                        .wholePlan())
                .isInstanceOfSatisfying(
                        QueryPlan.Alarm.class,
                        plan -> assertThat(plan.rule()).isInstanceOf(AlarmRule.OnCondition.class));
        older.sql("CREATE ALARM b ON counts PER m RAISE WHEN MAX(n) > 2");

        Host host = older.fleet.hosts().get(0);
        Node node = (Node) Objects.requireNonNull(host.node());
        host.machine()
                .execute(() -> node.ticks()
                        .submit(new Submission.FinalizeUpgrade(Caller.ANYONE, Build.THIS.level()), outcome -> {}));
        older.world.runFor(5000);

        assertThat(older.status().problems()).singleElement().asString().startsWith("Query a is outdated");
    }

    @Test
    @KnownBug(value = "XV6", shows = "the changes of one sag")
    void aReadingThatIsOnTimeCountsThoughALaterOneCameFirst() {
        desk.sql("CREATE ALARM a ON s PER m RAISE WHEN v < 207");
        desk.world.runFor(3000);
        send(-300, 7, 230);
        send(-100, 7, 230);
        send(-250, 7, 150);
        desk.world.runFor(7000);
        assertThat(changes()).as("the changes of one sag").containsExactly("raised", "cleared");
    }

    @Test
    @KnownBug(value = "XV7", shows = "a raise that counts a presumed one is marked")
    void aCountOfRaisedKeysKeepsTheMarkOfEach() {
        desk.world.runFor(11_000 - desk.now() % 10_000);
        send(0, 1, -1000);
        desk.world.runFor(1000);
        desk.sql("CREATE ALARM high ON TUMBLE(s, accepted_at, INTERVAL '10' SECOND) PER m RAISE WHEN SUM(v) > 900;"
                + "CREATE ALARM a ON RAISED(high) RAISE WHEN COUNT(*) >= 2");
        send(0, 1, 1000);
        desk.world.runFor(20_000);
        send(0, 2, 1000);
        desk.world.runFor(12_000);
        assertThat(desk.raised("high").get(0).keys().gap()).isTrue();
        assertThat(changes()).containsExactly("raised");
        assertThat(desk.raised("a").get(0).keys().gap())
                .as("a raise that counts a presumed one is marked")
                .isTrue();
    }

    private void sagTwice() {
        for (int volts : List.of(230, 190, 230, 190, 230)) {
            desk.world.runFor(3000);
            send(0, 7, volts);
        }
        desk.world.runFor(3000);
    }

    private void assertTwoEpisodes() {
        assertThat(changes())
                .as("the changes of two episodes")
                .containsExactly("raised", "cleared", "raised", "cleared");
    }

    private List<String> changes() {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("a", 0L))).stream()
                .flatMap(window -> Stream.of(Desk.shown(window).split(" ", -1)))
                .filter(List.of("raised", "cleared")::contains)
                .toList();
    }

    private boolean isTaken(String statement) {
        try {
            desk.sql(statement);
            return true;
        } catch (CompletionException refusal) {
            assertThat(refusal).hasCauseInstanceOf(MillraceException.class);
            return false;
        }
    }

    private void send(long fromNowMs, int meter, int value) {
        desk.send(null, "{\"ts\":" + (desk.now() + fromNowMs) + ",\"m\":" + meter + ",\"v\":" + value + "}");
    }
}
