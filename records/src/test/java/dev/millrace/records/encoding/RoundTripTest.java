package dev.millrace.records.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RoundTripTest {
    @Test
    void runsLaidEndToEndComeBackBitForBit() {
        for (int seed = 0; seed < 400; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Schema schema = RandomRows.schema(random);
            RowsWriter writer = new RowsWriter(schema.types());
            ByteWriter joined = new ByteWriter();
            List<List<Object>> expected = new ArrayList<>();
            for (int run = random.nextInt(5); run >= 0; run--) {
                int count = random.nextInt(random.nextInt(4) == 0 ? 5000 : 20);
                List<List<Object>> rows = RandomRows.rows(schema, count, random);
                joined.putRaw(RandomRows.encode(writer, rows).bytes());
                expected.addAll(rows);
            }
            Bytes bytes = Bytes.of(joined.toArray());
            assertThat(RowsChecker.check(schema, bytes).rowCount()).isEqualTo(expected.size());
            assertThat(RandomRows.decode(schema, bytes)).as("seed %d", seed).isEqualTo(expected);
            assertThat(RandomRows.decode(schema, rewrite(schema, bytes))).isEqualTo(expected);
        }
    }

    @Test
    void valuesOfEveryWidthComeBackWhereverTheOnlyOddOneIs() {
        Schema schema = RandomRows.schemaOf(ColumnType.BIGINT, ColumnType.BIGINT);
        for (int width = 1; width <= Long.SIZE; width++) {
            for (int odd = 0; odd < 70; odd++) {
                List<List<Object>> rows = new ArrayList<>(Collections.nCopies(70, List.of(5L, 5L)));
                rows.set(odd, List.of(5 + (-1L >>> -width), 5L));
                Bytes bytes =
                        RandomRows.encode(new RowsWriter(schema.types()), rows).bytes();
                assertThat(RandomRows.decode(schema, bytes)).isEqualTo(rows);
            }
        }
    }

    private static Bytes rewrite(Schema schema, Bytes bytes) {
        RowsReader reader = new RowsReader(schema.types());
        RowsWriter writer = new RowsWriter(schema.types());
        ColumnBatch batch = new ColumnBatch(schema.types());
        reader.reset(bytes);
        while (reader.next(batch, RandomRows.allColumns(schema))) {
            writer.write(batch);
        }
        return writer.finish().bytes();
    }

    @Test
    void smallChunksShareABatchAndUnwantedColumnsAreLeftAlone() {
        List<ColumnType> types = List.of(ColumnType.VARCHAR, ColumnType.INT);
        RowsWriter writer = new RowsWriter(types);
        ByteWriter joined = new ByteWriter();
        for (long value = 0; value < 3; value++) {
            joined.putRaw(
                    RandomRows.encode(writer, List.of(List.of("x", value))).bytes());
        }
        ColumnBatch batch = new ColumnBatch(List.of(ColumnType.VARCHAR, ColumnType.INT, ColumnType.TIMESTAMP));
        RowsReader reader = new RowsReader(types);
        reader.reset(joined.view());

        assertThat(reader.next(batch, new boolean[] {false, true})).isTrue();
        assertThat(batch.rowCount()).isEqualTo(3);
        assertThat(batch.column(1).longs).startsWith(0, 1, 2);
        assertThat(batch.column(0).texts).containsOnlyNulls();
        assertThat(reader.next(batch, new boolean[] {false, true})).isFalse();
    }

    @Test
    void shortDecimalsTakeOnlyTheBitsOfTheirDigits() {
        RowsWriter writer = new RowsWriter(List.of(ColumnType.DOUBLE));
        for (int tenths = 2200; tenths < 2400; tenths++) {
            writer.putDouble(0, tenths / 10.0);
            writer.endRow();
        }
        assertThat(writer.finish().bytes().length()).isLessThan(210);
    }

    @Test
    void aRefusedRowLeavesNoTrace() {
        Schema schema = RandomRows.schemaOf(ColumnType.VARCHAR, ColumnType.INT, ColumnType.DOUBLE);
        RowsWriter writer = new RowsWriter(schema.types());
        assertThatThrownBy(() -> writer.putText(0, "\ud800")).hasMessageContaining("surrogate");
        writer.putText(0, "dropped");
        assertThatThrownBy(() -> writer.putText(0, "again")).hasMessageContaining("twice");
        assertThatThrownBy(() -> writer.putLong(1, 1L << 31)).hasMessageContaining("INT");
        assertThatThrownBy(() -> writer.putDouble(2, Double.NaN)).hasMessageContaining("NaN");
        assertThatThrownBy(() -> writer.putLong(2, 1)).hasMessageContaining("DOUBLE");
        writer.discardRow();
        writer.putDouble(2, -0.0);
        writer.endRow();

        Bytes bytes = RowsChecker.check(schema, writer.finish().bytes()).bytes();
        assertThat(RandomRows.decode(schema, bytes)).containsExactly(Arrays.asList(null, null, 0.0));
    }
}
