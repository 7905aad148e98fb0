package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.archive.Lacks;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive must outlast an operator's mistake. */
class KeptStatesTest {
    private static final int MANY = 3000;

    private final World world = new World(1);
    private final MemoryStore store = new MemoryStore();
    private final Site source = Site.ofNewCluster(world, Shape.ofNodes(1));
    private final long definedAt = source.view().time();

    @BeforeEach
    void define() {
        sql("CREATE STREAM s (id INT); CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1);"
                + "CREATE QUERY q AS SELECT id FROM s");
        source.ask(
                node -> node.ingest("s", RecordFormat.CSV, Bytes.of("id\n7".getBytes(StandardCharsets.UTF_8)), null));
        world.runFor(2000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP QUERY q; DROP STREAM s",
                "DROP TABLE t",
                "PURGE QUERY q",
                "ALTER STREAM s SET (retention = '1 second')"
            })
    void aStandbyKeepsWhatAMistakeDeletes(String mistake) {
        Archiver standby = source.archiverTo(store);
        long before = standby.backUp().endTime();
        sql(mistake);
        for (int round = 0; round < 40; round++) {
            standby.awaitNextRound();
            standby.backUp();
        }
        source.backUp(store);

        assertThat(Restorer.keptIn(store)).map(Restorer.Kept::asOf).containsExactly(before);
        assertHasEverything(earlier(Long.MAX_VALUE));
        assertThatThrownBy(() -> earlier(before - 1)).hasMessageContaining("keeps no such earlier backup");
    }

    @Test
    void soDoesABackupThatComesAfterTheClusterHasCutItsLog() {
        source.backUp(store);
        sql("DROP QUERY q; DROP STREAM s; DROP TABLE t");
        world.runFor(120_000);
        source.backUp(store);
        assertThat(Restorer.keptIn(store))
                .singleElement()
                .matches(kept -> kept.deletion().contains("of s"));
        assertHasEverything(earlier(Long.MAX_VALUE));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP STREAM u CASCADE",
                "%s; DROP QUERY q; DROP STREAM s",
                "%s; DROP TABLE t",
                "%s; PURGE QUERY q"
            })
    void whatIsKeptIsFromBeforeAllOfALongRequest(String mistake) {
        sql("CREATE STREAM u (id INT);" + forMany("CREATE QUERY q%1$d AS SELECT id FROM u WHERE id = %1$d"));
        Archiver standby = source.archiverTo(store);
        standby.backUp();
        CompletableFuture<?> reply = source.send(node -> node.sql(mistake.formatted(forMany("DROP QUERY q%d")), null));
        int backupsInside = 0;
        while (!reply.isDone()) {
            // Every other one is a run of its own, which knows only what the archive says.
            standby = backupsInside % 2 == 0 ? standby : source.archiverTo(store);
            standby.backUp();
            int live = new Restorer(store).view().catalog().liveQueryCount();
            backupsInside += 1 < live && live < MANY ? 1 : 0;
        }
        reply.join();
        standby.backUp();

        assertThat(backupsInside).isGreaterThan(1);
        assertThat(Restorer.keptIn(store)).hasSize(1);
        Site restored = assertHasEverything(earlier(Long.MAX_VALUE));
        assertThat(restored.view().catalog().liveQueryCount()).isEqualTo(MANY + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2 hours", "24 hours", "8 days"})
    void aRetentionThatWasMendedHasDeletedAllTheSame(String mended) {
        source.backUp(store);
        sql("ALTER STREAM s SET (retention = '8 s')");
        world.runFor(60_000);
        sql("ALTER STREAM s SET (retention = '" + mended + "')");
        long before = new Restorer(store).view().time();
        source.backUp(store);

        sql("ALTER STREAM s SET (retention = '9 days')");
        world.runFor(60_000);
        source.backUp(store);
        assertThat(Restorer.keptIn(store)).map(Restorer.Kept::asOf).containsExactly(before);
        assertHasEverything(earlier(Long.MAX_VALUE));
    }

    @Test
    void aPurgeIsNamed() {
        source.backUp(store);
        sql("PURGE QUERY q");
        source.backUp(store);
        assertThat(Restorer.keptIn(store)).map(Restorer.Kept::deletion).containsExactly("a PURGE of q");
    }

    @Test
    void aJobThatPurgesPushesOutNoOtherBackup() {
        sql(IntStream.range(0, 20)
                .mapToObj(number -> "CREATE STREAM other" + number + " (id INT)")
                .collect(Collectors.joining(";")));
        List<Long> beforeMistakes = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            world.runFor(10_000);
            source.backUp(store);
            sql("PURGE QUERY q");
            beforeMistakes.add(source.backUp(store).endTime());
            sql("DROP STREAM other" + round);
        }
        source.backUp(store);
        assertThat(Restorer.keptIn(store))
                .map(Restorer.Kept::asOf)
                .containsAll(beforeMistakes)
                .hasSize(20 + 16);
    }

    @Test
    void nothingIsKeptForWhatDeletesNoData() {
        sql("CREATE QUERY above AS SELECT id FROM q; CREATE STREAM brief (id INT) WITH (retention = '1 second')");
        source.backUp(store);
        sql("DROP QUERY above; ALTER STREAM s SET (retention = '2 days')");
        world.runFor(30_000);
        source.backUp(store);
        assertThat(Restorer.keptIn(store)).isEmpty();
    }

    @Test
    void manyDeletionsDoNotPushOutTheFirstOrTheLastAndAllGoAfterADay() {
        long end = source.backUp(store).endTime();
        long beforeLast = 0;
        for (int round = 0; round < 20; round++) {
            sql("PURGE QUERY q");
            beforeLast = end;
            world.runFor(2000 - 100 * round);
            end = source.backUp(store).endTime();
        }
        List<Restorer.Kept> kept = Restorer.keptIn(store);
        assertThat(kept).hasSize(16).last().extracting(Restorer.Kept::asOf).isEqualTo(beforeLast);
        assertHasEverything(earlier(kept.get(0).asOf()));

        int objects = store.list().size();
        world.machines().forEach(Machine::pause);
        world.runFor(86_400_000);
        source.machines().forEach(Machine::resume);
        world.runFor(10_000);
        source.backUp(store);
        assertThat(Restorer.keptIn(store)).isEmpty();
        assertThat(store.list()).hasSizeLessThan(objects);
    }

    private static String forMany(String statement) {
        return IntStream.rangeClosed(1, MANY).mapToObj(statement::formatted).collect(Collectors.joining(";"));
    }

    private Site assertHasEverything(Restorer restorer) {
        assertThat(restorer.check()).isEqualTo(Lacks.NONE);
        Site restored = Site.ofEmptyNodes(world, "new", Shape.ofNodes(1)).restore(restorer);
        world.runFor(10_000);
        assertThat(restored.view().catalog().liveStreams())
                .map(stream -> stream.name().key())
                .contains("s", "t");
        assertThat(restored.read("q", 0, restorer.view().time()))
                .filteredOn(ResultLine.Window.class::isInstance)
                .hasSize(1);
        assertThat(restored.view().retentions().expiredThrough(0)).isLessThan(definedAt);
        return restored;
    }

    private Restorer earlier(long asOf) {
        return Restorer.asOf(asOf, store, jobs -> jobs.forEach(Runnable::run));
    }

    private void sql(String statements) {
        source.ask(node -> node.sql(statements, null));
    }
}
