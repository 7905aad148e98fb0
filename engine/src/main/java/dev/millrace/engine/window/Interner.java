package dev.millrace.engine.window;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Lets equal keys share one value, which then stays in the cache. Users are counted, so that no run depends on when garbage is collected. */
final class Interner<K, V> {
    private static final class Shared<V> {
        final V value;
        int users;

        Shared(V value) {
            this.value = value;
        }
    }

    private final Map<K, Shared<V>> values = new HashMap<>();

    /** Follow it with one {@link #release}. */
    V share(K key, Function<K, V> make) {
        Shared<V> shared = values.computeIfAbsent(key, absent -> new Shared<>(make.apply(key)));
        shared.users++;
        return shared.value;
    }

    /** Returns whether that was its last user. */
    boolean release(K key) {
        boolean wasLast = --Objects.requireNonNull(values.get(key)).users == 0;
        if (wasLast) {
            values.remove(key);
        }
        return wasLast;
    }
}
