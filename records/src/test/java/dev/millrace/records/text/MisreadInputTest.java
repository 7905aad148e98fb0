package dev.millrace.records.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.text.Dialect.Source;
import dev.millrace.records.wire.Bytes;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that looks much like something else is read as it was meant, or refused. */
class MisreadInputTest {
    private static final Schema STREAM = new Schema(
            List.of(
                    new Column(Name.unquoted("time"), ColumnType.TIMESTAMP),
                    new Column(Name.unquoted("meter"), ColumnType.INT),
                    new Column(Name.unquoted("kw"), ColumnType.DOUBLE),
                    new Column(Name.unquoted("note"), ColumnType.VARCHAR)),
            true);
    private static final String BODY = "time,meter,kw,note\n2026-07-01T10:00:10Z,7,1.5,ok\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-07-01T10:00:00Z,7,1.5",
                "1782900000000,7",
                "2026-07-01 10:00,1.5,ok",
                "when,id,power\n2026-07-01T10:00:00Z,7,NA",
                "east,2026-07-01T10:00:00Z,7,1.5,ok"
            })
    void aRecordOfAnotherWidthAboveTheHeaderIsNoTitle(String above) {
        assertThatThrownBy(() -> csv(above + "\n" + BODY, Dialect.PLAIN)).hasMessageContaining("expected a header");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Load report",
                "2026-07-01",
                "Account,12345",
                "Period,2027-01-01,2027-01-31",
                "Exported,2026-07-02 08:00,,",
                "From,2026-07-01,To,2026-07-02,UTC,final"
            })
    void aTitleStillIs(String above) {
        assertThat(csv(above + "\n" + BODY, Dialect.PLAIN)).isEqualTo(csv(BODY, Dialect.PLAIN));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-999.0", "-999.000", "-9.99E+02"})
    void aNullMarkCoversItsNumberInAnySpellingButNoText(String mark) {
        EncodedRows meant = csv("meter,kw,note\n,," + mark, Dialect.PLAIN);
        Dialect dialect = file(Set.of("-999"));
        String comma = mark.replace('.', ',');
        String json = "{\"meter\": %1$s, \"kw\": %1$s, \"note\": \"%1$s\"}".formatted(mark);

        assertThat(csv("meter,kw,note\n" + mark + "," + mark + "," + mark, dialect))
                .isEqualTo(meant);
        assertThat(csv("meter;kw;note\n" + comma + ";" + comma + ";" + mark, dialect))
                .isEqualTo(meant);
        assertThat(NdjsonParser.parse(STREAM, bytes(json), dialect)).isEqualTo(meant);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-07-01 10:00-10:15", "2026-07-01T10:00-10:30", "2026-07-01 08:00-16:00"})
    void anIntervalIsNoOffset(String time) {
        assertThatThrownBy(() -> csv("time\n" + time, Dialect.PLAIN)).hasMessageContaining("looks like an interval");
        assertThatThrownBy(() -> NdjsonParser.parse(STREAM, bytes("{\"time\":\"" + time + "\"}"), Dialect.PLAIN))
                .hasMessageContaining("looks like an interval");
    }

    @ParameterizedTest
    @ValueSource(strings = {"A1,5.5\nnote,site,kw\n", "A1,2026-07-01T10:00Z\nnote,site,time\n"})
    void aRecordThatLacksAMiddleFieldIsNoTitle(String body) {
        assertThatThrownBy(() -> csv(body, Dialect.PLAIN)).hasMessageContaining("expected a header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Account Number,1234567890", "Exported,2026-02-01", "Interval (min),15"})
    void aLabelWithOneValueIsATitleEvenAboveTextAndATime(String title) {
        String body = "note,time,kw\nA1,2026-07-01T10:00Z,1.5";
        assertThat(csv(title + "\n" + body, Dialect.PLAIN)).isEqualTo(csv(body, Dialect.PLAIN));
    }

    @Test
    void amongLocalTimesALongIntervalIsNoOffsetEither() {
        assertThatThrownBy(() -> csv("time\n15 Jan 2026 22:00-06:00", file(Set.of())))
                .hasMessageContaining("looks like an interval");
    }

    @Test
    void aSpreadsheetsMidnightDoesNotHideALostTimeOfDay() {
        assertThatThrownBy(
                        () -> csv("day,time\n2026-01-05 00:00:00,08:30:00", file(Set.of(), new Source("time", "day"))))
                .hasMessageContaining("--column for both");
    }

    @Test
    void aNullMarkThatCouldBeTwoNumbersIsRefused() {
        Dialect commas = Dialect.ofFile(
                Set.of("-999.999"),
                List.of(),
                Dialect.DecimalMark.COMMA,
                List.of(),
                new FileTimes(null, null, null, null, false, null));
        assertThatThrownBy(() -> csv("meter;kw\n1;-999,999", commas)).hasMessageContaining("could be two numbers");
    }

    @Test
    void anOffsetThatAPlaceHasIsOne() {
        assertThat(csv("time\n2026-01-01T04:00-05:00\n2026-01-01T03:00-03:30", Dialect.PLAIN))
                .isEqualTo(csv("time\n2026-01-01T09:00Z\n2026-01-01T06:30Z", Dialect.PLAIN));
    }

    @Test
    void aPathReachesAnArraysElements() {
        JsonMessages rows = new JsonMessages(
                STREAM, List.of(new Source("time", "at[0].day"), new Source("kw", "ENERGY.Power[1]")), true);
        rows.add(bytes("{\"at\": [{\"day\": \"2026-06-01\"}], \"ENERGY\": {\"Power\": [5, 7, [9]]}}"));
        rows.add(bytes("{\"ENERGY\": {\"Power\": [5]}, \"at\": [{\"day\": \"2026-06-02\"}]}"));

        assertThat(rows.finish()).isEqualTo(csv("time,kw\n2026-06-01,7\n2026-06-02,", Dialect.PLAIN));
        assertThatThrownBy(() -> rows.add(bytes("{\"at\": [{}, "))).hasMessageContaining("not valid JSON");
    }

    @Test
    void aColumnThatHasASourceTakesNoFieldByItsName() {
        JsonMessages rows = new JsonMessages(STREAM, List.of(new Source("time", "data.time")), true);
        rows.add(bytes("{\"time\": \"2026-07-01\", \"data\": {\"time\": \"2026-06-01\"}, \"kw\": 1}"));
        rows.add(bytes("{\"time\": \"2026-07-01\", \"data\": {}, \"kw\": 2}"));

        assertThat(rows.finish()).isEqualTo(csv("time,kw\n2026-06-01,1\n,2", Dialect.PLAIN));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-07-01;10:15", "2026-07-01;10.15.00", "Jul 1, 2026;1015"})
    void butADateDoesNotLoseItsTimeOfDayByThat(String record) {
        String body = "day;time\n" + record;
        Source day = new Source("time", "day");

        assertThatThrownBy(() -> csv(body, file(Set.of(), day))).hasMessageContaining("--column for both");
        assertThat(csv(body, file(Set.of(), day, new Source("time", "time"))))
                .isEqualTo(csv("time\n2026-07-01T10:15Z", Dialect.PLAIN));
    }

    @Test
    void aFieldFillsOnlyOneColumn() {
        assertThatThrownBy(() -> file(Set.of(), new Source("meter", "id"), new Source("note", "id")))
                .hasMessageContaining("to both meter and note");
    }

    private static Dialect file(Set<String> nullMarks, Source... sources) {
        return Dialect.ofFile(
                nullMarks,
                List.of(),
                null,
                List.of(sources),
                new FileTimes(ZoneOffset.UTC, null, null, null, false, null));
    }

    private static EncodedRows csv(String body, Dialect dialect) {
        return CsvParser.parse(STREAM, bytes(body), dialect);
    }

    private static Bytes bytes(String text) {
        return Bytes.of(text.getBytes(UTF_8));
    }
}
