package dev.millrace.records.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ConstantColumnsTest {
    @Test
    void dependsOnTheKeysThatAllRowsShareAndOnNothingElse() {
        int north = hashOf(40, row -> row, row -> "north");

        assertThat(north).isNotZero().isEqualTo(hashOf(3, row -> 7L * row, row -> "north"));
        assertThat(hashOf(40, row -> row, row -> "south")).isNotIn(0, north);
        assertThat(hashOf(40, row -> 0, row -> "north")).isNotIn(0, north);
        assertThat(hashOf(40, row -> row / 39, row -> "site " + row)).isZero();
        assertThat(ConstantColumns.hashOf(Bytes.EMPTY)).isZero();
    }

    private static int hashOf(int rows, IntToLongFunction numbers, IntFunction<String> texts) {
        RowsWriter writer =
                new RowsWriter(List.of(ColumnType.BIGINT, ColumnType.VARCHAR, ColumnType.DOUBLE, ColumnType.INT));
        for (int row = 0; row < rows; row++) {
            writer.putLong(0, numbers.applyAsLong(row));
            writer.putText(1, texts.apply(row));
            writer.putDouble(2, rows);
            writer.endRow();
        }
        return ConstantColumns.hashOf(writer.finish().bytes());
    }
}
