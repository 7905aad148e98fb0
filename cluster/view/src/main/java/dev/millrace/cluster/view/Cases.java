package dev.millrace.cluster.view;

import dev.millrace.records.Invariants;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * What to do for each case of a sealed type. Java 17 has no switch over types that the compiler checks, so a forgotten case fails
 * here when the table is built, and not when a log that has it is replayed.
 */
public final class Cases<T> {
    private final Map<Class<?>, Consumer<T>> actions = new HashMap<>();

    private Cases() {}

    /** The declaration must name every case that the type permits. */
    public static <T> Cases<T> of(Class<T> sealed, Consumer<Cases<T>> declaration) {
        Cases<T> cases = new Cases<>();
        declaration.accept(cases);
        for (Class<?> kind : sealed.getPermittedSubclasses()) {
            Invariants.check(cases.actions.containsKey(kind), "something handles " + kind.getName());
        }
        return cases;
    }

    /** A case may have several actions, which run in the order in which they were given. */
    public <C extends T> void on(Class<C> kind, Consumer<? super C> action) {
        actions.merge(kind, value -> action.accept(kind.cast(value)), Consumer::andThen);
    }

    public void ignore(Class<? extends T> kind) {
        on(kind, value -> {});
    }

    public void accept(T value) {
        Objects.requireNonNull(actions.get(value.getClass())).accept(value);
    }
}
