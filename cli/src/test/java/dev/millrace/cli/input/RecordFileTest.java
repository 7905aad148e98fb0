package dev.millrace.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** In the tables, ~ stands for a line break. */
class RecordFileTest {
    private static final Schema SCHEMA = new Schema(
            List.of(
                    new Column(Name.unquoted("ts"), ColumnType.TIMESTAMP),
                    new Column(Name.unquoted("mean_kw"), ColumnType.DOUBLE)),
            false);

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ts~1801384200000                    |                                  | 2027-01-31T08:30:00Z
            ts~1801384200.25                    | --epoch s                        | 2027-01-31T08:30:00.250Z
            {"ts": 1801384200000000999}         | --epoch ns                       | 2027-01-31T08:30:00Z
            ts~46418.3541666667                 | --epoch days --zone +01:00       | 2027-01-31T07:30:00Z
            ts~202701310830                     | --dates ymd --zone UTC           | 2027-01-31T08:30:00Z
            ts~01/02/2027 8:30 PM               | --dates mdy --zone UTC           | 2027-01-02T20:30:00Z
            ts~01/02/27 12:05 am                | --dates dmy --zone UTC           | 2027-02-01T00:05:00Z
            ts~01.02.2027~31.01.2027            | --zone UTC                       | 2027-02-01T00:00:00Z 2027-01-31T00:00:00Z
            ts~1/2/2027~1/31/2027               | --zone UTC                       | 2027-01-02T00:00:00Z 2027-01-31T00:00:00Z
            ts~31-Jan-27 24:00~"Feb 1, 2027"    | --zone UTC                       | 2027-02-01T00:00:00Z 2027-02-01T00:00:00Z
            ts~"Sun, 31 Jan 2027 08:30:00 GMT"  |                                  | 2027-01-31T08:30:00Z
            Export~~Time;Date;Mean_kW~09:30;31/01/2027;1 | --zone Europe/Paris              | 2027-01-31T08:30:00Z
            ,Mean kW~2027-01-31T08:30Z,1        |                                  | 2027-01-31T08:30:00Z
            a,b,mean_kw~2027-01-31,08:30Z,1     | --column ts=a --column ts=#2     | 2027-01-31T08:30:00Z
            ts~2026-10-25 02:30                 | --zone CET --repeated-hour second | 2026-10-25T01:30:00Z
            ts~2026-10-25 2:30~2026-10-25 2:00  | --zone CET --repeated-hour infer | 2026-10-25T00:30:00Z 2026-10-25T01:00:00Z
            ts~25/10/2026 02:30 CEST~25/10/2026 02:30 CET | --zone Europe/Berlin   | 2026-10-25T00:30:00Z 2026-10-25T01:30:00Z
            ts~251026023000S~251026023000W      | --zone Europe/Amsterdam          | 2025-10-26T00:30:00Z 2025-10-26T01:30:00Z
            ts~="1801384200000"                 |                                  | 2027-01-31T08:30:00Z
            ts~2016-12-31T23:59:60.5Z           |                                  | 2016-12-31T23:59:59.999Z
            ts~1.801384200001e12                |                                  | 2027-01-31T08:30:00.001Z
            {"ts": 1.8013842e+12}               |                                  | 2027-01-31T08:30:00Z
            {"at": {"utc": 1801384200000}}      | --column ts=at.utc               | 2027-01-31T08:30:00Z
            a;b;c;d~1;2;3;4~ts;mean_kw~2027-01-31T08:30Z;1 |                       | 2027-01-31T08:30:00Z
            Meter,17~ts,mean_kw~2027-01-31T08:30Z,1 |                              | 2027-01-31T08:30:00Z
            """)
    void timesAreReadAsStatedOrAsTheFileShows(String lines, String options, String times) throws IOException {
        assertThat(read(write(lines), options, 0).stream()
                        .map(time -> Instant.ofEpochMilli((Long) time).toString()))
                .containsExactly(times.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ts~01/02/2027 08:30Z         |            | line 2, field 'ts': '01/02/2027 08:30Z' could have the day or the month first. Give --dates
            ts~13/01/2027~01/13/2027     | --zone UTC | line 3, field 'ts': '01/13/2027' is not a real time
            ts~2027-01-31 08:30          |            | has no time zone. Give --zone
            ts~46418                     |            | If it is a spreadsheet's day number, it is 2027-01-31T00:00:00Z: give --epoch days
            ts~46418.5                   | --epoch days | Give --zone
            ts~1801384200                |            | give --epoch s
            {"ts": 1801384200000000}     |            | line 1, field 'ts': '1801384200000000' is a time with no unit
            ts~1801384200000             | --epoch s  | give --epoch ms
            ts~20270131                  |            | Give --dates ymd
            ts~2026-10-25 02:30          | --zone CET | Give --repeated-hour
            ts~2026-03-29 02:30          | --zone CET | give --zone +01:00
            Date,Time,mean_kw~2027-01-31,,1 | --zone UTC | line 2: '2027-01-31' needs both a date and a time of day
            ts,ts~1,2                    |            | the header has this column twice
            mean_kw~"1,500"              |            | Give --decimal
            mean_kw~1 200                |            | thousands separators. Give --decimal
            mean_kw~-                    |            | give --null '-'
            mean_kw,note~1,a             |            | or else --skip-unknown
            mean_kw~1                    | --column ts=when | the header has no field 'when'
            {"mean_kw": 1}               | --column ts=when | the field 'when', and no record has it
            ts;mean_kw~20/06/2026;3,120  | --zone UTC | Give --decimal
            ts;mean_kw~06/01/2026;3,120~06/20/2026;3,120 | --zone UTC | Give --decimal
            ts~2026-06-20 12:00 CST      | --zone Europe/Berlin | ends in CST. Give --zone a place
            ts,mean_kw~Total,1           |            | If the line is a total or a note, give its start to --skip-lines
            ts~1.80138E+12               |            | '1.80138E+12' is not a date and time
            """)
    void aDoubtIsNamedWithTheOptionThatSettlesIt(String lines, String options, String message) {
        assertThatThrownBy(() -> read(write(lines), options, 0))
                .isInstanceOf(MillraceException.class)
                .hasMessageContaining(message);
    }

    /** Paris is two hours ahead of UTC in the first copy of 02:00 to 03:00, and one in the second. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            01:00 02:00 02:00 03:00                   | 23:00 00:00 01:00 02:00
            01:30 02:00 02:00 02:30 02:30 03:00       | 23:30 00:00 01:00 00:30 01:30 02:00
            02:00 02:00 02:30 02:30 02:00 02:00 03:00 | 00:00 00:00 00:30 00:30 01:00 01:00 02:00
            03:00 02:30 02:00 02:30 02:00 01:30       | 02:00 01:30 01:00 00:30 00:00 23:30
            01:00 02:00 02:00 03:00 01:00 02:00 02:00 | 23:00 00:00 01:00 02:00 23:00 00:00 01:00
            01:00 01:00 02:00 02:00 02:00 02:00 03:00 |
            01:00 02:00 02:00 02:00 03:00             |
            01:30 02:00 02:30 03:00                   |
            01:30 02:00 02:30                         |
            02:30 02:00 02:30 02:00                   |
            """)
    void theRepeatedHourIsInferredOnlyWhereTheOrderProvesIt(String local, String utc) throws IOException {
        Path file = write("ts" + (" " + local).replace(" ", "~2026-10-25 "));
        String options = "--zone Europe/Paris --repeated-hour infer";
        if (utc == null) {
            assertThatThrownBy(() -> read(file, options, 0)).hasMessageContaining("does not show which copy");
        } else {
            assertThat(read(file, options, 0).stream()
                            .map(time ->
                                    Instant.ofEpochMilli((Long) time).toString().substring(11, 16)))
                    .containsExactly(utc.split(" ", -1));
        }
    }

    @Test
    void aFieldMayFirstAppearLateInTheFile() throws IOException {
        Path file = write(("{\"mean_kw\": 1}" + " ".repeat(5000) + "~").repeat(1000) + "{\"when\": 1801384200000}");
        assertThat(read(file, "--column ts=when", 1)).containsOnly(1.0);
    }

    @Test
    void aLaterMemberOfACompressedFileIsReadWholeOrRefused() throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        for (int member = 0; member < 2; member++) {
            try (OutputStream out = new GZIPOutputStream(packed)) {
                out.write("{\"mean_kw\": 1}\n".getBytes(StandardCharsets.UTF_8));
            }
        }
        Path file = dir.resolve("data.gz");
        assertThat(read(Files.write(file, packed.toByteArray()), null, 1)).containsExactly(1.0, 1.0);
        for (int length = packed.size() / 2 + 1; length < packed.size(); length++) {
            Files.write(file, Arrays.copyOf(packed.toByteArray(), length));
            assertThatThrownBy(() -> read(file, null, 1)).hasMessageContaining("not whole, valid gzip");
        }
        byte[] damaged = packed.toByteArray();
        damaged[damaged.length / 2] = 0;
        assertThatThrownBy(() -> read(Files.write(file, damaged), null, 1))
                .hasMessageContaining("not whole, valid gzip");
    }

    @Test
    void numbersAndNullsAreReadAsStated() throws IOException {
        assertThat(read(write("ts;mean_kw~;1.500~;-999~;1.234,5~;1,500"), "--decimal comma --null -999", 1))
                .containsExactly(1500.0, null, 1234.5, 1.5);
        assertThat(read(write("mean_kw~\"1,500\"~1.5"), "--decimal point", 1)).containsExactly(1500.0, 1.5);
    }

    @Test
    void aFileMayLackItsHeaderOrHaveNotes() throws IOException {
        assertThat(read(write("\uFEFF20270131;40~20270201;55"), "--header ts;mean_kw --dates ymd --zone UTC", 1))
                .containsExactly(40.0, 55.0);
        assertThatThrownBy(() -> read(write("1~x"), "--header mean_kw", 1)).hasMessageStartingWith("line 2");
        assertThatThrownBy(() -> read(write("1~2"), null, 1)).hasMessageContaining("give one with --header");
        assertThat(read(write("ts,mean_kw~,1~# checked~,2~Total:,3,kW"), "--skip-lines # --skip-lines Total", 1))
                .containsExactly(1.0, 2.0);
    }

    @Test
    void aSeparatorMayEndEveryRecordButNotOnlySome() throws IOException {
        assertThat(read(write("ts,mean_kw~,1,~ts,mean_kw~,2,"), null, 1)).containsExactly(1.0, 2.0);
        int recordsInPart = (4 << 20) / "1.5,\n".length();
        for (int before = recordsInPart - 4; before <= recordsInPart + 1; before++) {
            Path file = write("mean_kw,ts~" + "1.5,~".repeat(before) + "1,1801384200000,");
            assertThatThrownBy(() -> textsOf(file, SCHEMA))
                    .hasMessageStartingWith("line " + (before + 2) + ": it has 3 fields");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            serial,feeder~M1,17~serial,feeder~M2,18                 | M1 M2
            serial,feeder~M1,17~\uFEFFserial,feeder~M2,18           | M1 M2
            "serial","feeder"~M1,17~\uFEFF"serial","feeder"~M2,18   | M1 M2
            serial,feeder~serial,17~\uFEFFM2,feeder                 | serial M2
            serial, feeder~M1, 17~serial, feeder~M2, 18             | M1 M2
            serial,feeder,note~M1,17,~feeder,serial,remark~18,M2,   |
            serial,feeder~M1,17~feeder,serial~18,M2                 |
            serial,feeder~M1,17~Serial,FEEDER~M2,18                 |
            serial, feeder~M1, 17~feeder, serial~18, M2             |
            serial~M1~serial~M2                                     |
            """)
    void theHeaderOfAJoinedFileOfTextsIsNoRecord(String lines, String serials) throws IOException {
        Schema texts = new Schema(
                List.of(
                        new Column(Name.unquoted("serial"), ColumnType.VARCHAR),
                        new Column(Name.unquoted("feeder"), ColumnType.VARCHAR)),
                true);
        assertThatThrownBy(() -> textsOf(write("Export,~serial,feeder~M1,17~Export,~serial,feeder~M2,18"), texts))
                .as("the second title is in doubt")
                .hasMessageStartingWith("line 5: it has the header's names");
        Path file = write(lines);
        if (serials == null) {
            assertThatThrownBy(() -> textsOf(file, texts)).hasMessageStartingWith("line 3: it has the header's names");
        } else {
            assertThat(textsOf(file, texts)).containsExactly(serials.split(" ", -1));
        }
    }

    @Test
    void theHeaderOfAJoinedFileMayHaveAByteOrderMark() throws IOException {
        assertThat(read(write("\uFEFFts,mean_kw~,1~\uFEFFts,mean_kw~,2"), null, 1))
                .containsExactly(1.0, 2.0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ts,mean_kw~         |                     | true
            \uFEFFMean kW;ts    |                     | true
                                |                     | false
            ~                   |                     | false
            \uFEFF              |                     | false
            ts~                 |                     | false
            ts,mean             | --skip-unknown      | false
                                | --header ts,mean_kw | false
            ~                   | --format ndjson     | false
            """)
    void onlyAFilesOwnHeaderWithEveryColumnIsWhole(String lines, String options, boolean isWhole) throws IOException {
        Path file = dir.resolve("export.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write((lines == null ? "" : lines.replace('~', '\n')).getBytes(StandardCharsets.UTF_8));
        }
        Schema table = Schema.ofTable(SCHEMA.columns(), false, List.of(0));
        try (RecordFile<EncodedRows> records = new RecordFile<>(file, table, flagsOf(options), rows -> rows)) {
            assertThat(records.hasWholeHeader()).isEqualTo(isWhole);
        }
    }

    @Test
    void aLoggersHeaderOfFourLinesIsNoRecord() throws IOException {
        String names = "\"TOA5\",\"Station\",\"CR1000\",\"12345\"~\"ts\",\"mean_kw\"~";
        String labels = "\"TS\",\"kW\"~\"\",\"Avg\"~";
        String records = "\"2026-10-01 00:15:00\",1.5~\"2026-10-01 00:30:00\",\"NAN\"";
        assertThat(read(write(names + labels + records), "--zone UTC --null NAN", 1))
                .containsExactly(1.5, null);
        assertThat(read(write(names + records), "--zone UTC --null NAN", 1))
                .as("if they were deleted")
                .containsExactly(1.5, null);
        assertThatThrownBy(() -> read(write(names + labels + records), "--zone UTC", 1))
                .hasMessageStartingWith("line 6")
                .hasMessageEndingWith("give --null 'NAN'");
    }

    @Test
    void theAdviceForALineOfUnitsAddsNoRecord() throws IOException {
        String lines = "ts,mean_kw~,kW~2026-10-01T00:15:00Z,1.5~,2";
        assertThatThrownBy(() -> read(write(lines), null, 1))
                .hasMessageEndingWith("give --skip-lines ',kW'")
                .hasMessageNotContaining("--null");
        assertThat(read(write(lines), "--skip-lines ,kW", 1)).containsExactly(1.5, 2.0);
    }

    @Test
    void aTimeThatNeverCameMayBeShifted() throws IOException {
        assertThat(read(write("ts~2026-03-29 02:30"), "--zone Europe/Paris --shift-skipped-hour", 0))
                .containsExactly(Instant.parse("2026-03-29T01:30:00Z").toEpochMilli());
    }

    @Test
    void numbersMayBeQuotedOrTypeset() throws IOException {
        assertThat(read(write("{\"mean_kw\": \"1.5\"}~{\"mean_kw\": \"n/a\"}"), "--null n/a", 1))
                .containsExactly(1.5, null);
        assertThat(read(write("mean_kw~\u22122.5"), null, 1)).containsExactly(-2.5);
    }

    @Test
    void aFileMayBeCompressed() throws IOException {
        Path file = dir.resolve("data.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("\uFEFFMEAN_KW\r\n2.5\r\n".getBytes(StandardCharsets.UTF_8));
        }
        assertThat(read(file, null, 1)).containsExactly(2.5);
    }

    private Path write(String lines) throws IOException {
        return Files.writeString(dir.resolve("data.txt"), lines.replace('~', '\n'));
    }

    /** Reads every part, and gives the first column if that is text. */
    private static List<String> textsOf(Path path, Schema schema) throws IOException {
        List<String> texts = new ArrayList<>();
        ColumnBatch batch = new ColumnBatch(schema.types());
        RowsReader reader = new RowsReader(schema.types());
        try (RecordFile<EncodedRows> file = new RecordFile<>(path, schema, flagsOf(null), rows -> rows)) {
            for (RecordFile.Part<EncodedRows> part = file.next(); part != null; part = file.next()) {
                reader.reset(part.content().bytes());
                while (batch.column(0).type == ColumnType.VARCHAR && reader.next(batch, new boolean[] {true, true})) {
                    texts.addAll(Arrays.asList(batch.column(0).texts).subList(0, batch.rowCount()));
                }
            }
        }
        return texts;
    }

    private static InputFlags flagsOf(String options) {
        InputFlags flags = new InputFlags();
        new CommandLine(flags)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(options == null ? new String[0] : options.split(" ", -1));
        return flags;
    }

    private static List<Object> read(Path path, String options, int column) throws IOException {
        ColumnBatch batch = new ColumnBatch(SCHEMA.types());
        try (RecordFile<EncodedRows> file = new RecordFile<>(path, SCHEMA, flagsOf(options), rows -> rows)) {
            RowsReader reader = new RowsReader(SCHEMA.types());
            reader.reset(file.next().content().bytes());
            reader.next(batch, new boolean[] {true, true});
        }
        ColumnVector values = batch.column(column);
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> values.isNull(row)
                        ? null
                        : column == 0 ? (Object) values.longs[row] : (Object) values.doubles[row])
                .toList();
    }
}
