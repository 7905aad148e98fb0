package dev.millrace.records.text;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one CSV body into encoded rows. It takes each field straight from FastCSV's buffer, with no string between. */
final class CsvParser extends AbstractBaseCsvCallbackHandler<Boolean> {
    /** A smaller body is decoded whole, which costs less than the buffers for reading it in parts. */
    private static final int STREAMED_FROM_BYTES = 1 << 15;

    /** These mean NULL in any column but a VARCHAR, where text stays text. */
    private static final Set<String> NULL_WORDS = Set.of("null", "\\n", "na", "n/a");

    private static final int EPOCH_MS_DIGITS = 13;
    private static final int HOUR_DIGITS = 2;
    private static final int MOST_ADVISED_CHARS = 40;

    /** Only a time of day or a count since 1970 has this in it, and no bare date does. */
    private static final Pattern CLOCK = Pattern.compile(":|\\d{9}|\\dT\\d|\\d \\d\\d?\\.\\d\\d");

    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");
    private static final char TYPESET_MINUS = '\u2212';
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    private record Word(int field, String text, String fault) {}

    private final Schema schema;
    private final CsvHeader header;
    private final int[] columns;
    private final ColumnType[] types;
    private final RowsWriter rows;
    private final Dialect dialect;
    private final CsvStyle style;
    private final DecimalCommas decimalCommas;
    private final @Nullable HeaderLookalike lookalike;
    private final NullMarks nullMarks;

    /** The fields that have the name of a time which comes from another field. */
    private final BitSet displacedTimes = new BitSet();

    /** For each column that is made of a date and a time of day: the record's first of them, or "" until that has come. */
    private final @Nullable String[] halves;

    /** The header's names, if a line that repeats them is left out, as in files that were joined and in InfluxDB's exports. */
    private final char[][] repeatedNames;

    /** The record's first fields are held back while they repeat the header. These of them were quoted. */
    private final BitSet heldQuoted = new BitSet();

    private int heldFields;
    private boolean blank;
    private boolean isNote;

    /** The record's first field that is not empty, after a separator for each before it. It is kept only for a file. */
    private final StringBuilder lineStart = new StringBuilder();

    /** Which field that is, or -1 until it has come. */
    private int firstField;

    /** Whether a field of the record has been read as a number, a time or a truth value. */
    private boolean hasValue;

    /** The record's first word that fits no column. What to advise depends on the rest of its line. */
    private @Nullable Word misfit;

    /** The record's field among the {@link #displacedTimes} that has a value, or -1. */
    private int unusedTimeOfDay;

    private boolean mayLackTimeOfDay;
    private int lastTimeColumn;
    private char[] lastTimeText = {};
    private long lastTime;

    private CsvParser(Schema schema, Dialect dialect, CsvHeader header, Bytes body) {
        this.dialect = dialect;
        style = dialect.ofPart() == null ? new CsvStyle(dialect) : dialect.ofPart();
        decimalCommas = style.decimalCommas();
        lookalike = HeaderLookalike.of(schema, header, dialect);
        this.schema = schema;
        this.header = header;
        columns = header.columns();
        List<ColumnType> typeList = schema.types();
        types = typeList.toArray(new ColumnType[0]);
        rows = new RowsWriter(typeList);
        header.markLeftOut(schema, rows);
        nullMarks = new NullMarks(dialect, dialect);
        ColumnFinder finder = new ColumnFinder(schema, dialect);
        for (int field = 0; field < columns.length; field++) {
            int column = finder.displacedFrom(header.names().get(field));
            displacedTimes.set(field, column != ColumnFinder.NONE && types[column] == ColumnType.TIMESTAMP);
        }
        halves = new String[dialect.isOfFile() ? types.length : 0];
        Arrays.setAll(halves, column -> header.isDateAndTime(schema, column) ? "" : null);
        repeatedNames = dialect.isOfFile() && header.mayComeAgain(schema, dialect, body)
                ? header.names().stream().map(String::toCharArray).toArray(char[][]::new)
                : new char[0][];
    }

