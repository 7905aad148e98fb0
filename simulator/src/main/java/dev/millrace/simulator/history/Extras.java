package dev.millrace.simulator.history;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a windowed query has beyond the usual aggregates: its SQL, and its meaning. */
public enum Extras {
    NONE("", ""),
    SPREAD_AND_EDGES(", VAR_POP(k) AS spread, FIRST_VALUE(id) AS opening, LAST_VALUE(tag) AS closing", ""),
    KEPT_VALUES(
            ", COUNT(DISTINCT tag) AS tags, PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY id) FILTER (WHERE k > 1) AS middle",
            ""),
    TOP_TWO("", " ORDER BY n DESC LIMIT 2");

    final String outputs;
    final String tail;

    Extras(String outputs, String tail) {
        this.outputs = outputs;
        this.tail = tail;
    }

    /** The groups that give rows, from all of them in order of key. */
    public List<List<Row>> rank(List<List<Row>> groups) {
        return this != TOP_TWO
                ? groups
                : groups.stream()
                        .sorted(Comparator.comparingInt(group -> -group.size()))
                        .limit(2)
                        .toList();
    }

    /** The rows are in offset order. */
    public List<@Nullable Object> valuesOf(List<Row> group) {
        List<String> tags =
                group.stream().flatMap(row -> Stream.ofNullable(row.tag())).toList();
        long[] ids = group.stream()
                .filter(row -> row.k() > 1)
                .mapToLong(Row::id)
                .sorted()
                .toArray();
        return switch (this) {
            case NONE, TOP_TWO -> List.of();
            case SPREAD_AND_EDGES ->
                Arrays.<@Nullable Object>asList(
                        varianceOfK(group), group.get(0).id(), tags.isEmpty() ? null : tags.get(tags.size() - 1));
            case KEPT_VALUES ->
                Arrays.<@Nullable Object>asList(
                        tags.stream().distinct().count(), ids.length == 0 ? null : ids[(ids.length - 1) / 2]);
        };
    }

    /** The integers are small enough that only the division rounds. */
    private static double varianceOfK(List<Row> group) {
        long count = group.size();
        long sum = group.stream().mapToLong(Row::k).sum();
        long squares = group.stream().mapToLong(row -> row.k() * row.k()).sum();
        return (double) (count * squares - sum * sum) / (double) (count * count);
    }
}
