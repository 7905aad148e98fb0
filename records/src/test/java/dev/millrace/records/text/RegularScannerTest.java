package dev.millrace.records.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RandomRows;
import dev.millrace.records.wire.Bytes;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a scanner accepts, the full parser accepts too, and encodes as the very same bytes. */
class RegularScannerTest {
    private static final int BODIES = 60_000;
    private static final List<Column> COLUMNS =
            RandomRows.schemaOf(ColumnType.values()).columns();
    private static final String DAMAGE = "\"\",,\\\n\r\t {}[:.-+e05\0\u00A0\u00e9";
    private static final List<String> ODD = List.of(
            "",
            " ",
            "-",
            "-0",
            "-0.0",
            "007",
            "1.",
            ".5",
            "+1",
            "17.0",
            "17.000",
            "1e3",
            "1.25E+2",
            "1e999",
            "0x5p0",
            " 5",
            "5 ",
            "1,5",
            "NA",
            "\\N",
            "null",
            "NULL",
            "true",
            "false",
            "yes",
            "9223372036854775807",
            "9223372036854775808",
            "999999999999999999",
            "9007199254740993.0",
            "2147483648",
            "0.1234567890123456789",
            "2027-01-31 08:30:00",
            "a\"\"b",
            "\\ud83d\\ude00",
            "\\ud83d",
            "\\u00E9\\n\\/",
            "\\q",
            "\u00A0",
            "a\r\nb",
            "[1]",
            "{}");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void agreesWithTheFullParser(boolean csv) {
        int accepted = 0;
        for (int seed = 0; seed < BODIES; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            Schema schema = new Schema(COLUMNS, random.nextBoolean());
            boolean tidy = seed % 4 == 0;
            StringBuilder text = body(csv, tidy, schema, random);
            while (!tidy && random.nextInt(3) == 0) {
                int position = random.nextInt(text.length() + 1);
                int index = random.nextInt(DAMAGE.length());
                text.replace(
                        position, position + random.nextInt(2), DAMAGE.substring(index, index + random.nextInt(2)));
            }
            // Digits on both sides show any reading outside the body.
            byte[] padded = ("11" + text + "1111111111").getBytes(StandardCharsets.UTF_8);
            Bytes body = new Bytes(padded, 2, padded.length - 12);
            EncodedRows scanned = scan(csv, schema, body);
            assertThat(scanned != null || !tidy).as("takes %s", text).isTrue();
            if (scanned != null) {
                accepted++;
                assertThat(parseFully(csv, schema, body)).as("%s", text).isEqualTo(scanned);
            }
        }
        assertThat(accepted).isBetween(BODIES / 3, BODIES * 9 / 10);
    }

    @Test
    void agreesWithTheFullParserOnFilesAndTheirDecimalMarks() {
        int accepted = 0;
        for (int seed = 0; seed < BODIES; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            Schema schema = new Schema(COLUMNS, random.nextBoolean());
            StringBuilder text = body(true, seed % 4 == 0, schema, random);
            if (random.nextInt(8) == 0) {
                text.append("\n").append(text.toString());
            }
            String whole =
                    random.nextInt(8) == 0 ? text.toString().replace(",x", ",\"=\"\"07\"\"\",x") : text.toString();
            accepted += scansAsAFile(schema, whole, random.nextBoolean() ? null : EpochUnit.S) ? 1 : 0;
        }
        assertThat(accepted).isBetween(BODIES / 4, BODIES * 9 / 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"na,s\n1,a\nna,s\n", "y,s\nn,a\n\"y\",s\n", "na,s\n1,\"=\"\"07\"\"\"\n"})
    void leavesAFilesRepeatedHeaderAndGuardedNumbersToTheFullParser(String text) {
        Schema schema = new Schema(
                List.of(
                        new Column(Name.unquoted("na"), ColumnType.INT),
                        new Column(Name.unquoted("y"), ColumnType.BOOLEAN),
                        new Column(Name.unquoted("s"), ColumnType.VARCHAR)),
                false);

        assertThat(scansAsAFile(schema, text, null)).isFalse();
        assertThat(scansAsAFile(schema, "s\nna\n", null)).isTrue();
        assertThat(scansAsAFile(schema, "s\ns\n", null)).isFalse();
        assertThat(scansAsAFile(schema, "s\n\"=\"\"07\"\"\"\n", null)).isFalse();
    }