    static EncodedRows parse(Schema schema, Bytes body, Dialect dialect) {
        Bytes text = TextBody.checked(body);
        CsvHeader header = CsvHeader.find(schema, dialect, text);
        if (header == null) {
            return new EncodedRows(Bytes.EMPTY, 0);
        }
        EncodedRows regular = scan(schema, header, text, dialect);
        return regular != null ? regular : parseFully(schema, header, text, dialect);
    }

    /** Null unless the body is regular, and each time is in a field of its own. */
    static @Nullable EncodedRows scan(Schema schema, CsvHeader header, Bytes text, Dialect dialect) {
        return !dialect.equals(Dialect.PLAIN) && new CsvParser(schema, dialect, header, text).joinsTimes()
                ? null
                : CsvScanner.scan(schema, header, text, dialect);
    }

    static EncodedRows parseFully(Schema schema, CsvHeader header, Bytes text, Dialect dialect) {
        return new CsvParser(schema, dialect, header, text).readRecords(header.recordsOf(text));
    }

    private boolean joinsTimes() {
        return !displacedTimes.isEmpty() || Arrays.stream(halves).anyMatch(Objects::nonNull);
    }

    private EncodedRows readRecords(Bytes text) {
        try {
            open(text).forEach(handled -> {});
        } catch (CsvParseException e) {
            // FastCSV wraps whatever is thrown while it reads.
            if (e.getCause() instanceof MillraceException ours) {
                throw ours;
            } else if (e.getCause() == null || e.getCause() instanceof CsvParseException) {
                throw TextBody.fault(line(), "a quoted field is not closed, or has text after its closing quote");
            }
            throw e;
        }
        if (dialect.ofPart() == null) {
            style.checkUnambiguous(new CsvStyle(dialect));
        }
        return TextBody.finish(rows);
    }

    private CsvReader<Boolean> open(Bytes text) {
        CsvReader.CsvReaderBuilder reader = header.reader().maxBufferSize(2 * Limits.INGEST_BODY_BYTES);
        if (text.length() < STREAMED_FROM_BYTES) {
            return reader.build(this, new String(text.array(), text.offset(), text.length(), StandardCharsets.UTF_8));
        }
        ByteArrayInputStream bytes = new ByteArrayInputStream(text.array(), text.offset(), text.length());
        return reader.build(this, new InputStreamReader(bytes, StandardCharsets.UTF_8));
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
        blank = true;
        isNote = false;
        lineStart.setLength(0);
        firstField = -1;
        hasValue = false;
        heldFields = 0;
        unusedTimeOfDay = -1;
        mayLackTimeOfDay = false;
    }

    @Override
    protected void handleField(int index, char[] text, int offset, int length, boolean quoted) {
        if (index == 0 && !quoted && length > 0 && text[offset] == BYTE_ORDER_MARK) {
            handleMarkedField(new String(text, offset + 1, length - 1));
            return;
        }
        if (firstField < 0 && dialect.isOfFile()) {
            if (length > 0) {
                firstField = index;
                isNote = dialect.isNote(lineStart.append(text, offset, length));
            } else {
                lineStart.append(header.separator());
            }
        }
        if (isNote) {
            return;
        }
        if (index == heldFields && index < repeatedNames.length && repeatsName(index, text, offset, length)) {
            heldQuoted.set(heldFields++, quoted);
        } else {
            putHeldFields();
            putField(index, text, offset, length, quoted);
        }
    }

    private boolean repeatsName(int index, char[] text, int offset, int length) {
        return header.padded()
                ? new String(text, offset, length).strip().equals(header.names().get(index))
                : Arrays.equals(repeatedNames[index], 0, repeatedNames[index].length, text, offset, offset + length);
    }

    /** Each of several files that were joined may have begun with a mark, behind which the reader sees no quotes. */
    private void handleMarkedField(String field) {
        boolean quoted = field.startsWith("\"");
        if (quoted && !QUOTED.matcher(field).matches()) {
            throw TextBody.fault(line(), "it has a byte order mark before a quoted field; delete the mark");
        }
        String text = quoted ? field.substring(1, field.length() - 1) : field;
        handleField(0, text.toCharArray(), 0, text.length(), quoted);
    }

    private void putHeldFields() {
        for (int index = 0; index < heldFields; index++) {
            putField(index, repeatedNames[index], 0, repeatedNames[index].length, heldQuoted.get(index));
        }
        heldFields = 0;
    }

