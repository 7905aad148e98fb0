package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.view.Sinks;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.fleet.Webhooks.Answer;
import dev.millrace.testkit.KnownBug;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A model of Alertmanager must come to show exactly the keys that are raised and not shelved, under faults that last to the end. No raise is held here. */
class PagingTest {
    private static final String URL = "http://127.0.0.1/api/v2/alerts";
    private static final String STREAM = "CREATE STREAM s (m INT, v INT);";
    private static final String ON_RECORDS = "CREATE OR REPLACE ALARM off ON s PER m RAISE WHEN v = 0;";
    private static final String ON_WINDOWS =
            "CREATE ALARM off ON TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER m RAISE WHEN MIN(v) = 0;";
    private static final long TWO_REFRESHES_MS = 62_000;
    private static final int KEYS = 3000;

    private final String page = "CREATE SINK page FROM " + followed() + " WITH (connector = 'http', url = '" + URL
            + "', format = 'alertmanager', min_firing = '0 seconds');";
    private final Desk desk = new Desk(STREAM);
    private final List<Webhooks.Post> posts = desk.fleet.webhooks().postsTo(URL);
    private final AlertmanagerModel manager = new AlertmanagerModel();
    /** Those that are raised and not shelved. */
    private final Set<String> due = new HashSet<>();

    private long clockErrorMs;
    private int postsSeen;

