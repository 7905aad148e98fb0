package dev.millrace.records.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV body's header, and what it shows of the body's style. The stream's columns settle both without guessing: the
 * header is the line, and its separator the character, that yields the most of their names.
 *
 * @param line its line number, from 1
 * @param lastLine that of the last line before the records
 * @param end where the records begin in the body
 * @param padded whether it has spaces beside its separators, which are then no part of any value
 * @param columns for each field, the stream's column or {@link ColumnFinder#NONE}
 */
record CsvHeader(int line, int lastLine, int end, char separator, boolean padded, List<String> names, int[] columns) {
    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    static final int MOST_LINES_SEARCHED = 20;

    /** Campbell Scientific's loggers begin a file so. Its second line has the names, and the next two their units and how they were computed. */
    private static final Pattern TOA5 = Pattern.compile("\"?TOA5\"?[,;\t]");

    private static final int TOA5_HEADER_LINES = 4;

    /** Null if the body is blank. */
    static @Nullable CsvHeader find(Schema schema, Dialect dialect, Bytes body) {
        ColumnFinder finder = new ColumnFinder(schema, dialect);
        List<String> above = new ArrayList<>();
        CsvHeader best = search(schema, dialect, body, finder, above);
        if (best == null && !above.isEmpty()) {
            throw TextBody.fault(
                    1,
                    "expected a header that names the stream's columns, and found " + TextBody.quote(above.get(0))
                            + ". " + finder.listColumns()
                            + dialect.advise(
                                    "If it has no header, give one with --header. If notes stand above it, give their start to --skip-lines"));
        }
        if (best != null && dialect.isOfFile()) {
            FieldColumns.complete(schema, dialect, best, finder);
        }
        return best == null ? null : best.checked(schema, dialect, finder);
    }

    /**
     * Lines above the header are a title, unless one could be a record, which must not be dropped.
     * Adds the lines that it passes to {@code above}, apart from the dialect's notes.
     */
    static @Nullable CsvHeader search(
            Schema schema, Dialect dialect, Bytes body, ColumnFinder finder, List<String> above) {
        CsvHeader best = null;
        int start = 0;
        for (int line = 1; start < body.length() && above.size() < MOST_LINES_SEARCHED; line++) {
            int textEnd = endOfLine(body, start);
            String text = textOf(body, start, textEnd);
            start = startOfNextLine(body, textEnd);
            if (text.isBlank()) {
                continue;
            }
            for (char separator : SEPARATORS) {
                if (separator != ',' && text.indexOf(separator) < 0) {
                    continue;
                }
                CsvHeader candidate = read(text, line, start, separator, finder);
                if (candidate.named() > (best == null ? 0 : best.named())
                        && above.stream().noneMatch(title -> candidate.couldHold(schema, title))) {
                    best = candidate;
                }
            }
            if (best != null && best.isBeyondDoubt(schema)) {
                break;
            }
            if (!isNote(text, dialect)) {
                above.add(text);
            }
        }
        return best != null && best.line == 2 && beginsAsToa5(body) ? best.withLabelsIn(body) : best;
    }

    /** Whether more of the header may follow these first lines of its file. */
    boolean mayGoOnPast(Bytes firstLines) {
        return line == 2 && lastLine < TOA5_HEADER_LINES && end == firstLines.length() && beginsAsToa5(firstLines);
    }

    private static boolean beginsAsToa5(Bytes body) {
        return TOA5.matcher(textOf(body, 0, Math.min(body.length(), "'TOA5',".length())))
                .lookingAt();
    }

    /** Someone may have deleted them, so a line that has a number or a time is a record. */
    private CsvHeader withLabelsIn(Bytes body) {
        int textEnd = endOfLine(body, end);
        if (lastLine == TOA5_HEADER_LINES
                || end == body.length()
                || split(textOf(body, end, textEnd), separator, padded).stream().anyMatch(CsvTitles::isValue)) {
            return this;
        }
        return new CsvHeader(line, lastLine + 1, startOfNextLine(body, textEnd), separator, padded, names, columns)
                .withLabelsIn(body);
    }

    private static String textOf(Bytes body, int start, int end) {
        return new String(body.array(), body.offset() + start, end - start, StandardCharsets.UTF_8);
    }

    private static int endOfLine(Bytes body, int start) {
        int end = start;
        while (end < body.length() && byteAt(body, end) != '\n' && byteAt(body, end) != '\r') {
            end++;
        }
        return end;
    }

    private static int startOfNextLine(Bytes body, int textEnd) {
        boolean crlf =
                textEnd + 1 < body.length() && byteAt(body, textEnd) == '\r' && byteAt(body, textEnd + 1) == '\n';
        return Math.min(body.length(), textEnd + (crlf ? 2 : 1));
    }