    private void putField(int index, char[] text, int offset, int length, boolean quoted) {
        if (dialect.isOfFile() && isGuardedNumber(text, offset, length)) {
            putField(index, text, offset + 2, length - 3, true);
            return;
        }
        int start = offset;
        int end = offset + length;
        while (start < end && isSpace(text[start])) {
            start++;
        }
        while (start < end && isSpace(text[end - 1])) {
            end--;
        }
        blank &= start == end && !quoted;
        if (lookalike != null && lookalike.isOpen()) {
            lookalike.onField(new String(text, start, end - start));
        }
        int column = index < columns.length ? columns[index] : ColumnFinder.NONE;
        if (column == ColumnFinder.NONE) {
            if (start < end) {
                checkMayIgnore(index);
                if (displacedTimes.get(index)) {
                    unusedTimeOfDay = index;
                    mayLackTimeOfDay |= CalendarTime.isTimeOfDay(new String(text, start, end - start));
                }
            }
            return;
        }
        if (dialect.passesOver(types[column])
                || (isNullMark(column, text, start, end - start) && !(quoted && types[column] == ColumnType.VARCHAR))) {
            return;
        }
        try {
            if (types[column] != ColumnType.VARCHAR) {
                putValue(index, text, start, end - start);
            } else if (quoted || (length > 0 && !header.padded())) {
                rows.putText(column, new String(text, offset, length));
            } else if (start < end) {
                rows.putText(column, new String(text, start, end - start));
            }
        } catch (MillraceException e) {
            String value = new String(text, start, end - start);
            boolean mayBeMark = value.chars().noneMatch(Character::isDigit) || value.startsWith("#");
            if (misfit == null && !(mayBeMark && dialect.isOfFile())) {
                throw TextBody.fault(line(), nameOf(index), e.getMessage());
            } else if (misfit == null) {
                misfit = new Word(index, value, String.valueOf(e.getMessage()));
            }
        }
    }

    /** As a null mark, the word would make a record of a line of units or totals. */
    private String adviceFor(Word word) {
        String asMark = dialect.advise("If it stands for no value, give --null " + TextBody.quote(word.text));
        if (hasValue || word.field != firstField) {
            return asMark + (types[columns[word.field]] == ColumnType.TIMESTAMP ? skipAdvice() : "");
        }
        String asLabels = dialect.advise("If the line has units or a note, give --skip-lines '"
                + lineStart.substring(0, Math.min(lineStart.length(), firstField + MOST_ADVISED_CHARS)) + "'");
        boolean hasTimes = Arrays.stream(columns)
                .anyMatch(column -> column != ColumnFinder.NONE && types[column] == ColumnType.TIMESTAMP);
        return hasTimes ? asLabels : asLabels + asMark;
    }

    private String skipAdvice() {
        return dialect.advise("If the line is a total or a note, give its start to --skip-lines");
    }

    /** An export writes {@code ="0017"} to keep a spreadsheet from rounding an id or dropping its zeros. */
    private static boolean isGuardedNumber(char[] text, int offset, int length) {
        return length > 3
                && text[offset] == '='
                && text[offset + 1] == '"'
                && text[offset + length - 1] == '"'
                && Timestamps.isWholeNumber(text, offset + 2, length - 3);
    }

    private String nameOf(int index) {
        return header.names().get(index).isEmpty()
                ? "#" + (index + 1)
                : header.names().get(index);
    }

    private boolean isNullMark(int column, char[] text, int offset, int length) {
        return !nullMarks.areNone() && nullMarks.include(new String(text, offset, length), types[column]);
    }

    private void checkMayIgnore(int index) {
        if (index >= columns.length || !schema.ignoresUnknownFields()) {
            throw TextBody.fault(
                    line(),
                    "field " + (index + 1) + " has a value, but no name in the header"
                            + (index < columns.length
                                    ? dialect.advise("Give --column COLUMN=#" + (index + 1) + " or --skip-unknown")
                                    : ""));
        }
    }

