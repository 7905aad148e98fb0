package dev.millrace.simulator.world;

import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A file's bytes, and how many of them are safe from a power cut. */
final class FakeFile {
    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;

    /** The bytes that a failed sync gave up on. They can be read until the power goes, and no later sync saves them. */
    private final BitSet abandoned = new BitSet();

    boolean unreadable;

    /** Until it is next written. */
    boolean isCopy;

    int size() {
        return size;
    }

    void append(Bytes more) {
        isCopy = false;
        if (size + more.length() > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more.length(), 2 * bytes.length));
        }
        System.arraycopy(more.array(), more.offset(), bytes, size, more.length());
        size += more.length();
    }

    byte[] read(long position, int length) {
        return Arrays.copyOfRange(bytes, (int) Math.min(position, size), (int) Math.min(position + length, size));
    }

    void truncate(long newSize) {
        isCopy = false;
        size = (int) Math.min(size, newSize);
        syncedSize = Math.min(syncedSize, size);
        abandoned.clear(size, Integer.MAX_VALUE);
    }

    void sync() {
        syncedSize = size;
    }

    void failSync() {
        abandoned.set(syncedSize, size);
    }

    void rewriteFrom(long position) {
        isCopy = false;
        abandoned.clear((int) position, Integer.MAX_VALUE);
    }

    /** The unsynced tail is lost, cut short, garbled, left with a hole of zeros, or kept. */
    void losePower(RandomGenerator random) {
        abandoned.stream().forEach(place -> bytes[place] = 0);
        abandoned.clear();
        if (size > syncedSize) {
            int somewhere = random.nextInt(syncedSize, size);
            switch (random.nextInt(6)) {
                case 0, 1 -> size = syncedSize;
                case 2 -> size = somewhere;
                case 3 -> flipBit(syncedSize, random);
                case 4 -> Arrays.fill(bytes, somewhere, random.nextInt(somewhere, size) + 1, (byte) 0);
                default -> {}
            }
        }
        sync();
    }

    void flipBit(int from, RandomGenerator random) {
        bytes[random.nextInt(from, size)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    FakeFile copy() {
        FakeFile copy = new FakeFile();
        copy.bytes = Arrays.copyOf(bytes, size);
        copy.size = size;
        copy.syncedSize = syncedSize;
        return copy;
    }
}
