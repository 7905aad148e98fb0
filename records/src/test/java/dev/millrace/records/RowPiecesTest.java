package dev.millrace.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowPiecesTest {
    @Test
    void givesEveryRowOnceAndWholeWhereverThePiecesAreCut() {
        ByteWriter rows = new ByteWriter();
        List<Integer> rowEnds = new ArrayList<>(List.of(0));
        for (int row = 0; row < 20; row++) {
            rows.putByte(ResultValues.INTEGER)
                    .putSigned(-(1L << (3 * row)))
                    .putByte(ResultValues.TEXT)
                    .putText("é".repeat(row * 9));
            rowEnds.add(rows.putByte(ResultValues.DOUBLE)
                    .putDouble(row)
                    .putByte(row % 3)
                    .size());
        }
        for (int step = 1; step < 400; step++) {
            RowPieces pieces = new RowPieces(4, rows.size());
            ByteWriter given = new ByteWriter();
            for (int at = 0; at < rows.size(); at += step) {
                int end = Math.min(at + step, rows.size());
                given.putRaw(pieces.add(rows.view().slice(at, end - at)));
                assertThat(given.size())
                        .isEqualTo(rowEnds.stream().filter(each -> each <= end).reduce(0, Math::max));
            }
            assertThat(given.view()).isEqualTo(rows.view());
            assertThat(pieces.isComplete()).isTrue();
        }
    }
}
