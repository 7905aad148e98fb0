package dev.millrace.engine.expression;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * What functions have made of their constant arguments, for all threads. It holds a bounded weight, and starts afresh when it is
 * full. Nothing that is counted or computed depends on what it holds.
 */
final class Compiled<K, V> {
    /** A sixty-fourth of the heap. If the patterns in use did not fit, each match would compile its own again. */
    private static final long MOST_WEIGHT =
            Math.max(100_000, Runtime.getRuntime().maxMemory() / 64 / 100);

    private final Map<K, V> byKey = new ConcurrentHashMap<>();
    private final Function<K, V> compiler;
    private final ToIntFunction<V> weigher;
    private long weight;

    /** A unit of weight is about a hundred bytes. */
    Compiled(Function<K, V> compiler, ToIntFunction<V> weigher) {
        this.compiler = compiler;
        this.weigher = weigher;
    }

    V get(K key) {
        V known = byKey.get(key);
        return known != null ? known : keep(key, compiler.apply(key));
    }

    private synchronized V keep(K key, V value) {
        if (weight > MOST_WEIGHT) {
            byKey.clear();
            weight = 0;
        }
        weight += weigher.applyAsInt(value);
        byKey.put(key, value);
        return value;
    }
}
