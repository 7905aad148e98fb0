package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Limits;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.fleet.Webhooks.Answer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sinks on three nodes. Changes are shown as their meters, with + for one that is raised or fires, and - for one that is cleared or resolved. */
class SinksTest {
    private static final String URL = "http://127.0.0.1/hook";
    private static final String ALARM =
            "CREATE STREAM s (m INT, v INT, tag VARCHAR); CREATE ALARM off ON s PER m RAISE WHEN v = 0;";
    private static final String JSON = sink("feed", "off", URL, "json");
    private static final String PAGE = sink("page", "off", URL, "alertmanager");

    @ParameterizedTest
    @ValueSource(strings = {"json", "alertmanager"})
    void aRaiseIsTriedAgainUnderOneKeyWhicheverNodeDiesWhenever(String format) {
        for (int step = 0; step < 30; step++) {
            Desk desk = new Desk(ALARM + sink("k", "off", URL, format));
            desk.fleet.webhooks().answerWith((node, url) -> posts(desk).size() < 2 ? Answer.REFUSES : Answer.TAKES);
            send(desk, 7, 0);
            desk.world.runFor(6L * (step / 3) * (step / 3));
            Host victim = desk.fleet.hosts().get(step % 3);
            victim.hold();
            victim.machine().kill();
            desk.world.runFor(10_000);
            // If the victim served the stream, the others tell of its stall.
            String raise = format.equals("json") ? "\"raised\"" : "\"alertname\":\"off\"";
            var raises = posts(desk).stream()
                    .filter(post -> new String(post.body().toArray(), StandardCharsets.UTF_8).contains(raise))
                    .toList();
            assertThat(posts(desk))
                    .allMatch(post -> raises.contains(post)
                            || new String(post.body().toArray(), StandardCharsets.UTF_8).contains("\"delayed\""));
            assertThat(raises).hasSizeGreaterThan(2);
            assertThat(raises.stream()
                            .map(post -> List.of(post.key(), post.body()))
                            .distinct())
                    .hasSize(1);
            victim.release();
            desk.world.runFor(5_000);
            send(desk, 7, 230);
            desk.world.runFor(1_000);
            assertThat(shown(desk)).isEqualTo("+7 -7");
        }
    }

    @Test
    void itBeginsAtItsCreationAndKeepsItsPlaceThroughAPauseARestartAndANewAddress() {
        Desk desk = new Desk(ALARM);
        send(desk, 1, 0);
        desk.sql(JSON.replace(URL, URL + "/old") + "ALTER SINK feed PAUSE");
        send(desk, 2, 0);
        desk.restartFromCheckpoints();
        assertThat(listed(desk, "state")).isEqualTo("paused");
        desk.sql(JSON.replace("CREATE", "CREATE OR REPLACE") + "ALTER SINK feed RESUME");
        send(desk, 3, 0);
        desk.world.runFor(1_000);
        desk.sql("DROP SINK feed");
        send(desk, 4, 0);
        desk.world.runFor(1_000);
        assertThat(shown(desk)).isEqualTo("+2 +3");
        assertThat(desk.fleet.webhooks().postsTo(URL + "/old")).isEmpty();
    }

