package dev.millrace.bench.mix;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** What queries are for. None gives over five rows a second from windows, so 40,000 stay within 200,000. */
record Use(String label, Filters.Filter filter, Function<Place, Output> output) {
    /** The share of a site's records that set off one alert or alarm. */
    static final double RARE = 0.001;

    private static final int[] SIZES_MS = {5000, 10_000, 30_000, 60_000};

    private Use(String label, Function<Place, Output> output) {
        this(label, Filters.NONE, output);
    }

    static Use alert(Gauge gauge, Term... shown) {
        List<Term> terms =
                Stream.concat(Stream.of(shown), Stream.of(gauge.value())).toList();
        return new Use("alert", Filters.above(gauge, RARE), at -> new Output.Alert(terms));
    }

    static Use alarm(Gauge gauge, Term key) {
        return new Use("alarm", at -> {
            Cond raise = gauge.value().above(Filters.level(gauge, at, RARE / 2, RARE));
            return new Output.Alarm(key, gauge.value(), raise, gauge.value().below(Filters.level(gauge, at, 0.5, 0.9)));
        });
    }

    static Use mean(Gauge gauge) {
        return new Use("mean", at -> new Output.Windows(1000, size(at), of(Aggregate.Kind.AVG, gauge)));
    }

    static Use summary(Gauge gauge) {
        return new Use(
                "summary",
                at -> new Output.Windows(
                        1000,
                        size(at),
                        Aggregate.count(null),
                        of(Aggregate.Kind.MIN, gauge),
                        of(Aggregate.Kind.MAX, gauge)));
    }

    /** Five times a second, if the mean is high. */
    static Use watch(Gauge gauge) {
        return new Use(
                "watch",
                at -> new Output.Windows(200, 2000, of(Aggregate.Kind.AVG, gauge))
                        .over(gauge.exceededBy(at.random.nextDouble(0.3, 0.4))));
    }

    static Use breakdown(Gauge gauge, Category category) {
        return new Use(
                "breakdown",
                at -> new Output.Windows(2000, 2000, of(Aggregate.Kind.SUM, gauge), Aggregate.count(null))
                        .by(category.text()));
    }

    /** Grouped by an expression. */
    static Use histogram(Gauge gauge) {
        Num bucket = gauge.value().over(Num.of(gauge.highest() / 7.5)).floor();
        return new Use("histogram", at -> new Output.Windows(2000, 10_000, Aggregate.count(null)).by(bucket));
    }

    /** The three highest groups, over many panes. */
    static Use leaders(Gauge gauge, Term... keys) {
        return new Use(
                "leaders",
                at -> new Output.Windows(1000, size(at), of(Aggregate.Kind.SUM, gauge))
                        .by(keys)
                        .highest(3));
    }

    /** The few groups whose peak is near the highest possible, over many panes. */
    static Use outliers(Gauge gauge, Term... keys) {
        return new Use(
                "outliers",
                at -> new Output.Windows(1000, 60_000, of(Aggregate.Kind.MAX, gauge), of(Aggregate.Kind.AVG, gauge))
                        .by(keys)
                        .over(gauge.exceededBy(at.random.nextDouble(0.0002, 0.001))));
    }

    /** Counts above levels of the query's own. */
    static Use ladder(Gauge gauge, int steps) {
        return new Use(
                "ladder" + steps,
                at -> new Output.Windows(
                        1000,
                        10_000,
                        Stream.generate(() -> Aggregate.count(gauge.value().above(Filters.level(gauge, at, 0, 1))))
                                .limit(steps)
                                .toArray(Aggregate[]::new)));
    }

    /** A sum at a price of the query's own. */
    static Use bill(Gauge gauge) {
        return new Use("bill", at -> {
            Num cost = gauge.value().times(Num.of(at.random.nextDouble(0.05, 2)));
            return new Output.Windows(1000, size(at), Aggregate.of(Aggregate.Kind.SUM, cost));
        });
    }

    static Use measured(Gauge gauge, Num stamp) {
        return new Use("measured", at -> new Output.Windows(1000, size(at), of(Aggregate.Kind.AVG, gauge)).on(stamp));
    }

    Use where(Filters.Filter other) {
        return new Use(label, (address, at) -> filter.narrow(other.narrow(address, at), at), output);
    }

    private static Aggregate of(Aggregate.Kind kind, Gauge gauge) {
        return Aggregate.of(kind, gauge.value());
    }

    private static int size(Place at) {
        return SIZES_MS[at.random.nextInt(SIZES_MS.length)];
    }
}
