package dev.millrace.server.postgres.catalog;

import dev.millrace.engine.expression.Like;
import dev.millrace.records.Name;
import dev.millrace.server.postgres.wire.PgType;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.plan.LetterCase;
import dev.millrace.sql.plan.Regex;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that a translated query calls. H2 finds them by reflection, and calls them on the {@link Sandbox}'s thread. */
public final class CatalogFunctions {
    /** By their names in SQL. */
    static final Map<String, String> METHODS = Map.of(
            "joined",
            "joined",
            "replaced",
            "replaced",
            "matches_like",
            "matchesLike",
            "matches_regex",
            "matchesRegex",
            "format_type",
            "formatType",
            "quote_name",
            "quoteName",
            "description_of",
            "descriptionOf",
            "name_part",
            "namePart",
            "name_parts",
            "nameParts");

    private static final int MOST_CHARS = 4096;
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z_0-9]*");
    private static final Pattern NAME_PART = Pattern.compile("\"((?:[^\"]++|\"\")*+)\"|[^.\"\\s]++");

    private CatalogFunctions() {}

    public static @Nullable String joined(@Nullable String one, @Nullable String other) {
        return one == null || other == null ? null : bounded(one + other);
    }

    public static @Nullable String replaced(@Nullable String text, @Nullable String old, @Nullable String with) {
        if (text == null || old == null || with == null) {
            return null;
        }
        checkLength((long) text.length() / Math.max(1, old.length()) * with.length());
        return old.isEmpty() ? text : bounded(text.replace(old, with));
    }

    public static @Nullable Boolean matchesLike(
            @Nullable String text, @Nullable String pattern, String escape, boolean ignoresCase) {
        if (text == null || pattern == null) {
            return null;
        }
        Sandbox.current().check();
        int mark = escape.isEmpty() ? Like.NO_ESCAPE : escape.codePointAt(0);
        return ignoresCase
                ? Like.matches(LetterCase.lower(text), LetterCase.lower(pattern), mark)
                : Like.matches(text, pattern, mark);
    }

    public static @Nullable Boolean matchesRegex(@Nullable String text, @Nullable String pattern, boolean ignoresCase) {
        if (text == null || pattern == null) {
            return null;
        }
        Regex regex = Sandbox.current().regex(pattern, ignoresCase ? "i" : "");
        return regex.matcher(regex.prepare(bounded(text))).find();
    }

    /** No type here has a modifier. */
    public static @Nullable String formatType(@Nullable Long oid, @Nullable Long unusedModifier) {
        return Stream.of(PgType.values())
                .filter(type -> oid != null && type.oid() == oid)
                .map(PgType::sqlName)
                .findFirst()
                .orElse(null);
    }

    public static @Nullable String quoteName(@Nullable String name) {
        return name == null
                ? null
                : bounded(new Name(name, !PLAIN_NAME.matcher(name).matches()).sql());
    }

    public static @Nullable String descriptionOf(@Nullable Long oid) {
        Listed listed = Sandbox.current().listed(oid);
        return listed == null ? null : listed.kind();
    }

    public static @Nullable Integer nameParts(@Nullable String name) {
        return name == null ? null : partsOf(name).size();
    }

    /** Counted from 1, or with -1 the last. */
    public static @Nullable String namePart(@Nullable String name, int number) {
        List<String> parts = name == null ? List.of() : partsOf(name);
        int index = number < 0 ? parts.size() - 1 : number - 1;
        return index >= 0 && index < parts.size() ? parts.get(index) : null;
    }

    private static List<String> partsOf(String name) {
        return NAME_PART
                .matcher(bounded(name))
                .results()
                .map(part -> part.group(1) == null
                        ? Name.unquoted(part.group()).key()
                        : part.group(1).replace("\"\"", "\""))
                .toList();
    }

    private static String bounded(String text) {
        checkLength(text.length());
        return text;
    }

    private static void checkLength(long chars) {
        Sandbox.current().check();
        if (chars > MOST_CHARS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                    "a query on the catalogs works on text of at most " + MOST_CHARS + " characters");
        }
    }
}
