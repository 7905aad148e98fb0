package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.Name;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A subscription's names that differ only in case. Lines spell a name as its CREATE did, less any quotes, which might not tell these
 * apart. So they are spelt as they were asked for.
 */
public final class Namesakes {
    private final Set<String> sharedKeys = new HashSet<>();

    public Namesakes(List<Cursor> cursors) {
        Set<String> keys = new HashSet<>();
        for (Cursor cursor : cursors) {
            String key = Name.unquoted(cursor.name()).key();
            if (!keys.add(key)) {
                sharedKeys.add(key);
            }
        }
    }

    /** The query that was asked for by this name, as lines are to give it. */
    public QueryInfo spell(QueryInfo query, String asked) {
        return !sharedKeys.isEmpty() && sharedKeys.contains(Name.unquoted(asked).key()) ? query.spelt(asked) : query;
    }
}