    /** What follows FROM in the sink's statement. */
    String followed() {
        return "off";
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "refusals",
                "outages",
                "slowness",
                "shelving",
                "readers",
                "behind",
                "ahead",
                "refusals slowness shelving readers behind"
            })
    void itShowsExactlyTheRaisedKeysAndANewRaiseDoesNotWait(String faults) {
        desk.sql(ON_WINDOWS);
        run(2000);
        raise(IntStream.range(0, KEYS));
        send(IntStream.of(-1), 0);
        run(2000);
        desk.sql("SHELVE ALARM off WHERE m = -1 FOR 1 HOUR;" + page);
        List.of(faults.split(" ", -1)).forEach(this::begin);

        for (int round = 0; round < 12; round++) {
            clear(IntStream.range(10 * round, 10 * round + 10));
            shelve(1000 + round);
            raise(IntStream.of(KEYS + round));
            run(faults.equals("outages") ? 6000 : 4000);
            assertThat(firing().contains("" + (KEYS + round)))
                    .as("a new raise fires")
                    .isTrue();
        }
        run(TWO_REFRESHES_MS);
        assertExact();
    }

    @Test
    void aStalePostOfAnEarlierRunnerIsPutRightByWhicheverNodeRunsTheSinkThen() {
        desk.sql(ON_RECORDS + page);
        raise(IntStream.of(1, 2, 3));
        run(1000);
        Webhooks.Post stale = posts.get(0);
        Host first = runner();
        first.hold();
        first.machine().kill();
        run(5000);
        first.release();
        run(5000);
        clear(IntStream.of(1));
        shelve(2);
        run(40_000);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        run(20_000);
        assertExact();

        manager.take(stale, desk.now());
        assertThat(firing()).hasSize(3);
        run(TWO_REFRESHES_MS);
        assertExact();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60, 300, 600})
    void aKeyThatWasShelvedJustBeforeTheSinkWasCreatedPagesNobody(int msBetween) {
        desk.sql(ON_WINDOWS);
        run(2000);
        send(IntStream.of(1), 0);
        run(3050 - desk.now() % 1000);
        var unused = desk.nextNode().sql("SHELVE ALARM off FOR 1 HOUR", null);
        run(msBetween);
        desk.sql(page);
        run(3000);
        assertExact();
    }

    @Test
    void withNoFaultEachKeyIsResolvedOnce() {
        run(5000);
        desk.sql(ON_RECORDS + page);
        raise(IntStream.of(1, 2));
        run(1000);
        clear(IntStream.of(1));
        shelve(2);
        run(TWO_REFRESHES_MS);
        assertExact();
        assertThat(posts).flatMap(Webhooks.Post::elements).hasSize(4);
    }

    @Test
    void clearsAreSentAgainOnlyWhileAnUnansweredPostCouldStillFire() {
        desk.sql(ON_RECORDS + page);
        refuse(post -> post == 0);
        raise(IntStream.of(1));
        run(1000);
        clear(IntStream.of(1));
        run(200_000);
        manager.take(posts.get(0), desk.now());
        run(TWO_REFRESHES_MS);
        assertExact();

        run(120_000);
        int sent = posts.size();
        run(TWO_REFRESHES_MS);
        assertThat(posts).hasSize(sent);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SHELVE ALARM off FOR 1 HOUR; CLEAR ALARM off",
                "DROP ALARM off;" + ON_RECORDS,
                "DROP ALARM off; CREATE ALARM off ON s PER m, v RAISE WHEN v = 0"
            })
    void aKeyIsResolvedHoweverItCeasesToBeRaised(String statements) {
        desk.sql(ON_WINDOWS.replace("'1'", "'10'") + page);
        run(11_000);
        send(IntStream.of(1), 0);
        run(12_000);
        assertThat(firing()).containsExactly("1");
        desk.sql(statements);
        run(TWO_REFRESHES_MS);
        assertExact();
    }

    /** The results have no clear, and no node remembers the key. */
    @ParameterizedTest
    @ValueSource(strings = {ON_RECORDS, "CREATE ALARM OFF ON s PER m, v RAISE WHEN v = 0"})
    void soIsOneOfADroppedAlarmThoughTheSinksNodeRestartsJustThen(String successor) {
        listAlerts();
        desk.sql(ON_RECORDS + page);
        send(IntStream.range(0, KEYS), 0);
        run(5000);
        desk.sql("DROP ALARM off");
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        run(10_000);
        begin("outages");
        desk.sql(successor);
        raise(IntStream.of(1, KEYS));
        run(TWO_REFRESHES_MS);
        assertExact();
    }

    @Test
    void soIsOneThatClearedWhileThereWasNoSink() {
        listAlerts();
        clearWhileThereIsNoSink();
    }

    @Test
    @KnownBug(value = "N3", shows = "other keys that fire")
    void soItIsBehindAProxyThatPassesOnlyPosts() {
        clearWhileThereIsNoSink();
    }

    private void clearWhileThereIsNoSink() {
        desk.sql(ON_RECORDS + page);
        raise(IntStream.of(1, 2));
        run(5000);
        desk.sql("DROP SINK page");
        clear(IntStream.of(1));
        desk.restartFromCheckpoints();
        desk.sql(page);
        run(TWO_REFRESHES_MS);
        assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {"m, CAST(NULL AS INT) AS phase", "CAST(m AS VARCHAR) AS m"})
    void aRaisedKeyThatHasTheLabelsOfAnEarlierAlarmsKeyIsNeverResolved(String key) {
        desk.sql(ON_RECORDS + page);
        raise(IntStream.of(7));
        run(5000);
        desk.sql("DROP ALARM off; CREATE ALARM off ON s PER " + key + " RAISE WHEN v = 0");
        raise(IntStream.of(7));
        run(1000);
        for (int second = 0; second < 70; second++) {
            run(1000);
            assertExact();
        }
    }

    @Test
    void anotherSendersAlertOfTheSameNameIsLeftAlone() {
        manager.take(Map.of("labels", Map.of("alertname", "off", "m", "9")), desk.now());
        due.add("9");

        listAlerts();
        desk.sql(ON_RECORDS + page);
        run(TWO_REFRESHES_MS);
        assertExact();
    }

    @Test
    void aShelfsEndDoesNotWaitForAlertmanagersList() {
        desk.fleet.webhooks().listAlertsWith(() -> "[]", 15_000);
        desk.sql(ON_RECORDS + page);
        raise(IntStream.of(1));
        desk.sql("SHELVE ALARM off FOR 5 SECONDS");
        run(3000);
        assertThat(firing()).isEmpty();
        run(4000);
        assertExact();
    }

    @Test
    void aKeyThatAnySinkFiresWhileAlertmanagerIsAskedIsNotResolved() {
        listAlerts();
        desk.fleet.webhooks().answerAfter(300);
        desk.sql(ON_RECORDS + page + page.replace("page", "twin"));
        raise(IntStream.range(0, KEYS));
        for (int step = 0; step < 200; step++) {
            raise(IntStream.of(KEYS + step));
            run(300);
        }
        run(2000);
        assertExact();
        assertThat(posts)
                .flatMap(Webhooks.Post::elements)
                .noneMatch(alert -> Objects.equals(alert.get("startsAt"), alert.get("endsAt")));
    }

    @Test
    void aRetryIsTheSameHoweverLongItTakesAndWhateverOtherKeyIsShelved() {
        desk.sql(ON_RECORDS + page);
        raise(IntStream.of(1));
        run(5000);
        int taken = posts.size();
        refuse(post -> true);
        raise(IntStream.of(2));
        run(1000);
        shelve(1);
        run(310_000);
        assertThat(posts.stream()
                        .skip(taken)
                        .map(post -> List.of(post.key(), post.body()))
                        .distinct()
                        .count())
                .as("different tries")
                .isOne();
        refuse(post -> false);
        run(10_000);
        assertExact();
    }

    @Test
    void aSinkIsFailingUntilAPostIsTaken() {
        desk.sql(ON_RECORDS + page);
        raise(IntStream.of(1));
        run(5000);
        desk.fleet.webhooks().answerWith((node, url) -> Answer.HANGS);
        while (desk.view(0).sinks().problems().isEmpty()) {
            run(10);
        }
        raise(IntStream.of(2, 3));
        for (int second = 0; second < 40; second++) {
            if (second == 20) {
                shelve(2);
            }
            run(1000);
            assertThat(desk.view(0).sinks().problems()).anyMatch(problem -> problem.startsWith("Sink page is failing"));
        }
    }

    @Test
    void aRetriedPostLeavesOutAKeyThatHasBeenShelvedSince() {
        desk.sql(ON_RECORDS + page);
        refuse(post -> true);
        raise(IntStream.of(1, 2));
        run(1000);
        shelve(1);
        run(1000);
        refuse(post -> false);
        run(10_000);
        assertExact();
        manager.take(
                posts.stream()
                        .filter(post -> post.answer() == Answer.TAKES)
                        .findFirst()
                        .orElseThrow(),
                desk.now());
        assertExact();
    }

    @Test
    void anOverdueRefreshMakesNoLongerPostsThanChangesDo() {
        desk.sql(ON_RECORDS);
        raise(IntStream.range(0, 2 * KEYS));
        desk.fleet.webhooks().answerAfter(5000);
        desk.sql(page);
        run(70_000);
        assertExact();
        assertThat(posts.stream().mapToInt(post -> post.body().length()).max().orElseThrow())
                .as("the longest post")
                .isLessThan(257 << 10);
    }

    @Test
    void aNoticeFiresAfterAnOutageThatOutlastsItsDates() {
        desk.sql("CREATE STREAM t (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);"
                + "CREATE ALARM off ON t RAISE WHEN ts IS NOT NULL;" + page);
        refuse(post -> true);
        run(5000);
        desk.send("t", null, "{\"ts\":" + (desk.now() - 3000) + "}");
        run(310_000);
        assertThat(desk.status().problems()).anyMatch(problem -> problem.startsWith("Sink page is failing"));
        refuse(post -> false);
        run(10_000);
        assertThat(manager.firing("cause", desk.now())).as("notices that fire").containsExactly("late");
        assertThat(desk.status().problems()).noneMatch(problem -> problem.startsWith("Sink"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoints/", "results/"})
    void itTellsOfAnAcceptedLossAndGoesOn(String lost) {
        desk.sql(ON_RECORDS + page);
        refuse(post -> true);
        send(IntStream.of(1), 0);
        send(IntStream.of(1), 230);
        run(30_000);
        for (Host host : desk.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll(lost);
        }
        refuse(post -> false);
        run(20_000);
        var unused = desk.nextNode().acceptLoss();
        run(20_000);
        desk.sql(ON_RECORDS);
        raise(IntStream.of(2));
        run(10_000);

        assertExact();
        assertThat(manager.firing("cause", desk.now())).contains("lost");
    }

    @Test
    void aSinkWhoseRefreshesTakeTooLongIsNotCalledRunning() {
        desk.sql(ON_RECORDS);
        raise(IntStream.range(0, 20_000));
        desk.fleet.webhooks().answerAfter(30_000);
        desk.sql(page);
        desk.world.runFor(95_000);
        assertThat(desk.status().problems()).anyMatch(problem -> problem.startsWith("Sink page is behind"));
    }

    @Test
    void anOrderThatMetNoKeySaysSoBesideBusyReaders() {
        desk.sql(ON_RECORDS);
        begin("readers");
        assertThat(desk.sql("SHELVE ALARM off FOR 1 HOUR").get(0).notice()).contains("no raised key met it");
    }

    private void begin(String fault) {
        switch (fault) {
            case "refusals" -> refuse(post -> post % 2 == 1);
            case "outages" -> refuse(post -> post % 7 >= 3);
            case "slowness" -> desk.fleet.webhooks().answerAfter(200);
            case "behind" -> clockErrorMs = -5000;
            case "ahead" -> clockErrorMs = 5000;
            case "shelving" ->
                desk.world.every(100, () -> {
                    var unused = desk.nextNode().sql("SHELVE ALARM off WHERE m = -1 FOR 1 HOUR", null);
                });
            default -> {
                desk.sql("CREATE ALARM watched ON s RAISE WHEN v < 0");
                for (int reader = 0; reader < 3 * 64; reader++) {
                    poll(desk.nextNode());
                }
            }
        }
    }

    private void poll(NodeApi node) {
        var unused = node.raised(List.of("watched")).whenComplete((lines, refusal) -> {
            if (refusal == null) {
                poll(node);
            } else {
                desk.world.after(10, () -> poll(node));
            }
        });
    }

    private void refuse(IntPredicate byNumber) {
        desk.fleet.webhooks().answerWith((node, url) -> byNumber.test(posts.size()) ? Answer.REFUSES : Answer.TAKES);
    }

    private Host runner() {
        Sinks sinks = desk.view(0).sinks();
        String address = Sinks.runnerOf(sinks.all().iterator().next(), sinks.runners());
        return desk.fleet.hosts().stream()
                .filter(host -> host.address().equals(address))
                .findAny()
                .orElseThrow();
    }

    private void raise(IntStream meters) {
        due.addAll(send(meters, 0));
    }

    private void clear(IntStream meters) {
        send(meters, 230).forEach(due::remove);
    }

    private void shelve(int meter) {
        desk.sql("SHELVE ALARM off WHERE m = " + meter + " FOR 1 HOUR");
        due.remove("" + meter);
    }

    private List<String> send(IntStream meters, int volts) {
        List<String> keys = meters.mapToObj(Integer::toString).toList();
        desk.send(
                null,
                keys.stream()
                        .map(key -> "{\"m\":" + key + ",\"v\":" + volts + "}\n")
                        .collect(Collectors.joining()));
        return keys;
    }

    private void run(long ms) {
        desk.world.runFor(ms);
        passPostsOn();
    }

    /** Without this, Alertmanager is behind a proxy that passes only posts. */
    private void listAlerts() {
        desk.fleet
                .webhooks()
                .listAlertsWith(
                        () -> {
                            passPostsOn();
                            return manager.listing(desk.now() + clockErrorMs);
                        },
                        500);
    }

    private void passPostsOn() {
        for (; postsSeen < posts.size(); postsSeen++) {
            Webhooks.Post post = posts.get(postsSeen);
            if (post.answer() != Answer.REFUSES) {
                manager.take(post, post.at() + clockErrorMs);
            }
        }
    }

    private Set<String> firing() {
        return manager.firing("m", desk.now() + clockErrorMs);
    }

    private void assertExact() {
        Set<String> firing = firing();
        assertThat(due.stream().filter(key -> !firing.contains(key)).limit(10))
                .as("raised keys that do not fire")
                .isEmpty();
        assertThat(firing.stream().filter(key -> !due.contains(key)).limit(10))
                .as("other keys that fire")
                .isEmpty();
    }
}
