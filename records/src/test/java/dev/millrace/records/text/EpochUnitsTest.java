package dev.millrace.records.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochUnitsTest {
    private static final Name STREAM = Name.unquoted("s");
    private static final Schema SCHEMA =
            new Schema(List.of(new Column(Name.unquoted("ts"), ColumnType.TIMESTAMP)), true);

    @ParameterizedTest
    @CsvSource({"1801384200, seconds", "1801384200000000, microseconds", "1801384200000000000, nanoseconds"})
    void everyFormatNamesTheUnitThatATimeIsPlainlyIn(long count, String unit) {
        RowsWriter binary = new RowsWriter(SCHEMA.types());
        binary.putLong(0, count);
        binary.endRow();
        Map.of(
                        RecordFormat.NDJSON, text("{\"ts\": " + count + "}"),
                        RecordFormat.CSV, text("ts\n" + count),
                        RecordFormat.BINARY, binary.finish().bytes())
                .forEach((format, body) -> assertThatThrownBy(() -> format.parse(SCHEMA, body))
                        .hasMessageContaining("as " + unit + " since 1970 it is 2027-01-31T08:30:00Z"));
        assertThatThrownBy(() -> new JsonMessages(SCHEMA).add(text("{\"ts\": \"" + count + "\"}")))
                .hasMessageContaining("wrong unit");
    }

    @Test
    void aDayThatIsAMultipleOfAThousandIsRefusedInAMessage() {
        assertThatThrownBy(() -> new JsonMessages(SCHEMA).add(text("{\"ts\": 47000}")))
                .hasMessageContaining("2028-09-04");
    }

    @ParameterizedTest
    @CsvSource({"46389, 2027-01-02", "32874, 1990-01-01", "58440, 2059-12-31", "46389.0, 2027-01-02"})
    void aSpreadsheetsDayIsRefusedInText(String day, String date) {
        for (String body : List.of("{\"ts\":%s}", "{\"ts\": \"%s\"}", "{\"ts\":1}\n{\"ts\":2}\n{\"ts\":%s}\n")) {
            assertThatThrownBy(() -> RecordFormat.NDJSON.parse(SCHEMA, text(body.formatted(day))))
                    .hasMessageContaining("day number it is " + date);
        }
        assertThatThrownBy(() -> RecordFormat.CSV.parse(SCHEMA, text("ts\n" + day + "\n")))
                .hasMessageContaining("day number it is " + date);
    }

    @ParameterizedTest
    @CsvSource({
        "1.801384200123e+12, 1801384200123",
        "1.8013842e12, 1801384200000",
        "1801384200123.75, 1801384200123",
        "5000, 5000",
        "45000, 45000",
        "59999, 59999",
        "\"1970-01-01T00:00:46.389Z\", 46389",
        "-1801384200, -1801384200",
        "\"1970-01-21T00:00Z\", 1728000000"
    })
    void otherTimesAreRead(String json, long ms) {
        assertThat(times(RecordFormat.NDJSON.parse(SCHEMA, text("{\"ts\": " + json + "}"))))
                .containsExactly(ms);
    }

    @ParameterizedTest
    @CsvSource({
        "ns, 1801384200000000000, v=1 1801384200, precision=s",
        "ns, 1801384200000000000, v=1 1801384200000, precision=ms",
        "s, 1801384200, v=1 1801384200000, precision=ms",
        "ms, 1801384200000, v=1 1801384200000000000, precision=ns",
        "s, 1801384200, ts=1801384200i, wrong unit"
    })
    void lineProtocolRejectsOnlyThePoint(String precision, String goodStamp, String bad, String reason) {
        LineProtocol.Delivery delivery = new LineProtocol.Delivery(
                text("s " + bad + "\ns v=1 " + goodStamp), Precision.named(precision), "test", new UUID(0, 0), false);
        LineProtocol.Sorted sorted =
                LineProtocol.sort(delivery, Map.of("s", new LineProtocol.Target(STREAM, SCHEMA)), 0);
        assertThat(times(sorted.rows().get(STREAM).rows())).containsExactly(1801384200000L);
        assertThat(new String(sorted.rejected().get(STREAM).rows().bytes().toArray(), StandardCharsets.UTF_8))
                .contains(reason);
    }

    private static long[] times(EncodedRows rows) {
        ColumnBatch batch = new ColumnBatch(SCHEMA.types(), rows.rowCount());
        RowsReader reader = new RowsReader(SCHEMA.types());
        reader.reset(rows.bytes());
        reader.next(batch, new boolean[] {true});
        return batch.column(0).longs;
    }

    private static Bytes text(String text) {
        return Bytes.of(text.getBytes(StandardCharsets.UTF_8));
    }
}
