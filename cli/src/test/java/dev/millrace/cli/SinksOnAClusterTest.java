package dev.millrace.cli;

import static dev.millrace.cli.PostgresCluster.assertRefused;
import static dev.millrace.cli.PostgresCluster.execute;
import static dev.millrace.cli.PostgresCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.Stalls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sinks on real nodes, to a webhook and to a real Alertmanager. */
@Timeout(400)
class SinksOnAClusterTest {
    /** It comes if the kill of a leader holds rows up for long. */
    private static final String NOTICE_OF_THE_STALL =
            "{\"alarm\":\"over_%\",\"alertname\":\"MillraceNotice\",\"cause\":\"delayed\",\"millrace_episode\":T}";

    private static final String ALARM =
            "CREATE STREAM readings (meter_id BIGINT, voltage DOUBLE); CREATE ALARM outage ON readings PER meter_id RAISE WHEN voltage < 20;";
    private static final String FEED =
            "CREATE SINK feed FROM outage WITH (connector = 'http', url = '%s', format = 'json', authorization = 'Bearer sesame')";

    @TempDir
    Path dir;

    @Test
    void theManualsExamplePagesAndResolvesThoughTheLeaderIsKilled() throws Exception {
        assumeTrue(Alertmanager.isInstalled());
        AtomicInteger tries = new AtomicInteger();
        LocalCluster cluster = new LocalCluster(dir.resolve("cluster"), 3, FreePorts.inARow(6), null, List.of());
        cluster.start();
        try (Receiver pager = new Receiver(() -> 200);
                Receiver webhook =
                        new Receiver(body -> body.contains("raised") && tries.incrementAndGet() <= 2 ? 503 : 204);
                Alertmanager alertmanager = new Alertmanager(dir, pager);
                MillraceClient client = MillraceClient.connect(
                        cluster.nodes().stream().map(LocalNode::url).toList())) {
            client.sql(exampleOfTheManual()
                    .replace("http://127.0.0.1:9093/api/v2/alerts", alertmanager.alertsUrl())
                    .replace("'alertmanager'", "'alertmanager', min_firing = '0 seconds'"));
            client.sql(FEED.formatted(webhook.url()));
            send(cluster, "7,0\n8,0");
            await(() -> tries.get() >= 2);
            killLeader(cluster, client);

            await(() -> !pager.postsWith(alert("firing", 7)).isEmpty()
                    && !pager.postsWith(alert("firing", 8)).isEmpty());
            client.sql("SHELVE ALARM outage WHERE meter_id = 8 FOR 1 HOUR");
            await(() -> !pager.postsWith(alert("resolved", 8)).isEmpty());
            assertThat(alertmanager.firing()).contains("\"meter_id\":\"7\"", "\"voltage\":\"0.0\"");
            send(cluster, "8,230\n8,0\n7,230");
            await(() -> !pager.postsWith(alert("resolved", 7)).isEmpty()
                    && !webhook.postsWith("cleared").isEmpty());
            assertThat(alertmanager.firing()).doesNotContain("meter_id");

            Receiver.Post first = webhook.posts.stream()
                    .filter(post -> !Stalls.leftOutOf(post.body()).equals("[]"))
                    .findFirst()
                    .orElseThrow();
            assertThat(first.body()).contains("{\"meter_id\":7,\"alarm\":\"raised\"");
            assertThat(webhook.posts.stream()
                            .takeWhile(post -> !post.body().contains("cleared"))
                            .filter(post -> post.body().contains("raised")))
                    .allMatch(post ->
                            post.key().equals(first.key()) && post.body().equals(first.body()))
                    .allMatch(post -> "Bearer sesame".equals(post.authorization()))
                    .anyMatch(post -> post.status() == 204);
        } finally {
            cluster.stop();
        }
    }

