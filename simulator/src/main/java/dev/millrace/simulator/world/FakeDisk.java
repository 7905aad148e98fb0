package dev.millrace.simulator.world;

import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A machine's disk as a test sees it. Replace its contents only while the node is down. */
public final class FakeDisk {
    /** The contents of a disk at one moment. */
    public static final class Image {
        private final Map<String, FakeFile> files;

        private Image(Map<String, FakeFile> files) {
            this.files = files;
        }
    }

    /** A failed disk call. It stops the node and not the run. */
    @SuppressWarnings("serial")
    static final class Failure extends UncheckedIOException {
        Failure(String reason) {
            super(new IOException(reason));
        }
    }

    /** No test writes so much, so an append to such a disk need not add up its files. */
    private static final long BOUNDLESS_BYTES = 1L << 40;

    private final RandomGenerator random;
    private Map<String, FakeFile> files = new TreeMap<>();
    private long capacityBytes = BOUNDLESS_BYTES;
    private long callNanos = 20_000;
    private long syncNanos = 500_000;
    private double nanosPerByte;
    private boolean ignoresSyncs;
    private boolean broken;
    private @Nullable Cellar cellar;

    FakeDisk(RandomGenerator random) {
        this.random = random;
    }

    /** The mean time of a sync, and of any other call. */
    public void setLatencyMicros(long syncMicros, long callMicros) {
        syncNanos = syncMicros * 1_000;
        callNanos = callMicros * 1_000;
    }

    /** How fast each writer can append. At first there is no limit. */
    public void setBandwidth(long bytesPerSecond) {
        nanosPerByte = 1e9 / bytesPerSecond;
    }

    /** An append that does not fit writes what it can, and fails. */
    public void setCapacityBytes(long bytes) {
        capacityBytes = bytes;
    }

    /** While it is set, every change fails. */
    public void setBroken(boolean isBroken) {
        broken = isBroken;
    }

    /** Plants a bug, to show that a test would notice a missing sync. */
    public void setIgnoresSyncs(boolean ignores) {
        ignoresSyncs = ignores;
    }

    /** Moves what is synced out of the heap. No node can tell. Call it once. */
    public void setCellar(Cellar store) {
        cellar = store;
    }

    public long syncCount(String pathPrefix) {
        return filesUnder(pathPrefix).mapToLong(FakeFile::syncCount).sum();
    }

    public List<String> paths() {
        return List.copyOf(files.keySet());
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(FakeFile::size).sum();
    }

    public long usedBytes(String pathPrefix) {
        return filesUnder(pathPrefix).mapToLong(FakeFile::size).sum();
    }

    private Stream<FakeFile> filesUnder(String pathPrefix) {
        return files.entrySet().stream()
                .filter(file -> file.getKey().startsWith(pathPrefix))
                .map(Map.Entry::getValue);
    }

    public void wipe() {
        files = new TreeMap<>();
    }

    public void deleteAll(String pathPrefix) {
        files.keySet().removeIf(path -> path.startsWith(pathPrefix));
    }

    /** Flips one bit in one of the files whose paths start so. Returns false if they hold no bytes. */
    public boolean corrupt(String pathPrefix) {
        List<FakeFile> candidates = files.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(pathPrefix)
                        && entry.getValue().size() > 0)
                .map(Map.Entry::getValue)
                .toList();
        if (candidates.isEmpty()) {
            return false;
        }
        candidates.get(random.nextInt(candidates.size())).flipBit(0, random);
        return true;
    }

    /** Flips one bit in the file, which must hold some. */
    public void corruptFile(String path) {
        Objects.requireNonNull(files.get(path)).flipBit(0, random);
    }

    /** Reading the file fails until another takes its place. */
    public void makeUnreadable(String path) {
        Objects.requireNonNull(files.get(path)).unreadable = true;
    }

    public Image copy() {
        return new Image(copyOf(files));
    }

    public void restore(Image image) {
        files = copyOf(image.files);
    }

    /** As a tool for backups does, so that each file shows that it is a copy. */
    public void restoreFileByFile(Image image) {
        restore(image);
        files.values().forEach(file -> file.isCopy = true);
    }

    void losePower() {
        files.values().forEach(file -> file.losePower(random));
    }

    Map<String, FakeFile> files() {
        return files;
    }

    long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes());
    }

    long callNanos() {
        return callNanos;
    }

    long appendNanos(Bytes bytes) {
        return (long) (nanosPerByte * bytes.length());
    }

    long syncNanos() {
        return syncNanos;
    }

    void checkWorking() {
        if (broken) {
            throw new Failure("Input/output error");
        }
    }

    void append(FakeFile file, Bytes bytes) {
        int fitting = capacityBytes == BOUNDLESS_BYTES ? bytes.length() : (int) Math.min(bytes.length(), freeBytes());
        file.append(bytes.slice(0, fitting));
        if (fitting < bytes.length()) {
            throw new Failure("No space left on device");
        }
    }

    void sync(FakeFile file) {
        if (!ignoresSyncs) {
            file.sync();
        }
        if (cellar != null) {
            file.stowIn(cellar);
        }
    }

    private static Map<String, FakeFile> copyOf(Map<String, FakeFile> originals) {
        Map<String, FakeFile> copies = new TreeMap<>();
        originals.forEach((path, file) -> copies.put(path, file.copy()));
        return copies;
    }
}
