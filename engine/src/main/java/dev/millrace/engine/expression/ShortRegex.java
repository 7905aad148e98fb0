package dev.millrace.engine.expression;

import static dev.millrace.engine.expression.RegexPlaces.ANY_SETTING;
import static dev.millrace.engine.expression.RegexPlaces.SETTINGS;
import static dev.millrace.engine.expression.RegexScanner.NOT_FOUND;
import static dev.millrace.engine.expression.RegexScanner.UNSURE;
import static dev.millrace.sql.plan.RegexOutline.ASCII;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A pattern whose {@linkplain RegexPlaces places} fit in one word, so that a character moves all of them with a shift and a mask. Its
 * answers are those of a {@link RegexScanner}, and its texts are ASCII. Safe from any thread.
 */
final class ShortRegex {
    static final int MOST_PLACES = Long.SIZE;

    private static final int STEPS_FOR_A_CHARACTER = 2;

    /** Trying each start in turn may read the text so many times. */
    private static final int MOST_READINGS = 4;

    /** Where the sets begin: by setting, of the places that a match may begin with and end at; then by class, of those that take it. */
    private static final int FIRSTS = 0;

    private static final int LASTS = SETTINGS;
    private static final int TAKERS = 2 * SETTINGS;

    private final long[] sets;
    private final byte[] classes = new byte[ASCII];
    private final int[] edges;
    private final boolean hasWordEdges;

    /** The places that lead to the next one, to themselves, and anywhere else or only in some settings. */
    private final long onward;

    private final long looping;
    private final long jumping;

    /** A match can begin only at the start of the text. */
    private final boolean isAnchored;

    /** @param edges as {@link RegexPlaces#packEdges} gave them */
    ShortRegex(RegexPlaces places, int[] edges, boolean ignoresCase) {
        this.edges = edges;
        hasWordEdges = places.hasWordEdges;
        int count = places.groups.size();
        LongArrayList all = new LongArrayList(new long[TAKERS]);
        long next = 0;
        long same = 0;
        long other = 0;
        for (int place = 1; place < count; place++) {
            for (int at = edges[place] >>> SETTINGS; at < edges[place + 1] >>> SETTINGS; at++) {
                int distance = (edges[at] & ANY_SETTING) == ANY_SETTING ? (edges[at] >>> SETTINGS) - place : -1;
                next |= distance == 1 ? 1L << place : 0;
                same |= distance == 0 ? 1L << place : 0;
                other |= distance < 0 || distance > 1 ? 1L << place : 0;
            }
        }
        onward = next;
        looping = same;
        jumping = other;
        long laterBeginnings = 0;
        for (int setting = 0; setting < SETTINGS; setting++) {
            long lasts = 0;
            for (int place = 0; place < count; place++) {
                lasts |= (long) (edges[place] >>> setting & 1) << place;
            }
            all.set(FIRSTS + setting, targetsOf(0, setting));
            all.set(LASTS + setting, lasts);
            laterBeginnings |= (setting & RegexPlaces.AT_START) == 0 ? targetsOf(0, setting) | (lasts & 1) : 0;
        }
        isAnchored = laterBeginnings == 0;
        long[] takers = places.takersByCharacter();
        for (int character = 0; character < ASCII; character++) {
            long set = takers[ignoresCase ? Character.toLowerCase(character) : character];
            int known = all.lastIndexOf(set);
            classes[character] = (byte) ((known < TAKERS ? all.size() : known) - TAKERS);
            if (known < TAKERS) {
                all.add(set);
            }
        }
        sets = all.toLongArray();
    }

    int retainedBytes() {
        return ASCII + Long.BYTES * (sets.length + 12);
    }

