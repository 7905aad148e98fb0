package dev.millrace.records.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RandomRows;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever a body holds, it is either refused with a user's error, or gives rows that every later step can trust. */
class DamagedBodyTest {
    private static final int SEEDS = 30_000;
    private static final Schema SCHEMA = RandomRows.schemaOf(ColumnType.values());
    private static final String NDJSON = """
            {"c0":"12","c1":-3,"c2":1.5e3,"c3":true,"c4":"é\\ud83d\\ude00","c5":"2027-01-31T08:30:00.25+01:00"}
            {"c0":9223372036854775807,"c2":0.001,"c4":null,"c5":17}
            {"c0":1,"c2":2}
            """;
    private static final String CSV = """
            Title
            c0,c1,c2,c3,c4,c5
            12,-3,1.5e3,true,"é ""x""\",2027-01-31 08:30:00.25+01:00
            9223372036854775807,,0.001,N,,17
            """;

    @ParameterizedTest
    @EnumSource(RecordFormat.class)
    void isRefusedOrSound(RecordFormat format) {
        Fuzzer.refusing(MillraceException.class).run(SEEDS, random -> {
            Schema schema = format == RecordFormat.BINARY ? RandomRows.schema(random) : SCHEMA;
            return new Fuzzer.Case(
                    soundBody(format, schema, random).toArray(), body -> check(schema, parse(format, schema, body)));
        });
    }

    private static EncodedRows parse(RecordFormat format, Schema schema, byte[] body) {
        try {
            return format.parse(schema, Bytes.of(body));
        } catch (MillraceException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.BAD_RECORD);
            throw e;
        }
    }

    private static void check(Schema schema, EncodedRows rows) {
        assertThatNoException().isThrownBy(() -> {
            List<List<Object>> decoded = RandomRows.decode(schema, rows.bytes());
            assertThat(decoded).hasSize(rows.rowCount());
            // The writer refuses or changes every value that is not allowed.
            EncodedRows again = RandomRows.encode(new RowsWriter(schema.types()), decoded);
            assertThat(RandomRows.decode(schema, again.bytes())).isEqualTo(decoded);
        });
    }

    private static Bytes soundBody(RecordFormat format, Schema schema, SplittableRandom random) {
        return switch (format) {
            case NDJSON -> Bytes.of(NDJSON.getBytes(StandardCharsets.UTF_8));
            case CSV ->
                Bytes.of(CSV.replace(",", random.nextBoolean() ? "," : "; ").getBytes(StandardCharsets.UTF_8));
            case BINARY ->
                RandomRows.encode(
                                new RowsWriter(schema.types()), RandomRows.rows(schema, 1 + random.nextInt(20), random))
                        .bytes();
        };
    }
}
