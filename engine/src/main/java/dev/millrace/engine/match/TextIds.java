package dev.millrace.engine.match;

import dev.millrace.engine.expression.Effort;
import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/** Numbers the texts, or the parts of texts, that terms name on one dimension. Uses are counted, and numbers reused. */
final class TextIds {
    private static final class Ids extends Object2IntOpenHashMap<String> {
        private static final long serialVersionUID = 1;

        Ids() {
            super(0, 0.4f);
        }

        /** Lets the cache fetch the text that a lookup compares first. */
        int touch(int hash) {
            Object[] texts = key;
            return texts[HashCommon.mix(hash) & mask] instanceof String text && !text.isEmpty()
                    ? text.charAt(text.length() - 1)
                    : 0;
        }
    }

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private final Dimension.Kind kind;
    private final Ids ids = new Ids();
    private final Slots<String> texts = new Slots<>();
    private int[] uses = IntArrays.EMPTY_ARRAY;
    private PartTrie trie;

    /** Since the trie was made, which keeps their nodes. */
    private int releasedCount;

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
            if (++releasedCount > ids.size() + 64) {
                releasedCount = 0;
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

    /** Sets {@code into[row]} for each of these rows that is not NULL. In loops of their own, the cache misses overlap. */
    void findIds(ColumnVector values, int[] rows, int count, long[] into) {
        for (int i = 0; i < count; i++) {
            into[rows[i]] = values.isNull(rows[i]) ? 0 : values.texts[rows[i]].hashCode();
        }
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += ids.touch((int) into[rows[i]]);
        }
        warmed = read;
        for (int i = 0; i < count; i++) {
            into[rows[i]] = values.isNull(rows[i]) ? 0 : idOf(values.texts[rows[i]]);
        }
    }

    /** Adds how many parts a text has, and then their ids, rising. */
    void listParts(String text, Effort effort, IntArrayList into) {
        trie.listParts(text, effort, into);
    }
}
