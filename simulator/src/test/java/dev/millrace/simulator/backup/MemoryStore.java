package dev.millrace.simulator.backup;

import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An archive whose machine can lose power, and then keeps any of the changes since the last flush. */
public final class MemoryStore implements ArchiveStore {
    /** Ends the command that was using the store. */
    static final class PowerCut extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    final Map<String, Bytes> objects = new TreeMap<>();
    /** Runs before each change. */
    Runnable beforeChange = () -> {};

    Runnable beforeRead = () -> {};

    private final List<Runnable> unflushed = new ArrayList<>();

    MemoryStore copy() {
        MemoryStore copy = new MemoryStore();
        copy.objects.putAll(objects);
        return copy;
    }

    void cutPowerAfter(int changes, RandomGenerator random) {
        int[] left = {changes};
        beforeChange = () -> {
            if (left[0]-- == 0) {
                unflushed.removeIf(change -> random.nextBoolean());
                flush();
                throw new PowerCut();
            }
        };
    }

    long bytes() {
        flush();
        return objects.values().stream().mapToLong(Bytes::length).sum();
    }

    @Override
    public String place() {
        return "vault";
    }

    @Override
    public void put(String name, Bytes content) {
        beforeChange.run();
        unflushed.add(() -> objects.put(name, Bytes.of(content.toArray())));
    }

    @Override
    public @Nullable Bytes get(String name) {
        beforeRead.run();
        return objects.get(name);
    }

    @Override
    public Map<String, Long> list() {
        beforeRead.run();
        Map<String, Long> lengths = new TreeMap<>();
        objects.forEach((name, content) -> lengths.put(name, (long) content.length()));
        return lengths;
    }

    @Override
    public void delete(String name) {
        beforeChange.run();
        unflushed.add(() -> objects.remove(name));
    }

    @Override
    public void flush() {
        unflushed.forEach(Runnable::run);
        unflushed.clear();
    }
}
