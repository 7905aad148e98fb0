package dev.millrace.simulator.patterns;

import dev.millrace.simulator.patterns.PatternSpec.Event;
import dev.millrace.simulator.patterns.PatternSpec.Shape;
import dev.millrace.simulator.patterns.PatternSpec.Taken;
import dev.millrace.simulator.patterns.PatternSpec.Term;
import dev.millrace.simulator.patterns.PatternSpec.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds matches as the standard defines them: it has all of a key's rows, and backtracks from each in turn. */
public final class SerialPattern {
    private static final long STEP_MS = 200;

    /** Backtracking can take for ever, so it gives a key up after so many tries from one row. */
    private static final int MOST_TRIES = 200_000;

    /** No row from {@code decidedAt} on could have changed it. */
    public record Match(long firstTime, long decidedAt, List<@Nullable Object> values) {}

    /** The matches by the ends of their windows. Those that end by {@code knownThrough} are all there. */
    public record Answer(NavigableMap<Long, List<Match>> byEnd, long knownThrough) {
        /** The values of each window that ends by then, row after row. */
        public NavigableMap<Long, List<@Nullable Object>> valuesThrough(long time) {
            NavigableMap<Long, List<@Nullable Object>> values = new TreeMap<>();
            byEnd.headMap(time, true)
                    .forEach((end, matches) ->
                            matches.forEach(match -> values.computeIfAbsent(end, absent -> new ArrayList<>())
                                    .addAll(match.values)));
            return values;
        }
    }

    private final PatternSpec spec;
    private final List<Event> rows;
    private final StringBuilder variables = new StringBuilder();
    private int start;
    private int tries;

    /** It has looked at no row of this time or later. */
    private long lookedUntil;

    private boolean awaitsARow;

    private SerialPattern(PatternSpec spec, List<Event> rows) {
        this.spec = spec;
        this.rows = rows;
    }

    /** The events are in order of arrival, and no more will come. */
    public static Answer run(PatternSpec spec, List<Event> events) {
        NavigableMap<Long, List<Match>> byEnd = new TreeMap<>();
        long knownThrough = Long.MAX_VALUE;
        for (List<Event> rows : events.stream()
                .sorted(Comparator.comparingLong(Event::time))
                .collect(Collectors.groupingBy(
                        event -> spec.hasKey() ? event.key() : 0, TreeMap::new, Collectors.toList()))
                .values()) {
            knownThrough = Math.min(knownThrough, new SerialPattern(spec, rows).search(byEnd));
        }
        return new Answer(byEnd, knownThrough);
    }

    private long search(NavigableMap<Long, List<Match>> byEnd) {
        while (start < rows.size()) {
            variables.setLength(0);
            tries = 0;
            if (!fits(spec.shape(), () -> true)) {
                start++;
            } else if (awaitsARow) {
                break;
            } else if (tries > MOST_TRIES) {
                return rows.get(start).time();
            } else {
                List<@Nullable Object> values = new ArrayList<>();
                if (spec.hasKey()) {
                    values.add(rows.get(start).key());
                }
                spec.measures().forEach(measure -> values.add(measure.value().apply(taken())));
                byEnd.computeIfAbsent((lookedUntil + STEP_MS - 1) / STEP_MS * STEP_MS, end -> new ArrayList<>())
                        .add(new Match(rows.get(start).time(), lookedUntil, values));
                start = Math.max(start + 1, resumePlace());
            }
        }
        return Long.MAX_VALUE;
    }

    private int resumePlace() {
        String skip = spec.skip();
        if (skip.equals("TO NEXT ROW")) {
            return start + 1;
        }
        List<Integer> places =
                skip.equals("PAST LAST ROW") ? List.of() : taken().placesOf(skip.charAt(skip.length() - 1));
        return places.isEmpty()
                ? start + variables.length()
                : places.get(skip.contains("FIRST") ? 0 : places.size() - 1);
    }

    /** Whether the search is over: the shape and then the rest fit, or that cannot be known. */
    private boolean fits(Shape shape, BooleanSupplier rest) {
        if (shape instanceof PatternSpec.Then both) {
            return fits(both.first(), () -> fits(both.second(), rest));
        } else if (shape instanceof PatternSpec.Or either) {
            return fits(either.first(), rest) || fits(either.second(), rest);
        }
        return shape instanceof Times times
                ? fitsAgain(times, 0, rest)
                : takes(((PatternSpec.One) shape).variable(), rest);
    }

    private boolean fitsAgain(Times times, int done, BooleanSupplier rest) {
        BooleanSupplier more = () -> done < times.most() && fits(times.each(), () -> fitsAgain(times, done + 1, rest));
        BooleanSupplier enough = () -> done >= times.least() && rest.getAsBoolean();
        return times.isReluctant()
                ? enough.getAsBoolean() || more.getAsBoolean()
                : more.getAsBoolean() || enough.getAsBoolean();
    }

    private boolean takes(char variable, BooleanSupplier rest) {
        int place = start + variables.length();
        long deadline = rows.get(start).time() + spec.withinMs();
        if (spec.withinMs() > 0 && (place == rows.size() || rows.get(place).time() >= deadline)) {
            lookedUntil = Math.max(lookedUntil, deadline);
            return false;
        }
        awaitsARow = place == rows.size();
        if (awaitsARow || ++tries > MOST_TRIES) {
            return true;
        }
        lookedUntil = Math.max(lookedUntil, rows.get(place).time() + 1);
        variables.append(variable);
        Term condition = spec.conditions().get(variable);
        if ((condition == null || Boolean.TRUE.equals(condition.value().apply(taken()))) && rest.getAsBoolean()) {
            return true;
        }
        variables.setLength(place - start);
        return false;
    }

    private Taken taken() {
        return new Taken(rows, start, variables);
    }
}
