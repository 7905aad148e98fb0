package dev.millrace.simulator.world;

import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The bytes of a fake file. The first of them may be in a {@link Cellar}, and come back if they are to be changed. */
final class FileBytes {
    private static final int LEAST_STOWED_BYTES = 32 << 10;

    /** For each piece that is in the cellar, its place in the file and its place there. */
    private final TreeMap<Integer, Long> stowed = new TreeMap<>();

    private @Nullable Cellar cellar;
    private byte[] tail = new byte[0];
    private int tailStart;
    private int size;

    int size() {
        return size;
    }

    void append(Bytes more) {
        int length = size - tailStart;
        if (length + more.length() > tail.length) {
            tail = Arrays.copyOf(tail, Math.max(length + more.length(), 2 * tail.length));
        }
        System.arraycopy(more.array(), more.offset(), tail, length, more.length());
        size += more.length();
    }

    byte[] read(int from, int to) {
        byte[] bytes = new byte[to - from];
        int at = from;
        while (at < Math.min(to, tailStart)) {
            Map.Entry<Integer, Long> piece = stowed.floorEntry(at);
            int end = Math.min(to, Objects.requireNonNullElse(stowed.higherKey(at), tailStart));
            Objects.requireNonNull(cellar).get(piece.getValue() + at - piece.getKey(), bytes, at - from, end - at);
            at = end;
        }
        if (at < to) {
            System.arraycopy(tail, at - tailStart, bytes, at - from, to - at);
        }
        return bytes;
    }

    void truncate(int newSize) {
        size = newSize;
        tailStart = Math.min(tailStart, size);
        stowed.tailMap(tailStart).clear();
    }

    void flip(int place, int bits) {
        fetchFrom(place);
        tail[place - tailStart] ^= (byte) bits;
    }

    void zero(int from, int to) {
        fetchFrom(from);
        Arrays.fill(tail, from - tailStart, to - tailStart, (byte) 0);
    }

    /** Always in the same cellar. */
    void stowIn(Cellar store) {
        if (size - tailStart >= LEAST_STOWED_BYTES) {
            cellar = store;
            stowed.put(tailStart, store.put(tail, size - tailStart));
            tail = new byte[0];
            tailStart = size;
        }
    }

    private void fetchFrom(int place) {
        if (place < tailStart) {
            tail = read(place, size);
            tailStart = place;
            stowed.tailMap(place).clear();
        }
    }
}
