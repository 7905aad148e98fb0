package dev.millrace.engine.expression;

import static dev.millrace.engine.expression.RegexPlaces.ANY_SETTING;
import static dev.millrace.engine.expression.RegexPlaces.SETTINGS;

import dev.millrace.sql.plan.RegexOutline;
import dev.millrace.sql.plan.RegexTree;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a regular expression in a short ASCII text, about ten times sooner than RE2/J. It follows all the {@linkplain RegexPlaces places}
 * that a match may be at. It knows nothing of which way through a pattern is preferred, and where that matters it leaves the answer to
 * RE2/J. Safe from any thread.
 */
final class RegexScanner {
    /** These are what it gives in place of a span. */
    static final long NOT_FOUND = -1;

    static final long UNSURE = -2;

    /** In place of a group, when any match will do. */
    private static final int ANY_MATCH = -1;

    /** A <em>thread</em> is its place, where its match began, and the span of the group so far. */
    private static final int THREAD = 4;

    private static final int UNSET = -1;

    /** In place of the start of a span, if two ways have led to different ones. */
    private static final int DISPUTED = -2;

    private static final long[] WORD_CHARACTERS = RegexPlaces.CLASSES.get(new RegexTree.Atom("\\w"));

    private final long[] taken;
    private final int[] edges;
    private final long[] groups;
    private final long repeatedGroups;
    private final int groupCount;
    private final int placeCount;
    private final boolean ignoresCase;
    private final boolean isLazy;
    private final boolean hasWordEdges;
    private final boolean hasEnd;

    /** RE2/J might spend too many steps on a longer text, which is a fault. */
    private final int longestText;

    /** Null if the pattern is too long for one. */
    private final @Nullable ShortRegex quick;

    /** For each group, a bit for each of the short pattern's places that is in it. */
    private final long[] placesOfGroups;

    RegexScanner(RegexOutline outline) {
        RegexPlaces places = new RegexPlaces(outline);
        taken = places.taken.toLongArray();
        edges = places.hasGivenUp() ? new int[0] : places.packEdges();
        groups = places.groupCount == 0 ? new long[0] : places.groups.toLongArray();
        repeatedGroups = places.repeatedGroups;
        groupCount = places.groupCount;
        placeCount = places.groups.size();
        ignoresCase = outline.ignoresCase();
        isLazy = outline.isLazy();
        hasWordEdges = places.hasWordEdges;
        hasEnd = places.hasEnd;
        longestText = places.hasGivenUp() ? -1 : (int) (2 * Arguments.MOST_STEPS / outline.mostSteps(0, 2)) - 2;
        quick = places.hasGivenUp() || placeCount > ShortRegex.MOST_PLACES
                ? null
                : new ShortRegex(places, edges, ignoresCase);
        placesOfGroups = new long[quick == null ? 0 : groupCount + 1];
        for (int group = 1; group < placesOfGroups.length; group++) {
            for (int place = 1; place < placeCount; place++) {
                placesOfGroups[group] |= (groups[place] >>> group & 1) << place;
            }
        }
    }

    static int startOf(long span) {
        return (int) (span >> Integer.SIZE);
    }

    static int endOf(long span) {
        return (int) span;
    }

    /** In hundreds of bytes. */
    int weight() {
        return 3
                + (Long.BYTES * (taken.length + groups.length)
                                + Integer.BYTES * edges.length
                                + (quick == null ? 0 : quick.retainedBytes()))
                        / 100;
    }

    /** Gives 0 if there is any match. */
    long find(String text, Arguments payer) {
        if (!canRead(text)) {
            return UNSURE;
        }
        return quick == null ? scan(text, ANY_MATCH, payer) : quick.find(text, payer);
    }

    /** Gives the span of a group in the first match, or with 0 that of the match. */
    long locate(String text, long group, Arguments payer) {
        if (!canRead(text)
                || isLazy
                || group > groupCount
                || (group > 0 && (hasWordEdges || (repeatedGroups >>> group & 1) != 0))) {
            return UNSURE;
        }
        long match = quick == null ? UNSURE : quick.locate(text, payer);
        if (quick == null || match == UNSURE) {
            return scan(text, (int) group, payer);
        } else if (match == NOT_FOUND || group == 0) {
            return match;
        }
        return isCutShort(text, endOf(match)) ? UNSURE : quick.partIn(placesOfGroups[(int) group], match, text, payer);
    }

    private boolean canRead(String text) {
        return text.length() <= longestText && Texts.isAscii(text);
    }

    /** RE2/J finds groups in a second search, of a text that it has cut short. */
    private boolean isCutShort(String text, int matchEnd) {
        return hasEnd && matchEnd < text.length();
    }

