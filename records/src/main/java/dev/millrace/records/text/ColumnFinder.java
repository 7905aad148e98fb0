package dev.millrace.records.text;

import dev.millrace.records.Column;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the column that a field's name means. */
final class ColumnFinder {
    static final int NONE = -1;

    private static final int MOST_LISTED = 12;
    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

    private final List<Column> columns;
    private final Map<String, Integer> byKey = new HashMap<>();

    /** For a file, or with sources: what each name that has been met means. */
    private final Map<String, Integer> byField = new HashMap<>();

    private final Dialect dialect;

    ColumnFinder(Schema schema, Dialect dialect) {
        this.dialect = dialect;
        columns = schema.columns();
    }

    /** Fields mostly come in the stream's order and spelling, and then a small body never pays to build the map. */
    int find(String name, int likelyIndex) {
        if (dialect.sources().isEmpty()
                && likelyIndex < columns.size()
                && columns.get(likelyIndex).name().written().equals(name)) {
            return likelyIndex;
        }
        return dialect.isOfFile() || !dialect.sources().isEmpty()
                ? byField.computeIfAbsent(name, this::findWithSources)
                : findExactly(name);
    }

    /** People head a column "Meter ID" that SQL calls meter_id, so at last only letters and digits are compared. */
    int columnNamed(String name) {
        String letters = lettersOf(name);
        return Stream.<Predicate<String>>of(
                        name::equals,
                        name::equalsIgnoreCase,
                        other -> !letters.isEmpty() && lettersOf(other).equals(letters))
                .flatMapToInt(alike -> IntStream.range(0, columns.size())
                        .filter(index -> alike.test(columns.get(index).name().written())))
                .findFirst()
                .orElse(NONE);
    }

    private int findWithSources(String field) {
        for (Dialect.Source source : dialect.sources()) {
            if (source.field().equalsIgnoreCase(field)) {
                dialect.unmet().remove(source);
                return columnNamed(source.column());
            }
        }
        return displacedFrom(field) == NONE ? byName(field) : NONE;
    }

    /** The column that has this field's name, if it comes from another field. Otherwise {@link #NONE}. */
    int displacedFrom(String field) {
        int column = dialect.sources().isEmpty() ? NONE : byName(field);
        return dialect.sources().stream().anyMatch(source -> columnNamed(source.column()) == column) ? column : NONE;
    }

    private int byName(String field) {
        return dialect.isOfFile() ? columnNamed(field) : findExactly(field);
    }

    static String lettersOf(String name) {
        return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    private int findExactly(String name) {
        if (byKey.isEmpty()) {
            for (int index = 0; index < columns.size(); index++) {
                byKey.put(columns.get(index).name().key(), index);
            }
        }
        Integer index = Name.find(byKey, name);
        if (index == null) {
            return NONE;
        }
        Name found = columns.get(index).name();
        return found.quoted() && !found.written().equals(name) ? NONE : index;
    }

    String noSuchColumn(String field) {
        if (displacedFrom(field) != NONE) {
            return "--column takes this column from another field, so this one has no column"
                    + dialect.advise("Give it a --column too, or else --skip-unknown");
        }
        return noSuchColumn();
    }

    String noSuchColumn() {
        return "the stream has no such column. " + listColumns()
                + dialect.advise("Give --column COLUMN=FIELD if it is one of them, or else --skip-unknown");
    }

    String listColumns() {
        return columns.stream()
                .limit(MOST_LISTED)
                .map(column -> column.name().written())
                .collect(Collectors.joining(", ", "Its columns are ", columns.size() > MOST_LISTED ? ", ..." : ""));
    }
}
