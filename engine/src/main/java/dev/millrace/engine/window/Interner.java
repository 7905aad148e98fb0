package dev.millrace.engine.window;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;

/** Lets equal keys share one value, which then stays in the cache, for as long as any query uses it. A value must hold its key. */
final class Interner<K, V> {
    private final Map<K, WeakReference<V>> values = new WeakHashMap<>();

    V share(K key, Function<K, V> make) {
        WeakReference<V> known = values.get(key);
        V value = known == null ? null : known.get();
        if (value == null) {
            value = make.apply(key);
            values.remove(key);
            values.put(key, new WeakReference<>(value));
        }
        return value;
    }
}
