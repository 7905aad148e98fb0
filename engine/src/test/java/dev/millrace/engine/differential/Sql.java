package dev.millrace.engine.differential;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** One piece of SQL, as Millrace and as SQLite need it written. */
record Sql(String millrace, String sqlite) {
    static Sql same(String text) {
        return new Sql(text, text);
    }

    /** Fills each ? of the pattern with the next part. */
    static Sql of(String pattern, Sql... parts) {
        return differing(pattern, pattern, parts);
    }

    static Sql differing(String millracePattern, String sqlitePattern, Sql... parts) {
        return new Sql(fill(millracePattern, parts, Sql::millrace), fill(sqlitePattern, parts, Sql::sqlite));
    }

    static Sql list(List<Sql> parts) {
        return of(String.join(", ", Collections.nCopies(parts.size(), "?")), parts.toArray(Sql[]::new));
    }

    private static String fill(String pattern, Sql[] parts, Function<Sql, String> dialect) {
        return pattern.replace("%", "%%")
                .replace("?", "%s")
                .formatted(Arrays.stream(parts).map(dialect).toArray());
    }
}
