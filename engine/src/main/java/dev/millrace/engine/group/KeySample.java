package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.TreeSet;

/** An even sample of the distinct keys in a range: those whose hashes end in enough zeros. */
public final class KeySample {
    private static final int MOST_KEYS = 2048;
    public static final int LONGEST_BOUND = KeyBounds.LONGEST_BOUND;

    private final KeyRange range;
    private final TreeSet<Bytes> keys = new TreeSet<>(KeyRange::compare);
    private int mask;

    public KeySample(KeyRange range) {
        this.range = range;
    }

    public void offer(Bytes key) {
        Bytes start = key.slice(0, Math.min(key.length(), LONGEST_BOUND));
        if ((start.checksum() & mask) == 0 && range.contains(start)) {
            keys.add(Bytes.of(start.toArray()));
        }
        if (keys.size() > MOST_KEYS) {
            mask = 2 * mask + 1;
            keys.removeIf(kept -> (kept.checksum() & mask) != 0);
        }
    }

    List<Bytes> keys() {
        return List.copyOf(keys);
    }

    /** Rising keys that cut the range into at most so many parts, with about as many keys in each. */
    public List<Bytes> bounds(int parts) {
        return KeyBounds.of(keys(), parts);
    }
}