    private long scan(String text, int group, Arguments payer) {
        // For each place: where in the text it was last reached, and by which thread. Then two lists of threads, in
        // order of their starts.
        int[] lists = payer.scratch((2 + 2 * THREAD) * placeCount);
        Arrays.fill(lists, 0, placeCount, -1);
        int now = 2 * placeCount;
        int then = now + THREAD * placeCount;
        int end = now;
        int start = Integer.MAX_VALUE;
        int matchEnd = UNSET;
        long span = NOT_FOUND;
        long steps = 0;
        for (int at = 0; at <= text.length() && (end > now || matchEnd == UNSET); at++) {
            if (matchEnd == UNSET) {
                at = end == now && at > 0 && (edges[0] & ANY_SETTING) == 0 ? nextBeginning(text, at) : at;
                end = put(lists, end, 0, at, UNSET, UNSET);
            }
            int setting = 1 << settingAt(text, at, hasWordEdges);
            int next = at < text.length() ? letterAt(text, at) : 0;
            int thenEnd = then;
            for (int thread = now; thread < end && lists[thread + 1] <= start; thread += THREAD) {
                int place = lists[thread];
                if ((edges[place] & setting) != 0) {
                    if (group == ANY_MATCH) {
                        payer.count(steps);
                        return 0;
                    }
                    long own =
                            group == 0 ? spanOf(lists[thread + 1], at) : spanOf(lists[thread + 2], lists[thread + 3]);
                    span = own < 0 || (matchEnd == at && own != span) ? UNSURE : own;
                    start = lists[thread + 1];
                    matchEnd = at;
                }
                for (int edge = edges[place] >>> SETTINGS; edge < edges[place + 1] >>> SETTINGS; edge++) {
                    int target = edges[edge] >>> SETTINGS;
                    if ((edges[edge] & setting) != 0 && takes(taken, target, next)) {
                        thenEnd = follow(lists, thread, target, at, group, thenEnd);
                    }
                    steps += 2;
                }
            }
            end = thenEnd;
            int swapped = now;
            now = then;
            then = swapped;
        }
        payer.count(steps);
        return group > 0 && matchEnd != UNSET && isCutShort(text, matchEnd) ? UNSURE : span;
    }

    /** Takes a thread to a place by the character at a position. Returns where the list of such threads ends then. */
    private int follow(int[] lists, int thread, int place, int at, int group, int end) {
        boolean isInGroup = group > 0 && (groups[place] >>> group & 1) != 0;
        int from = isInGroup && lists[thread + 2] == UNSET ? at : lists[thread + 2];
        int to = isInGroup ? at + 1 : lists[thread + 3];
        if (lists[place] != at) {
            lists[place] = at;
            lists[placeCount + place] = end;
            return put(lists, end, place, lists[thread + 1], from, to);
        }
        int rival = lists[placeCount + place];
        if (lists[rival + 1] == lists[thread + 1] && (lists[rival + 2] != from || lists[rival + 3] != to)) {
            lists[rival + 2] = DISPUTED;
        }
        return end;
    }

    private static int put(int[] lists, int at, int place, int start, int from, int to) {
        lists[at] = place;
        lists[at + 1] = start;
        lists[at + 2] = from;
        lists[at + 3] = to;
        return at + THREAD;
    }

    static long spanOf(int start, int end) {
        return (long) start << Integer.SIZE | Integer.toUnsignedLong(end);
    }

    private int nextBeginning(String text, int from) {
        int at = (taken[0] | taken[1]) == 0 ? text.length() : from;
        while (at < text.length() && !takes(taken, 0, letterAt(text, at))) {
            at++;
        }
        return at;
    }

    private int letterAt(String text, int at) {
        char next = text.charAt(at);
        return ignoresCase && next >= 'A' && next <= 'Z' ? next - 'A' + 'a' : next;
    }

    static int settingAt(String text, int at, boolean hasWordEdges) {
        return (at == 0 ? RegexPlaces.AT_START : 0)
                | (at == text.length() ? RegexPlaces.AT_END : 0)
                | (hasWordEdges && isInWord(text, at - 1) != isInWord(text, at) ? RegexPlaces.AT_WORD_EDGE : 0);
    }

    private static boolean isInWord(String text, int at) {
        return at >= 0 && at < text.length() && takes(WORD_CHARACTERS, 0, text.charAt(at));
    }

    private static boolean takes(long[] classes, int place, int character) {
        return (classes[2 * place + (character >> 6)] >>> character & 1) != 0;
    }
}