    @Test
    void alertmanagerHearsAgainOfAllThatIsRaisedEvenFromBeforeTheSink() {
        Desk desk = new Desk(ALARM);
        send(desk, 1, 0);
        desk.sql(PAGE);
        desk.world.runFor(65_000);
        send(desk, 1, 230);
        desk.world.runFor(65_000);
        assertThat(shown(desk)).isEqualTo("+1 +1 +1 -1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s PER m RAISE WHEN v = 0",
                "TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER m RAISE WHEN MIN(v) = 0",
                "(SELECT m, MIN(v) AS v FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, m) PER m RAISE WHEN v = 0"
            })
    void aShelvedKeyIsResolvedAndPagesNobodyUntilItsShelfEnds(String alarm) {
        Desk desk = new Desk("CREATE STREAM s (m INT, v INT); CREATE ALARM off ON " + alarm + ";" + PAGE);
        desk.world.runFor(3_000);
        sendSlowly(desk, 1, 0);
        desk.sql("SHELVE ALARM off FOR 100 SECONDS");
        desk.world.runFor(4_000);
        assertThat(shown(desk)).isEqualTo("+1 -1");
        sendSlowly(desk, 1, 230, 0, 230);
        desk.restartFromCheckpoints();
        sendSlowly(desk, 1, 0, 230, 0);
        desk.world.runFor(30_000);
        // Since the restart a post is in doubt, so each refresh resolves the key again. They come 60 and 90 s after the
        // order.
        assertThat(shown(desk)).isEqualTo("+1 -1 -1");
        desk.world.runFor(20_000);
        assertThat(shown(desk)).isEqualTo("+1 -1 -1 -1 +1");
    }

    @Test
    void keysThatAlertmanagerWouldRefuseOrConfuseGetLabelsOfTheirOwn() {
        Desk desk = new Desk("CREATE STREAM s (v INT, tag VARCHAR);"
                + "CREATE ALARM off ON s PER tag AS alertname, v + 1, v AS \"1st\" RAISE WHEN v = 0 REPORT 0.5 AS half;"
                + PAGE);
        desk.send(null, "{\"v\":0}\n{\"v\":0,\"tag\":\"\"}\n{\"v\":0,\"tag\":\"\u00e9\"}");
        desk.world.runFor(1_000);
        assertThat(elements(desk).map(alert -> String.valueOf(alert.get("labels"))))
                .containsExactly(
                        "{alertname=off, v___1=1, _1st=0}",
                        "{alertname=off, alertname_is_empty=true, v___1=1, _1st=0}",
                        "{alertname=off, alertname_=\u00e9, v___1=1, _1st=0}");
        assertThat(elements(desk))
                .allMatch(alert -> String.valueOf(alert.get("annotations")).contains("half=0.5"));
    }

    @Test
    void aDeadReceiverShowsAndHoldsUpNoOtherSink() {
        Desk desk = new Desk(ALARM + sink("dead", "off", URL + "/dead", "json") + JSON);
        desk.fleet.webhooks().answerWith((node, url) -> url.equals(URL) ? Answer.TAKES : Answer.HANGS);
        for (int meter = 0; meter < 40; meter++) {
            send(desk, meter, 0);
            desk.world.runFor(1_000);
            assertThat(shown(desk)).endsWith("+" + meter);
        }
        assertThat(desk.status().problems()).containsExactly("Sink dead is failing: its receiver hangs.");
        desk.fleet.webhooks().answerWith((node, url) -> Answer.TAKES);
        desk.world.runFor(15_000);
        assertThat(desk.status().problems()).isEmpty();
    }

    @Test
    void aSinkStaysWithTheOneNodeThatReachesItsReceiver() {
        Desk desk = new Desk(ALARM + JSON);
        String last = desk.view(0).members().get(2).address();
        desk.fleet.webhooks().answerWith((node, url) -> node.equals(last) ? Answer.TAKES : Answer.REFUSES);
        sendSlowly(desk, 1, 0, 230, 0);
        assertThat(shown(desk)).isEqualTo("+1 -1 +1");
        assertThat(posts(desk)).hasSize(5);
    }

