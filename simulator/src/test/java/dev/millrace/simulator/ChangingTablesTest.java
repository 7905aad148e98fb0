package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that are added, and rows that are all replaced. The query {@code j} gives the feeder that a record finds, or -1. */
class ChangingTablesTest {
    private static final String ADD = "ALTER TABLE t ADD COLUMN kva INT;";
    private static final String KVA = " AS SELECT COALESCE(kva, -1) FROM s LEFT JOIN t USING (id);";
    private static final String FEEDER = " AS SELECT COALESCE(feeder, -1) FROM s LEFT JOIN t USING (id);";

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    ChangingTablesTest() {
        scene.sql(0, "CREATE TABLE t (id BIGINT PRIMARY KEY, feeder INT); CREATE QUERY j" + FEEDER);
        load("t", "id,feeder\n1,10\n2,20\n3,30");
    }

    @Test
    void anAlarmStaysRaisedAndTheNewColumnIsNull() {
        scene.sql(0, "CREATE ALARM a ON s JOIN t USING (id) PER id RAISE WHEN feeder = 20");
        probe(2);
        scene.sql(1, ADD + "CREATE QUERY k" + KVA);
        probe(2);
        scene.sql(2, "UPDATE t SET kva = 5 WHERE id = 2; INSERT INTO t VALUES (4, 40, 6)");
        probe(2, 4);

        assertThat(valuesOf("k")).containsExactly(-1L, 5L, 6L);
        assertThat(valuesOf("j")).containsExactly(20L, 20L, 20L, 40L);
        assertThat(valuesOf("a")).containsOnlyOnce("raised").doesNotContain("cleared");
    }

    @Test
    void aColumnThatAHeaderOrAnOlderWriterLeavesOutKeepsItsValue() {
        RowsWriter older = new RowsWriter(List.of(ColumnType.BIGINT, ColumnType.INT, ColumnType.BOOLEAN));
        older.putLong(0, 2);
        older.putLong(1, 21);
        older.endRow();
        scene.sql(
                0,
                ADD + "CREATE QUERY k" + KVA
                        + "INSERT INTO t VALUES (1, 10, 1), (2, 20, 2), (3, 30, 3), (4, 40, 4), (5, 50, 5), (6, 60, 6)");
        load("t", "id,feeder\n1,11\n7,70");
        scene.await(
                scene.node(0).ingest("t", RecordFormat.BINARY, older.finish().bytes(), null));
        load("t", "id,kva\n3,");
        load("t", "id,feeder,_deleted\n4,,true\n4,41,false");
        scene.await(scene.node(0)
                .ingest("t", RecordFormat.NDJSON, Bytes.of("{\"id\":5}".getBytes(StandardCharsets.UTF_8)), null));
        scene.sql(0, "INSERT INTO t (id, feeder) VALUES (6, 61)");
        probe(1, 2, 3, 4, 5, 6, 7);

        assertThat(valuesOf("k")).containsExactly(1L, 2L, -1L, -1L, -1L, -1L, -1L);
        assertThat(valuesOf("j")).containsExactly(11L, 21L, 30L, 41L, -1L, 61L, 70L);
    }

    /** One node reads the staged rows from its saved copy, and the others have them from the log. */
    @Test
    void soDoesOneThatAllOfAReplacementLeavesOut() {
        scene.sql(0, ADD + "CREATE QUERY k" + KVA + "UPDATE t SET kva = 5 WHERE id IN (1, 2)");
        String staged = begin();
        load(staged, "id,feeder\n1,11\n4,40");
        scene.world.runFor(60_000);
        scene.machine(0).kill();
        scene.world.runFor(20_000);
        commit(staged);
        for (int node = 0; node < 3; node++) {
            scene.await(scene.ingest(node, 1, 1));
        }
        probe(2, 4);
        staged = begin();
        load(staged, "id,feeder,kva\n1,12,");
        commit(staged);
        probe(1);

        assertThat(valuesOf("k")).containsExactly(5L, 5L, 5L, -1L, -1L, -1L);
        assertThat(valuesOf("j")).containsExactly(11L, 11L, 11L, -1L, 40L, 12L);
    }

