package dev.millrace.sql.plan;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Respells a regular expression of PostgreSQL's for RE2, and refuses what the two would read differently. It also measures it
 * before it is compiled, since RE2/J writes nested repeats out however long that is.
 */
final class RegexDialect {
    private static final int MOST_NESTING = 32;
    private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,9})(?:,(\\d{0,9}))?}");
    private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(\\w+):]");

    /** @param choices how many quantifiers and bars have been read */
    private record Mark(long size, int choices, int captures, int lazyParts, int greedyParts) {}

    private final String source;
    private final boolean ignoresCase;
    private final StringBuilder out = new StringBuilder();
    /** How things stood where each open group began. */
    private final Deque<Mark> open = new ArrayDeque<>();

    private int at;
    private long size = 1;
    private long lastAtom;
    private boolean quantified;
    private boolean lazy;
    private int lazyParts;
    private int greedyParts;
    private boolean hasAlternatives;
    private boolean hasEscapeInRange;
    private boolean endsAnchored;
    private int choices;
    private int captures;
    /** How things stood where the last atom began, if it is a group. */
    private @Nullable Mark lastGroup;

    private boolean hasUnevenLaziness;
    private boolean repeatsUnevenCapture;

    /** To ignore case, letters become small ones, as those of the text must. */
    RegexDialect(String source, boolean ignoresCase) {
        this.source = source;
        this.ignoresCase = ignoresCase;
        while (at < source.length()) {
            readOne();
            if (size > Regex.MOST_SIZE || open.size() > MOST_NESTING) {
                throw new IllegalArgumentException("a regular expression may have " + Regex.MOST_SIZE
                        + " parts with its repeats written out, nested " + MOST_NESTING + " deep");
            }
        }
    }

    String inRe2() {
        return out.toString();
    }

    int size() {
        return (int) size;
    }

    /** As in PostgreSQL, the first quantifier says whether the whole match is the longest. */
    boolean isLazy() {
        return lazy;
    }

    /** RE2 then reads another set of characters. Stored queries may have such a pattern, so it is not refused here. */
    boolean hasEscapeInRange() {
        return hasEscapeInRange;
    }

    /** Whether RE2, which lets each quantifier choose, may end a match elsewhere than PostgreSQL, which takes the shortest or longest whole. */
    boolean mixesPreferences() {
        return lazyParts > 0 && (hasAlternatives || !lazy || (greedyParts > 0 && !endsAnchored));
    }

    /** Whether a group is repeated in rounds that may differ in length. RE2 and PostgreSQL divide the text among those differently. */
    boolean repeatsUnevenCapture() {
        return repeatsUnevenCapture;
    }

    /** Whether a group is both lazy and greedy, or captures under a lazy quantifier. PostgreSQL takes a group's text as a whole. */
    boolean hasUnevenLaziness() {
        return hasUnevenLaziness;
    }

    private void readOne() {
        Matcher bound = source.charAt(at) == '{' ? BOUND.matcher(source).region(at, source.length()) : null;
        if (bound != null && bound.lookingAt()) {
            boolean endless = bound.group(2) == null || bound.group(2).isEmpty();
            size += (lastAtom + 1) * Long.parseLong(bound.group(endless ? 1 : 2));
            at = bound.end();
            quantify(bound.group());
            return;
        }
        int point = next();
        long before = size++;
        hasAlternatives |= point == '|';
        choices += point == '|' ? 1 : 0;
        Mark opened = point == ')' ? open.poll() : null;
        endsAnchored = point == '$';
        switch (point) {
            case '*', '+', '?' -> quantify(Character.toString(point));
            case '(' -> openGroup(before);
            case ')' -> {
                before = opened == null ? before : opened.size;
                out.append(')');
            }
            case '[' -> readBracket();
            case '\\' -> out.append(escape(next()));
            default -> out.appendCodePoint(ignoresCase ? LetterCase.lower(point) : point);
        }
        lastAtom = size - before;
        lastGroup = opened;
        checkLastGroup();
    }

    private void checkLastGroup() {
        hasUnevenLaziness |=
                lastGroup != null && lazyParts > lastGroup.lazyParts && greedyParts > lastGroup.greedyParts;
    }

    private void quantify(String quantifier) {
        boolean shortest = skip("?");
        lazy |= shortest && !quantified;
        quantified = true;
        if (lastGroup != null && captures > lastGroup.captures) {
            repeatsUnevenCapture |= choices > lastGroup.choices && !quantifier.equals("?");
            hasUnevenLaziness |= shortest;
        }
        choices++;
        endsAnchored = false;
        lazyParts += shortest ? 1 : 0;
        greedyParts += !shortest && (quantifier.length() == 1 || quantifier.contains(",")) ? 1 : 0;
        checkLastGroup();
        out.append(quantifier).append(shortest ? "?" : "");
    }

    private void openGroup(long sizeBefore) {
        open.push(new Mark(sizeBefore, choices, captures, lazyParts, greedyParts));
        boolean isCapture = !skip("?:");
        captures += isCapture ? 1 : 0;
        out.append(isCapture ? "(" : "(?:");
        if (skip("?")) {
            throw new IllegalArgumentException(
                    "looking ahead or behind is not supported, nor an option but a leading (?i)");
        }
    }

    private void readBracket() {
        out.append(skip("^") ? "[^" : "[");
        do {
            size++;
            Matcher named = NAMED_CLASS.matcher(source).region(at, source.length());
            if (named.lookingAt()) {
                out.append(ignoresCase && named.group(1).equals("upper") ? "[:lower:]" : named.group());
                at = named.end();
            } else if (source.startsWith("[.", at) || source.startsWith("[=", at)) {
                throw new IllegalArgumentException("a collating element is not supported");
            } else if (skip("\\")) {
                out.append(escape(next()));
                hasEscapeInRange |= source.startsWith("-", at) && !source.startsWith("-]", at);
            } else {
                int low = next();
                hasEscapeInRange |= source.startsWith("-\\", at);
                addRange(low, !source.startsWith("-]", at) && skip("-") ? next() : low);
            }
        } while (!skip("]") && size <= Regex.MOST_SIZE);
        out.append(']');
    }

    private void addRange(int low, int high) {
        out.append(literal(low)).append('-').append(literal(high));
        for (int point = low; ignoresCase && point <= high && size <= Regex.MOST_SIZE; point++) {
            size += point % 64 == 63 ? 1 : 0;
            out.append(LetterCase.lower(point) == point ? "" : literal(LetterCase.lower(point)));
        }
    }

    private static String escape(int point) {
        if (point == 'y' || point == 'Y' || point == 'Z') {
            return point == 'y' ? "\\b" : point == 'Y' ? "\\B" : "\\z";
        } else if ("dDsSwWAfnrtv".indexOf(point) >= 0) {
            return "\\" + (char) point;
        } else if (point < 128 && Character.isLetterOrDigit(point)) {
            throw new IllegalArgumentException("\\" + (char) point + " is not supported in a regular expression"
                    + (point == 'b' ? "; a word's edge is \\y" : ""));
        }
        return literal(point);
    }

    private static String literal(int point) {
        return "\\x{" + Integer.toHexString(point) + "}";
    }

    private boolean skip(String text) {
        boolean found = source.startsWith(text, at);
        at += found ? text.length() : 0;
        return found;
    }

    private int next() {
        if (at == source.length()) {
            throw new IllegalArgumentException("this is not a regular expression: it ends too soon");
        }
        int point = source.codePointAt(at);
        at += Character.charCount(point);
        return point;
    }
}
