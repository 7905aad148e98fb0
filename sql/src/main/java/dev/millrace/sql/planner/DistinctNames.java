package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/** The names of a row's columns, which must differ both to SQL and in a reply. */
final class DistinctNames {
    private final Set<String> keys = new HashSet<>();
    private final Set<String> spellings = new LinkedHashSet<>();

    private final Map<String, String> reserved = new HashMap<>();

    /** Keeps a name for {@link #addReserved}. Any other use of it is refused, for this reason. */
    void reserve(String key, String reason) {
        reserved.put(key, reason);
    }

    void addReserved(String key) {
        spellings.add(key);
    }

    void add(Name name, Token place) {
        if (reserved.containsKey(name.key())) {
            throw SqlErrors.bad(place, SqlErrors.quote(name.written()) + " " + reserved.get(name.key()));
        }
        if (!keys.add(name.key()) || !spellings.add(name.written())) {
            throw SqlErrors.bad(place, "two columns are named " + SqlErrors.quote(name.written()));
        }
    }

    /** The word, with as many underscores in front as make it a free name. */
    Name unused(String word) {
        return keys.contains(word) || spellings.contains(word) ? unused("_" + word) : new Name(word, false);
    }

    List<String> spellings() {
        return List.copyOf(spellings);
    }
}
