package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Sinks;
import dev.millrace.records.Name;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.fleet.Webhooks.Answer;
import dev.millrace.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Alertmanager pages only for labels that its last notification of the group lacked. Meter 1 stays out, so that one is never empty. */
class EpisodesTest {
    private static final String URL = "http://127.0.0.1/api/v2/alerts";
    private static final int SECONDS_TO_RESOLVE = 70;

    private final String page = "CREATE OR REPLACE SINK page FROM " + followed() + " WITH (connector = 'http', url = '"
            + URL + "', format = 'alertmanager', min_firing = '20 seconds');";
    private final Desk desk =
            new Desk(Shape.ofNodes(3), "CREATE STREAM s (m INT, v INT); CREATE ALARM off ON s PER m RAISE WHEN v = 0");
    private final AlertmanagerModel manager = new AlertmanagerModel();
    private final List<Map<?, ?>> paged = new ArrayList<>();
    private int postsSeen;

    /** What follows FROM in the sink's statement. */
    String followed() {
        return "off";
    }

    @BeforeEach
    void begin() {
        listAlertsAfter(20);
        desk.sql(page);
        send(1, 0);
        run(55);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "node", "sink", "Alertmanager"})
    void eachOutageOfAKeyPages(String replaced) {
        for (int outage = 1; outage <= 3; outage++) {
            send(7, 0);
            run(3);
            send(7, 230);
            replace(replaced);
            run(2 * SECONDS_TO_RESOLVE);
            assertThat(pagesOf("m", "7")).isEqualTo(outage);
            assertThat(manager.firing("m", desk.now())).containsExactly("1");
        }
        assertThat(pagesOf("m", "1")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "node", "sink"})
    void aKeyThatRaisesAgainWhileItFiresStaysOneAlertUntilItsLastClear(String replaced) {
        for (int flap = 0; flap < 6; flap++) {
            send(7, 230);
            send(7, 0);
            run(10);
        }
        run(500);
        replace(replaced);
        run(100);
        assertThat(manager.countFiring(desk.now())).isEqualTo(2);

        replace(replaced);
        run(60);
        send(7, 230);
        run(2);
        assertThat(manager.firing("m", desk.now())).containsExactly("1");
        assertThat(pagesOf("m", "7")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 5_000})
    void aClearThatComesWhileTheSinkChangesItsNodeIsResolved(long listMs) {
        send(7, 0);
        run(SECONDS_TO_RESOLVE);
        listAlertsAfter(listMs);
        replace("node");
        send(7, 230);
        run(SECONDS_TO_RESOLVE);
        assertThat(manager.firing("m", desk.now())).containsExactly("1");
        assertThat(manager.countFiring(desk.now())).isEqualTo(1);
    }

    @Test
    void aKeyThatIsStillRaisedPagesWhenItsShelfEnds() {
        send(7, 0);
        run(2);
        desk.sql("SHELVE ALARM off WHERE m = 7 FOR 10 MINUTES");
        run(610);
        assertThat(pagesOf("m", "7")).isEqualTo(2);
    }

    @Test
    void eachStopIsPagedOnceHoweverLongItsNoticeIsRepeated() {
        for (int stop = 1; stop <= 2; stop++) {
            desk.stop("off");
            run(100);
            replace("node");
            run(100);
            assertThat(pagesOf("cause", "stopped")).isEqualTo(stop);
            desk.sql("CREATE OR REPLACE ALARM off ON s PER m RAISE WHEN v = 0");
            send(1, 0);
            run(320);
        }
    }

    @Test
    void aListThatFailsForAWhileDoublesNoAlert() {
        desk.fleet.webhooks().answerListsWith(503);
        replace("node");
        run(70);
        assertThat(manager.countFiring(desk.now())).isEqualTo(1);
        assertThat(pagesOf("m", "1")).isEqualTo(1);
    }

    @KnownBug(value = "XQ1", shows = "the pages of two outages")
    @Test
    void eachOutagePagesThoughTheReceiverRefusesToListItsAlerts() {
        desk.fleet.webhooks().answerListsWith(403);
        replace("node");
        for (int outage = 0; outage < 2; outage++) {
            send(7, 0);
            run(3);
            send(7, 230);
            run(2 * SECONDS_TO_RESOLVE);
        }
        assertThat(pagesOf("m", "7")).as("the pages of two outages").isEqualTo(2);
    }

    @Test
    void aNoticeThatRecursWhileItFiresPagesOnce() {
        for (int loss = 0; loss < 3; loss++) {
            desk.reportLoss();
            run(70);
        }
        assertThat(pagesOf("cause", "lost")).isEqualTo(1);
    }

    /** Such are those of the release before. */
    @Test
    void anAlertThatFiresWithNoEpisodeIsNeitherPagedAgainNorLeftFiring() {
        desk.sql("DROP SINK page");
        send(7, 0);
        run(600);
        desk.fleet.webhooks().listAlertsWith(() -> "", 20);
        desk.sql(page);
        run(5);
        assertThat(paged.get(paged.size() - 1).keySet()).map(Object::toString).containsExactly("alertname", "m");
        paged.clear();

        listAlertsAfter(20);
        replace("node");
        run(100);
        send(7, 230);
        run(2);
        assertThat(pagesOf("alertname", "off")).isZero();
        assertThat(manager.countFiring(desk.now())
                        - manager.firing("cause", desk.now()).size())
                .isEqualTo(1);
    }

    private void replace(String what) {
        switch (what) {
            case "node" -> {
                Sinks sinks = desk.view(0).sinks();
                String runner =
                        Sinks.runnerOf(Objects.requireNonNull(sinks.get(Name.unquoted("page"))), sinks.runners());
                desk.fleet.webhooks().answerWith((node, url) -> node.equals(runner) ? Answer.REFUSES : Answer.TAKES);
            }
            case "sink" -> {
                run(1);
                desk.sql("DROP SINK page");
                run(1);
                desk.sql(page);
            }
            case "Alertmanager" -> {
                run(1);
                manager.forget();
            }
            default -> {}
        }
    }

    private long pagesOf(String label, String value) {
        return paged.stream().filter(labels -> value.equals(labels.get(label))).count();
    }

    private void send(int meter, int volts) {
        desk.send(null, "{\"m\":" + meter + ",\"v\":" + volts + "}");
    }

    private void listAlertsAfter(long ms) {
        desk.fleet
                .webhooks()
                .listAlertsWith(
                        () -> {
                            passPostsOn();
                            return manager.listing(desk.now());
                        },
                        ms);
    }

    private void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            desk.world.runFor(1000);
            passPostsOn();
            paged.addAll(manager.flush(desk.now()));
        }
    }

    private void passPostsOn() {
        List<Webhooks.Post> posts = desk.fleet.webhooks().postsTo(URL);
        for (; postsSeen < posts.size(); postsSeen++) {
            Webhooks.Post post = posts.get(postsSeen);
            if (post.answer() != Answer.REFUSES) {
                manager.take(post, post.at());
            }
        }
    }
}
