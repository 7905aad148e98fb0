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
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive must outlast an operator's mistake. */
class KeptStatesTest {
    private final World world = new World(1);
    private final MemoryStore store = new MemoryStore();
    private final Site source = Site.ofNewCluster(world, Shape.ofNodes(1));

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
    void manyDeletionsDoNotPushOutTheFirstAndAllGoAfterADay() {
        source.backUp(store);
        for (int round = 0; round < 20; round++) {
            sql("PURGE QUERY q");
            source.backUp(store);
        }
        List<Restorer.Kept> kept = Restorer.keptIn(store);
        assertThat(kept).hasSize(16);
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

    private void assertHasEverything(Restorer restorer) {
        assertThat(restorer.check()).isEqualTo(Lacks.NONE);
        Site restored = Site.ofEmptyNodes(world, "new", Shape.ofNodes(1)).restore(restorer);
        assertThat(restored.view().catalog().liveStreams())
                .map(stream -> stream.name().key())
                .contains("s", "t");
        assertThat(restored.read("q", 0, restorer.view().time()))
                .filteredOn(ResultLine.Window.class::isInstance)
                .hasSize(1);
    }

    private Restorer earlier(long asOf) {
        return Restorer.asOf(asOf, store, jobs -> jobs.forEach(Runnable::run));
    }

    private void sql(String statements) {
        source.ask(node -> node.sql(statements, null));
    }
}
