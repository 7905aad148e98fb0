package dev.millrace.records.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.text.LineProtocol.Sorted;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LineProtocolTest {
    static final Schema SCHEMA = new Schema(
            List.of(
                    column("id", ColumnType.INT),
                    column("kw", ColumnType.DOUBLE),
                    column("note", ColumnType.VARCHAR),
                    column("ok", ColumnType.BOOLEAN),
                    column("ts", ColumnType.TIMESTAMP)),
            false);

    private static final Schema TABLE_SCHEMA = Schema.ofTable(SCHEMA.columns(), false, List.of(0));
    private static final Name M = Name.unquoted("m");
    private static final Name TABLE = Name.unquoted("a table");
    private static final long NOW = 99;
    private static final AtomicLong DELIVERIES = new AtomicLong();

    @Test
    void valuesTakeTheirColumnsTypesAndLoseTheirEscapes() {
        Sorted sorted = sort("""
                # a comment

                m,id=7,note=a\\ b\\,c\\=d\\e kw=1.5e1,ok=T 2500000\r
                M ID=-5i,kw=3u,note="two
                lines, \\"é\\" \\\\"  -1
                m,ok=no id=17,ts="2027-01-31T00:00:00Z" 1
                """);

        assertThat(show(SCHEMA, sorted.rows().get(M).rows()))
                .containsExactly(
                        "7|15.0|a b,c=d\\e|1|2", "-5|3.0|two\nlines, \"é\" \\|null|-1", "17|null|null|0|1801353600000");
        assertThat(sorted.rejected()).isEmpty();
        assertThat(sorted.stamped()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"ns,7", "n,7", "us,7000", "u,7000", "ms,7000000", "s,7000000000", "m,420000000000", "h,25200000000000"})
    void stampsAreInThePrecisionsUnit(String precision, long millis) {
        Sorted sorted = sort("m id=1 7000000".getBytes(UTF_8), Precision.named(precision));
        assertThat(show(SCHEMA, sorted.rows().get(M).rows())).containsExactly("1|null|null|null|" + millis);
    }

    @ParameterizedTest
    @ValueSource(strings = {"m,id= note=%s 1", "m note=%s 1 2", "m kw=,note=%s 1", "m note=%s,kw 1", "m,note=%s 1 2"})
    void theLinesInsideABadPointsStringAreNoPoints(String point) {
        Sorted sorted = sort(point.formatted("\"it said \\\" \nm id=7 1\nand stopped\"") + "\nm id=8 1");
        assertThat(show(SCHEMA, sorted.rows().get(M).rows())).containsExactly("8|null|null|null|0");
        assertThat(sorted.rejected()).containsOnlyKeys(M);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "m note=\"it said \"no\" and%sstopped\" 1",
                "m note=\"it said \"%sand stopped\" 1",
                "m note=\"it said \"error\" 5%s\" 1",
                "m note=\"a 5\" nail%sa \"bent\" one%sand more\",kw=2 1",
                "m note=\"a 5\" nail%sm note=\"x\"%sm note=\"y\" z%sm id=7\" 1",
                "m note=\"a 5\" nail%sx=\"",
                "m note=\"a 5\" nail\r%send\" 1\r",
                "m note=\"closed%slater\",other=\"never"
            })
    void theLinesInsideAStringWithUnescapedQuotesAreNoPoints(String point) {
        Sorted sorted = sort("m id=6 2\n" + point.replace("%s", "\nm id=7 1\n") + "\nm id=8 3");
        assertThat(show(SCHEMA, sorted.rows().get(M).rows()))
                .containsExactly("6|null|null|null|0", "8|null|null|null|0");
        assertThat(show(RejectedRows.SCHEMA, sorted.rejected().get(M).rows()))
                .anyMatch(row -> row.contains("quotes are not escaped") && row.endsWith("|m id=7 1"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "m note=\"a 5\" nail\" 1%sm note=\"a 6\" nail\" 1",
                "m note=\"a 5\" nail\" 1%sm note=\"a 6\" nail\nbent\" 1",
                "m note=\"a 5\" nail\nbent\" 1%sm note=\"a 6\" nail\nbent\" 1",
                "m note=\"a 5\" nail%sm,size=5\" id=1 1",
                "m id=oops 1%sjunk\" 1"
            })
    void strayQuotesCostNoPointOutsideTheirString(String around) {
        Sorted sorted = sort(around.formatted("\nm id=7 1\n"));
        assertThat(show(SCHEMA, sorted.rows().get(M).rows())).containsExactly("7|null|null|null|0");
    }

    /** Each of its later lines is a sound point, as a writer of separate points sends them after one with a stray quote. */
    @Test
    void aStrayQuoteThatNothingClosesCostsOnlyItsOwnLine() {
        Sorted sorted = sort("m id=6 1\nm note=\"a 5\" nail\nm id=7 2\nm id=8,note=\"x\" 3");
        assertThat(show(SCHEMA, sorted.rows().get(M).rows()))
                .containsExactly("6|null|null|null|0", "7|null|null|null|0", "8|null|x|null|0");
        assertThat(show(RejectedRows.SCHEMA, sorted.rejected().get(M).rows()))
                .singleElement()
                .satisfies(row -> assertThat(row).endsWith("|m note=\"a 5\" nail"));
    }

    @Test
    void theLinesOfOneSeriesAndStampAreOneRowAndOneThatContradictsItIsRejected() {
        Sorted sorted = sort("""
                m,id=1 kw=2 5000000
                m,id=2 kw=3 5000000
                m,id=1 kw=2.5,note="corrected" 5000000
                m,id=1 ok="bad" 5000000
                m,id=1 ok=t 5000001
                M,id=1 note="a",kw=2i 5000000
                m,id=1 ok=f 5000000
                """);
        assertThat(show(SCHEMA, sorted.rows().get(M).rows()))
                .containsExactly("1|2.0|a|0|5", "2|3.0|null|null|5", "1|null|null|1|5");
        assertThat(sorted.rows().get(M).condition().joined()).containsExactly(1, 2);
        assertThat(show(RejectedRows.SCHEMA, sorted.rejected().get(M).rows()))
                .satisfiesExactly(
                        row -> assertThat(row).contains("gives 'kw' another value", "corrected"),
                        row -> assertThat(row).contains("expected BOOLEAN"));
    }

    @Test
    void withoutAStampALineJoinsItsSeriesLastRowUnlessItGivesAFieldAgain() {
        Sorted sorted = sort("m,id=1 kw=2\nm,id=2 ok=t\nm,id=1 ok=f\nm,id=1 kw=2\nm,id=1 note=\"a\"");
        assertThat(show(SCHEMA, sorted.rows().get(M).rows()))
                .containsExactly("1|2.0|null|0|99", "2|null|null|1|99", "1|2.0|a|null|99");
    }

    @Test
    void aCommentHidesNoPointsInABodyWhoseLinesEndInABareCarriageReturn() {
        assertThat(sort("# readings\rm id=1 1\rm id=2 2").rejected()).containsOnlyKeys(M);
    }

    @Test
    void aTablesSeriesIsItsKey() {
        Sorted sorted = sort("a\\ table id=1,kw=2 7\na\\ table id=2,kw=3 7\na\\ table,id=1,note=a ok=t 7");
        assertThat(show(TABLE_SCHEMA, sorted.rows().get(TABLE).rows()))
                .containsExactly("1|2.0|a|1|0|null", "2|3.0|null|null|0|null");
    }

    @ParameterizedTest
    @CsvSource({"1i,1", "1u,1", "1,1", "1.0,1", "0i,0", "0u,0", "0,0", "0.0,0"})
    void oneAndZeroAreBooleans(String written, int value) {
        assertThat(show(SCHEMA, sort("m ok=" + written + " 0").rows().get(M).rows()))
                .containsExactly("null|null|null|" + value + "|0");
    }

    @Test
    void aPointWithNoStampGetsThePresentAndMakesItsBodyUnsafeToResend() {
        Sorted sorted = sort("m id=1 0\nm id=2");
        assertThat(show(SCHEMA, sorted.rows().get(M).rows())).endsWith("2|null|null|null|" + NOW);
        assertThat(sorted.stamped()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            m                        | expected a field
            m,id kw=1                | expected a tag
            m kw=                    | 'kw' has no value
            m kw=1,                  | expected a field
            m kw=1 2 3               | the end of the line
            m note="a"5              | the end of the line
            m note="open             | the end of the line
            m kw=1 soon              | the timestamp 'soon'
            m note="x",kw=NaN        | field 'kw': 'NaN' is not a finite number
            m kw="1"                 | expected DOUBLE, and found the string '1'
            m note=1                 | expected VARCHAR
            m id=1.5                 | not a whole number
            m id=3000000000i         | does not fit the type INT
            m ok=2i                  | not true or false
            m,id=1 id=2              | given twice
            m,host=a kw=1            | tag 'host': the stream has no such column
            """)
    void aBadPointIsSetAsideAndItsNeighboursGoIn(String bad, String reason) {
        Sorted sorted = sort("m id=1 0\n" + bad + "\nm id=2,note=\"z\" 1\n");

        assertThat(show(SCHEMA, sorted.rows().get(M).rows())).containsExactly("1|null|null|null|0", "2|null|z|null|0");
        assertThat(show(RejectedRows.SCHEMA, sorted.rejected().get(M).rows()))
                .singleElement()
                .satisfies(row -> assertThat(row).contains(reason).endsWith("|" + bad));
    }

    @Test
    void eachPointGoesToItsOwnStreamOrIsKeptForIt() {
        Sorted sorted = sort(
                "a\\ table id=1\na\\ table kw=1\nnope x=1\nm note=\"é\"\n".getBytes(ISO_8859_1), Precision.SECONDS);

        assertThat(sorted.rows().keySet()).containsExactly(TABLE);
        assertThat(show(RejectedRows.SCHEMA, sorted.rejected().get(TABLE).rows()))
                .containsExactly("test|no value for the key column id|a\\ table kw=1");
        assertThat(show(
                        RejectedRows.SCHEMA,
                        sorted.rejected().get(LineProtocol.UNKNOWN).rows()))
                .containsExactly("test|there is no stream named 'nope'|nope x=1");
        assertThat(show(RejectedRows.SCHEMA, sorted.rejected().get(M).rows()))
                .containsExactly("test|the text is not UTF-8 (the content is in base64)|bSBub3RlPSLpIg==");
    }

    @Test
    void aBodyThatWouldCostOutOfProportionIsRefused() {
        assertThatThrownBy(() -> sort("m a=x\",b=\"\n".repeat(10_000))).hasMessageContaining("leave a quote open");
        assertThatThrownBy(() -> sort("m\n".repeat(1_000_000))).hasMessageContaining("may take at most");
        String names = IntStream.rangeClosed(0, Limits.LINE_MEASUREMENTS)
                .mapToObj(index -> "m" + index)
                .collect(Collectors.joining("\n"));
        assertThatThrownBy(() -> sort(names)).hasMessageContaining("1000 measurements");
    }

    static Sorted sort(byte[] body, Precision precision) {
        Map<String, LineProtocol.Target> targets = new HashMap<>();
        for (String name : LineProtocol.measurementsIn(Bytes.of(body))) {
            if (name.equalsIgnoreCase(M.written())) {
                targets.put(name, new LineProtocol.Target(M, SCHEMA));
            } else if (name.equals(TABLE.written())) {
                targets.put(name, new LineProtocol.Target(TABLE, TABLE_SCHEMA));
            }
        }
        UUID id = new UUID(0, DELIVERIES.incrementAndGet());
        return LineProtocol.sort(new LineProtocol.Delivery(Bytes.of(body), precision, "test", id, false), targets, NOW);
    }

    static List<String> show(Schema schema, EncodedRows rows) {
        List<String> shown = new ArrayList<>();
        ColumnBatch batch = new ColumnBatch(schema.types());
        RowsReader reader = new RowsReader(schema.types());
        boolean[] all = new boolean[schema.columns().size()];
        Arrays.fill(all, true);
        reader.reset(rows.bytes());
        while (reader.next(batch, all)) {
            IntStream.range(0, batch.rowCount())
                    .mapToObj(row -> IntStream.range(0, all.length)
                            .mapToObj(column -> show(batch.column(column), row))
                            .collect(Collectors.joining("|")))
                    .forEach(shown::add);
        }
        return shown;
    }

    private static String show(ColumnVector column, int row) {
        if (column.isNull(row)) {
            return "null";
        }
        return switch (column.type) {
            case VARCHAR -> column.texts[row];
            case DOUBLE -> Double.toString(column.doubles[row]);
            default -> Long.toString(column.longs[row]);
        };
    }

    private static Sorted sort(String body) {
        return sort(body.getBytes(UTF_8), Precision.NANOSECONDS);
    }

    private static Column column(String name, ColumnType type) {
        return new Column(Name.unquoted(name), type);
    }
}
