package dev.millrace.records;

import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The name of a stream, query or column.
 *
 * @param written how replies spell it
 * @param quoted whether its case matters
 */
public record Name(String written, boolean quoted) {
    public static Name unquoted(String written) {
        return new Name(written, false);
    }

    /** For a subquery or a derived stream. No statement can spell such a name without quotes. */
    public static Name internal(String text) {
        return unquoted("#" + text);
    }

    public boolean isInternal() {
        return !quoted && written.startsWith("#");
    }

    /** Two names are the same exactly when their keys are. */
    public String key() {
        return quoted ? written : written.toLowerCase(Locale.ROOT);
    }

    /** As a statement would spell it. */
    public String sql() {
        return quoted ? '"' + written.replace("\"", "\"\"") + '"' : written;
    }

    /** Looks up text that had no way to be quoted, as in a URL or a CSV header: as it is first, then ignoring case. */
    public static <T> @Nullable T find(Map<String, T> byKey, String text) {
        T exact = byKey.get(text);
        return exact != null ? exact : byKey.get(unquoted(text).key());
    }
}