    /** Meter 1 stays out, so the group's last notification is never empty. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachOutageOfAMeterPagesWhetherOrNotResolutionsAreSent(boolean sendsResolved) throws Exception {
        assumeTrue(Alertmanager.isInstalled());
        LocalCluster cluster = new LocalCluster(dir.resolve("cluster"), 3, FreePorts.inARow(6), null, List.of());
        cluster.start();
        try (Receiver pager = new Receiver(() -> 200);
                Alertmanager alertmanager = new Alertmanager(dir, pager, sendsResolved);
                MillraceClient client = MillraceClient.connect(
                        cluster.nodes().stream().map(LocalNode::url).toList())) {
            client.sql(exampleOfTheManual()
                    .replace("http://127.0.0.1:9093/api/v2/alerts", alertmanager.alertsUrl())
                    .replace("'alertmanager'", "'alertmanager', min_firing = '0 seconds'"));
            send(cluster, "1,0");
            for (int outage = 0; outage < 3; outage++) {
                String itsVoltage = "\"voltage\":\"" + (10 + outage) + ".0\"";
                send(cluster, "7," + (10 + outage));
                await(() -> !pager.postsWith(itsVoltage).isEmpty());
                if (outage == 1) {
                    killLeader(cluster, client);
                }
                send(cluster, "7,230");
                awaitFiring(alertmanager, IntStream.of(1));
            }
        } finally {
            cluster.stop();
        }
    }

    @Test
    void oneSinkPagesForExactlyTheRaisedOfFortyThousandAlarmsThoughTheLeaderIsKilled() throws Exception {
        assumeTrue(Alertmanager.isInstalled());
        LocalCluster cluster = new LocalCluster(dir.resolve("cluster"), 3, FreePorts.inARow(6), null, List.of());
        cluster.start();
        try (Receiver pager = new Receiver(() -> 200);
                Alertmanager alertmanager = new Alertmanager(dir, pager);
                MillraceClient client = MillraceClient.connect(
                        cluster.nodes().stream().map(LocalNode::url).toList())) {
            String alarm =
                    "CREATE ALARM over_%1$d WITH (labels = 'severity=page,team=t%2$d') ON readings PER meter_id WHERE meter_id = %1$d RAISE WHEN voltage > 253;";
            client.sql(ALARM);
            for (int first = 0; first < 40_000; first += 2_000) {
                client.sql(IntStream.range(first, first + 2_000)
                        .mapToObj(meter -> alarm.formatted(meter, meter % 7))
                        .collect(Collectors.joining()));
            }
            client.sql("CREATE SINK page FROM ALARMS LIKE 'over_%' WITH (connector = 'http', url = '"
                    + alertmanager.alertsUrl() + "', format = 'alertmanager')");
            send(cluster, readings(IntStream.range(0, 150).map(n -> 131 * n), 260));
            killLeader(cluster, client);
            send(cluster, readings(IntStream.range(150, 300).map(n -> 131 * n), 260));

            awaitFiring(alertmanager, IntStream.range(0, 300).map(n -> 131 * n));
            assertThat(Pattern.compile("\"labels\":(\\{[^}]*})")
                            .matcher(alertmanager.firing())
                            .results()
                            .map(found -> found.group(1).replaceFirst("(\"millrace_episode\":)\"[^\"]+\"", "$1T")))
                    .filteredOn(labels -> !labels.equals(NOTICE_OF_THE_STALL))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 300)
                            .mapToObj(n ->
                                    "{\"alertname\":\"over_%1$d\",\"meter_id\":\"%1$d\",\"millrace_episode\":T,\"severity\":\"page\",\"team\":\"t%2$d\"}"
                                            .formatted(131 * n, 131 * n % 7))
                            .toList());
        } finally {
            cluster.stop();
        }
    }

    @Test
    void alertmanagerComesToShowExactlyTheRaisedKeysThoughEveryThirdPostIsRefusedAndArrivesLate() throws Exception {
        assumeTrue(Alertmanager.isInstalled());
        AtomicInteger tries = new AtomicInteger();
        LocalCluster cluster = new LocalCluster(dir.resolve("cluster"), 1, FreePorts.inARow(2), null, List.of());
        cluster.start();
        try (Receiver pager = new Receiver(() -> 200);
                Alertmanager alertmanager = new Alertmanager(dir, pager);
                Receiver proxy =
                        new Receiver(body -> tries.incrementAndGet() % 3 == 0 ? 503 : alertmanager.post(body));
                MillraceClient client =
                        MillraceClient.connect(List.of(cluster.nodes().get(0).url()))) {
            client.sql(ALARM);
            send(cluster, readings(IntStream.range(0, 2000), 0));
            client.sql("CREATE SINK page FROM outage WITH (connector = 'http', url = '" + proxy.url()
                    + "', format = 'alertmanager', min_firing = '0 seconds')");
            awaitFiring(alertmanager, IntStream.range(0, 2000));

            send(cluster, readings(IntStream.range(0, 950), 230));
            IntStream.range(950, 1000)
                    .forEach(meter -> client.sql("SHELVE ALARM outage WHERE meter_id = " + meter + " FOR 1 HOUR"));
            awaitFiring(alertmanager, IntStream.range(1000, 2000));

            Receiver.Post refused = proxy.posts.stream()
                    .filter(post -> post.status() == 503)
                    .findFirst()
                    .orElseThrow();
            assertThat(alertmanager.post(refused.body())).isEqualTo(200);
            awaitFiring(alertmanager, IntStream.range(1000, 2000));
        } finally {
            cluster.stop();
        }
    }

    @Test
    void onlyAnAdministratorHasASayAndTheSecretGoesNowhereElse() throws Exception {
        PostgresCluster cluster = PostgresCluster.start(dir, 1, true);
        try (Receiver redirecting = new Receiver(() -> 307);
                Connection admin = connect(cluster, cluster.keys().credentials().token());
                Connection ana = connect(
                        cluster,
                        cluster.command("token", "create", "ana", "--roles=read,define,ingest")
                                .strip())) {
            String create = FEED.formatted(redirecting.url() + "hook?key=sesame");
            execute(ana, ALARM);
            assertRefused("42501", "needs the role admin", () -> execute(ana, create));
            execute(admin, create);
            assertRefused("42501", "needs the role admin", () -> execute(ana, "ALTER SINK feed PAUSE"));
            assertRefused("42501", "needs the role admin", () -> execute(ana, "DROP SINK IF EXISTS feed"));

            cluster.ingest("readings", "meter_id,voltage\n7,0\n");
            await(() -> redirecting.posts.size() >= 2);
            assertThat(redirecting.posts).allMatch(post -> post.path().equals("/hook?key=sesame"));
            assertThat(rows(ana, "SHOW SINKS").toString())
                    .contains("feed|outage|json|", "|failing|")
                    .doesNotContain("sesame");
            assertThat(metricsOf(cluster)).contains("millrace_sinks{state=\"failing\"} 1");
            await(() -> cluster.command("status")
                    .contains("Sink feed is failing: its receiver answered 307, and a sink follows no redirect."));
            assertThat(cluster.command("export"))
                    .contains("CREATE SINK feed FROM outage")
                    .doesNotContain("sesame");
            execute(admin, "ALTER SINK feed PAUSE");
            cluster.command("sql", "ALTER SINK feed RESUME; DROP SINK feed");
            assertThat(cluster.command("audit"))
                    .contains("create_sink", "pause_sink", "resume_sink", "drop_sink")
                    .doesNotContain("sesame");
        } finally {
            cluster.stop();
        }
        try (Stream<Path> files = Files.walk(dir)) {
            assertThat(files.filter(file -> file.toString().endsWith(".log")
                            && dir.relativize(file).getNameCount() <= 2))
                    .isNotEmpty()
                    .allSatisfy(log -> assertThat(log).content().doesNotContain("sesame"));
        }
    }

    private static void killLeader(LocalCluster cluster, MillraceClient client) {
        Object leader = client.status().get("leader");
        ProcessHandle victim = cluster.nodes().stream()
                .filter(node -> node.address().equals(leader))
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .findAny()
                .orElseThrow();
        victim.destroyForcibly();
        victim.onExit().join();
    }

    private static String exampleOfTheManual() throws IOException {
        String example = Files.readString(Path.of("../docs/sinks.md"))
                .split("```", -1)[1]
                .substring("sql".length());
        assertThat(example).containsOnlyOnce("url").contains("'http://127.0.0.1:9093/api/v2/alerts'");
        return example;
    }

    private static String readings(IntStream meters, int volts) {
        return meters.mapToObj(meter -> meter + "," + volts).collect(Collectors.joining("\n"));
    }

    private static void awaitFiring(Alertmanager alertmanager, IntStream meters) throws InterruptedException {
        Pattern label = Pattern.compile("\"meter_id\":\"(\\d+)\"");
        Set<String> due = meters.mapToObj(Integer::toString).collect(Collectors.toSet());
        while (!label.matcher(alertmanager.firing())
                .results()
                .map(found -> found.group(1))
                .collect(Collectors.toSet())
                .equals(due)) {
            Thread.sleep(500);
        }
    }

    /** As Alertmanager tells its webhook. */
    private static String alert(String status, int meter) {
        return "{\"status\":\"" + status + "\",\"labels\":{\"alertname\":\"outage\",\"meter_id\":\"" + meter
                + "\",\"millrace_episode\":\"";
    }

    private void send(LocalCluster cluster, String rows) throws IOException {
        CommandsTest.succeed(
                "ingest",
                cluster.nodes().stream()
                        .map(node -> node.url().toString())
                        .collect(Collectors.joining(",", "--url=", "")),
                "readings",
                Files.writeString(Files.createTempFile(dir, "readings", ".csv"), "meter_id,voltage\n" + rows)
                        .toString());
    }

    private static String metricsOf(PostgresCluster cluster) {
        ClientOptions options =
                ClientOptions.DEFAULTS.withCredentials(cluster.keys().credentials());
        try (MillraceClient client =
                MillraceClient.connect(List.of(URI.create("https://127.0.0.1:" + cluster.port())), options)) {
            return client.get("/metrics");
        }
    }

    private static Connection connect(PostgresCluster cluster, @Nullable String token) throws SQLException {
        return cluster.connect(
                0,
                Objects.requireNonNull(token),
                "sslmode=verify-full&sslrootcert=" + cluster.keys().authority());
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
