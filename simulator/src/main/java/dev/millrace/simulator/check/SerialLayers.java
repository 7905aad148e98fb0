package dev.millrace.simulator.check;

import dev.millrace.simulator.history.Layer;
import dev.millrace.simulator.history.Logged;
import dev.millrace.simulator.history.Revisions;
import dev.millrace.simulator.history.StreamSpec;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A tree of queries over queries, each run to its end before the next. It shares no code with the engine. */
final class SerialLayers {
    record Tally(long k, long n, long ids) {}

    /** @param shortestMs the least time between two of a key's windows, or 0 */
    private record Pace(long lastEnd, long shortestMs) {
        Pace next(long end) {
            long stepMs = end - lastEnd;
            return new Pace(end, stepMs > 0 && (shortestMs == 0 || stepMs < shortestMs) ? stepMs : shortestMs);
        }

        boolean isLong(long end, long slideMs) {
            return 4 * (end - lastEnd) > 7 * Math.max(shortestMs, slideMs);
        }
    }

    private final Reference reference;
    private final Revisions revisions;
    private final long startsAt;

    /** The ends of the input's windows that hold a step which is not plainly use. */
    final NavigableSet<Long> doubtfulSteps = new TreeSet<>();
    /** Those that hold a step which may come from a partial window, or from before the tree began. */
    final NavigableSet<Long> earlySteps = new TreeSet<>();
    /** Those that hold a rise which took long. Every tree has a filter at its foot, so the key may have been left out meanwhile. */
    final NavigableSet<Long> longSteps = new TreeSet<>();

    /** By the end of each window that has sessions, the first stamp of the one that began first. */
    final Map<Long, Long> sessionStarts = new HashMap<>();

    /** By the same ends, how many of the input's rows those sessions have. */
    final NavigableMap<Long, Long> sessionRows = new TreeMap<>();

    SerialLayers(Reference reference, Revisions revisions, long startsAt) {
        this.revisions = revisions;
        this.reference = reference;
        this.startsAt = startsAt;
    }

    /** The rows of each window that has any, by its end. */
    NavigableMap<Long, List<Tally>> run(Layer layer) {
        NavigableMap<Long, List<Tally>> out = runUnrevised(layer);
        out.replaceAll((end, rows) -> rows.stream()
                .map(row -> new Tally(row.k, row.n, row.ids + revisions.at(layer.name(), end)))
                .toList());
        return out;
    }