    @Test
    void aLargeWindowComesInPartsThatAreTheSameEachTime() {
        Desk desk = new Desk(
                Shape.ofNodes(3).withHeap(1 << 30),
                ALARM + "CREATE QUERY q AS SELECT m, tag AS " + "x".repeat(100) + " FROM s;"
                        + sink("feed", "q", URL, "json"));
        desk.fleet.webhooks().answerWith((node, url) -> posts(desk).size() % 2 == 0 ? Answer.REFUSES : Answer.TAKES);
        desk.send(
                null,
                IntStream.range(0, 90_000)
                        .mapToObj(m -> "{\"m\":" + m + ",\"tag\":\"some text\"}\n")
                        .collect(Collectors.joining()));
        desk.world.runFor(15_000);
        assertThat(elements(desk).map(line -> line.containsKey("more")))
                .startsWith(true, true)
                .endsWith(false);
        assertThat(elements(desk)
                        .flatMap(line -> Webhooks.objectsIn(line.get("rows")).stream())
                        .map(row -> row.get("m"))
                        .toList())
                .isEqualTo(LongStream.range(0, 90_000).boxed().toList());
        assertThat(posts(desk).stream()
                        .collect(Collectors.groupingBy(Webhooks.Post::key, Collectors.counting()))
                        .values())
                .containsOnly(2L);
    }

    @Test
    void lateRowsAreToldOnceInBothFormats() {
        Desk desk = new Desk(
                "CREATE STREAM s (ts TIMESTAMP, kw INT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);"
                        + "CREATE ALARM off ON s RAISE WHEN kw > 0;" + JSON + PAGE);
        desk.fleet.webhooks().answerWith((node, url) -> posts(desk).size() < 3 ? Answer.REFUSES : Answer.TAKES);
        desk.world.runFor(5_000);
        desk.send(desk.now() - 3_000);
        desk.world.runFor(25_000);
        assertThat(elements(desk).map(Object::toString))
                .hasSize(2)
                .allMatch(text -> text.contains("cause=late"))
                .anyMatch(text -> text.contains("MillraceNotice"));
    }

    @Test
    void aStallIsToldWithItsMarkAndItsNotice() {
        Desk desk = new Desk(ALARM
                + "CREATE QUERY q AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '2' MINUTE) GROUP BY window_end;"
                + sink("feed", "q", URL, "json"));
        desk.fleet.webhooks().answerWith((node, url) -> posts(desk).size() % 2 == 0 ? Answer.REFUSES : Answer.TAKES);
        send(desk, 1, 0);
        desk.restartFromCheckpoints();
        desk.world.runFor(120_000);
        assertThat(elements(desk).map(Object::toString))
                .doesNotHaveDuplicates()
                .anyMatch(line -> line.contains("cause=delayed"))
                .anyMatch(line -> line.contains("partial=true, gap=true"));
    }

    @Test
    void noStretchOfAStallIsToldTwiceHoweverManyAttemptsFollow() {
        Desk desk = new Desk(ALARM
                + "CREATE QUERY q AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1' DAY) GROUP BY window_end;"
                + sink("feed", "q", URL, "json"));
        desk.fleet.webhooks().answerWith((node, url) -> posts(desk).size() % 3 == 2 ? Answer.REFUSES : Answer.TAKES);
        for (int stall = 0; stall < 36; stall++) {
            send(desk, 1, 0);
            desk.fleet.hosts().forEach(host -> host.machine().pause());
            desk.world.runFor(1_500);
            desk.fleet.hosts().forEach(host -> host.machine().resume());
            desk.world.runFor(8_000);
        }
        List<Map<?, ?>> told = elements(desk)
                .<Map<?, ?>>map(line -> (Map<?, ?>) Objects.requireNonNull(line.get("short")))
                .toList();
        assertThat(told).hasSizeGreaterThan(32);
        for (int next = 1; next < told.size(); next++) {
            assertThat(Long.parseLong("" + told.get(next).get("from")))
                    .as("a notice begins after the one before")
                    .isGreaterThanOrEqualTo(
                            Long.parseLong("" + told.get(next - 1).get("to")));
        }
    }

