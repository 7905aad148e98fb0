package dev.millrace.records.text;

import static dev.millrace.records.ColumnType.BOOLEAN;
import static dev.millrace.records.ColumnType.DOUBLE;
import static dev.millrace.records.ColumnType.INT;
import static dev.millrace.records.ColumnType.TIMESTAMP;
import static dev.millrace.records.ColumnType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RandomRows;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
    private static final Schema SCHEMA = RandomRows.schemaOf(INT, DOUBLE, VARCHAR);

    private static List<List<Object>> parse(Schema schema, String body) {
        Bytes bytes = Bytes.of(body.getBytes(StandardCharsets.UTF_8));
        return RandomRows.decode(schema, RecordFormat.CSV.parse(schema, bytes).bytes());
    }

    @Test
    void randomRowsComeBackBitForBit() {
        for (int seed = 0; seed < 100; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Schema schema = RandomRows.schema(random);
            List<List<Object>> rows = RandomRows.rows(schema, random.nextInt(3000), random).stream()
                    .filter(row -> row.stream().anyMatch(Objects::nonNull))
                    .toList();
            StringBuilder body = new StringBuilder(schema.columns().stream()
                    .map(column -> column.name().written())
                    .collect(Collectors.joining(",", "", "\n")));
            rows.forEach(
                    row -> body.append(row.stream().map(CsvTest::field).collect(Collectors.joining(",", "", "\n"))));
            assertThat(parse(schema, body.toString())).as("seed %d", seed).isEqualTo(rows);
        }
    }

    private static String field(Object value) {
        return value instanceof String text ? '"' + text.replace("\"", "\"\"") + '"' : Objects.toString(value, "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c0,c1,c2\n1,2.5,a b",
                "\uFEFFC0,C1,C2\r\n\r\n1,2.5,a b\r\n,,\r\n  \r\n",
                "c0,c1,c2\r1,2.5,a b\r",
                "\"c2\",\"c1\",\"c0\"\n\"a b\",\"2.5\",\"1\"\n",
                "c0, c1, c2\n1, 2.5, a b \n",
                "c0, c1, \"c2\"\n1, 2.5, \"a b\"\n",
                "c0,c1,c2\n +1 ,\t25e-1 ,a b\n",
                "c0;c1;c2\n1;2,5;a b\n",
                "c0\tc1\tc2\n1.0\t2.5\ta b\n",
                "c0|c1|c2\n1|2.5|a b\n",
                "c0,c1,c2,,\n1,2.5,a b,,\n",
                "c0,c1,c2,\n1,2.5,a b\n",
                "c0,c1,c2\n1,2.5,a b,\n,,\n",
                "c2,c1,c0\n\uFEFF\"a b\",2.5,1\n",
                "sep=;\nc0;c1;c2\n1;2.5;a b\n",
                "Readings for \"March\",,\nc1,by hand,\n,,\nc0,c1,c2\n1,2.5,a b\n",
            })
    void aFileIsReadAsPeopleSaveIt(String body) {
        assertThat(parse(SCHEMA, body)).containsExactly(List.of(1L, 2.5, "a b"));
    }

    @Test
    void textStaysTextAndOnlyAnEmptyFieldIsNullThere() {
        assertThat(parse(SCHEMA, "c0,c1,c2\nNULL,N/A,NULL\n1,,\n2,\"\",\"\"\n3,.5, 007 \n\"\",,\n"))
                .containsExactly(
                        Arrays.asList(null, null, "NULL"),
                        Arrays.asList(1L, null, null),
                        Arrays.asList(2L, null, ""),
                        Arrays.asList(3L, 0.5, " 007 "),
                        Arrays.asList(null, null, null));
    }

    @Test
    void columnsMayBeLeftOutAndUnknownOnesIgnored() {
        assertThat(parse(new Schema(SCHEMA.columns(), true), ",note,c2\n7,c0,c1\n"))
                .containsExactly(Arrays.asList(null, null, "c1"));
        assertThat(parse(SCHEMA, "c0,c1\n")).isEmpty();
        assertThat(parse(SCHEMA, "\n")).isEmpty();
    }

    @Test
    void booleansHaveTheUsualSpellings() {
        assertThat(parse(RandomRows.schemaOf(BOOLEAN), "c0\nTRUE\nf\nYes\nn\n1\noff\n"))
                .flatMap(row -> row)
                .containsExactly(1L, 0L, 1L, 0L, 1L, 0L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -1500                            | 1969-12-31T23:59:58.500Z
            2027-01-31T08:30:00Z             | 2027-01-31T08:30:00Z
            2027-01-31 08:30:05.25           | 2027-01-31T08:30:05.250Z
            2027-01-31t08:30:05.123999-05:00 | 2027-01-31T13:30:05.123Z
            2027-01-31 08:30:05+01           | 2027-01-31T07:30:05Z
            2027/01/31 8:30 UTC              | 2027-01-31T08:30:00Z
            20270131T083005+0530             | 2027-01-31T03:00:05Z
            2027-01-31                       | 2027-01-31T00:00:00Z
            """)
    void timesHaveTheUsualSpellings(String text, Instant time) {
        assertThat(parse(RandomRows.schemaOf(TIMESTAMP), "c0\n" + text)).containsExactly(List.of(time.toEpochMilli()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            c0,c1~1,2~x,3          | line 3, field 'c0': 'x' is not a whole number
            title~~c0,c2~1,"a~b"~x,| line 6, field 'c0'
            c0~1.23457E+11         | line 2, field 'c0': '1.23457E+11' is not a whole number
            c0~17.000              | line 2, field 'c0': '17.000' is not a whole number
            c1~NaN                 | line 2, field 'c1': 'NaN' is not a finite number
            c1~5d                  | line 2, field 'c1': '5d' is not a finite number
            c1~-0x1p3              | line 2, field 'c1': '-0x1p3' is not a finite number
            c0;c1~1;1,500          | line 2, field 'c1': '1,500' could have a decimal comma or a thousands separator
            c0;c1~1;1,5~2;1.500    | line 2, field 'c1': '1,5' has a comma, but other numbers have a point
            c1~"1,234.5"           | line 2, field 'c1': '1,234.5' is not a number, or has thousands separators
            c3~01/02/2027          | line 2, field 'c3': '01/02/2027' could have the day or the month first
            c3~2027-02-30          | line 2, field 'c3': '2027-02-30' is not a real time
            c0,c1~1                | line 2: it has 1 fields, and the header has 2
            c0,c1~1,2,5            | line 2: field 3 has a value, but no name in the header
            c0,c1~1,8~1,2,         | line 3: it has 3 fields, and the record before it has 2
            c0,c1~1,2,~1,8         | line 2: it has 3 fields, and the next record has 2
            c0,c1~1,8,~1,9,~1,2,,  | line 4: it has 4 fields, and the record before it has 3
            c0,c1,~1,8~1,2,        | line 3: it has 3 fields, and the record before it has 2
            c0,c2~1,a~2,"b~3,c     | line 3: a quoted field is not closed
            c0, c2~1, a~2, "b~3, c | line 3: a quoted field is not closed
            c0,kw~1,2              | line 1, field 'kw': the stream has no such column
            c0,C0~1,2              | line 1, field 'C0': the header has this column twice
            1,2~c0,c1~3,4          | line 1: expected a header
            """)
    void aFaultIsRefusedByLineAndField(String lines, String message) {
        Schema schema = RandomRows.schemaOf(INT, DOUBLE, VARCHAR, TIMESTAMP);
        assertThatThrownBy(() -> parse(schema, lines.replace('~', '\n')))
                .isInstanceOf(MillraceException.class)
                .hasMessageStartingWith(message);
    }
}
