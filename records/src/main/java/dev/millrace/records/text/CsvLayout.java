package dev.millrace.records.text;

import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to cut a CSV file into bodies that the parser reads as it would the whole.
 *
 * @param headerBytes the length of the header and all above it, with which each body must begin
 * @param padded whether spaces may stand between a separator and a quote
 * @param lineEnd the last character of each line
 */
public record CsvLayout(int headerBytes, char separator, boolean padded, char lineEnd) {
    /** For a file that has no header, which the parser will refuse however it is cut. */
    public static final CsvLayout HEADLESS = new CsvLayout(0, ',', false, '\n');

    /** Reads a file's first whole lines. Null if the header may be yet to come. */
    public static @Nullable CsvLayout of(Schema schema, Dialect dialect, Bytes firstLines) {
        Bytes text = TextBody.withoutMark(firstLines);
        List<String> passed = new ArrayList<>();
        CsvHeader header = CsvHeader.search(schema, dialect, text, new ColumnFinder(schema, dialect), passed);
        if (header == null) {
            return passed.size() < CsvHeader.MOST_LINES_SEARCHED ? null : HEADLESS;
        }
        if (header.mayGoOnPast(text)) {
            return null;
        }
        char lineEnd = text.array()[text.offset() + header.end() - 1] == '\r' ? '\r' : '\n';
        int markBytes = firstLines.length() - text.length();
        return new CsvLayout(markBytes + header.end(), header.separator(), header.padded(), lineEnd);
    }

    /**
     * Whether a file begins with a header that has a field for each of the table's columns.
     *
     * @throws MillraceException if it begins with other text, or the header has a fault
     */
    public static boolean namesEveryColumn(Schema table, Dialect dialect, Bytes opening) {
        CsvHeader header = CsvHeader.find(table, dialect, TextBody.withoutMark(opening));
        return header != null && header.leftOutOf(table).findAny().isEmpty();
    }
}
