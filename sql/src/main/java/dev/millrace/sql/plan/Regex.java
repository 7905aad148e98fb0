package dev.millrace.sql.plan;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/** A regular expression of PostgreSQL's, which RE2/J matches in linear time. Safe from any thread. */
public final class Regex {
    /** The most steps that a character of text may cost. */
    public static final int MOST_SIZE = 2000;

    private static final String IGNORE_CASE = "(?i)";
    private static final int MOST_GROUPS = 32;
    private static final int MOST_FLAGS = 8;

    private final Pattern pattern;
    private final boolean ignoresCase;
    private final RegexDialect dialect;

    /** @throws IllegalArgumentException with a message for whoever wrote the pattern */
    public Regex(String source, String flags) {
        if (flags.length() > MOST_FLAGS || flags.chars().anyMatch(flag -> "gic".indexOf(flag) < 0)) {
            throw new IllegalArgumentException("the only flags are i, c and g");
        }
        ignoresCase = ignoresCase(source, flags);
        dialect = new RegexDialect(withoutOption(source), ignoresCase);
        try {
            pattern = Pattern.compile(dialect.inRe2(), Pattern.DOTALL | (dialect.isLazy() ? 0 : Pattern.LONGEST_MATCH));
        } catch (PatternSyntaxException mistake) {
            throw new IllegalArgumentException(
                    "this is not a regular expression: " + mistake.getDescription(), mistake);
        }
        if (groups() > MOST_GROUPS) {
            throw new IllegalArgumentException("a regular expression may capture at most " + MOST_GROUPS + " groups");
        }
    }

    /** Its length, with each counted repeat written out. */
    public int size() {
        return dialect.size();
    }

    /**
     * Gives a spelling of the pattern that has PostgreSQL's answers, or refuses it.
     *
     * @param locates it matters where a match ends, and not only whether there is one
     * @param captures the text of its groups matters too
     * @throws IllegalArgumentException with a message for whoever wrote the pattern
     */
    public static String faithful(String source, String flags, boolean locates, boolean captures) {
        Regex regex = new Regex(source, flags);
        regex.checkParts(locates, captures);
        if (!captures || regex.groups() == 0 || !RegexCaptures.mayDiffer(regex.dialect)) {
            return source;
        }
        String reordered = RegexCaptures.withLongestWordsFirst(source);
        if (RegexCaptures.mayDiffer(new Regex(reordered, flags).dialect)) {
            throw new IllegalArgumentException(
                    "groups are not supported where a choice could leave text to a later part that an earlier one could take;"
                            + " put the longer alternative first, or a separator between the parts");
        }
        return reordered;
    }

    private void checkParts(boolean locates, boolean captures) {
        if (dialect.hasEscapeInRange()) {
            throw new IllegalArgumentException(
                    "an escape is not supported beside a - in brackets; put a plain - last, and list an escaped character by itself");
        } else if (locates && dialect.mixesPreferences()) {
            throw new IllegalArgumentException(
                    "a lazy quantifier is not supported together with a greedy one or with |; use a class such as [^-]* in its place");
        } else if (captures && dialect.repeatsUnevenCapture()) {
            throw new IllegalArgumentException(
                    "capturing within a repeated group that has a quantifier or | is not supported; begin such a group with (?:");
        } else if (captures && dialect.hasUnevenLaziness()) {
            throw new IllegalArgumentException(
                    "a lazy quantifier is not supported on a group that captures, or in one group with a greedy one; give it a group of its own");
        }
    }

    /** The same without compiling it, which takes time in proportion. */
    public static int sizeOf(String source) {
        return new RegexDialect(withoutOption(source), false).size();
    }

    static boolean ignoresCase(String source, String flags) {
        return source.startsWith(IGNORE_CASE) || flags.lastIndexOf('i') > flags.lastIndexOf('c');
    }

    static String withoutOption(String source) {
        return source.startsWith(IGNORE_CASE) ? source.substring(IGNORE_CASE.length()) : source;
    }

    public int groups() {
        return pattern.groupCount();
    }

    /** Matches over what {@link #prepare} gave. */
    public Matcher matcher(CharSequence prepared) {
        return pattern.matcher(prepared);
    }

    /** Keeps every position. RE2/J's own way to ignore case would follow the JDK's version of Unicode. */
    public String prepare(String text) {
        return ignoresCase ? LetterCase.lower(text) : text;
    }
}