    @Test
    void aPostThatIsUnderWayIsNotSentAgainBecauseSomeOtherNodeHasGone() {
        for (int step = 1; step <= 2; step++) {
            Desk desk = new Desk(ALARM + sink("first", "off", URL + "/first", "json") + JSON);
            desk.world.runFor(5_000);
            desk.fleet.webhooks().answerAfter(6_000);
            send(desk, 1, 0);
            desk.world.runFor(500);
            List<Host> hosts = desk.fleet.hosts();
            int runner = hosts.stream()
                    .map(Host::address)
                    .toList()
                    .indexOf("" + rowsOf(desk, "SHOW SINKS LIKE 'feed'").get(0).get(5));
            Host victim = hosts.get((runner + step) % hosts.size());
            victim.hold();
            victim.machine().kill();
            desk.world.runFor(5_000);
            assertThat(posts(desk)).as("posts under way").hasSize(1);
            victim.release();
            desk.world.runFor(5_000);
            send(desk, 2, 0);
            desk.world.runFor(30_000);
            assertThat(shown(desk)).isEqualTo("+1 +2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainedNodeFinishesItsPostAndThenHandsTheSinkOver(boolean isOfARefresh) {
        Desk desk = new Desk(Shape.ofNodes(4), ALARM);
        desk.world.runFor(5_000);
        desk.fleet.webhooks().answerAfter(9_000);
        send(desk, 1, 0);
        desk.sql(isOfARefresh ? PAGE : JSON);
        send(desk, 2, isOfARefresh ? 230 : 0);
        desk.world.runFor(500);
        String first = posts(desk).get(0).node();
        var unused = desk.nextNode().setStanding(first, Member.Standing.DRAINING);
        desk.world.runFor(5_000);
        assertThat(desk.status().nodes()).noneMatch(node -> node.state().equals("drained"));
        desk.world.runFor(posts(desk).get(0).at() + 8_900 - desk.now());
        assertThat(posts(desk)).as("posts under way").hasSize(1);

        desk.world.runFor(1_000);
        send(desk, 3, 0);
        desk.world.runFor(500);
        assertThat(posts(desk)).hasSize(2).last().matches(post -> !post.node().equals(first));
        desk.world.runFor(60_000);
        assertThat(desk.status().nodes()).anyMatch(node -> node.state().equals("drained"));
    }

    /** Nothing tells the next node whether the post has arrived, so it may not wait for it. */
    @Test
    void thePostOfANodeThatStandsStillIsSentAgainUnderItsKey() {
        Desk desk = new Desk(ALARM + JSON);
        desk.world.runFor(5_000);
        desk.fleet.webhooks().answerAfter(9_000);
        send(desk, 1, 0);
        desk.world.runFor(500);
        desk.fleet.hosts().stream()
                .filter(host -> host.address().equals(posts(desk).get(0).node()))
                .forEach(host -> host.machine().pause());
        desk.world.runFor(8_000);
        assertThat(posts(desk)).hasSize(2);
        assertThat(posts(desk).stream()
                        .map(post -> List.of(post.key(), post.body()))
                        .distinct())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SHOW SINKS", "SHELVE ALARM wide FOR 1 HOUR"})
    void keysThatAnotherSinkKeepsHoldUpNoRetry(String meanwhile) {
        Desk desk = new Desk(
                Shape.ofNodes(1),
                ALARM + "CREATE ALARM wide ON s PER m, tag RAISE WHEN v = 1;" + JSON
                        + sink("page", "wide", URL + "/page", "alertmanager"));
        desk.fleet.webhooks().answerWith((node, url) -> url.equals(URL) ? Answer.REFUSES : Answer.TAKES);
        desk.send(
                null,
                IntStream.range(0, 1500)
                        .mapToObj(m -> "{\"m\":" + (-1 - m) + ",\"v\":0}\n")
                        .collect(Collectors.joining()));
        desk.world.runFor(1_000);
        desk.send(
                null,
                IntStream.range(0, 32_000)
                        .mapToObj(m -> "{\"m\":" + m + ",\"v\":1,\"tag\":\"" + "x".repeat(80) + "\"}\n")
                        .collect(Collectors.joining()));
        desk.world.runFor(10_000);
        desk.sql(meanwhile);
        desk.world.runFor(10_000);
        desk.fleet.webhooks().answerWith((node, url) -> Answer.TAKES);
        desk.world.runFor(30_000);
        assertThat(elements(desk).count()).as("lines that were taken").isPositive();
    }

    @Test
    void aNewSecretWaitsForThePostThatIsUnderWay() {
        Desk desk = new Desk(ALARM + JSON);
        desk.world.runFor(5_000);
        desk.fleet.webhooks().answerAfter(3_000);
        send(desk, 1, 0);
        desk.world.runFor(500);
        desk.sql(JSON.replace("CREATE", "CREATE OR REPLACE").replace("format", "authorization = 'new', format"));
        desk.world.runFor(2_000);
        assertThat(posts(desk)).as("posts under way").hasSize(1);
        desk.world.runFor(5_000);
        assertThat(posts(desk)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PURGE ALARM off", "SHOW SINKS", "DROP ALARM off"})
    void resultsThatAreDeletedBeforeTheyAreSentAreToldAsLost(String meanwhile) {
        String alarm = "CREATE ALARM IF NOT EXISTS off WITH (retention = '"
                + (meanwhile.startsWith("PURGE") ? "1 day" : "5 seconds") + "') ON s PER m RAISE WHEN v = 0;";
        Desk desk = new Desk("CREATE STREAM s (m INT, v INT);" + alarm + JSON);
        desk.fleet.webhooks().answerWith((node, url) -> Answer.REFUSES);
        sendSlowly(desk, 1, 0, 230);
        desk.sql(meanwhile);
        desk.world.runFor(200_000);
        desk.sql(alarm);
        desk.fleet.webhooks().answerWith((node, url) -> Answer.TAKES);
        desk.world.runFor(10_000);
        sendSlowly(desk, 2, 0);
        assertThat(elements(desk).findFirst().orElseThrow().toString()).contains("cause=lost");
        assertThat(shown(desk)).isEqualTo("+2");
    }

    @Test
    void itTellsOfADropOrAStopAndGoesOnWithTheNextQueryOfTheName() {
        Desk desk = new Desk(ALARM + JSON);
        send(desk, 1, 0);
        assertThat(desk.sql("DROP ALARM off").get(0).notice()).endsWith("same name: feed");
        assertThat(desk.status().problems())
                .containsExactly("Sink feed is waiting: there is no running query named off.");
        desk.sql(ALARM);
        sendSlowly(desk, 2, 0);
        desk.stop("off");
        desk.world.runFor(20_000);
        desk.sql("CREATE OR REPLACE ALARM off ON s PER m RAISE WHEN v = 0");
        sendSlowly(desk, 3, 0);
        assertThat(shown(desk)).isEqualTo("+1 +2 +3");
        assertThat(elements(desk).map(line -> List.copyOf(line.keySet()).get(1)))
                .containsExactly("window_start", "ends_at", "window_start", "error", "window_start");
    }

    @Test
    void theLossOfAnExpiredQueryEndsBeforeTheNextOnesResults() {
        String query = "CREATE QUERY q WITH (retention = '%s') AS SELECT m FROM s;";
        Desk desk = new Desk(ALARM + query.formatted("20 seconds") + sink("feed", "q", URL, "json"));
        desk.sql("ALTER SINK feed PAUSE");
        sendSlowly(desk, 1, 0);
        desk.sql("DROP QUERY q");
        desk.world.runFor(40_000);
        desk.sql(query.formatted("1 hour"));
        desk.world.runFor(2_000);
        long sentAt = desk.now();
        sendSlowly(desk, 2, 0);
        desk.sql("ALTER SINK feed RESUME");
        desk.world.runFor(5_000);

        assertThat(shown(desk)).isEqualTo("-2");
        assertThat(elements(desk).findFirst().orElseThrow().get("short")).isInstanceOfSatisfying(Map.class, notice -> {
            assertThat(notice.get("cause")).isEqualTo("lost");
            assertThat(Long.parseLong("" + notice.get("to")))
                    .as("the end of the lost stretch")
                    .isLessThanOrEqualTo(sentAt);
        });
    }

    @Test
    void aDroppedAlarmsLastChangesAreSentThoughItsNameHasGoneToAQuery() {
        Desk desk = new Desk(ALARM + PAGE + "ALTER SINK page PAUSE");
        sendSlowly(desk, 1, 0, 230);
        desk.sql("DROP ALARM off; CREATE QUERY off AS SELECT m FROM s; ALTER SINK page RESUME");
        sendSlowly(desk, 2, 0);
        assertThat(shown(desk)).isEqualTo("+1 -1");
        assertThat(listed(desk, "problem")).isEqualTo("there is no running alarm named off");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SHELVE, SINK, PAUSE", "SINK, SHELVE, PAUSE", "SINK, PAUSE, SHELVE", "SHELVE, SINK PAUSE"})
    void aShelvedKeyPagesNobodyEvenAfterItsAlarmIsDropped(String requests) {
        Desk desk = new Desk(ALARM);
        sendSlowly(desk, 1, 0);
        for (String request : requests.split(", ", -1)) {
            desk.sql(request.replace("SINK", PAGE)
                    .replace("PAUSE", "ALTER SINK page PAUSE")
                    .replace("SHELVE", "SHELVE ALARM off FOR 1 HOUR"));
            desk.world.runFor(2_000);
        }
        posts(desk).clear();
        sendSlowly(desk, 1, 230, 0);
        desk.sql("DROP ALARM off; ALTER SINK page RESUME");
        desk.world.runFor(2_000);
        assertThat(shown(desk)).isEqualTo("-1");
        assertThat(elements(desk).findFirst().orElseThrow().toString()).contains("MillraceNotice", "cause=lost");
    }

    @Test
    void anExportHasNoSecretAndReplays() {
        Desk desk = new Desk(ALARM + JSON.replace(URL + "'", URL + "?key=sesame', authorization = 'Bearer sesame'")
                + "ALTER SINK feed PAUSE");
        String export = rowsOf(desk, "SHOW CREATE ALL").stream()
                .map(row -> row.get(0) + "\n")
                .collect(Collectors.joining());
        assertThat(export + rowsOf(desk, "SHOW SINKS"))
                .contains("http://127.0.0.1/<hidden>")
                .doesNotContain("hook", "sesame");
        desk.sql(export + "ALTER SINK feed RESUME");
        sendSlowly(desk, 1, 0);
        assertThat(desk.fleet
                        .webhooks()
                        .postsTo(URL + "?key=sesame")
                        .get(0)
                        .target()
                        .authorization())
                .isEqualTo("Bearer sesame");

        Desk copy = new Desk(export + "ALTER SINK feed RESUME");
        sendSlowly(copy, 1, 0);
        assertThat(listed(copy, "problem")).asString().contains("its secret was left out");
        copy.sql(JSON.replace("CREATE", "CREATE OR REPLACE"));
        copy.world.runFor(1_000);
        assertThat(shown(copy)).isEqualTo("+1");
    }

    @Test
    void anEditedExportKeepsItsSecretsButTakesNoneToAnotherServer() {
        Desk desk = new Desk(ALARM + JSON.replace("format", "authorization = 'Bearer sesame', format"));
        String edited = sink("feed", "off", "http://127.0.0.1/<hidden>", "alertmanager")
                .replace("CREATE", "CREATE OR REPLACE")
                .replace("format", "authorization = '<hidden>', format");
        assertThatThrownBy(() -> desk.sql(edited.replace("0.0.1", "0.0.2"))).hasMessageContaining("write it out");
        desk.sql(edited);
        desk.sql(edited.replace("http://127.0.0.1/<hidden>", URL));
        sendSlowly(desk, 1, 0);
        assertThat(posts(desk))
                .isNotEmpty()
                .allMatch(post -> "Bearer sesame".equals(post.target().authorization()));
    }

    @Test
    void whatCannotBeDoneIsRefusedWhole() {
        Desk desk = new Desk(ALARM
                + "CREATE QUERY q AS SELECT m FROM s; CREATE QUERY latest AS SELECT DISTINCT ON (m) m, v FROM s ORDER BY m, accepted_at DESC;"
                + JSON);
        Map.of(
                        sink("k", "s", URL, "json"),
                        "a sink reads a stream through a query on it",
                        sink("k", "q", URL, "alertmanager"),
                        "q is no alarm",
                        sink("k", "latest", URL, "json"),
                        "DISTINCT ON",
                        sink("feed", "q", URL, "json"),
                        "sink feed already exists with another definition",
                        "ALTER SINK other PAUSE",
                        "no such sink: other",
                        IntStream.range(0, Limits.SINKS)
                                .mapToObj(k -> sink("k" + k, "q", URL, "json"))
                                .collect(Collectors.joining()),
                        "past the limit of 256 sinks")
                .forEach((sql, message) ->
                        assertThatThrownBy(() -> desk.sql(PAGE + sql)).hasMessageContaining(message));
        desk.sql(JSON + "DROP SINK IF EXISTS other;" + sink("IF NOT EXISTS feed", "q", URL, "json"));
        assertThat(listed(desk, "query")).isEqualTo("off");
    }

    private static String sink(String name, String query, String url, String format) {
        return "CREATE SINK %s FROM %s WITH (connector = 'http', url = '%s', format = '%s'%s);"
                .formatted(name, query, url, format, format.equals("json") ? "" : ", min_firing = '0 seconds'");
    }

    private static void send(Desk desk, int meter, int volts) {
        desk.send(null, "{\"m\":" + meter + ",\"v\":" + volts + "}");
    }

    private static void sendSlowly(Desk desk, int meter, int... readings) {
        for (int volts : readings) {
            send(desk, meter, volts);
            desk.world.runFor(2_000);
        }
    }

    private static List<List<@Nullable Object>> rowsOf(Desk desk, String inquiry) {
        return Objects.requireNonNull(desk.sql(inquiry).get(0).listing()).rows();
    }

    /** Of the only sink. */
    private static @Nullable Object listed(Desk desk, String column) {
        Listing listing = Objects.requireNonNull(desk.sql("SHOW SINKS").get(0).listing());
        assertThat(listing.rows()).hasSize(1);
        return listing.rows()
                .get(0)
                .get(listing.columns().stream()
                        .map(each -> each.name().key())
                        .toList()
                        .indexOf(column));
    }

    private static List<Webhooks.Post> posts(Desk desk) {
        return desk.fleet.webhooks().postsTo(URL);
    }

    /** As a receiver has them that leaves out the keys it has seen. */
    private static Stream<Map<String, @Nullable Object>> elements(Desk desk) {
        Set<String> seen = new HashSet<>();
        return posts(desk).stream()
                .filter(post -> post.answer() != Answer.REFUSES && seen.add(post.key()))
                .flatMap(post -> post.elements().stream());
    }

    private static String shown(Desk desk) {
        return elements(desk)
                .flatMap(element -> {
                    if (element.get("labels") instanceof Map<?, ?> labels && labels.containsKey("m")) {
                        Duration length = Duration.between(
                                Instant.parse("" + element.get("startsAt")), Instant.parse("" + element.get("endsAt")));
                        return Stream.of((length.toMinutes() >= 4 ? "+" : "-") + labels.get("m"));
                    }
                    return Webhooks.objectsIn(element.getOrDefault("rows", List.of())).stream()
                            .map(row -> ("raised".equals(row.get("alarm")) ? "+" : "-") + row.get("m"));
                })
                .collect(Collectors.joining(" "));
    }
}
