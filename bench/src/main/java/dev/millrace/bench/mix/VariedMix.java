package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.bench.workload.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A mix with no shapes to share. The seed draws the keys' number and skew and the rows' width. Each query then draws its own address,
 * filter, select list, grouping, slide and size, none of them depending on another.
 */
final class VariedMix {
    /** How many queries look at each street of a region, in proportion. The hot sites begin the first, where they get the average. */
    private static final double[] STREET_WEIGHTS = {37, 1, 2, 4, 7, 12, 20, 27, 50, 140};

    private static final int[] SLIDES_MS = {250, 300, 500, 700, 1000, 1000, 1000, 1100, 1500, 2000, 3300, 5000, 10_000};
    private static final int MOST_SIZE_MS = 60_000;
    private static final int MOST_SLIDES_IN_A_SIZE = 60;
    private static final int MOST_AGGREGATES = 6;
    private static final int MOST_ROWS_A_SECOND = 5;

    private final Layout layout;
    private final List<Gauge> gauges = new ArrayList<>();
    private final List<Category> categories = new ArrayList<>();
    private final List<Address> addresses = new ArrayList<>();
    private final Num member;

    private VariedMix(Random random) {
        int members = (int) Math.round(Math.pow(Grid.METERS_PER_FEEDER, random.nextDouble()));
        layout = new Layout(members, random.nextDouble(0.8));
        member = Mixes.member(layout, "member_id");
        for (Keys.Ids key : List.of(
                Keys.Ids.add(layout, "site_id", 1L << random.nextInt(45), random.nextInt(1, 5000)),
                Keys.Ids.inSerial(layout, "serial"))) {
            Address street = key.block(Place.SITES_PER_STREET);
            addresses.addAll(List.of(
                    key.equal(),
                    key.block(5),
                    key.range(Place.SITES_PER_STREET),
                    key.range(Place.SITES_PER_STREET),
                    street,
                    street));
        }
        for (int count = random.nextInt(3, 9); gauges.size() < count; ) {
            gauges.add(Gauge.add(
                    layout,
                    "gauge_" + gauges.size(),
                    random.nextInt(50, 5000),
                    oneOf(random, List.of(0.0, 0.0, 0.01, 0.1))));
        }
        categories.add(Category.add(layout, "phase", 0, "A", "B", "C"));
        categories.add(
                Category.add(layout, "quality", 0.05, "good", "estimated", "substituted by the head end", "stale"));
        Mixes.pad(layout, random.nextInt(33));
    }

    static Mix of(long seed) {
        return new VariedMix(Seeds.random(seed, "varied mix")).mix();
    }

    private Mix mix() {
        Address address = new Address("any", this::address);
        Filters.Filter filter = (picked, at) -> filter(at.random).narrow(picked, at);
        Use totals = new Use("totals", filter, at -> windows(at, 1));
        Use groups = new Use("groups", filter, this::groups);
        return new Mix(
                layout,
                Schedule.MAX_REQUEST_ROWS,
                gauges.get(0),
                List.of(
                        new Mix.Shape(60, address, totals),
                        new Mix.Shape(25, address, groups),
                        new Mix.Shape(
                                15,
                                new Address(
                                        "site", at -> addresses.get(0).pick().apply(at)),
                                alerts().where(filter))));
    }

    private Cond address(Place at) {
        double position = at.random.nextDouble(DoubleStream.of(STREET_WEIGHTS).sum());
        int street = 0;
        for (; position >= STREET_WEIGHTS[street] && street < STREET_WEIGHTS.length - 1; street++) {
            position -= STREET_WEIGHTS[street];
        }
        at.moveToStreet(street);
        return oneOf(at.random, addresses).pick().apply(at);
    }

    private Filters.Filter filter(RandomGenerator random) {
        return oneOf(
                random,
                List.of(
                        Filters.NONE,
                        Filters.NONE,
                        Filters.above(gauge(random), 0.6),
                        Filters.bands(gauge(random), gauge(random)),
                        Filters.weightedSum(gauge(random), gauge(random)),
                        Filters.highOrMissing(gauge(random), gauge(random)),
                        Filters.except(oneOf(random, categories))));
    }

    private Use alerts() {
        return new Use(
                "alert",
                (picked, at) -> picked.and(at.exceeds(gauge(at.random), Use.RARE)),
                at -> new Output.Alert(Stream.<Term>concat(
                                Stream.of(member),
                                Stream.generate(() -> gauge(at.random).value()).limit(at.random.nextInt(1, 5)))
                        .toList()));
    }

    private Output groups(Place at) {
        Category category = oneOf(at.random, categories);
        int top = at.random.nextInt(1, 4);
        return switch (at.random.nextInt(3)) {
            case 0 -> windows(at, category.values().size() + 1).by(category.text());
            case 1 ->
                windows(at, top).by(member.remainder(at.random.nextInt(2, 50))).highest(top);
            default -> windows(at, top).by(member).highest(top);
        };
    }

    /** Its slide is long enough for so many rows in a window. */
    private Output.Windows windows(Place at, int rows) {
        int[] slides = IntStream.of(SLIDES_MS)
                .filter(ms -> rows * 1000 <= MOST_ROWS_A_SECOND * ms)
                .toArray();
        int slideMs = slides[at.random.nextInt(slides.length)];
        int mostSlides = Math.min(MOST_SLIDES_IN_A_SIZE, MOST_SIZE_MS / slideMs);
        int sizeMs = slideMs * (int) Math.round(Math.pow(mostSlides, at.random.nextDouble()));
        Aggregate[] aggregates = Stream.generate(() -> aggregate(at))
                .limit(at.random.nextInt(1, MOST_AGGREGATES + 1))
                .toArray(Aggregate[]::new);
        return new Output.Windows(slideMs, sizeMs, aggregates);
    }

    private Aggregate aggregate(Place at) {
        Gauge gauge = gauge(at.random);
        Aggregate.Kind kind = oneOf(at.random, List.of(Aggregate.Kind.values()));
        return switch (at.random.nextInt(10)) {
            case 0 -> Aggregate.count(null);
            case 1 -> Aggregate.count(gauge.value().above(Filters.level(gauge, at, 0, 1)));
            case 2 -> Aggregate.of(kind, gauge.value().times(Num.of(at.random.nextDouble(0.05, 2))));
            case 3 -> Aggregate.of(kind, gauge.value().plus(gauge(at.random).value()));
            default -> Aggregate.of(kind, gauge.value());
        };
    }

    private Gauge gauge(RandomGenerator random) {
        return oneOf(random, gauges);
    }

    private static <T> T oneOf(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
