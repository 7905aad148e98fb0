package dev.millrace.engine.window;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** Lets equal values be one object, which then stays in the cache, for as long as any query uses it. */
final class Interner<T> {
    private final Map<T, WeakReference<T>> values = new WeakHashMap<>();

    T share(T value) {
        T shared = values.computeIfAbsent(value, WeakReference::new).get();
        return shared != null ? shared : value;
    }
}