    /** The saved copies are from before both changes, from between them, or from after both. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void bothChangesOutlastAPowerCutAndEveryDisk(int savedAfter) {
        scene.world.runFor(30_000);
        scene.sql(0, ADD + "CREATE QUERY k" + KVA + "UPDATE t SET kva = 1 WHERE id = 1");
        probe(1, 2);
        String staged = begin();
        load(staged, "id,feeder,kva\n2,21,2");
        scene.world.runFor(savedAfter >= 1 ? 30_000 : 0);
        commit(staged);
        probe(1, 2);
        scene.world.runFor(savedAfter == 2 ? 90_000 : 0);
        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.world.runFor(15_000);
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().wipe();
            scene.world.runFor(20_000);
        }
        probe(1, 2);

        assertThat(valuesOf("k")).containsExactly(1L, -1L, -1L, 2L, -1L, 2L);
        assertThat(valuesOf("j")).containsExactly(10L, 20L, -1L, 21L, -1L, 21L);
        assertThat(tablesKept()).isOne();
    }

    @Test
    void noRecordSeesAMixtureAndOnlyTheRowsThatDifferChangeAnAlarm() {
        scene.sql(0, "CREATE ALARM a ON s PER id RAISE WHEN SILENT FOR 5 SECONDS EXPECTING t");
        scene.world.runFor(7000);
        String staged = begin();
        load(staged, "id,feeder\n2,20\n3,31");
        scene.sql(0, "INSERT INTO t VALUES (5, 50)");
        load(staged, "id,feeder\n4,40");
        assertThat(scene.rows(0, "SHOW TABLES")).hasSize(1);
        assertThat(scene.rows(0, "SHOW CREATE ALL").toString()).doesNotContain("staged");
        commit(staged);
        assertThat(valuesOf("a")).filteredOn("raised"::equals).hasSize(3);
        assertThat(valuesOf("a")).containsOnlyOnce("cleared").containsSequence(1L, "cleared");

        probe(1, 2, 3, 4, 5);
        staged = begin();
        load(staged, "id,feeder\n1,11");
        probe(1, 2);
        assertThat(valuesOf("j")).containsExactly(-1L, 20L, 31L, 40L, -1L, -1L, 20L);
    }

    @Test
    void aBackfillSeesEachAsItWasAtTheTime() {
        probe(1);
        String staged = begin();
        load(staged, "id,feeder\n1,11");
        scene.sql(0, ADD);
        commit(staged);
        probe(1, 2);
        scene.world.runFor(40_000);
        staged = begin();
        load(staged, "id,feeder,kva\n1,12,7");
        commit(staged);
        probe(1);
        scene.world.runFor(120_000);
        scene.sql(
                0,
                "CREATE QUERY f WITH (backfill = '5 minutes')" + FEEDER + "CREATE QUERY k WITH (backfill = '5 minutes')"
                        + KVA);
        scene.world.runFor(20_000);

        assertThat(valuesOf("f")).containsExactly(10L, 11L, -1L, 12L);
        assertThat(valuesOf("k")).containsExactly(-1L, -1L, -1L, 7L);
    }

    @Test
    void anAlarmCanExpectByTheNewColumn() {
        scene.sql(0, ADD + "UPDATE t SET kva = 1 WHERE id = 3;");
        scene.sql(0, "CREATE ALARM a ON s PER id RAISE WHEN SILENT FOR 2 SECONDS EXPECTING t WHERE kva = 1");
        scene.sql(0, "ALTER TABLE t ADD note VARCHAR; UPDATE t SET kva = 1, note = 'x' WHERE id = 1");
        scene.world.runFor(4000);

        assertThat(valuesOf("a"))
                .containsSubsequence(3L, "raised", 1L, "raised")
                .doesNotContain(2L);
    }

    @Test
    void aReplacementThatHasEndedCannotBeCommitted() {
        String overtaken = begin();
        String rolledBack = begin();
        scene.sql(0, "ALTER TABLE t ROLLBACK REPLACE '" + rolledBack + "'");
        scene.world.runFor(90_000);

        for (String staged : List.of(overtaken, rolledBack, "t")) {
            assertThatThrownBy(() -> commit(staged)).hasMessageContaining("has ended, has expired or has given way");
        }
        assertThat(tablesKept()).isOne();
        probe(1);
        assertThat(valuesOf("j")).containsExactly(10L);
    }

    @Test
    void aReplacementThatIsAbandonedExpires() {
        Scene alone = new Scene(1, "SELECT id FROM s");
        alone.sql(0, "CREATE TABLE t (id BIGINT PRIMARY KEY)");
        String staged = alone.sql(0, "ALTER TABLE t BEGIN REPLACE").name();
        alone.world.runFor(Limits.REPLACEMENT_MS + 1000);

        assertThatThrownBy(() -> alone.sql(0, "ALTER TABLE t COMMIT REPLACE '" + staged + "'"))
                .hasMessageContaining("has expired");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            ALTER TABLE t COMMIT REPLACE => that it gave
            ALTER TABLE t START REPLACE => write BEGIN REPLACE
            ALTER TABLE t ROLLBACK REPLACE 'x' EXPECTING 1 ROW => write COMMIT REPLACE
            ALTER TABLE t COMMIT REPLACE 'x' EXPECTING 99999999999999999999 ROWS => too large
            ALTER TABLE s BEGIN REPLACE => is a stream, and not a table
            ALTER TABLE t ADD feeder VARCHAR => feeder
            """)
    void aMistakeIsNamed(String statement, String cause) {
        assertThatThrownBy(() -> scene.sql(0, statement)).hasMessageContaining(cause);
    }

    @Test
    void aReplacementIsRefusedIfSomeOfItsRowsMayBeLost() {
        String staged = begin();
        load(staged, "id,feeder\n1,11");
        for (Host host : scene.fleet.hosts()) {
            host.hold();
            host.machine().cutPower();
        }
        scene.machine(0).disk().wipe();
        scene.world.runFor(1000);
        scene.fleet.hosts().forEach(Host::release);
        scene.world.runFor(15_000);

        assertThatThrownBy(() -> commit(staged)).hasMessageContaining("may have lost some of the new rows");
    }

    @Test
    void aCommitThatStatesItsRowsNeedsJustSoManyAndMayBeRepeated() {
        String staged = begin();
        String commit = "ALTER TABLE t COMMIT REPLACE '" + staged + "' EXPECTING %d ROWS";
        load(staged, "id,feeder\n1,11\n1,12");
        assertThatThrownBy(() -> scene.sql(2, commit.formatted(3))).hasMessageContaining("has 2 rows, and not 3");
        assertThatThrownBy(() -> scene.sql(2, commit.formatted(1))).hasMessageContaining("has 2 rows, and not 1");
        probe(1, 2);
        load(staged, "id,feeder\n3,33");
        ProducerNumber number = new ProducerNumber("job", 0);
        List<StatementResult> first = scene.await(scene.node(2).sql(commit.formatted(3), number));
        scene.world.runFor(60_000);
        probe(1, 2);

        assertThat(scene.await(scene.node(1).sql(commit.formatted(3), number))).isEqualTo(first);
        assertThat(valuesOf("j")).containsExactly(10L, 20L, 12L, -1L);
    }

    @Test
    void applyAddsTheColumnAndAnExportReplays() {
        scene.sql(0, "CREATE QUERY every AS SELECT * FROM s JOIN t USING (id)");
        scene.sql(0, "APPLY; CREATE TABLE t (id BIGINT PRIMARY KEY, feeder INT, kva INT); CREATE QUERY k" + KVA);
        probe(1);
        String exported = export(scene);
        scene.sql(0, "APPLY PRUNE;" + exported);
        assertThat(export(scene)).isEqualTo(exported);
        assertThat(valuesOf("k")).containsExactly(-1L);

        Scene other = new Scene(1, "SELECT id FROM s");
        other.sql(0, "DROP STREAM s CASCADE");
        other.sql(0, exported);
        assertThat(export(other)).isEqualTo(exported);
        assertThatThrownBy(() -> scene.sql(0, "APPLY; CREATE TABLE t (id BIGINT PRIMARY KEY, kva INT)"))
                .hasMessageContaining("its columns cannot be changed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE t", "STREAM s"})
    void statementsAndAnExportCanBeRepeatedAfterAStarHasGainedAColumn(String altered) {
        String setUp =
                "CREATE QUERY every AS SELECT * FROM s JOIN t USING (id); CREATE QUERY over AS SELECT id FROM every WHERE feeder > 1;";
        scene.sql(0, setUp);
        scene.sql(0, "ALTER " + altered + " ADD COLUMN site VARCHAR");
        String exported = export(scene);
        scene.sql(1, setUp + exported);

        assertThat(export(scene)).isEqualTo(exported);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ADD})
    void anExportPutsAnAlarmBeforeTheLaterColumnsOfATableThatItDoesNotUse(String earlier) {
        scene.sql(0, earlier + "CREATE STREAM r (id BIGINT, voltage DOUBLE)");
        scene.sql(
                0,
                "ALTER STREAM r ADD COLUMN kw DOUBLE; ALTER STREAM r ADD COLUMN a INT; ALTER STREAM r ADD COLUMN b INT");
        scene.sql(0, "CREATE ALARM sag ON r LEFT JOIN t USING (id) PER id RAISE WHEN voltage < 207");
        scene.sql(0, "ALTER TABLE t ADD COLUMN voltage DOUBLE");
        String exported = export(scene);
        scene.sql(0, "APPLY PRUNE;" + exported);

        Scene other = new Scene(1, "SELECT id FROM s");
        other.sql(0, "DROP STREAM s CASCADE");
        other.sql(0, exported);
        assertThat(export(other)).isEqualTo(exported).isEqualTo(export(scene));
    }

    private static String export(Scene of) {
        return of.rows(0, "SHOW CREATE ALL").stream()
                .map(row -> row.get(0) + "\n")
                .collect(Collectors.joining());
    }

    private int tablesKept() {
        return ((Node) scene.node(0)).view().catalog().tables().size();
    }

    private String begin() {
        return scene.sql(1, "ALTER TABLE t BEGIN REPLACE").name();
    }

    private void commit(String staged) {
        scene.sql(2, "ALTER TABLE t COMMIT REPLACE '" + staged + "'");
    }

    private void load(String table, String csv) {
        scene.await(
                scene.node(0).ingest(table, RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), null));
    }

    private void probe(long... ids) {
        LongStream.of(ids).forEach(id -> scene.await(scene.ingest(0, id, 1)));
    }

    /** Every value of every window. */
    private List<Object> valuesOf(String query) {
        scene.lines.clear();
        Subscription subscription = scene.subscribe(2, query, 0);
        scene.world.runFor(1500);
        subscription.cancel();
        List<Object> values = new ArrayList<>();
        scene.windows().forEach(window -> {
            for (ByteReader in = new ByteReader(window.rows()); in.remaining() > 0; ) {
                values.add(ResultValues.read(in));
            }
        });
        return values;
    }
}
