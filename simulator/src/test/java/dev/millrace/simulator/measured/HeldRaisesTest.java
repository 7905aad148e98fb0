package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.fleet.Webhooks.Answer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Alertmanager's default route looks at a group every 5 minutes, and pages only for what fires then. So each raise must fire for longer. */
class HeldRaisesTest {
    private static final String URL = "http://127.0.0.1/api/v2/alerts";
    private static final String ALARM = "CREATE OR REPLACE ALARM off ON s PER m RAISE WHEN v = 0;";
    private static final int SECONDS_TO_PAGE = 310;

    private final String page = "CREATE OR REPLACE SINK page FROM " + followed() + " WITH (connector = 'http', url = '"
            + URL + "', format = 'alertmanager');";
    private Desk desk = deskOf(1);
    private final AlertmanagerModel manager = new AlertmanagerModel();
    private int postsSeen;

    /** What follows FROM in the sink's statement. */
    String followed() {
        return "off";
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "restart", "DROP SINK page", "DROP ALARM off", "DROP ALARM off;" + ALARM, "PURGE ALARM off"})
    void aShortRaiseFiresUntilItHasPagedAndThenEnds(String meanwhile) {
        listAlerts();
        run(1);
        send(1, 0);
        run(2);
        if (meanwhile.equals("restart")) {
            desk.fleet.hosts().forEach(host -> host.machine().kill());
            run(10);
        }
        send(1, 230);
        run(1);
        if (meanwhile.contains(" ")) {
            desk.sql(meanwhile);
        }
        assertFiresFor(SECONDS_TO_PAGE, "1");
        run(150);
        assertThat(firing("m")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ALTER SINK page PAUSE", "DROP ALARM off"})
    void aBacklogsRaisesHaveTheirTimeFromWhenTheyAreTaken(String meanwhile) {
        run(1);
        desk.fleet.webhooks().answerWith((node, url) -> Answer.REFUSES);
        if (meanwhile.startsWith("ALTER")) {
            desk.sql(meanwhile);
        }
        for (int meter = 1; meter <= 2; meter++) {
            send(meter, 0);
            run(1);
            send(meter, 230);
        }
        run(470);
        desk.sql((meanwhile.startsWith("DROP") ? meanwhile + ";" : "") + "ALTER SINK page RESUME");
        desk.fleet.webhooks().answerWith((node, url) -> Answer.TAKES);
        run(10);
        assertFiresFor(SECONDS_TO_PAGE, "1", "2");
    }

    @ParameterizedTest
    @CsvSource({"10, true", "480, true", "480, false"})
    void aHeldRaiseHasItsWholeTimeAgainAfterAlertmanagerWasDown(int seconds, boolean hasBacklog) {
        listAlerts();
        run(1);
        send(1, 0);
        send(1, 230);
        run(100);
        manager.forget();
        desk.fleet.webhooks().answerWith((node, url) -> Answer.REFUSES);
        if (hasBacklog) {
            send(2, 0);
        }
        run(seconds);
        desk.fleet.webhooks().answerWith((node, url) -> Answer.TAKES);
        send(2, 0);
        run(35);
        assertFiresFor(SECONDS_TO_PAGE, "1", "2");
        run(100);
        assertThat(firing("m")).containsExactly("2");
    }

    /** In the second case, the raise's first time is over before the sink next posts. */
    @ParameterizedTest
    @ValueSource(ints = {200, 362})
    void soItHasAfterARestartThatFailsNoPost(int secondsBefore) {
        listAlerts();
        giveStart(desk.now());
        run(1);
        send(1, 0);
        send(1, 230);
        run(secondsBefore);
        manager.forget();
        giveStart(desk.now());
        run(secondsBefore == 200 ? 35 : 62);
        assertFiresFor(SECONDS_TO_PAGE, "1");
        run(130);
        assertThat(firing("m")).isEmpty();
    }

    @Test
    void anotherNodeFiresAHeldRaiseAgainAfterAlertmanagerRestarts() {
        desk = deskOf(3);
        send(1, 0);
        send(1, 230);
        run(2);
        manager.forget();
        String first = posts().get(0).node();
        desk.fleet.hosts().stream().filter(host -> host.address().equals(first)).forEach(host -> {
            host.hold();
            host.machine().kill();
        });
        run(45);
        assertThat(firing("m")).containsExactly("1");
        assertThat(lastAlert().get("annotations")).asString().contains("cleared_at");
    }

    @Test
    void theOptionShortensItAndALongRaiseEndsAtItsClear() {
        desk.sql(page.replace("format", "min_firing = '20 seconds', format"));
        run(1);
        send(1, 0);
        send(2, 0);
        send(1, 230);
        assertFiresFor(20, "1", "2");
        run(50);
        assertThat(firing("m")).containsExactly("2");
        send(3, 0);
        send(2, 230);
        run(1);
        assertThat(firing("m")).containsExactly("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"accepted_at", "ts"})
    void aRaiseOnMeasuredTimeIsHeldAndThenResolved(String clock) {
        desk.sql("DROP SINK page;"
                + "CREATE STREAM t (ts TIMESTAMP, m INT, v INT, WATERMARK FOR ts AS " + clock
                + " - INTERVAL '1' SECOND);"
                + "CREATE ALARM off_low ON TUMBLE(t, ts, INTERVAL '1' SECOND) PER m RAISE WHEN MIN(v) = 0;"
                + page.replace("off", "off_low").replace("format", "min_firing = '20 seconds', format"));
        run(3);
        for (int volts : List.of(230, 230, 0, 230, 230, 230, 230, 230)) {
            desk.send("t", null, "{\"ts\":" + desk.now() + ",\"m\":1,\"v\":" + volts + "}");
            run(1);
        }
        assertFiresFor(15, "1");
        run(55);
        assertThat(firing("m")).isEmpty();
    }

    /** The key may also clear only once the new sink has taken over. */
    @ParameterizedTest
    @CsvSource({"DROP SINK page, true", "DROP SINK page, false", "'', true", "'', false"})
    void aNewSinkEndsNoRaiseThatAnotherHasJustSent(String ofTheOld, boolean clearsFirst) {
        listAlerts();
        run(1);
        send(1, 0);
        run(2);
        if (clearsFirst) {
            send(1, 230);
            run(2);
        }
        desk.sql(page.replace("page", "heir") + ofTheOld);
        run(3);
        send(1, 230);
        assertFiresFor(SECONDS_TO_PAGE, "1");
        run(150);
        assertThat(firing("m")).isEmpty();
    }

    @Test
    void anEmptyNodeThatIsCutOffAsksForNoUpgrade() {
        desk = deskOf(3);
        Host host = desk.fleet.hosts().get(1);
        NodeApi former = host.node();
        host.machine().kill();
        host.machine().disk().wipe();
        desk.world.network().isolate(host.address());
        desk.world.runUntil(() -> host.node() != null && !Objects.equals(host.node(), former), 10_000);
        var reply = Objects.requireNonNull(host.node())
                .sql(page.replace("format", "min_firing = '1 minute', format"), null);
        run(10);
        assertThat(reply.handle((results, error) -> String.valueOf(error)).getNow("no reply"))
                .doesNotContain("finalize", "no reply");
    }

    @Test
    void aShelfEndsAHeldRaiseForGood() {
        send(1, 0);
        run(1);
        desk.sql("SHELVE ALARM off FOR 40 SECONDS");
        run(2);
        send(1, 230);
        send(1, 0);
        send(1, 230);
        assertFiresFor(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoppedAlarmsAlertsFireUntilItIsStartedAgain(boolean nodesRestart) {
        desk.sql(page.replace("format", "min_firing = '0 seconds', format"));
        send(7, 0);
        run(2);
        desk.stop("off");
        run(20);
        if (nodesRestart) {
            listAlerts();
            desk.fleet.hosts().forEach(host -> host.machine().kill());
        }
        assertFiresFor(400, "7");
        assertThat(firing("cause")).contains("stopped");

        desk.sql(ALARM);
        run(70);
        assertThat(firing("m")).isEmpty();
    }

    private Desk deskOf(int nodes) {
        return new Desk(Shape.ofNodes(nodes), "CREATE STREAM s (m INT, v INT);" + ALARM + page);
    }

    private List<Webhooks.Post> posts() {
        return desk.fleet.webhooks().postsTo(URL);
    }

    private void assertFiresFor(int seconds, String... meters) {
        for (int second = 0; second < seconds; second++) {
            run(1);
            assertThat(firing("m")).as("after %d s", second + 1).containsExactlyInAnyOrder(meters);
        }
    }

    private Map<String, ?> lastAlert() {
        return posts().stream()
                .flatMap(post -> post.elements().stream())
                .filter(alert -> alert.containsKey("endsAt"))
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    private void send(int meter, int volts) {
        desk.send(null, "{\"m\":" + meter + ",\"v\":" + volts + "}");
    }

    private void listAlerts() {
        desk.fleet
                .webhooks()
                .listAlertsWith(
                        () -> {
                            passPostsOn();
                            return manager.listing(desk.now());
                        },
                        500);
    }

    private void giveStart(long time) {
        desk.fleet
                .webhooks()
                .giveStatusWith(() -> "{\"cluster\":{\"peers\":[]},\"uptime\":\"" + Instant.ofEpochMilli(time) + "\"}");
    }

    private void run(int seconds) {
        desk.world.runFor(1000L * seconds);
        passPostsOn();
    }

    private void passPostsOn() {
        for (; postsSeen < posts().size(); postsSeen++) {
            Webhooks.Post post = posts().get(postsSeen);
            if (post.answer() != Answer.REFUSES) {
                manager.take(post, post.at());
            }
        }
    }

    private Set<String> firing(String label) {
        return manager.firing(label, desk.now());
    }
}
