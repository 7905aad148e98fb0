package dev.millrace.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.RecordFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RecordSplitterTest {
    private static final Schema SCHEMA = new Schema(
            List.of(
                    new Column(Name.unquoted("k"), ColumnType.INT),
                    new Column(Name.unquoted("note"), ColumnType.VARCHAR)),
            false);

    @Test
    void cutsCsvOnlyBetweenRecordsAtEveryPieceSize() throws IOException {
        String records = "1,\"two\nlines\"\r\n2,\"a \"\"quoted\"\"\n,word\"\n3,\"\"\n4,last";
        assertCutsCleanly("k,\"note\"\r\n", records);
        assertCutsCleanly("\uFEFFAn export\n\nk,note\n", records);
        assertCutsCleanly("k;note\n", records.replace(',', ';'));
        assertCutsCleanly("k\tnote\n", "1\ta,\"b\n2\t\"c\nd\"\n3\te\n4\tf\n");
        assertCutsCleanly("k, note\n", records.replace(",", ", "));
        assertCutsCleanly("k,note\r", records.replace("\r\n", "\n").replace('\n', '\r'));
    }

    private static void assertCutsCleanly(String header, String records) throws IOException {
        assertThat(split(header + records, RecordFormat.CSV, 1)).hasSize(4);
        for (int pieceBytes = 1; pieceBytes < 70; pieceBytes++) {
            StringBuilder joined = new StringBuilder();
            int rows = 0;
            for (RecordSplitter.Piece piece : split(header + records, RecordFormat.CSV, pieceBytes)) {
                assertThat(text(piece)).startsWith(header);
                joined.append(text(piece).substring(header.length()));
                rows += RecordFormat.CSV.parse(SCHEMA, piece.body()).rowCount();
            }
            assertThat(joined).hasToString(records);
            assertThat(rows).isEqualTo(4);
        }
    }

    @Test
    void errorsNameTheLineOfTheInput() throws IOException {
        assertThat(firstError("k,note\n" + "1,\"a\nb\"\n".repeat(50) + "x,c\n1,d\n", RecordFormat.CSV))
                .startsWith("line 102,");
        assertThat(firstError("A title\rk,note\r" + "1,a\r".repeat(50) + "x,c\r", RecordFormat.CSV))
                .startsWith("line 53,");
        assertThat(firstError("1,a\n".repeat(50), RecordFormat.CSV)).startsWith("line 1: expected a header");
        assertThat(firstError("k,nope\n1,a\n", RecordFormat.CSV)).startsWith("line 1");
        assertThat(firstError("{\"k\":1}\n\n".repeat(50) + "{\"k\":\"x\"}\n", RecordFormat.NDJSON))
                .startsWith("line 101,");
    }

    @Test
    void sendsWhatAPausedPipeHasGiven() throws IOException {
        try (PipedOutputStream writer = new PipedOutputStream()) {
            RecordSplitter splitter = new RecordSplitter(
                    new PipedInputStream(writer), SCHEMA, RecordFormat.NDJSON, Dialect.PLAIN, true, 1000);
            writer.write("{}\n{\"k\"".getBytes(StandardCharsets.UTF_8));
            assertThat(text(splitter.next())).isEqualTo("{}\n");
            writer.write(":1}\n".getBytes(StandardCharsets.UTF_8));
            assertThat(text(splitter.next())).isEqualTo("{\"k\":1}\n");
        }
    }

    @Test
    void refusesARecordThatNeverEnds() {
        assertThatThrownBy(() -> split("{}\n" + "x".repeat(20 << 20), RecordFormat.NDJSON, 1 << 20))
                .hasMessageStartingWith("line 2: a record is over");
    }

    private static String firstError(String input, RecordFormat format) throws IOException {
        for (RecordSplitter.Piece piece : split(input, format, 64)) {
            try {
                format.parse(SCHEMA, piece.body());
            } catch (MillraceException e) {
                return piece.locate(e.getMessage());
            }
        }
        return "no error";
    }

    private static List<RecordSplitter.Piece> split(String input, RecordFormat format, int pieceBytes)
            throws IOException {
        RecordSplitter splitter = new RecordSplitter(
                new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8)),
                SCHEMA,
                format,
                Dialect.PLAIN,
                false,
                pieceBytes);
        List<RecordSplitter.Piece> pieces = new ArrayList<>();
        for (RecordSplitter.Piece piece = splitter.next(); piece != null; piece = splitter.next()) {
            pieces.add(piece);
        }
        return pieces;
    }

    private static String text(RecordSplitter.Piece piece) {
        return new String(piece.body().toArray(), StandardCharsets.UTF_8);
    }
}
