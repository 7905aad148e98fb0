package dev.millrace.bench.mix;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a query makes of the records that pass its filter. */
sealed interface Output {
    List<String> ALARM_COLUMNS = List.of("k", "alarm", "at", "since", "v");

    List<String> columns();

    /** Null if it has no windows. */
    default @Nullable Frame frame() {
        return null;
    }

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
            return ALARM_COLUMNS;
        }

        @Override
        public String definition(String stream, String join, String where) {
            return "ON %s%s PER %s AS k TIMED BY accepted_at%s RAISE WHEN %s CLEAR WHEN %s REPORT %s AS v"
                    .formatted(stream, join, key.sql(), where, raise.sql(), clear.sql(), value.sql());
        }
    }

    /**
     * Aggregates over windows. The statistics come after the aggregates, and count among them.
     *
     * @param floor what the first aggregate must exceed, if there is a HAVING
     * @param top if not 0, only this many rows are given, from the highest first aggregate down
     */
    record Windows(
            Frame frame,
            List<Term> keys,
            List<Aggregate> aggregates,
            List<Statistic> statistics,
            @Nullable Double floor,
            int top)
            implements Output {
        Windows(int slideMs, int sizeMs, Aggregate... aggregates) {
            this(new Frame(slideMs, sizeMs), aggregates);
        }

        Windows(Frame frame, Aggregate... aggregates) {
            this(frame, List.of(), List.of(aggregates), List.of(), null, 0);
        }

        Windows on(Num measured) {
            return new Windows(frame.on(measured), keys, aggregates, statistics, floor, top);
        }

        Windows by(Term... terms) {
            return new Windows(frame, List.of(terms), aggregates, statistics, floor, top);
        }

        Windows with(Statistic... more) {
            return new Windows(frame, keys, aggregates, List.of(more), floor, top);
        }

        Windows over(double level) {
            return new Windows(frame, keys, aggregates, statistics, Math.rint(level * 1000) / 1000, top);
        }

        Windows highest(int rows) {
            return new Windows(frame, keys, aggregates, statistics, floor, rows);
        }

        int valueCount() {
            return aggregates.size() + statistics.size();
        }

        @Override
        public List<String> columns() {
            return Stream.concat(names("k", keys.size()).stream(), names("a", valueCount()).stream())
                    .toList();
        }

        @Override
        public String definition(String stream, String join, String where) {
            Stream<String> selected = Stream.of(
                            keys.stream().map(Term::sql),
                            aggregates.stream().map(Aggregate::sql),
                            statistics.stream().map(Statistic::sql))
                    .flatMap(Function.identity());
            return "AS SELECT " + aliased(selected, columns())
                    + " FROM " + frame.source(stream)
                    + join + where
                    + " GROUP BY window_end"
                    + keys.stream().map(key -> ", " + key.sql()).collect(Collectors.joining())
                    + (floor == null
                            ? ""
                            : " HAVING a0 > " + Num.of(floor.doubleValue()).sql())
                    + (top == 0 ? "" : " ORDER BY a0 DESC LIMIT " + top);
        }
    }

    /**
     * An alarm on windows, which a key's peak raises and its mean clears. A window with a gap or a late start holds neither verdict back.
     */
    record WindowAlarm(Frame frame, Term key, Num value, Num raiseAbove, Num clearBelow) implements Output {
        /** What it judges. */
        Windows readings() {
            return new Windows(frame, Aggregate.of(Aggregate.Kind.MAX, value), Aggregate.of(Aggregate.Kind.AVG, value))
                    .by(key);
        }

        @Override
        public List<String> columns() {
            return ALARM_COLUMNS;
        }

        @Override
        public String definition(String stream, String join, String where) {
            String peak = "MAX(" + value.sql() + ")";
            return "ON %s%s PER %s AS k%s RAISE WHEN %s > %s CLEAR WHEN AVG(%s) < %s REPORT %s AS v"
                    .formatted(
                            frame.source(stream),
                            join,
                            key.sql(),
                            where,
                            peak,
                            raiseAbove.sql(),
                            value.sql(),
                            clearBelow.sql(),
                            peak);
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
