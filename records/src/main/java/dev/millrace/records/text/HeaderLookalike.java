package dev.millrace.records.text;

import dev.millrace.records.Schema;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notices a record that has the header's names, in any order and spelling, as the header of a second file may. In a request it must have them
 * all and nothing else, and in a file more of them than of anything else. In a column that is not text a name is refused anyway, so this is needed
 * only where all are.
 */
final class HeaderLookalike {
    private final Set<String> names;
    private final Set<String> met = new HashSet<>();
    private final boolean isOfFile;
    private int others;

    private HeaderLookalike(Set<String> names, boolean isOfFile) {
        this.isOfFile = isOfFile;
        this.names = names;
    }

    /** Null if it is not needed. A program that sends one column may well send its name as a value. */
    static @Nullable HeaderLookalike of(Schema schema, CsvHeader header, Dialect dialect) {
        if (header.isNoRecord(schema)) {
            return null;
        }
        Set<String> names = header.names().stream()
                .map(ColumnFinder::lettersOf)
                .filter(letters -> !letters.isEmpty())
                .collect(Collectors.toSet());
        return names.size() > (dialect.isOfFile() ? 0 : 1) ? new HeaderLookalike(names, dialect.isOfFile()) : null;
    }

    /** Whether the record's later fields still matter. */
    boolean isOpen() {
        return others < (isOfFile ? names.size() : 1);
    }

    void onField(String text) {
        String letters = ColumnFinder.lettersOf(text);
        if (names.contains(letters)) {
            met.add(letters);
        } else {
            others += letters.isEmpty() ? 0 : 1;
        }
    }

    /** Returns whether it was such a record. */
    boolean endRecord() {
        boolean isAlike = isOfFile
                ? met.size() >= Math.min(2, names.size()) && met.size() > others
                : met.size() == names.size() && others == 0;
        others = 0;
        met.clear();
        return isAlike;
    }
}
