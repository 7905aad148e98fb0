package dev.millrace.records.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AddedColumnsTest {
    private static final Schema FIRST = new Schema(List.of(new Column(Name.unquoted("id"), ColumnType.BIGINT)), false);
    private static final Schema SECOND = FIRST.plus(new Column(Name.unquoted("tag"), ColumnType.VARCHAR));

    @Test
    void aBatchOfBothWidthsReadsAsEither() {
        Bytes mixed = new ByteWriter()
                .putRaw(row(FIRST, 1))
                .putRaw(row(SECOND, 2))
                .putRaw(row(FIRST, 3))
                .view();

        assertThat(RowsChecker.check(SECOND, mixed).rowCount()).isEqualTo(3);
        assertThat(read(FIRST, mixed).column(0).longs).startsWith(1, 2, 3);
        ColumnVector tags = read(SECOND, mixed).column(1);
        assertThat(IntStream.range(0, 3).mapToObj(row -> tags.isNull(row) ? null : tags.texts[row]))
                .containsExactly(null, "new", null);
    }

    @Test
    void aWidthThatTheStreamNeverHadIsRefused() {
        assertThatThrownBy(() -> RowsChecker.check(FIRST, row(SECOND, 1))).hasMessageContaining("it has 2 columns");
        assertThatThrownBy(() -> RowsChecker.check(new Schema(SECOND.columns(), false), row(FIRST, 1)))
                .hasMessageContaining("it has 1 columns");
    }

    private static Bytes row(Schema schema, long id) {
        RowsWriter writer = new RowsWriter(schema.types());
        writer.putLong(0, id);
        if (schema.version() > 0) {
            writer.putText(1, "new");
        }
        writer.endRow();
        return writer.finish().bytes();
    }

    private static ColumnBatch read(Schema schema, Bytes rows) {
        RowsReader reader = new RowsReader(schema.types());
        ColumnBatch batch = new ColumnBatch(schema.types());
        reader.reset(rows);
        reader.next(batch, new boolean[] {true, true});
        return batch;
    }
}
