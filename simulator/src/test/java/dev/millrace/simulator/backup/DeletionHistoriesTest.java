package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.archive.Lacks;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws histories of drops, purges, retentions and backups. The model is that a backup is kept just if there is a PURGE, or a stream that it had
 * loses records, before the next backup ends, where a request counts from when a backup has first seen any of it.
 */
final class DeletionHistoriesTest {
    private static final int STEPS = 40;
    private static final int MANY = 1200;

    private final MemoryStore store = new MemoryStore();
    private final World world = new World(1);
    private final Site source = Site.ofNewCluster(world, Shape.ofNodes(1));

    /** Of each live stream, how many queries read it. */
    private final Map<String, Integer> readers = new TreeMap<>();

    private final Map<String, Integer> retentionDays = new TreeMap<>();
    private final Map<Long, Map<String, Integer>> owed = new TreeMap<>();
    private final Set<String> harmed = new HashSet<>();
    private Map<String, Integer> archived = Map.of();
    private long archivedAt;
    private @Nullable Archiver standby;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void justWhatIsOwedIsKeptAndItIsWhole(long seed) {
        Random random = new Random(seed);
        for (int step = 0; step < STEPS; step++) {
            List<String> live = new ArrayList<>(readers.keySet());
            if (live.size() < 3) {
                create("s" + step, random.nextInt(3) == 0 ? MANY : 1);
            } else {
                change(live.get(random.nextInt(live.size())), random);
            }
            world.runFor(random.nextInt(4) == 0 ? 15_000 : 100);
            if (random.nextBoolean()) {
                backUp(random.nextBoolean());
            }
        }
        backUp(true);

        assertThat(owed).hasSizeGreaterThan(3);
        assertThat(Restorer.keptIn(store)).map(Restorer.Kept::asOf).containsExactlyElementsOf(owed.keySet());
        owed.forEach((time, streams) -> {
            Restorer restorer = Restorer.asOf(time, store, jobs -> jobs.forEach(Runnable::run));
            assertThat(restorer.check()).isEqualTo(Lacks.NONE);
            assertThat(readersIn(restorer.view())).isEqualTo(streams);
        });
    }

    private void create(String stream, int queries) {
        sql("CREATE STREAM " + stream + " (id INT);"
                + forEach(
                        queries, "CREATE QUERY " + stream + "_%1$d AS SELECT id FROM " + stream + " WHERE id = %1$d"));
        readers.put(stream, queries);
        retentionDays.put(stream, 1);
    }

    private void change(String stream, Random random) {
        switch (random.nextInt(5)) {
            case 0 -> drop(stream, "DROP STREAM " + stream + " CASCADE", random);
            case 1 ->
                drop(
                        stream,
                        forEach(readers.get(stream), "DROP QUERY " + stream + "_%d") + ";DROP STREAM " + stream,
                        random);
            case 2 -> {
                sql("PURGE QUERY " + stream + "_0");
                harmed.addAll(archived.keySet());
            }
            case 3 -> {
                sql("ALTER STREAM " + stream + " SET (retention = '1 second')");
                world.runFor(5000);
                harmed.add(stream);
                lengthen(stream, random.nextInt(2));
            }
            default -> lengthen(stream, 1);
        }
    }

    private void lengthen(String stream, int days) {
        sql("ALTER STREAM " + stream + " SET (retention = '" + retentionDays.merge(stream, days, Integer::sum)
                + " days')");
    }

    private void drop(String stream, String request, Random random) {
        int before = source.view().catalog().liveQueryCount();
        CompletableFuture<?> reply = source.send(node -> node.sql(request, null));
        while (source.view().catalog().liveQueryCount() == before) {
            world.runFor(5);
        }
        readers.remove(stream);
        harmed.add(stream);
        if (random.nextBoolean()) {
            backUp(random.nextBoolean());
        }
        assertThat(world.runUntil(reply::isDone, 60_000)).isTrue();
        reply.join();
    }

    private void backUp(boolean isNewRun) {
        if (standby == null || isNewRun) {
            standby = source.archiverTo(store);
        }
        if (harmed.stream().anyMatch(archived::containsKey)) {
            owed.put(archivedAt, archived);
        }
        archivedAt = standby.backUp().endTime();
        archived = Map.copyOf(readers);
        harmed.clear();
    }

    /** A stream that a request under way is about to drop is left out, since a restore would finish that. */
    private Map<String, Integer> readersIn(ClusterView view) {
        Map<String, Integer> found = new TreeMap<>();
        view.catalog().liveStreams().stream()
                .filter(stream ->
                        owed.get(view.time()).containsKey(stream.name().key()))
                .forEach(stream -> found.put(stream.name().key(), (int) view.catalog()
                        .queriesOn(stream.id())
                        .filter(query -> !query.isDropped())
                        .count()));
        return found;
    }

    private static String forEach(int count, String statement) {
        return IntStream.range(0, count).mapToObj(statement::formatted).collect(Collectors.joining(";"));
    }

    private void sql(String statements) {
        source.ask(node -> node.sql(statements, null));
    }
}