    @Test
    void aUsualTimeIsWhatThePatternsMakeOfIt() {
        Random random = new Random(1);
        int accepted = 0;
        for (int count = 0; count < BODIES; count++) {
            StringBuilder text = new StringBuilder("2027-02-18" + oneOf(List.of("T", " "), random) + "23:14:59"
                    + oneOf(List.of("", ".2", ".250", ".2509999999999"), random)
                    + oneOf(List.of("", "Z", "+01:00", "-03:30", "-00:00"), random));
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                text.setCharAt(random.nextInt(text.length()), "01234567890123469-:.T Z+".charAt(random.nextInt(24)));
            }
            CalendarTime usual = UsualTime.parse(text.toString());
            if (usual != null) {
                accepted++;
                for (DateOrder order : DateOrder.values()) {
                    assertThat(CalendarTime.parseAny(text.toString(), order))
                            .as("%s", text)
                            .isEqualTo(usual);
                }
            }
        }
        assertThat(accepted).isBetween(BODIES / 3, BODIES * 9 / 10);
    }

    /** If it does, its rows and its first decimal point are the full parser's. */
    private static boolean scansAsAFile(Schema schema, String text, @Nullable EpochUnit unit) {
        Dialect file = Dialect.ofFile(
                Set.of(),
                List.of(),
                null,
                List.of(),
                new FileTimes(ZoneId.of("Europe/Paris"), null, unit, null, false, null));
        Bytes body = Bytes.of(text.getBytes(StandardCharsets.UTF_8));
        CsvHeader header;
        try {
            header = CsvHeader.find(schema, file, body);
        } catch (MillraceException badHeader) {
            return false;
        }
        CsvStyle scannedMarks = new CsvStyle(file);
        EncodedRows scanned =
                header == null ? null : CsvParser.scan(schema, header, body, file.gathering(scannedMarks));
        if (scanned != null) {
            CsvStyle fullMarks = new CsvStyle(file);
            assertThat(CsvParser.parseFully(schema, header, body, file.gathering(fullMarks)))
                    .as("%s", text)
                    .isEqualTo(scanned);
            assertThat(complaintAfterCommas(scannedMarks, file))
                    .as("%s", text)
                    .isEqualTo(complaintAfterCommas(fullMarks, file));
        }
        return scanned != null;
    }

    private static String complaintAfterCommas(CsvStyle marks, Dialect file) {
        CsvStyle first = new CsvStyle(file);
        first.decimalCommas().parse("1,5".toCharArray(), 0, 3, 1, "x");
        try {
            marks.checkUnambiguous(first);
            return "";
        } catch (MillraceException refusal) {
            return refusal.getMessage();
        }
    }

    private static EncodedRows scan(boolean csv, Schema schema, Bytes body) {
        if (!csv) {
            return new NdjsonScanner(schema, body).scan();
        }
        try {
            CsvHeader header = CsvHeader.find(schema, Dialect.PLAIN, body);
            return header == null ? null : CsvParser.scan(schema, header, body, Dialect.PLAIN);
        } catch (MillraceException badHeader) {
            return null;
        }
    }

    private static Object parseFully(boolean csv, Schema schema, Bytes body) {
        try {
            return csv
                    ? CsvParser.parseFully(schema, CsvHeader.find(schema, Dialect.PLAIN, body), body, Dialect.PLAIN)
                    : NdjsonParser.parseFully(schema, body, Dialect.PLAIN);
        } catch (MillraceException refusal) {
            return refusal;
        }
    }

    private static StringBuilder body(boolean csv, boolean tidy, Schema schema, Random random) {
        List<Column> fields = new ArrayList<>(COLUMNS);
        if (schema.ignoresUnknownFields()) {
            fields.add(new Column(Name.unquoted("a_name_that_is_long_and_unknown"), ColumnType.DOUBLE));
        }
        Collections.shuffle(fields, random);
        String separator = csv ? oneOf(List.of(",", ",", ";", "\t", "|"), random) : oneOf(List.of(",", ", "), random);
        String lineEnd = oneOf(List.of("\n", "\r\n", "\n\n"), random);
        fields = fields.subList(0, random.nextInt(tidy ? 3 : 1, fields.size() + 1));
        List<String> lines = new ArrayList<>();
        if (csv) {
            lines.add(fields.stream().map(field -> field.name().written()).collect(Collectors.joining(separator)));
        }
        for (int row = random.nextInt(4); row >= 0; row--) {
            if (!csv && random.nextInt(3) == 0) {
                Collections.shuffle(fields, random);
            }
            List<String> values = new ArrayList<>();
            for (Column field : fields) {
                boolean odd = !tidy && random.nextInt(10) == 0;
                String value = odd ? oneOf(ODD, random) : value(field.type(), random);
                boolean needsQuotes = !csv && !odd && (field.type() == ColumnType.VARCHAR || value.contains("T"));
                value = needsQuotes || random.nextInt(4) == 0 ? '"' + value + '"' : value;
                values.add(csv ? value : '"' + field.name().written() + "\":" + separator.substring(1) + value);
            }
            lines.add(csv ? String.join(separator, values) : "{" + String.join(separator, values) + "}");
        }
        return new StringBuilder(String.join(lineEnd, lines)).append(random.nextBoolean() ? lineEnd : "");
    }

    private static String value(ColumnType type, Random random) {
        long whole = random.nextLong() >> random.nextInt(64);
        return switch (type) {
            case BIGINT -> Long.toString(whole);
            case INT -> Integer.toString((int) whole);
            case DOUBLE -> BigDecimal.valueOf(whole, random.nextInt(18)).toString();
            case BOOLEAN -> Boolean.toString(random.nextBoolean());
            case VARCHAR -> "x" + "a b\u00e9".repeat(random.nextInt(5));
            case TIMESTAMP ->
                random.nextBoolean()
                        ? "180000000000" + random.nextInt(10)
                        : "2027-01-31T08:30:0" + random.nextInt(2) + "Z";
        };
    }

    private static String oneOf(List<String> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
