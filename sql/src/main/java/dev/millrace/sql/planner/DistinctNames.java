package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/** The names of a row's columns, which must differ both to SQL and in a reply. */
final class DistinctNames {
    private final Set<String> keys = new HashSet<>();
    private final Set<String> spellings = new LinkedHashSet<>();

    void add(Name name, Token place) {
        if (!keys.add(name.key()) || !spellings.add(name.written())) {
            throw SqlErrors.bad(place, "two columns are named " + SqlErrors.quote(name.written()));
        }
    }

    List<String> spellings() {
        return List.copyOf(spellings);
    }
}
