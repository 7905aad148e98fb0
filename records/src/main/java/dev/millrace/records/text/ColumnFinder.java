package dev.millrace.records.text;

import dev.millrace.records.Column;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the column that a field's name means. */
final class ColumnFinder {
    static final int NONE = -1;

    private static final int MOST_LISTED = 12;

    private final List<Column> columns;
    private final Map<String, Integer> byKey = new HashMap<>();

    ColumnFinder(Schema schema) {
        columns = schema.columns();
    }

    /** Fields mostly come in the stream's order and spelling, and then a small body never pays to build the map. */
    int find(String name, int likelyIndex) {
        if (likelyIndex < columns.size()
                && columns.get(likelyIndex).name().written().equals(name)) {
            return likelyIndex;
        }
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

    String noSuchColumn() {
        return "the stream has no such column. " + listColumns();
    }

    String listColumns() {
        return columns.stream()
                .limit(MOST_LISTED)
                .map(column -> column.name().written())
                .collect(Collectors.joining(", ", "Its columns are ", columns.size() > MOST_LISTED ? ", ..." : ""));
    }
}
