package dev.millrace.bench.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts the times that subscribers were told that results may be short. Safe for any number of threads. */
public final class Marks {
    /**
     * What was told.
     *
     * @param first the first mark in words, or null if there was none
     */
    public record Summary(
            Map<String, Long> byKind, @Nullable String first) {}

    private static final String MEASURED = "measured_";

    private final Map<String, Long> byKind = new TreeMap<>();
    private @Nullable String first;

    public synchronized void add(String kind, String query, long from, long to) {
        byKind.merge(kind, 1L, Long::sum);
        if (first == null) {
            first = "%s on %s, from %d to %d".formatted(kind, query, from, to);
        }
    }

    /** For one that is also counted by its kind alone. */
    public synchronized void addOnMeasuredTime(String kind) {
        byKind.merge(MEASURED + kind, 1L, Long::sum);
    }

    /** Why a run on measured time fails even with a fault, if it does. */
    public synchronized List<String> shortfallsOnMeasuredTime() {
        return byKind.entrySet().stream()
                .filter(each -> each.getKey().startsWith(MEASURED))
                .map(each -> "a fault may leave no mark on measured time, and this run had " + each)
                .toList();
    }

    /** Adds another driver's. */
    public synchronized void addAll(Summary other) {
        other.byKind().forEach((kind, count) -> byKind.merge(kind, count, Long::sum));
        first = first == null ? other.first() : first;
    }

    public synchronized Summary summary() {
        return new Summary(new TreeMap<>(byKind), first);
    }

    /** Why a healthy run fails, if it does. */
    public synchronized List<String> shortfalls() {
        return first == null
                ? List.of()
                : List.of("a healthy run has no marks, and this had " + byKind + "; the first was " + first);
    }
}
