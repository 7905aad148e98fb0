package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.MillraceClient;
import dev.millrace.records.MillraceException;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real Alertmanager must come to show what a model has as raised and not shelved. From start to end, every fourth post is refused, the
 * others are slow, its clock is 5 s behind, a script keeps shelving, and screens keep asking what is raised.
 */
@Timeout(1200)
class PagingOnAClusterTest {
    private static final String ALARM =
            "CREATE ALARM \"Out of Power\" ON readings PER meter_id RAISE WHEN voltage < 20;";
    private static final String SHELVE = "SHELVE ALARM \"Out of Power\" WHERE meter_id = %d FOR 1 DAY";
    private static final Pattern LABEL = Pattern.compile("\"meter_id\":\"(-?\\d+)\"");
    private static final int KEYS = 2000;
    private static final int SCREENS = 200;
    private static final int MOST_LOOKS = 300;

    private final Random random = new Random(1);
    private final Set<Integer> raised = new HashSet<>();
    private final Set<Integer> shelved = new HashSet<>();
    private final ScheduledExecutorService users = Executors.newScheduledThreadPool(SCREENS + 1);

    @TempDir
    Path dir;

    @Test
    void itShowsExactlyTheRaisedKeysWhateverWentBefore() throws Exception {
        assumeTrue(Alertmanager.isInstalled());
        LocalCluster cluster = new LocalCluster(dir.resolve("cluster"), 3, FreePorts.inARow(6), null, List.of());
        cluster.start();
        try (Receiver pager = new Receiver(() -> 200);
                Alertmanager alertmanager = new Alertmanager(dir, pager);
                FaultyProxy proxy = new FaultyProxy(alertmanager, 4, Duration.ofSeconds(5));
                MillraceClient client = connect(cluster);
                MillraceClient others = connect(cluster)) {
            client.sql("CREATE STREAM readings (meter_id BIGINT, voltage DOUBLE);" + ALARM
                    + "CREATE ALARM watched ON readings RAISE WHEN voltage < 0");
            send(cluster, IntStream.range(-1, KEYS / 2), 0);
            client.sql("CREATE SINK page FROM \"Out of Power\" WITH (connector = 'http', url = '" + proxy.alertsUrl()
                    + "', format = 'alertmanager', min_firing = '0 seconds')");
            shelved.add(-1);
            AtomicInteger orders = keepOn(1, () -> others.sql(SHELVE.formatted(-1)));
            AtomicInteger reads = keepOn(SCREENS, () -> others.raised(List.of("watched")));
            keepOn(1, pager.posts::clear);

            for (int round = 0; round < 10; round++) {
                send(cluster, random.ints(100, 0, KEYS), 0);
                send(cluster, random.ints(100, 0, KEYS), 230);
                random.ints(4, 0, KEYS).filter(raised::contains).forEach(meter -> {
                    client.sql(SHELVE.formatted(meter));
                    shelved.add(meter);
                });
            }
            awaitModel(alertmanager);

            proxy.deliverStalePosts();
            awaitModel(alertmanager);

            // No result has a clear for these keys, and no node remembers them.
            client.sql("DROP ALARM \"Out of Power\"");
            raised.clear();
            shelved.clear();
            cluster.stop();
            cluster.start();
            client.sql(ALARM);
            send(cluster, random.ints(100, 0, KEYS), 0);
            awaitModel(alertmanager);

            assertThat(orders).hasPositiveValue();
            assertThat(reads).hasPositiveValue();
        } finally {
            users.shutdownNow();
            cluster.stop();
        }
    }

    private static MillraceClient connect(LocalCluster cluster) {
        return MillraceClient.connect(
                cluster.nodes().stream().map(LocalNode::url).toList());
    }

    /** Counts the calls that succeed. */
    private AtomicInteger keepOn(int callers, Runnable call) {
        AtomicInteger done = new AtomicInteger();
        Runnable once = () -> {
            try {
                call.run();
                done.incrementAndGet();
            } catch (MillraceException refused) {
                // The nodes are busy or restarting, or the alarm is away.
            }
        };
        for (int caller = 0; caller < callers; caller++) {
            var unused = users.scheduleWithFixedDelay(once, 0, 100, TimeUnit.MILLISECONDS);
        }
        return done;
    }

    private void send(LocalCluster cluster, IntStream meters, int volts) throws IOException {
        List<Integer> keys = meters.boxed().toList();
        keys.forEach(volts == 0 ? raised::add : raised::remove);
        String rows = keys.stream().map(key -> key + "," + volts + "\n").collect(Collectors.joining());
        CommandsTest.succeed(
                "ingest",
                "--url=" + cluster.nodes().get(0).url(),
                "readings",
                Files.writeString(Files.createTempFile(dir, "readings", ".csv"), "meter_id,voltage\n" + rows)
                        .toString());
    }

    private void awaitModel(Alertmanager alertmanager) throws InterruptedException {
        Set<Integer> due = raised.stream().filter(key -> !shelved.contains(key)).collect(Collectors.toSet());
        Set<Integer> firing = new HashSet<>();
        for (int look = 0; look < MOST_LOOKS && !firing.equals(due); look++) {
            Thread.sleep(1000);
            firing.clear();
            LABEL.matcher(alertmanager.firing())
                    .results()
                    .forEach(found -> firing.add(Integer.valueOf(found.group(1))));
        }
        assertThat(due.stream().filter(key -> !firing.contains(key)).limit(10))
                .as("raised keys that do not fire")
                .isEmpty();
        assertThat(firing.stream().filter(key -> !due.contains(key)).limit(10))
                .as("other keys that fire")
                .isEmpty();
    }
}