    /** Gives 0 if there is any match. */
    long find(String text, Arguments payer) {
        long reached = 0;
        int at = 0;
        long found = NOT_FOUND;
        for (; at == 0 || reached != 0 || !isAnchored; at++) {
            int setting = RegexScanner.settingAt(text, at, hasWordEdges);
            if (((reached | 1) & sets[LASTS + setting]) != 0) {
                found = 0;
                break;
            } else if (at == text.length()) {
                break;
            }
            reached = (after(reached, setting) | sets[FIRSTS + setting]) & takersOf(text, at);
        }
        payer.count((long) STEPS_FOR_A_CHARACTER * at);
        return found;
    }

    /**
     * Gives the span of the first and longest match. The {@link Arguments#trail} then has the places that it may be at, at each of its
     * positions.
     */
    long locate(String text, Arguments payer) {
        long[] trail = payer.trail(text.length() + 1);
        int spare = MOST_READINGS * (text.length() + 1);
        for (int start = 0; start <= (isAnchored ? 0 : text.length()); start++) {
            int setting = RegexScanner.settingAt(text, start, hasWordEdges);
            int end = (sets[LASTS + setting] & 1) != 0 ? start : -1;
            long reached = start < text.length() ? sets[FIRSTS + setting] & takersOf(text, start) : 0;
            for (int at = start + 1; reached != 0; at++, spare--) {
                trail[at] = reached;
                setting = RegexScanner.settingAt(text, at, hasWordEdges);
                end = (reached & sets[LASTS + setting]) != 0 ? at : end;
                reached = at < text.length() ? after(reached, setting) & takersOf(text, at) : 0;
            }
            if (end >= 0) {
                payer.count((long) STEPS_FOR_A_CHARACTER * (MOST_READINGS * (text.length() + 1L) - spare));
                return RegexScanner.spanOf(start, end);
            } else if (spare < 0) {
                return UNSURE;
            }
        }
        payer.count((long) STEPS_FOR_A_CHARACTER * (MOST_READINGS * (text.length() + 1L) - spare));
        return NOT_FOUND;
    }

    /** Follows {@link #locate}, and gives the part of the match that lies in some places, if every way through the pattern agrees on it. */
    long partIn(long inside, long match, String text, Arguments payer) {
        long[] trail = payer.trail(text.length() + 1);
        int start = RegexScanner.startOf(match);
        int end = RegexScanner.endOf(match);
        int from = -1;
        int to = -1;
        long wanted = sets[LASTS + RegexScanner.settingAt(text, end, hasWordEdges)];
        for (int at = end; at > start; at--) {
            long onTheWay = trail[at] & wanted;
            if ((onTheWay & inside) != 0 && (onTheWay & ~inside) != 0) {
                return UNSURE;
            } else if ((onTheWay & inside) != 0) {
                from = at - 1;
                to = Math.max(to, at);
            }
            wanted = at - 1 > start
                    ? before(onTheWay, trail[at - 1], RegexScanner.settingAt(text, at - 1, hasWordEdges))
                    : 0;
        }
        return from < 0 ? UNSURE : RegexScanner.spanOf(from, to);
    }

    private long takersOf(String text, int at) {
        return sets[TAKERS + classes[text.charAt(at) & (ASCII - 1)]];
    }

    /** The places that some lead to. */
    private long after(long places, int setting) {
        long targets = (places & onward) << 1 | (places & looping);
        for (long left = places & jumping; left != 0; left &= left - 1) {
            targets |= targetsOf(Long.numberOfTrailingZeros(left), setting);
        }
        return targets;
    }

    /** Has those of the candidates that lead to any of the places. */
    private long before(long places, long candidates, int setting) {
        long sources = (places >>> 1 & onward) | (places & looping);
        for (long left = candidates & jumping; left != 0; left &= left - 1) {
            sources |= (targetsOf(Long.numberOfTrailingZeros(left), setting) & places) != 0 ? left & -left : 0;
        }
        return sources;
    }

    private long targetsOf(int place, int setting) {
        long targets = 0;
        for (int at = edges[place] >>> SETTINGS; at < edges[place + 1] >>> SETTINGS; at++) {
            targets |= (long) (edges[at] >>> setting & 1) << (edges[at] >>> SETTINGS);
        }
        return targets;
    }
}
