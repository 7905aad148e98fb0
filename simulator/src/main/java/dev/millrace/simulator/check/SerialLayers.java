package dev.millrace.simulator.check;

import dev.millrace.simulator.history.Layer;
import dev.millrace.simulator.history.Logged;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A tree of queries over queries, each run to its end before the next. It shares no code with the engine. */
final class SerialLayers {
    record Tally(long k, long n, long ids) {}

    private final Reference reference;
    private final long startsAt;

    SerialLayers(Reference reference, long startsAt) {
        this.reference = reference;
        this.startsAt = startsAt;
    }

    /** The rows of each window that has any, by its end. */
    NavigableMap<Long, List<Tally>> run(Layer layer) {
        List<NavigableMap<Long, List<Tally>>> inputs =
                layer.inputs().stream().map(this::run).toList();
        NavigableMap<Long, List<Tally>> out = new TreeMap<>();
        switch (layer.kind()) {
            case BASE -> {
                records(layer).forEach(record -> addToWindows(layer, record.acceptedAt(), tallyOf(record), out));
                out.replaceAll((end, rows) -> byKey(rows, Long::sum));
            }
            case ALERT ->
                records(layer)
                        .filter(record -> record.row().id() % 3 == 0)
                        .forEach(record -> add(out, record.acceptedAt() + 1, tallyOf(record)));
            case FILTER ->
                inputs.get(0)
                        .forEach((end, rows) -> rows.stream()
                                .filter(row -> (row.n + row.k) % 2 == 1)
                                .forEach(row -> add(out, end, row)));
            case ROLLUP -> {
                inputs.get(0).forEach((end, rows) -> rows.forEach(row -> addToWindows(layer, end - 1, row, out)));
                out.replaceAll((end, rows) -> byKey(rows, (earlier, later) -> later));
            }
            case UNION, ALARM ->
                inputs.forEach(input -> input.forEach((end, rows) -> rows.forEach(row -> add(out, end, row))));
            case JOIN, LEFT_JOIN ->
                inputs.get(0).forEach((end, rows) -> {
                    for (Tally left : rows) {
                        List<Tally> partners = inputs.get(1).getOrDefault(end, List.of()).stream()
                                .filter(right -> right.k == left.k)
                                .toList();
                        partners.forEach(
                                right -> add(out, end, new Tally(left.k, left.n + right.n, left.ids - right.ids)));
                        if (partners.isEmpty() && layer.kind() == Layer.Kind.LEFT_JOIN) {
                            add(out, end, left);
                        }
                    }
                });
        }
        return out;
    }

    /** Whether the window with this end draws on a window of records that overlaps a span for which the test holds. */
    static boolean drawsOn(Layer layer, long end, BiPredicate<Long, Long> test) {
        return switch (layer.kind()) {
            case BASE -> end % layer.slideMs() == 0 && test.test(end - layer.sizeMs(), end);
            case ALERT -> test.test(end - 1, end);
            case ROLLUP ->
                end % layer.slideMs() == 0
                        && LongStream.iterate(
                                        end - end % grainOf(layer.inputs().get(0)),
                                        inner -> inner > end - layer.sizeMs(),
                                        inner -> inner - grainOf(layer.inputs().get(0)))
                                .anyMatch(inner -> drawsOn(layer.inputs().get(0), inner, test));
            default ->
                end % grainOf(layer) == 0 && layer.inputs().stream().anyMatch(input -> drawsOn(input, end, test));
        };
    }

    /** No record, and no window's line, from longer than this before a window's end has a part in it. */
    static long reachOf(Layer layer) {
        long own =
                layer.kind() == Layer.Kind.BASE || layer.kind() == Layer.Kind.ROLLUP ? layer.sizeMs() : grainOf(layer);
        return own
                + layer.inputs().stream().mapToLong(SerialLayers::reachOf).max().orElse(0);
    }

    /** Of a tree that began at this time: the last window that starts before all its inputs' windows are whole. */
    static long lastPartialEnd(Layer layer, long startsAt) {
        long wholeFrom = layer.inputs().stream()
                .mapToLong(input -> lastPartialEnd(input, startsAt))
                .max()
                .orElse(startsAt);
        long slideMs = grainOf(layer);
        long sizeMs = layer.kind() == Layer.Kind.BASE || layer.kind() == Layer.Kind.ROLLUP ? layer.sizeMs() : slideMs;
        return (wholeFrom - 1 + sizeMs) / slideMs * slideMs;
    }

    /** Its windows end on multiples of this. */
    private static long grainOf(Layer layer) {
        return switch (layer.kind()) {
            case BASE, ROLLUP -> layer.slideMs();
            case ALERT -> 1;
            case UNION ->
                BigInteger.valueOf(grainOf(layer.inputs().get(0)))
                        .gcd(BigInteger.valueOf(grainOf(layer.inputs().get(1))))
                        .longValue();
            default -> grainOf(layer.inputs().get(0));
        };
    }

    private Stream<Logged> records(Layer layer) {
        return reference.log(layer.stream()).values().stream().filter(record -> record.acceptedAt() >= startsAt);
    }

    private static Tally tallyOf(Logged record) {
        return new Tally(record.row().k(), 1, record.row().id());
    }

    private static void addToWindows(Layer layer, long time, Tally row, Map<Long, List<Tally>> out) {
        for (long end = (time / layer.slideMs() + 1) * layer.slideMs();
                end - layer.sizeMs() <= time;
                end += layer.slideMs()) {
            add(out, end, row);
        }
    }

    private static void add(Map<Long, List<Tally>> out, long end, Tally row) {
        out.computeIfAbsent(end, unused -> new ArrayList<>()).add(row);
    }

    private static List<Tally> byKey(List<Tally> rows, LongBinaryOperator ids) {
        Map<Long, Tally> groups = new TreeMap<>();
        rows.forEach(row -> groups.merge(
                row.k, row, (one, other) -> new Tally(row.k, one.n + other.n, ids.applyAsLong(one.ids, other.ids))));
        return List.copyOf(groups.values());
    }
}
