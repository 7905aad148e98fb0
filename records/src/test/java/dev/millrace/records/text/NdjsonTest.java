package dev.millrace.records.text;

import static dev.millrace.records.ColumnType.BIGINT;
import static dev.millrace.records.ColumnType.BOOLEAN;
import static dev.millrace.records.ColumnType.DOUBLE;
import static dev.millrace.records.ColumnType.INT;
import static dev.millrace.records.ColumnType.TIMESTAMP;
import static dev.millrace.records.ColumnType.VARCHAR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RandomRows;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NdjsonTest {
    private static final Schema SCHEMA = RandomRows.schemaOf(BIGINT, INT, DOUBLE, BOOLEAN, VARCHAR, TIMESTAMP);

    private static List<List<Object>> parse(Schema schema, String body) {
        Bytes bytes = Bytes.of(body.getBytes(StandardCharsets.UTF_8));
        return RandomRows.decode(
                schema, RecordFormat.NDJSON.parse(schema, bytes).bytes());
    }

    @Test
    void whatIsWrittenAsJsonIsReadBackBitForBit() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Schema schema = RandomRows.schema(random);
            List<List<Object>> rows = RandomRows.rows(schema, random.nextInt(300), random);
            assertThat(parse(schema, asJson(schema, rows))).as("seed %d", seed).isEqualTo(rows);
        }
    }

    /** Writes alternate rows as log records and as results, which must look the same. */
    private static String asJson(Schema schema, List<List<Object>> rows) throws IOException {
        ColumnBatch batch = new ColumnBatch(schema.types());
        RowsReader reader = new RowsReader(schema.types());
        reader.reset(RandomRows.encode(new RowsWriter(schema.types()), rows).bytes());
        reader.next(batch, RandomRows.allColumns(schema));
        SerializableString[] names = JsonValues.fieldNames(
                schema.columns().stream().map(column -> column.name().written()).toList());
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (JsonGenerator json = JsonValues.newGenerator(out)) {
            for (int row = 0; row < batch.rowCount(); row++) {
                if (row % 2 == 0) {
                    json.writeStartObject();
                    JsonValues.writeFields(names, batch, row, json);
                    json.writeEndObject();
                } else {
                    ByteWriter values = new ByteWriter();
                    for (int column = 0; column < names.length; column++) {
                        ResultValues.write(batch.column(column), row, values);
                    }
                    JsonValues.writeResultRow(names, new ByteReader(values.view()), json);
                }
                json.writeRaw('\n');
            }
        }
        return out.toString(StandardCharsets.UTF_8);
    }

    @Test
    void fieldsMayComeInAnyOrderOrCaseOrNotAtAll() {
        String body = "\uFEFF" + """
                {"c0":"9007199254740993","c1":17.0,"c2":-0.0,"c5":"1970-01-01T01:00:01.5+01:00"}\r

                {"C1":-2,"c0":-9223372036854775808,"c4":null,"c2":3}
                {"c3":true,"c0":1}
                {}""";
        assertThat(parse(SCHEMA, body))
                .containsExactly(
                        Arrays.asList(9007199254740993L, 17L, 0.0, null, null, 1500L),
                        Arrays.asList(Long.MIN_VALUE, -2L, 3.0, null, null, null),
                        Arrays.asList(1L, null, null, 1L, null, null),
                        Arrays.asList(null, null, null, null, null, null));
    }

    @Test
    void aDeviceMayQuoteItsValuesOrPrintWholeNumbersAsFloats() {
        Schema schema = RandomRows.schemaOf(ColumnType.DOUBLE, ColumnType.INT, ColumnType.BOOLEAN, ColumnType.BIGINT);
        Bytes body = Bytes.of("""
                {"c0":"19.5","c1":"40","c2":"ON","c3":2e+10}""".getBytes(UTF_8));
        assertThat(RandomRows.decode(
                        schema, RecordFormat.NDJSON.parse(schema, body).bytes()))
                .containsExactly(List.of(19.5, 40L, 1L, 20_000_000_000L));
    }

    @Test
    void aQuotedNameKeepsItsCaseAndUnknownFieldsCanBeIgnored() {
        Schema schema = new Schema(List.of(new Column(new Name("kw", true), INT)), true);
        assertThat(parse(schema, "{\"KW\":{\"kw\":[1]},\"kw\":2}")).containsExactly(List.of(2L));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"c0":9223372036854775808} | field 'c0': '9223372036854775808' does not fit in 64 bits
            {"c0":1.5}                 | field 'c0': '1.5' is not a whole number
            {"c0":""}                  | field 'c0': '' is not a whole number
            {"c1":2147483648}          | field 'c1': 2147483648 does not fit the type INT
            {"c2":1e999}               | field 'c2': '1e999' is not a finite number
            {"c2":NaN}                 | Non-standard token 'NaN', at or after field 'c2'
            {"c2":"1,5"}               | field 'c2': '1,5' is not a finite number
            {"c3":1}                   | field 'c3': expected BOOLEAN
            {"c4":[1]}                 | field 'c4': expected VARCHAR, and found an array
            {"c4":"\\ud800"}           | field 'c4': the text has half of a surrogate pair
            {"c5":"soon"}              | field 'c5': 'soon' is not epoch milliseconds
            {"c0":null,"C0":1}         | field 'C0': the record has this column twice
            {"kw":1}                   | field 'kw': the stream has no such column
            [{"c0":1}]                 | found an array
            {"c0":1,                   | not valid JSON
            nonsense                   | not valid JSON
            """)
    void aFaultIsRefusedByLineAndField(String record, String message) {
        assertThatThrownBy(() -> parse(SCHEMA, "{\"c0\":1}\n\n{\"c0\":2}\n" + record + "\n{\"c0\":3}\n"))
                .isInstanceOf(MillraceException.class)
                .hasMessageStartingWith("line 4")
                .hasMessageContaining(message);
    }

    @Test
    void bytesThatAreNotUtf8AreRefused() {
        Bytes latin1 = Bytes.of("{}\n{\"c4\":\"é\"}".getBytes(StandardCharsets.ISO_8859_1));
        assertThatThrownBy(() -> RecordFormat.NDJSON.parse(SCHEMA, latin1)).hasMessage("line 2: the text is not UTF-8");
    }
}
