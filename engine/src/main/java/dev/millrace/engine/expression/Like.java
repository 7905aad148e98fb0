package dev.millrace.engine.expression;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Matches LIKE patterns, in time near the sum of the text's length and the pattern's.
 *
 * <p>The {@code %} signs cut a pattern into <em>segments</em>. The first and last are tied to the ends of the text. Each
 * other one takes its leftmost place, which leaves the most text for those after it, so no choice is ever undone.
 */
public final class Like {
    public static final int NO_ESCAPE = -1;

    /** Stand for {@code _} and {@code %} among the code points of {@link #symbols}. */
    public static final int ANY_ONE = -1;

    public static final int ANY_RUN = -2;

    private static final int NOWHERE = -1;

    /** About what {@link WildcardSearch} costs for each character of the text. */
    private static final int COMPARISONS_A_CHARACTER = 16;

    /** The same in units of {@link Effort}. */
    private static final int MOST_WORK_FOR_A_CHARACTER = 100;

    private final int[] symbols;
    private final int firstSegmentEnd;
    private final int lastSegmentStart;
    private final int searchWorkForACharacter;

    public Like(String pattern, int escape) {
        symbols = symbols(pattern, escape);
        firstSegmentEnd = segmentEnd(0);
        int start = symbols.length;
        while (start > 0 && symbols[start - 1] != ANY_RUN) {
            start--;
        }
        lastSegmentStart = start;
        boolean wildcards = false;
        int longest = 0;
        for (int from = firstSegmentEnd + 1; from < lastSegmentStart; from = segmentEnd(from) + 1) {
            longest = Math.max(longest, segmentEnd(from) - from);
        }
        for (int at = firstSegmentEnd; at < lastSegmentStart; at++) {
            wildcards |= symbols[at] == ANY_ONE;
        }
        searchWorkForACharacter =
                wildcards || longest > COMPARISONS_A_CHARACTER ? Math.min(longest, MOST_WORK_FOR_A_CHARACTER) : 0;
    }

    public static boolean matches(String text, String pattern, int escape) {
        return new Like(pattern, escape).matches(text);
    }

    /** The pattern's code points and wildcards. An escape at its very end stands for itself. */
    public static int[] symbols(String pattern, int escape) {
        int[] symbols = new int[pattern.length()];
        int count = 0;
        for (int at = 0; at < pattern.length(); ) {
            int symbol = pattern.codePointAt(at);
            at += Character.charCount(symbol);
            if (symbol != escape) {
                symbol = symbol == '%' ? ANY_RUN : symbol == '_' ? ANY_ONE : symbol;
            } else if (at < pattern.length()) {
                symbol = pattern.codePointAt(at);
                at += Character.charCount(symbol);
            }
            symbols[count++] = symbol;
        }
        return IntArrays.trim(symbols, count);
    }

    public boolean matches(String text) {
        int at = endOfMatchAt(text, 0, 0, firstSegmentEnd);
        if (firstSegmentEnd == symbols.length) {
            return at == text.length();
        }
        int tail = startOfLastSegment(text);
        for (int from = firstSegmentEnd + 1; from < lastSegmentStart && at >= 0 && at <= tail; ) {
            int to = segmentEnd(from);
            at = from == to ? at : endOfFirstMatch(text, at, from, to);
            from = to + 1;
        }
        return at >= 0 && at <= tail;
    }

    /** What {@link #matches} may cost besides one pass over the text. Only a search for a long part, or for {@code _} among other characters, does. */
    long searchWork(String text) {
        return (long) Math.min(searchWorkForACharacter, text.length()) * text.length();
    }

    private int segmentEnd(int from) {
        int end = from;
        while (end < symbols.length && symbols[end] != ANY_RUN) {
            end++;
        }
        return end;
    }

    private int startOfLastSegment(String text) {
        int at = text.length();
        for (int symbol = symbols.length - 1; symbol >= lastSegmentStart; symbol--) {
            if (at == 0) {
                return NOWHERE;
            }
            int found = text.codePointBefore(at);
            if (symbols[symbol] != found && symbols[symbol] != ANY_ONE) {
                return NOWHERE;
            }
            at -= Character.charCount(found);
        }
        return at;
    }

    /** On a mismatch, the complement of how many symbols did match. */
    private int endOfMatchAt(String text, int start, int from, int to) {
        int at = start;
        for (int symbol = from; symbol < to; symbol++) {
            int found = at < text.length() ? text.codePointAt(at) : NOWHERE;
            if (found == NOWHERE || (symbols[symbol] != found && symbols[symbol] != ANY_ONE)) {
                return ~(symbol - from);
            }
            at += Character.charCount(found);
        }
        return at;
    }

    /** Tries each place in turn, for as long as the near misses have cost less than the other search would have. */
    private int endOfFirstMatch(String text, int start, int from, int to) {
        long comparisons = 0;
        for (int at = start; at + to - from <= text.length(); at += Character.charCount(text.codePointAt(at))) {
            if (symbols[from] != ANY_ONE) {
                at = text.indexOf(symbols[from], at);
                if (at < 0) {
                    return NOWHERE;
                }
            }
            int end = endOfMatchAt(text, at, from, to);
            if (end >= 0) {
                return end;
            }
            comparisons += ~end;
            if (comparisons > COMPARISONS_A_CHARACTER * ((long) at - start + to - from)) {
                return new WildcardSearch(symbols, from, to, text)
                        .first(at, place -> endOfMatchAt(text, place, from, to));
            }
        }
        return NOWHERE;
    }
}