    private void putValue(int index, char[] text, int offset, int length) {
        if (length == 0 || isNullWord(text, offset, length)) {
            return;
        }
        if (text[offset] == TYPESET_MINUS) {
            text[offset] = '-';
        }
        int column = columns[index];
        ColumnType type = types[column];
        if (type == ColumnType.DOUBLE) {
            rows.putDouble(
                    column,
                    decimalCommas.parse(
                            text, offset, length, line(), header.names().get(index)));
        } else if (type == ColumnType.BOOLEAN) {
            rows.putLong(column, TextValues.parseBoolean(new String(text, offset, length)) ? 1 : 0);
        } else if (type == ColumnType.TIMESTAMP) {
            putTime(column, text, offset, length);
        } else {
            rows.putLong(column, decimalCommas.parseWhole(text, offset, length));
        }
        hasValue = true;
    }

    private void putTime(int column, char[] text, int offset, int length) {
        String first = column < halves.length ? halves[column] : null;
        if (first == null) {
            mayLackTimeOfDay |= !displacedTimes.isEmpty()
                    && !CLOCK.matcher(new String(text, offset, length)).find();
            rows.putLong(column, parseTime(column, text, offset, length));
        } else if (first.isEmpty()) {
            halves[column] = new String(text, offset, length);
        } else {
            String second = new String(text, offset, length);
            char[] whole = (first.contains(":") || first.length() <= HOUR_DIGITS
                            ? second + " " + first
                            : first + " " + second)
                    .toCharArray();
            rows.putLong(column, parseTime(column, whole, 0, whole.length));
            halves[column] = "";
        }
    }

    /** Many meters report at each instant, so a time is often the one above it. */
    private long parseTime(int column, char[] text, int offset, int length) {
        if (length <= EPOCH_MS_DIGITS || dialect.countsTimes()) {
            return dialect.parseTime(column, text, offset, length);
        }
        if (column != lastTimeColumn
                || !Arrays.equals(lastTimeText, 0, lastTimeText.length, text, offset, offset + length)) {
            lastTime = dialect.parseTime(column, text, offset, length);
            lastTimeText = Arrays.copyOfRange(text, offset, offset + length);
            lastTimeColumn = column;
        }
        return lastTime;
    }

    private void checkTimesAreWhole() {
        if (mayLackTimeOfDay && unusedTimeOfDay >= 0) {
            throw TextBody.fault(
                    line(),
                    nameOf(unusedTimeOfDay),
                    "if this is a time of day, it would be left out of its date. Give a --column for both fields");
        }
        for (String half : halves) {
            if (half != null && !half.isEmpty()) {
                throw TextBody.fault(
                        line(),
                        TextBody.quote(half) + " needs both a date and a time of day, and the other is missing"
                                + skipAdvice());
            }
        }
    }

    /** Spreadsheets save an empty row as bare separators, so that is no record. One of only NULLs needs a {@code ""}. */
    @Override
    protected Boolean buildRecord() {
        if (heldFields < repeatedNames.length) {
            putHeldFields();
        }
        if (misfit != null) {
            throw TextBody.fault(line(), nameOf(misfit.field), misfit.fault + adviceFor(misfit));
        }
        if (lookalike != null && lookalike.endRecord()) {
            throw TextBody.fault(
                    line(),
                    "it has the header's names, so it could be another file's header or a record. If it is a header, "
                            + "send that file by itself. If it is a record, send it as NDJSON");
        }
        blank |= isNote;
        if (blank) {
            rows.discardRow();
        } else if (getFieldCount() < columns.length && lacksNamedFields()) {
            throw TextBody.fault(
                    line(),
                    "it has " + getFieldCount() + " fields, and the header has " + columns.length + skipAdvice());
        } else {
            style.onRecord(line(), getFieldCount());
            checkTimesAreWhole();
            TextBody.endRow(rows);
        }
        return !blank;
    }

    private boolean lacksNamedFields() {
        return header.names().stream().skip(getFieldCount()).anyMatch(name -> !name.isEmpty());
    }

    private long line() {
        return header.lastLine() + getStartingLineNumber();
    }

    static boolean isNullWord(char[] text, int offset, int length) {
        return text[offset] > '9' && NULL_WORDS.contains(new String(text, offset, length).toLowerCase(Locale.ROOT));
    }

    private static boolean isSpace(char character) {
        return character == ' ' || character == '\t' || character == '\u00A0';
    }
}