    private NavigableMap<Long, List<Tally>> runUnrevised(Layer layer) {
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
            case LAG -> {
                noteEarlySteps(layer, inputs.get(0));
                Map<Long, Long> before = new HashMap<>();
                inputs.get(0)
                        .forEach((end, rows) -> rows.forEach(row -> add(
                                out,
                                end,
                                new Tally(
                                        row.k,
                                        row.n,
                                        row.ids - Objects.requireNonNullElse(before.put(row.k, row.ids), 0L)))));
            }
            case INCREASE -> increase(layer, inputs.get(0), out);
            case CUMULATE -> {
                inputs.get(0).forEach((end, rows) -> {
                    for (long own = roundUp(end, layer.slideMs());
                            own <= roundUp(end, layer.sizeMs());
                            own += layer.slideMs()) {
                        out.computeIfAbsent(own, unused -> new ArrayList<>()).addAll(rows);
                    }
                });
                out.replaceAll((end, rows) -> byKey(rows, (earlier, later) -> later));
            }
            case SESSION -> sessions(layer.sizeMs(), inputs.get(0), out);
            case DISTINCT ->
                inputs.get(0)
                        .forEach((end, rows) -> out.put(
                                end,
                                rows.stream()
                                        .map(row -> new Tally(row.k, row.n % 2, 0))
                                        .distinct()
                                        .sorted(Comparator.comparingLong(Tally::k)
                                                .thenComparingLong(Tally::n))
                                        .toList()));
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

    private void noteEarlySteps(Layer layer, NavigableMap<Long, List<Tally>> input) {
        long wholeAfter = startsAt + reachOf(layer.inputs().get(0));
        Map<Long, Long> lastEnds = new HashMap<>();
        input.forEach((end, rows) -> rows.forEach(row -> {
            Long last = lastEnds.put(row.k, end);
            if (last == null || last <= wholeAfter) {
                earlySteps.add(end);
            }
        }));
    }

    private void increase(Layer layer, NavigableMap<Long, List<Tally>> input, NavigableMap<Long, List<Tally>> out) {
        noteEarlySteps(layer, input);
        Map<Long, SerialCounter> counters = new HashMap<>();
        Map<Long, Pace> paces = new HashMap<>();
        NavigableMap<Long, List<Tally>> rowsByEnd = new TreeMap<>();
        input.forEach((end, rows) -> rows.forEach(row -> {
            SerialCounter counter = counters.putIfAbsent(row.k, new SerialCounter(row.n));
            Pace pace = paces.getOrDefault(row.k, new Pace(end, 0));
            Long step = counter == null ? Long.valueOf(0) : counter.stepTo(row.n, end - pace.lastEnd);
            paces.put(row.k, pace.next(end));
            if (step == null || (counter != null && !counter.isPlain())) {
                doubtfulSteps.add(end);
            } else if (step > 0 && pace.isLong(end, grainOf(layer.inputs().get(0)))) {
                longSteps.add(end);
            }
            // Here ids counts the steps that cannot be known.
            addToWindows(layer, end - 1, step == null ? new Tally(row.k, 0, 1) : new Tally(row.k, step, 0), out);
            addToWindows(layer, end - 1, row, rowsByEnd);
        }));
        out.replaceAll((end, steps) -> byKey(steps, Long::sum).stream()
                .map(sum -> new Tally(
                        sum.k,
                        sum.ids > 0
                                ? 0
                                : SerialCounter.totalOf(steps.stream()
                                        .filter(step -> step.k == sum.k)
                                        .map(step -> step.n)
                                        .toList()),
                        Objects.requireNonNull(rowsByEnd.get(end)).stream()
                                .filter(row -> row.k == sum.k)
                                .reduce((best, row) -> row.n > best.n ? row : best)
                                .orElseThrow()
                                .ids))
                .toList());
    }

    /** Each is given with the 200 ms in which it ends. */
    private void sessions(long gapMs, NavigableMap<Long, List<Tally>> input, NavigableMap<Long, List<Tally>> out) {
        Map<Long, NavigableMap<Long, Long>> countsByKey = new TreeMap<>();
        input.forEach((end, rows) -> rows.forEach(
                row -> countsByKey.computeIfAbsent(row.k, k -> new TreeMap<>()).merge(end - 1, row.n, Long::sum)));
        countsByKey.forEach((k, counts) -> {
            long start = counts.firstKey();
            for (long stamp : counts.keySet()) {
                Long next = counts.higherKey(stamp);
                if (next == null || next - stamp >= gapMs) {
                    long n = counts.subMap(start, true, stamp, true).values().stream()
                            .mapToLong(Long::longValue)
                            .sum();
                    add(out, roundUp(stamp + gapMs, 200), new Tally(k, n, stamp + gapMs - start));
                    sessionStarts.merge(roundUp(stamp + gapMs, 200), start, Math::min);
                    long rows = input.subMap(start + 1, true, stamp + 1, true).values().stream()
                            .flatMap(List::stream)
                            .filter(row -> row.k == k)
                            .count();
                    sessionRows.merge(roundUp(stamp + gapMs, 200), rows, Long::sum);
                    start = Objects.requireNonNullElse(next, stamp);
                }
            }
        });
    }

    private static long roundUp(long time, long step) {
        return (time + step - 1) / step * step;
    }

    interface SpanTest {
        boolean holds(StreamSpec stream, long from, long to);
    }

    /** Whether the test holds for this span of any stream under the layer. */
    static boolean holdsUnder(Layer layer, long from, long to, SpanTest test) {
        return layer.inputs().isEmpty()
                ? test.holds(layer.stream(), from, to)
                : layer.inputs().stream().anyMatch(input -> holdsUnder(input, from, to, test));
    }

    /** Whether the window with this end draws on a window of records that overlaps a span for which the test holds. */
    static boolean drawsOn(Layer layer, long end, SpanTest test) {
        return switch (layer.kind()) {
            case BASE -> end % layer.slideMs() == 0 && test.holds(layer.stream(), end - layer.sizeMs(), end);
            case ALERT -> test.holds(layer.stream(), end - 1, end);
            case SESSION -> false;
            case CUMULATE ->
                end % layer.slideMs() == 0
                        && drawsOnAny(layer.inputs().get(0), roundUp(end, layer.sizeMs()) - layer.sizeMs(), end, test);
            case ROLLUP, INCREASE ->
                end % layer.slideMs() == 0 && drawsOnAny(layer.inputs().get(0), end - layer.sizeMs(), end, test);
            default ->
                end % grainOf(layer) == 0 && layer.inputs().stream().anyMatch(input -> drawsOn(input, end, test));
        };
    }

    static boolean drawsOnAny(Layer input, long after, long through, SpanTest test) {
        return LongStream.iterate(through - through % grainOf(input), end -> end > after, end -> end - grainOf(input))
                .anyMatch(end -> drawsOn(input, end, test));
    }

    /** No record, and no window's line, from longer than this before a window's end has a part in it, but for what a key carries along. */
    static long reachOf(Layer layer) {
        long own = switch (layer.kind()) {
            case BASE, ROLLUP, CUMULATE -> layer.sizeMs();
            case INCREASE, SESSION -> layer.sizeMs() + 400;
            case LAG -> 2 * grainOf(layer);
            default -> grainOf(layer);
        };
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
    static long grainOf(Layer layer) {
        return switch (layer.kind()) {
            case BASE, ROLLUP, INCREASE, CUMULATE -> layer.slideMs();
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
