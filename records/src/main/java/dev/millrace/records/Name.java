package dev.millrace.records;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a stream, query or column.
 *
 * @param written how replies spell it
 * @param quoted whether its case matters
 */
public record Name(String written, boolean quoted) {
    public static final String USER_RULE = "1 to 64 letters, digits and _ . @ -, and starts with none of . @ -";

    private static final Pattern OF_USER = Pattern.compile("\\w[\\w.@-]{0,63}");
    private static final int MOST_LISTED = 20;

    /** Whether it keeps the {@link #USER_RULE}, as the names of users, teams and tokens must. */
    public static boolean isOfUser(String text) {
        return OF_USER.matcher(text).matches();
    }

    /** The first few, for a message. */
    public static String someOf(List<String> names) {
        return String.join(", ", names.subList(0, Math.min(names.size(), MOST_LISTED)))
                + (names.size() > MOST_LISTED ? " and " + (names.size() - MOST_LISTED) + " more" : "");
    }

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

    /** The names that {@link #find} tries for this text, in order. They may be the same. */
    public static List<Name> foundBy(String text) {
        return List.of(new Name(text, true), unquoted(text));
    }

    /** Looks up text that had no way to be quoted, as in a URL or a CSV header: as it is first, then ignoring case. */
    public static <T> @Nullable T find(Map<String, T> byKey, String text) {
        for (Name name : foundBy(text)) {
            T found = byKey.get(name.key());
            if (found != null) {
                return found;
            }
        }
        return null;
    }
}
