package dev.millrace.simulator.world;

import dev.millrace.records.wire.Bytes;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A file's bytes, and how many of them are safe from a power cut. */
final class FakeFile {
    private final FileBytes bytes = new FileBytes();
    private int syncedSize;
    private long syncCount;

    /** The bytes that a failed sync gave up on. They can be read until the power goes, and no later sync saves them. */
    private final BitSet abandoned = new BitSet();

    boolean unreadable;

    /** Until it is next written. */
    boolean isCopy;

    int size() {
        return bytes.size();
    }

    void append(Bytes more) {
        isCopy = false;
        bytes.append(more);
    }

    byte[] read(long position, int length) {
        return bytes.read((int) Math.min(position, size()), (int) Math.min(position + length, size()));
    }

    void truncate(long newSize) {
        isCopy = false;
        bytes.truncate((int) Math.min(size(), newSize));
        syncedSize = Math.min(syncedSize, size());
        abandoned.clear(size(), Integer.MAX_VALUE);
    }

    long syncCount() {
        return syncCount;
    }

    void sync() {
        syncCount++;
        syncedSize = size();
    }

    void stowIn(Cellar cellar) {
        bytes.stowIn(cellar);
    }

    void failSync() {
        abandoned.set(syncedSize, size());
    }

    void rewriteFrom(long position) {
        isCopy = false;
        abandoned.clear((int) position, Integer.MAX_VALUE);
    }

    /** The unsynced tail is lost, cut short, garbled, left with a hole of zeros, or kept. */
    void losePower(RandomGenerator random) {
        abandoned.stream().forEach(place -> bytes.zero(place, place + 1));
        abandoned.clear();
        int size = size();
        if (size > syncedSize) {
            int somewhere = random.nextInt(syncedSize, size);
            switch (random.nextInt(6)) {
                case 0, 1 -> bytes.truncate(syncedSize);
                case 2 -> bytes.truncate(somewhere);
                case 3 -> flipBit(syncedSize, random);
                case 4 -> bytes.zero(somewhere, random.nextInt(somewhere, size) + 1);
                default -> {}
            }
        }
        sync();
    }

    void flipBit(int from, RandomGenerator random) {
        bytes.flip(random.nextInt(from, size()), 1 << random.nextInt(Byte.SIZE));
    }

    FakeFile copy() {
        FakeFile copy = new FakeFile();
        copy.bytes.append(Bytes.of(read(0, size())));
        copy.syncedSize = syncedSize;
        return copy;
    }
}
