package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Numbers the texts, or the parts of texts, that terms name on one dimension. Uses are counted, and numbers reused. */
final class TextIds {
    private static final int REMEMBERED = 8192;
    private static final int LONGEST_REMEMBERED = 256;

    private final Dimension.Kind kind;
    private final Object2IntOpenHashMap<String> ids = new Object2IntOpenHashMap<>(0, 0.6f);
    private final Slots<String> texts = new Slots<>();
    private int[] uses = IntArrays.EMPTY_ARRAY;
    private PartTrie trie;

    /** Texts repeat, so the parts of recent ones are kept, each in the place that its hash gives. */
    private @Nullable String[] recentTexts = {};

    private int[][] recentParts = {};
    private boolean recentAreStale;

    TextIds(Dimension.Kind kind) {
        this.kind = kind;
        trie = new PartTrie(kind);
        ids.defaultReturnValue((int) Keys.OTHER_TEXT);
    }

    int acquire(String text) {
        int id = idOf(text);
        if (id == Keys.OTHER_TEXT) {
            id = texts.add(text);
            ids.put(text, id);
            uses = IntArrays.grow(uses, id + 1);
            if (kind != Dimension.Kind.VALUE) {
                trie.put(text, id);
                recentAreStale = true;
            }
        }
        uses[id]++;
        return id;
    }

    void release(int id) {
        if (--uses[id] > 0) {
            return;
        }
        String text = texts.get(id);
        texts.remove(id);
        ids.removeInt(text);
        if (kind != Dimension.Kind.VALUE) {
            trie.put(text, PartTrie.NO_PART);
            if (trie.nodeCount() > 4 * ids.size() + 64) {
                trie = new PartTrie(kind);
                ids.object2IntEntrySet().fastForEach(entry -> trie.put(entry.getKey(), entry.getIntValue()));
            }
        }
    }

    int uses(int id) {
        return uses[id];
    }

    int idOf(String text) {
        return ids.getInt(text);
    }

    /** The ids of the parts that a text has, rising. Some may have been released since. */
    int[] partsOf(String text) {
        if (text.length() > LONGEST_REMEMBERED) {
            return trie.partsOf(text);
        }
        if (recentAreStale || recentParts.length == 0) {
            recentAreStale = false;
            recentTexts = new String[REMEMBERED];
            recentParts = new int[REMEMBERED][];
        }
        int place = HashCommon.mix(text.hashCode()) & (REMEMBERED - 1);
        if (!text.equals(recentTexts[place])) {
            recentTexts[place] = text;
            recentParts[place] = trie.partsOf(text);
        }
        return recentParts[place];
    }
}
