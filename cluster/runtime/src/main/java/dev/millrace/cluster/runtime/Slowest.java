package dev.millrace.cluster.runtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The slowest piece of work of each kind in each recent second, with its hops. A result waits for the slowest, which a histogram
 * cannot name. It is for reporting, and decides nothing. Safe from any thread.
 */
public final class Slowest {
    static final int KEPT_SECONDS = 180;

    /**
     * A point that the work passed.
     *
     * @param ms from the start of the work until this hop was passed
     * @param peer the node that the hop waited for, if it was another
     */
    public record Hop(String name, long ms, @Nullable String peer) {
        public Hop(String name, long ms) {
            this(name, ms, null);
        }
    }

    /** The work began in this Unix second. */
    public record Trail(long second, String kind, long ms, List<Hop> hops) {}

    private final NavigableMap<Long, Map<String, Trail>> bySecond = new TreeMap<>();

    public void note(String kind, long beganAtWallMs, long tookMs) {
        note(kind, beganAtWallMs, tookMs, List::of);
    }

    /** The hops are asked for only if it is the slowest so far. */
    public synchronized void note(String kind, long beganAtWallMs, long tookMs, Supplier<List<Hop>> hops) {
        long second = Math.floorDiv(beganAtWallMs, 1000);
        Map<String, Trail> byKind = bySecond.computeIfAbsent(second, unused -> new HashMap<>());
        Trail slowest = byKind.get(kind);
        if (slowest == null || tookMs > slowest.ms()) {
            byKind.put(kind, new Trail(second, kind, tookMs, hops.get()));
        }
        if (bySecond.size() > KEPT_SECONDS) {
            // After the clock has been set back, the oldest are those that lie furthest ahead.
            boolean isFirstFurthest = second - bySecond.firstKey() >= bySecond.lastKey() - second;
            bySecond.remove(isFirstFurthest ? bySecond.firstKey() : bySecond.lastKey());
        }
    }

    /** By second, and then by kind. */
    public synchronized List<Trail> trails() {
        List<Trail> all = new ArrayList<>();
        bySecond.values().forEach(byKind -> all.addAll(byKind.values()));
        all.sort(Comparator.comparingLong(Trail::second).thenComparing(Trail::kind));
        return all;
    }
}
