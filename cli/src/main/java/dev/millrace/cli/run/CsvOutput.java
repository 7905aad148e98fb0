package dev.millrace.cli.run;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import dev.millrace.cli.output.Terminal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One sheet. Several queries share the columns whose names they share, after a first that says whose each row is. */
final class CsvOutput implements Output {
    /** What a spreadsheet would take for a formula. */
    private static final Pattern FORMULA = Pattern.compile("\\s*[=+\\-@\uFF1D\uFF0B\uFF0D\uFF20]|[\t\r\n]");

    /** A spreadsheet that splits at semicolons or tabs must not find a new cell inside a text. */
    private static final QuoteStrategy QUOTING = new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int line, int field) {
            return true;
        }

        @Override
        public boolean quoteValue(int line, int field, String value) {
            return value.indexOf(';') >= 0 || value.indexOf('\t') >= 0;
        }
    };

    private final CsvWriter csv;
    private final boolean namesQueries;
    private final List<String> headings = new ArrayList<>();
    private final Map<String, int[]> placesByQuery = new HashMap<>();

    CsvOutput(List<ResultShape> shapes, PrintWriter out) {
        csv = CsvWriter.builder()
                .lineDelimiter(LineDelimiter.LF)
                .quoteStrategy(QUOTING)
                .build(out);
        namesQueries = shapes.size() > 1;
        if (namesQueries) {
            headings.add("query");
        }
        Map<String, Integer> places = new HashMap<>();
        for (ResultShape shape : shapes) {
            placesByQuery.put(
                    shape.name(),
                    shape.headings().stream()
                            .mapToInt(name -> places.computeIfAbsent(name, this::addHeading))
                            .toArray());
        }
        csv.writeRecord(headings.stream().map(CsvOutput::cell).toList());
    }

    @Override
    public void write(ResultWindow window) {
        int[] places = Objects.requireNonNull(placesByQuery.get(window.shape().name()));
        @Nullable String[] cells = new String[headings.size()];
        if (namesQueries) {
            cells[0] = cell(window.shape().name());
        }
        window.forEachRow(row -> {
            for (int column = 0; column < places.length; column++) {
                Object value = row.get(column);
                cells[places[column]] = value == null ? null : cell(value);
            }
            csv.writeRecord(cells);
        });
    }

    @Override
    public void finish() {
        try {
            csv.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int addHeading(String name) {
        headings.add(name);
        return headings.size() - 1;
    }

    private static String cell(Object value) {
        if (value instanceof String text) {
            return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
        }
        return Terminal.spell(value);
    }
}