    private static byte byteAt(Bytes body, int index) {
        return body.array()[body.offset() + index];
    }

    private static CsvHeader read(String text, int line, int end, char separator, ColumnFinder finder) {
        boolean padded = text.contains(separator + " ") || text.contains(" " + separator);
        List<String> names = split(text, separator, padded);
        int[] columns = new int[names.size()];
        Arrays.setAll(columns, index -> finder.find(names.get(index), index));
        return new CsvHeader(line, line, end, separator, padded, names, columns);
    }

    private static List<String> split(String text, char separator, boolean padded) {
        try {
            // A reader costs more than a small body's records do, and only quotes need one.
            List<String> names = new ArrayList<>(
                    text.indexOf('"') < 0
                            ? List.of(text.split("\\" + separator, -1))
                            : reader(separator, padded).ofSingleCsvRecord(text).getFields());
            names.replaceAll(String::strip);
            return names;
        } catch (CsvParseException notAHeader) {
            return List.of(text);
        }
    }

    private static CsvReader.CsvReaderBuilder reader(char separator, boolean padded) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .trimWhitespacesAroundQuotes(padded)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
    }

    /** What follows it in its body. */
    Bytes recordsOf(Bytes body) {
        return body.slice(end, body.length() - end);
    }

    /** A reader for the records. It leaves counting their fields to its caller. */
    CsvReader.CsvReaderBuilder reader() {
        return reader(separator, padded);
    }

    /** Those of the declared columns that have no field. */
    IntStream leftOutOf(Schema table) {
        return table.declaredPlaces().filter(place -> Arrays.stream(columns).noneMatch(column -> column == place));
    }

    /** Only a table has values to keep. */
    void markLeftOut(Schema schema, RowsWriter rows) {
        if (schema.isTable()) {
            leftOutOf(schema).forEach(rows::leaveOut);
        }
    }

    /** Whether two fields make up this column. Two of one name are a mistake. */
    boolean isDateAndTime(Schema schema, int column) {
        List<String> fields = IntStream.range(0, columns.length)
                .filter(field -> columns[field] == column)
                .mapToObj(names::get)
                .toList();
        return schema.columns().get(column).type() == ColumnType.TIMESTAMP
                && fields.size() == 2
                && !fields.get(0).equalsIgnoreCase(fields.get(1));
    }

    /** Whether a line that repeats it cannot be a record, as it could be if all its columns were text. */
    boolean isNoRecord(Schema schema) {
        return Arrays.stream(columns)
                .anyMatch(column -> column != ColumnFinder.NONE
                        && schema.columns().get(column).type() != ColumnType.VARCHAR);
    }

    /**
     * Whether a line of a file that repeats it exactly can be passed over. Nobody means several names as a record. But where all columns are
     * text, the next file's title would have been taken for one.
     */
    boolean mayComeAgain(Schema schema, Dialect dialect, Bytes body) {
        return isNoRecord(schema)
                || (names.stream().filter(name -> !name.isEmpty()).count() > 1
                        && textOf(body, 0, end)
                                .lines()
                                .limit(line - 1)
                                .allMatch(above -> ColumnFinder.lettersOf(above).isEmpty() || isNote(above, dialect)));
    }

    private static boolean isNote(String line, Dialect dialect) {
        return dialect.isNote(line.startsWith("\"") ? line.substring(1) : line);
    }

    private int named() {
        int count = 0;
        for (int column : columns) {
            count += column == ColumnFinder.NONE ? 0 : 1;
        }
        return count;
    }

    private boolean isBeyondDoubt(Schema schema) {
        return named() == schema.columns().size() || (named() > 1 && 2 * named() > names.size());
    }

    private boolean couldHold(Schema schema, String text) {
        return new CsvTitles(schema, this).couldBeRecord(split(text, separator, padded));
    }

    private CsvHeader checked(Schema schema, Dialect dialect, ColumnFinder finder) {
        BitSet seen = new BitSet();
        for (int index = 0; index < columns.length; index++) {
            String name = names.get(index);
            if (columns[index] == ColumnFinder.NONE) {
                if (!name.isEmpty() && !schema.ignoresUnknownFields()) {
                    throw TextBody.fault(line, name, finder.noSuchColumn(name));
                }
            } else if (seen.get(columns[index]) && !(dialect.isOfFile() && isDateAndTime(schema, columns[index]))) {
                throw TextBody.fault(line, name, "the header has this column twice");
            } else {
                seen.set(columns[index]);
            }
        }
        return this;
    }
}
