package dev.millrace.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that has yet to be finalized at level 10 refuses a request with too much history. */
final class PiecesTest {
    private static final Schema SCHEMA = ((Statement.CreateStream)
                    SqlCompiler.compile("CREATE STREAM s (ts TIMESTAMP, WATERMARK FOR ts AS ts)", name -> null)
                            .get(0))
            .schema();

    private final Pieces pieces = new Pieces(SCHEMA);
    private final ByteWriter taken = new ByteWriter();
    private final List<Boolean> wasInMidPart = new ArrayList<>();

    @Test
    void aPartThatIsRefusedGoesInSmallerRequestsOnceAndInOrder() {
        EncodedRows part = rows(50_000);

        pieces.send(part, (first, rest) -> take(first, rest, 10_000));

        assertThat(taken.view()).isEqualTo(part.bytes());
        assertThat(wasInMidPart).hasSizeGreaterThan(4).startsWith(false).containsOnlyOnce(false);
        assertThat(pieces.isInMidPart()).isFalse();
    }

    @Test
    void aRefusalOfAFewRowsIsFinal() {
        assertThatThrownBy(() -> pieces.send(rows(50_000), (first, rest) -> take(first, rest, 10)))
                .hasMessage("too much history");
        assertThat(taken.size()).isZero();
    }

    private EncodedRows take(EncodedRows first, EncodedRows rest, int mostRows) {
        if (first.rowCount() > mostRows) {
            throw new MillraceException(ErrorCode.LIMIT_EXCEEDED, "too much history");
        }
        wasInMidPart.add(pieces.isInMidPart());
        taken.putRaw(first.bytes());
        int length = first.bytes().length();
        return new EncodedRows(
                rest.bytes().slice(length, rest.bytes().length() - length), rest.rowCount() - first.rowCount());
    }

    private static EncodedRows rows(int count) {
        RowsWriter writer = new RowsWriter(SCHEMA.types());
        for (long row = 0; row < count; row++) {
            writer.putLong(0, row);
            writer.endRow();
        }
        return writer.finish();
    }
}
