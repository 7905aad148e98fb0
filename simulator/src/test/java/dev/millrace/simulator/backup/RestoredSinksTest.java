package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.cluster.view.Sink;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import dev.millrace.sql.plan.SinkTarget;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoredSinksTest {
    private static final Shape ROOMY = Shape.ofNodes(1).withHeap(1 << 30);
    private static final String MANY = queries(10_000);
    private static final String PAGE_ALL =
            "CREATE SINK page FROM ALARMS LIKE '%' WITH (connector = 'http', url = 'http://127.0.0.1/', format = 'alertmanager')";

    private final World world = new World(1);

    /** The nodes reach no receiver, so each post counts as failed. */
    @Test
    void aRestoredSinkSendsNothingUntilItIsResumed() {
        MemoryStore store = new MemoryStore();
        Site source = Site.ofNewCluster(world, Shape.ofNodes(3));
        String sink =
                "CREATE SINK %s FROM quiet WITH (connector = 'http', url = 'http://127.0.0.1/', format = 'json');";
        source.ask(node -> node.sql(
                "CREATE STREAM s (id INT); CREATE ALARM quiet ON s RAISE WHEN SILENT FOR 20 SECONDS;"
                        + sink.formatted("early"),
                null));
        source.backUp(store);
        source.ask(node -> node.sql(sink.formatted("late"), null));
        world.runFor(25_000);
        source.backUp(store);

        Site restored = Site.ofEmptyNodes(world, "new", Shape.ofNodes(1)).restore(store);
        world.runFor(10_000);
        assertThat(failedPosts(restored)).isZero();
        assertThat(restored.view().sinks().all())
                .hasSize(2)
                .allMatch(Sink::paused)
                .allMatch(each -> each.progress().parcel() != null)
                .map(Sink::progress)
                .isEqualTo(
                        source.view().sinks().all().stream().map(Sink::progress).toList());
        restored.ask(node -> node.sql("ALTER SINK late RESUME", null));
        world.runFor(1_000);
        assertThat(failedPosts(restored)).isPositive();
    }

    @Test
    void aSinkOfManyGoesOnFromAStandbysCopyWithWhatItHadYetToSend() {
        List<String> bodies = new ArrayList<>();
        Receivers hook = (target, key, body) -> {
            bodies.add(new String(body.toArray(), StandardCharsets.UTF_8));
            return CompletableFuture.completedFuture(Optional.empty());
        };
        MemoryStore store = new MemoryStore();
        Site source = Site.ofEmptyNodes(world, "old", Shape.ofNodes(1), hook);
        source.ask(NodeApi::init);
        source.awaitReady();
        Archiver standby = source.archiverTo(store);
        standby.backUp();
        String alarm = "CREATE ALARM over_%1$d WITH (labels = 'team=t%1$d') ON s RAISE WHEN id = %1$d;";
        source.ask(node -> node.sql(
                "CREATE STREAM s (id INT);" + alarm.formatted(1) + alarm.formatted(2)
                        + secretSink("hook", 1).replace("FROM q", "FROM ALARMS LIKE 'over_%'"),
                null));
        for (String step : List.of("1", "2")) {
            source.ask(node -> node.ingest(
                    "s", RecordFormat.CSV, Bytes.of(("id\n" + step).getBytes(StandardCharsets.UTF_8)), null));
            world.runFor(12_000);
            source.ask(node -> node.sql("ALTER SINK hook PAUSE", null));
            standby.backUp();
        }
        assertHasNoSecret(store);
        assertThat(bodies).singleElement().asString().contains("over_1", "raised");
        bodies.clear();

        Site restored = Site.ofEmptyNodes(world, "new", Shape.ofNodes(1), hook);
        restored.locker = source.locker;
        restored.restore(store).ask(node -> node.sql("ALTER SINK hook RESUME; " + PAGE_ALL, null));
        world.runFor(5_000);
        assertThat(bodies)
                .filteredOn(body -> body.contains("rows"))
                .satisfiesExactlyInAnyOrder(
                        body -> assertThat(body).contains("over_1", "cleared").doesNotContain("raised"),
                        body -> assertThat(body).contains("over_2", "raised"));
        assertThat(bodies).anyMatch(body -> body.contains("\"team\":\"t2\""));
    }

    @KnownBug(value = "N3", shows = "alerts that fire")
    @Test
    void aKeyThatOnlyTheLostClusterHadFiredIsResolvedWithinTwoRefreshes() {
        LastPost manager = new LastPost();
        MemoryStore store = new MemoryStore();
        Site source = Site.ofEmptyNodes(world, "old", Shape.ofNodes(1), manager);
        source.ask(NodeApi::init);
        source.awaitReady();
        source.ask(node -> node.sql(
                "CREATE STREAM s (id INT); CREATE ALARM off ON s PER id RAISE WHEN id > 0; CREATE SINK page FROM off"
                        + " WITH (connector = 'http', url = 'http://127.0.0.1/api/v2/alerts', format = 'alertmanager', min_firing = '0 seconds')",
                null));
        source.backUp(store);
        source.ask(
                node -> node.ingest("s", RecordFormat.CSV, Bytes.of("id\n7".getBytes(StandardCharsets.UTF_8)), null));
        world.runFor(2_000);
        source.ask(node -> node.sql("DROP SINK page", null));
        assertThat(manager.endsAt()).isGreaterThan(world.wallMs());

        Site.ofEmptyNodes(world, "new", Shape.ofNodes(1), manager)
                .restore(store)
                .ask(node -> node.sql("ALTER SINK page RESUME", null));
        world.runFor(62_000);
        assertThat(manager.endsAt()).as("the end of alerts that fire").isLessThan(world.wallMs());
    }

    /** An Alertmanager that is only ever sent one key, and keeps no notice. */
    private static final class LastPost implements Receivers {
        private byte[] alerts = {};

        @Override
        public CompletableFuture<Optional<String>> post(SinkTarget target, String idempotencyKey, Bytes body) {
            if (!new String(body.toArray(), StandardCharsets.UTF_8).contains("MillraceNotice")) {
                alerts = body.toArray();
            }
            return CompletableFuture.completedFuture(Optional.empty());
        }

        @Override
        public CompletableFuture<Integer> listAlerts(SinkTarget target, String filter, Consumer<byte[]> reader) {
            reader.accept(alerts);
            return CompletableFuture.completedFuture(200);
        }

        long endsAt() {
            String date = new String(alerts, StandardCharsets.UTF_8).replaceAll(".*\"endsAt\":\"([^\"]+).*", "$1");
            return Instant.parse(date).toEpochMilli();
        }
    }

    @Test
    void anArchiveHasNoSecretInTheClearAndGivesThemBackOnlyWithItsKey() {
        MemoryStore store = new MemoryStore();
        Site source = Site.ofNewCluster(world, ROOMY);
        store.beforeChange = () -> assertHasNoSecret(store);
        source.ask(node ->
                node.sql("CREATE STREAM s (id INT); CREATE QUERY q AS SELECT id FROM s;" + secretSink("a", 1), null));
        Archiver standby = source.archiverTo(store);
        standby.backUp();
        source.ask(node -> node.sql(secretSink("a", 2) + secretSink("b", 3), null));
        standby.backUp();

        // This is refused whole unless the sink has that very secret.
        String repeat = secretSink("b", 3).replace("OR REPLACE", "") + "CREATE STREAM %s (id INT)";
        source.ask(node -> node.sql(repeat.formatted("t"), null));
        standby.backUp();
        source.locker = new ToyLocker(2);
        source.ask(node -> node.sql(repeat.formatted("u"), null));
        standby = source.archiverTo(store);
        standby.backUp();

        source.sendToAny(node -> {
            var unused = node.sql(secretSink("c", 4) + MANY + secretSink("d", 5), null);
        });
        while (new Restorer(store).view().sinks().all().size() < 4) {
            standby.backUp();
        }
        assertHasNoSecret(store);

        Site restored = Site.ofEmptyNodes(world, "new", ROOMY);
        restored.locker = source.locker;
        assertThat(targetsOf(restored.restore(store))).isEqualTo(targetsOf(source));
        restored.ask(node -> node.sql("DROP STREAM t; DROP STREAM u", null));
        assertThat(targetsOf(Site.ofEmptyNodes(world, "keyless", ROOMY).restore(store)))
                .isEqualTo(targetsOf(source).stream()
                        .map(SinkTarget::withoutSecrets)
                        .toList());
    }

    @Test
    void aStandbyKeepsUpWithALongList() {
        assertKeepsUpWithALongListAnd("");
    }

    @KnownBug(value = "N33", shows = "the standby's longest round")
    @Test
    void soItDoesIfThatDefinesASink() {
        assertKeepsUpWithALongListAnd(secretSink("a", 2));
    }

    private void assertKeepsUpWithALongListAnd(String last) {
        Site source = Site.ofNewCluster(world, ROOMY);
        source.ask(node ->
                node.sql("CREATE STREAM s (id INT); CREATE QUERY q AS SELECT id FROM s;" + secretSink("a", 1), null));
        Bytes record = Bytes.of("id\n-1".getBytes(StandardCharsets.UTF_8));
        world.every(
                5,
                () -> source.sendToAny(node -> {
                    var unused = node.ingest("s", RecordFormat.CSV, record, null);
                }));
        Archiver standby = source.archiverTo(new MemoryStore());
        long endTime = standby.backUp().endTime();
        List<CompletableFuture<?>> replies = new ArrayList<>();
        source.sendToAny(node -> replies.add(node.sql(queries(40_000) + last, null)));
        while (replies.stream().noneMatch(CompletableFuture::isDone)) {
            standby.awaitNextRound();
            long before = endTime;
            endTime = standby.backUp().endTime();
            assertThat(endTime - before).as("the standby's longest round").isLessThan(2_000);
        }
        assertThat(replies.get(0)).isCompleted();
    }

    @Test
    void theNextBackupAfterItsKeyWasLostLocksTheSecretsAgain() {
        MemoryStore store = new MemoryStore();
        Site source = Site.ofNewCluster(world, Shape.ofNodes(1));
        source.ask(node ->
                node.sql("CREATE STREAM s (id INT); CREATE QUERY q AS SELECT id FROM s;" + secretSink("a", 1), null));
        Site restored = Site.ofEmptyNodes(world, "new", Shape.ofNodes(1));
        source.locker = new ToyLocker(2);
        source.backUp(store);
        source.locker = restored.locker;
        source.backUp(store);
        assertThat(targetsOf(restored.restore(store))).isEqualTo(targetsOf(source));
    }

    private static String queries(int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> "CREATE QUERY q" + n + " AS SELECT id FROM s WHERE id = " + n + ";")
                .collect(Collectors.joining());
    }

    private static String secretSink(String name, int secret) {
        return "CREATE OR REPLACE SINK %s FROM q WITH (connector = 'http', url = 'http://127.0.0.1/sesame%d', format = 'json', authorization = 'sesame');"
                .formatted(name, secret);
    }

    private static void assertHasNoSecret(MemoryStore store) {
        store.flush();
        assertThat(store.objects.values().stream()
                        .filter(object -> new String(object.toArray(), StandardCharsets.ISO_8859_1).contains("sesame"))
                        .count())
                .as("objects with a secret")
                .isZero();
    }

    private static List<SinkTarget> targetsOf(Site site) {
        return site.view().sinks().all().stream().map(Sink::target).toList();
    }

    private static long failedPosts(Site site) {
        return site.ask(node -> ((Node) node).vitals()).sinks().failed();
    }
}
