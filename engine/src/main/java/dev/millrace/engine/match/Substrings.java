package dev.millrace.engine.match;

import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Finds the buckets of patterns such as {@code %error%} by a rolling hash of every stretch of the text that is as long as
 * they are (Rabin-Karp). Unlike an equality, a row may be in several. The residual tests the pattern itself, so a
 * collision of hashes only costs time. Texts repeat, so each is searched once in a block.
 */
final class Substrings {
    /** Hears of each bucket that a row is in, once. */
    interface Listener {
        void found(int row, int bucket);
    }

    private static final long BASE = 0x100000001B3L;

    private Substrings() {}

    static long hashOf(String text) {
        long hash = 0;
        for (int i = 0; i < text.length(); i++) {
            hash = hash * BASE + text.charAt(i);
        }
        return hash;
    }

    static void search(
            Probe probe, ConstantTable hashes, ColumnVector values, int[] rows, int count, Listener listener) {
        // The listener may evaluate other expressions, which reuses the vector.
        String[] texts = new String[count];
        Arrays.setAll(texts, i -> values.isNull(rows[i]) ? "" : values.texts[rows[i]]);
        Map<String, int[]> searched = new HashMap<>();
        Function<String, int[]> search = text -> bucketsOf(text, probe.length(), hashes);
        for (int i = 0; i < count; i++) {
            for (int bucket : searched.computeIfAbsent(texts[i], search)) {
                listener.found(rows[i], bucket);
            }
        }
    }

    private static int[] bucketsOf(String text, int length, ConstantTable hashes) {
        long leavingWeight = 1;
        for (int i = 0; i < length; i++) {
            leavingWeight *= BASE;
        }
        IntArrayList found = new IntArrayList(0);
        long hash = 0;
        for (int at = 0; at < text.length(); at++) {
            hash = hash * BASE + text.charAt(at) - (at < length ? 0 : leavingWeight * text.charAt(at - length));
            int bucket = at + 1 < length ? ConstantTable.ABSENT : hashes.idOf(hash);
            if (bucket != ConstantTable.ABSENT && !found.contains(bucket)) {
                found.add(bucket);
            }
        }
        return found.toIntArray();
    }
}
