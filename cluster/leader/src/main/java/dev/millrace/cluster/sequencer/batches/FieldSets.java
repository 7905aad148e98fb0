package dev.millrace.cluster.sequencer.batches;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The columns that each point of a block has fields for. Most have the same, so each set is kept once, and is never changed. */
final class FieldSets {
    private static final int BYTES_PER_SET = 140;

    private final List<BitSet> sets = new ArrayList<>();
    private final Map<BitSet, Integer> numbers = new HashMap<>();

    /** One more than the number of each one's set, or 0 if that is not known. */
    private final char[] setOf;

    private byte @Nullable [] encoded;

    /** @param capacity under 65,536 */
    FieldSets(int capacity) {
        setOf = new char[capacity];
    }

    void put(int place, BitSet columns) {
        Integer number = numbers.get(columns);
        if (number == null) {
            sets.add(columns);
            number = sets.size();
            numbers.put(columns, number);
        }
        setOf[place] = (char) number.intValue();
        encoded = null;
    }

    @Nullable
    BitSet get(int place) {
        return setOf[place] == 0 ? null : sets.get(setOf[place] - 1);
    }

    long bytes() {
        return (Character.BYTES + 1L) * setOf.length + (long) BYTES_PER_SET * sets.size();
    }

    /** A full block's is made only once, and each snapshot shares it. */
    byte[] encoded() {
        if (encoded == null) {
            encoded = encode();
        }
        return encoded;
    }

    private byte[] encode() {
        ByteWriter out = new ByteWriter().putUnsigned(sets.size());
        sets.forEach(set -> out.putBytes(Bytes.of(set.toByteArray())));
        for (char number : setOf) {
            out.putUnsigned(number);
        }
        return out.toArray();
    }

    static FieldSets decode(byte[] encoded, int capacity) {
        ByteReader in = new ByteReader(Bytes.of(encoded));
        BitSet[] known = new BitSet[in.getCount()];
        for (int number = 0; number < known.length; number++) {
            known[number] = BitSet.valueOf(in.getBytes().asBuffer());
        }
        FieldSets decoded = new FieldSets(capacity);
        for (int place = 0; place < capacity; place++) {
            int number = (int) in.getUnsigned();
            if (number > 0) {
                decoded.put(place, known[number - 1]);
            }
        }
        return decoded;
    }
}
