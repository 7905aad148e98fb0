package dev.millrace.cluster.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Waiting requests. Producers take turns, so one that sends much waits only behind itself. */
final class Line<T> {
    private final Function<T, String> producerOf;
    private final Predicate<T> isHurried;

    /** The producer whose turn it is comes first. */
    private final Map<String, Deque<T>> byProducer = new LinkedHashMap<>();

    private final Set<T> byArrival = new LinkedHashSet<>();
    private final Set<T> hurriedByArrival = new LinkedHashSet<>();

    Line(Function<T, String> producerOf, Predicate<T> isHurried) {
        this.isHurried = isHurried;
        this.producerOf = producerOf;
    }

    boolean isEmpty() {
        return byArrival.isEmpty();
    }

    int patientCount() {
        return byArrival.size() - hurriedByArrival.size();
    }

    boolean has(String producer) {
        return byProducer.containsKey(producer);
    }

    void add(T request) {
        byArrival.add(request);
        if (isHurried.test(request)) {
            hurriedByArrival.add(request);
        }
        byProducer
                .computeIfAbsent(producerOf.apply(request), unused -> new ArrayDeque<>(2))
                .add(request);
    }

    @Nullable
    T next() {
        return isEmpty() ? null : byProducer.values().iterator().next().element();
    }

    @Nullable
    T oldest() {
        return isEmpty() ? null : byArrival.iterator().next();
    }

    @Nullable
    T oldestHurried() {
        return hurriedByArrival.isEmpty() ? null : hurriedByArrival.iterator().next();
    }

    /** Takes out the {@link #next} request, and sends its producer to the back. */
    void serve(T next) {
        drop(next);
        String producer = producerOf.apply(next);
        Deque<T> rest = byProducer.remove(producer);
        if (rest != null) {
            byProducer.put(producer, rest);
        }
    }

    /** Takes out a request. Its producer keeps its turn. */
    void drop(T request) {
        byArrival.remove(request);
        hurriedByArrival.remove(request);
        String producer = producerOf.apply(request);
        Deque<T> own = Objects.requireNonNull(byProducer.get(producer));
        own.remove(request);
        if (own.isEmpty()) {
            byProducer.remove(producer);
        }
    }
}
