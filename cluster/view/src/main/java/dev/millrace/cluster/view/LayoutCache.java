package dev.millrace.cluster.view;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that follows from the members, replicas, voters and shards, worked out again only when they have changed. */
public final class LayoutCache<T> {
    private final LongSupplier versionNow;
    private final Supplier<T> derive;
    private @Nullable T value;
    private long version;

    public LayoutCache(ClusterView view, Supplier<T> derive) {
        this(view::layoutVersion, derive);
    }

    private LayoutCache(LongSupplier versionNow, Supplier<T> derive) {
        this.versionNow = versionNow;
        this.derive = derive;
    }

    /** For a value that also follows from which members are robbed, and that may change every second. */
    public static <T> LayoutCache<T> ofHomes(ClusterView view, Supplier<T> derive) {
        return new LayoutCache<>(view::homesVersion, derive);
    }

    public T get() {
        T known = value;
        if (known == null || version != versionNow.getAsLong()) {
            version = versionNow.getAsLong();
            known = derive.get();
            value = known;
        }
        return known;
    }
}
