package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ResultValues;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredTablesTest {
    private final World world = new World(1);

    /** The archive's copy of the table is from before the changes, or from after. */
    @ParameterizedTest
    @ValueSource(longs = {0, 25_000, 120_000})
    void aStandbyHasTheNewColumnAndTheReplacedRowsButNoReplacementThatWasUnderWay(long laterMs) {
        MemoryStore store = new MemoryStore();
        Site source = Site.ofNewCluster(world, Shape.ofNodes(3));
        sql(source, "CREATE STREAM s (id INT); CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
        world.runFor(25_000);
        Archiver standby = source.archiverTo(store);
        standby.backUp();
        sql(source, "ALTER TABLE t ADD kva INT; CREATE QUERY k AS SELECT COALESCE(kva, -1) FROM s JOIN t USING (id)");
        String staged = sql(source, "ALTER TABLE t BEGIN REPLACE");
        load(source, staged, "id,kva\n2,20\n3,30");
        standby.backUp();
        sql(source, "ALTER TABLE t COMMIT REPLACE '" + staged + "'");
        load(source, "s", "id\n2");
        for (long waitedMs = 0; waitedMs < laterMs; waitedMs += 5000) {
            world.runFor(5000);
            standby.backUp();
        }
        String unfinished = sql(source, "ALTER TABLE t BEGIN REPLACE");
        load(source, unfinished, "id,kva\n1,10");
        standby.backUp();

        Site restored = Site.ofEmptyNodes(world, "new", Shape.ofNodes(1)).restore(store);
        assertThatThrownBy(() -> sql(restored, "ALTER TABLE t COMMIT REPLACE '" + unfinished + "'"))
                .hasMessageContaining("nothing was applied");
        for (int id = 1; id <= 3; id++) {
            load(restored, "s", "id\n" + id);
        }
        world.runFor(2000);
        assertThat(restored.read("k", 0, restored.view().time()).stream()
                        .filter(ResultLine.Window.class::isInstance)
                        .map(line -> ((ResultLine.Window) line).rows())
                        .filter(rows -> rows.length() > 0)
                        .map(rows -> ResultValues.read(new ByteReader(rows))))
                .containsExactly(20L, 20L, 30L);
    }

    private static String sql(Site site, String statements) {
        return site.ask(node -> node.sql(statements, null)).get(0).name();
    }

    private static void load(Site site, String name, String csv) {
        site.ask(node -> node.ingest(name, RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), null));
    }
}
