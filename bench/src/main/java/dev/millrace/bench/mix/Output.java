package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Query;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a query makes of the records that pass its filter. */
sealed interface Output {
    List<String> columns();

    /** {@code join} follows the source, and {@code where} is the whole clause. */
    String definition(String stream, String join, String where);

    /** A row for each record. */
    record Alert(List<Term> terms) implements Output {
        @Override
        public List<String> columns() {
            return names("c", terms.size());
        }

        @Override
        public String definition(String stream, String join, String where) {
            return "AS SELECT " + aliased(terms.stream().map(Term::sql), columns()) + " FROM " + stream + join + where;
        }
    }

    /** A row whenever a key's value rises above one level, or falls back below a lower one. */
    record Alarm(Term key, Num value, Cond raise, Cond clear) implements Output {
        @Override
        public List<String> columns() {
            return List.of("k", "alarm", "at", "since", "v");
        }

        @Override
        public String definition(String stream, String join, String where) {
            return "ON %s%s PER %s AS k TIMED BY accepted_at%s RAISE WHEN %s CLEAR WHEN %s REPORT %s AS v"
                    .formatted(stream, join, key.sql(), where, raise.sql(), clear.sql(), value.sql());
        }
    }

    /**
     * Aggregates over windows.
     *
     * @param stamp the measured time, if they are not on accepted_at
     * @param floor what the first aggregate must exceed, if there is a HAVING
     * @param top if not 0, only this many rows are given, from the highest first aggregate down
     */
    record Windows(
            int slideMs,
            int sizeMs,
            @Nullable Num stamp,
            List<Term> keys,
            List<Aggregate> aggregates,
            @Nullable Double floor,
            int top)
            implements Output {
        Windows(int slideMs, int sizeMs, Aggregate... aggregates) {
            this(slideMs, sizeMs, null, List.of(), List.of(aggregates), null, 0);
        }

        Windows on(Num measured) {
            return new Windows(slideMs, sizeMs, measured, keys, aggregates, floor, top);
        }

        Windows by(Term... terms) {
            return new Windows(slideMs, sizeMs, stamp, List.of(terms), aggregates, floor, top);
        }

        Windows over(double level) {
            return new Windows(slideMs, sizeMs, stamp, keys, aggregates, Math.rint(level * 1000) / 1000, top);
        }

        Windows highest(int rows) {
            return new Windows(slideMs, sizeMs, stamp, keys, aggregates, floor, rows);
        }

        @Override
        public List<String> columns() {
            return Stream.concat(names("k", keys.size()).stream(), names("a", aggregates.size()).stream())
                    .toList();
        }

        @Override
        public String definition(String stream, String join, String where) {
            Stream<String> selected = Stream.concat(
                    keys.stream().map(Term::sql), aggregates.stream().map(Aggregate::sql));
            return "AS SELECT " + aliased(selected, columns())
                    + " FROM " + Query.windows(stream, stamp == null ? "accepted_at" : stamp.sql(), slideMs, sizeMs)
                    + join + where
                    + " GROUP BY window_end"
                    + keys.stream().map(key -> ", " + key.sql()).collect(Collectors.joining())
                    + (floor == null
                            ? ""
                            : " HAVING a0 > " + Num.of(floor.doubleValue()).sql())
                    + (top == 0 ? "" : " ORDER BY a0 DESC LIMIT " + top);
        }
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    private static String aliased(Stream<String> expressions, List<String> names) {
        List<String> all = expressions.toList();
        return IntStream.range(0, all.size())
                .mapToObj(index -> all.get(index) + " AS " + names.get(index))
                .collect(Collectors.joining(", "));
    }
}
