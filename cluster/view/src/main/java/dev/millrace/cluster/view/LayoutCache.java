package dev.millrace.cluster.view;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that follows from the members, replicas, voters and shards, worked out again only when they have changed. */
public final class LayoutCache<T> {
    private final ClusterView view;
    private final Supplier<T> derive;
    private @Nullable T value;
    private long version;

    public LayoutCache(ClusterView view, Supplier<T> derive) {
        this.view = view;
        this.derive = derive;
    }

    public T get() {
        T known = value;
        if (known == null || version != view.layoutVersion()) {
            version = view.layoutVersion();
            known = derive.get();
            value = known;
        }
        return known;
    }
}
