package dev.millrace.engine.alarm;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The stamps that a silence alarm has been sent and does not believe. Each waits until the key, or the watermark, gets there. */
final class EarlyStamps {
    /** Past this, a key's furthest stretch is forgotten. */
    private static final int MOST_FOR_A_KEY = 16;

    private static final int BYTES_BESIDE_A_STRETCH = 200;

    /** Stamps with no silence between them. */
    record Stretch(Key key, long first, long last) {}

    private static final Comparator<Stretch> ORDER =
            Comparator.comparingLong(Stretch::first).thenComparing(Stretch::key);

    private final NavigableSet<Stretch> all = new TreeSet<>(ORDER);

    /** Each list is in order. The map is never iterated. */
    private final Map<Key, List<Stretch>> byKey = new HashMap<>();

    private long bytes;

    int keyCount() {
        return byKey.size();
    }

    long retainedBytes() {
        return bytes;
    }

    /** Of them all, if there is any. */
    long first() {
        return all.first().first;
    }

    void add(Key key, long stamp, long silenceMs) {
        long first = stamp;
        long last = stamp;
        for (Stretch near : List.copyOf(byKey.getOrDefault(key, List.of()))) {
            if (near.first - silenceMs <= stamp && stamp <= near.last + silenceMs) {
                remove(near);
                first = Math.min(first, near.first);
                last = Math.max(last, near.last);
            }
        }
        put(new Stretch(key, first, last));
    }

    /** Takes out the key's stretches that begin by this time, in order. */
    void takeThrough(Key key, long time, Consumer<Stretch> then) {
        for (Stretch stretch : List.copyOf(byKey.getOrDefault(key, List.of()))) {
            if (stretch.first <= time) {
                then.accept(remove(stretch));
            }
        }
    }

    void takeBefore(long time, Consumer<Stretch> then) {
        while (!all.isEmpty() && first() < time) {
            then.accept(remove(all.first()));
        }
    }

    void write(ByteWriter out) {
        out.putUnsigned(all.size());
        all.forEach(each ->
                out.putBytes(Bytes.of(each.key.bytes)).putSigned(each.first).putSigned(each.last));
    }

    void read(ByteReader in) {
        for (int left = in.getCount(); left > 0; left--) {
            put(new Stretch(new Key(in.getBytes().toArray()), in.getSigned(), in.getSigned()));
        }
    }

    private void put(Stretch stretch) {
        List<Stretch> own = byKey.computeIfAbsent(stretch.key, key -> new ArrayList<>(1));
        own.add(stretch);
        own.sort(ORDER);
        all.add(stretch);
        bytes += BYTES_BESIDE_A_STRETCH + stretch.key.bytes.length;
        if (own.size() > MOST_FOR_A_KEY) {
            remove(own.get(MOST_FOR_A_KEY));
        }
    }

    private Stretch remove(Stretch stretch) {
        all.remove(stretch);
        byKey.computeIfPresent(stretch.key, (key, own) -> own.remove(stretch) && own.isEmpty() ? null : own);
        bytes -= BYTES_BESIDE_A_STRETCH + stretch.key.bytes.length;
        return stretch;
    }
}
