package dev.millrace.records.encoding;

import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * What one producer's keys all begin with: the high bits of its integers, and the first bytes of its texts. Producers that serve one range of
 * ids or one branch of names have the same, although none of their columns is constant. A prefix only gets shorter as more rows are seen.
 */
public final class KeyPrefixes {
    private static final int MOST_COLUMNS = 8;
    private static final int UNSEEN = Integer.MAX_VALUE;

    /** By key column. One whose values have left their prefix, as a counter's do, has none from then on. */
    private final int[] lengths = new int[MOST_COLUMNS];

    private final int[] hashes = new int[MOST_COLUMNS];

    public KeyPrefixes() {
        Arrays.fill(lengths, UNSEEN);
    }

    /** Takes in the first chunk of some rows, and returns a hash of the prefixes. */
    public int add(Bytes checkedRows) {
        int[] keys = {0};
        ConstantColumns.forEachKey(checkedRows, (index, type, column, rows) -> {
            int key = keys[0]++;
            if (key < MOST_COLUMNS && lengths[key] > 0 && column.values().count() > 0) {
                if (type == ColumnType.VARCHAR) {
                    addTexts(key, column.dictionaryEntries());
                } else {
                    addIntegers(key, column.values());
                }
            }
        });
        return Arrays.hashCode(hashes);
    }

    private void addIntegers(int key, PackedLongs values) {
        long first = values.get(0);
        long differing = 0;
        for (int row = 1; row < values.count(); row++) {
            differing |= values.get(row) ^ first;
        }
        add(
                key,
                Long.numberOfLeadingZeros(differing),
                bits -> Long.hashCode(((first >>> (Long.SIZE - bits)) * Long.SIZE + bits) * ConstantColumns.MIXER));
    }

    private void addTexts(int key, ByteReader entries) {
        Bytes first = entries.getBytes();
        int length = first.length();
        while (entries.remaining() > 0) {
            Bytes text = entries.getBytes();
            int same = Arrays.mismatch(
                    first.array(),
                    first.offset(),
                    first.offset() + length,
                    text.array(),
                    text.offset(),
                    text.offset() + text.length());
            length = same < 0 ? length : same;
        }
        add(key, length, bytes -> first.slice(0, bytes).checksum());
    }

    private void add(int key, int length, IntUnaryOperator hashOfPrefix) {
        boolean hasLeft = length >= lengths[key] && hashOfPrefix.applyAsInt(lengths[key]) != hashes[key];
        lengths[key] = hasLeft ? 0 : Math.min(length, lengths[key]);
        hashes[key] = lengths[key] == 0 ? 0 : hashOfPrefix.applyAsInt(lengths[key]);
    }
}
