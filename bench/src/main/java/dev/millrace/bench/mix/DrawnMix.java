package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Schedule;
import dev.millrace.bench.workload.Seeds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** A mix whose columns, keys and query shapes are all drawn from a seed, out of the parts that the others are made of. */
final class DrawnMix {
    private static final int SHAPES = 10;
    private static final int KINDS_OF_KEY = 7;

    private final Random random;
    private final Layout layout;
    private final List<Address> addresses = new ArrayList<>();
    private final List<Term> identities = new ArrayList<>();
    private final List<Gauge> gauges = new ArrayList<>();
    private final List<Category> categories = new ArrayList<>();
    private final List<Num> stamps = new ArrayList<>();
    private int names;

    private DrawnMix(long seed) {
        random = Seeds.random(seed, "drawn mix");
        layout = new Layout(random.nextInt(2, 17), random.nextInt(4) == 0 ? 0.6 : 0);
    }

    static Mix of(long seed) {
        return new DrawnMix(seed).draw();
    }

    private Mix draw() {
        List<Runnable> columns = new ArrayList<>();
        random.ints(0, KINDS_OF_KEY)
                .distinct()
                .limit(random.nextInt(2, 4))
                .forEach(kind -> columns.add(() -> addKey(kind)));
        columns.addAll(Collections.nCopies(
                random.nextInt(2, 6),
                () -> gauges.add(Gauge.add(layout, name(), random.nextInt(50, 5000), nullShare()))));
        columns.addAll(Collections.nCopies(
                random.nextInt(1, 3),
                () -> categories.add(Category.add(layout, name(), nullShare(), word(4), word(9), word(20)))));
        columns.add(() -> identities.add(Mixes.member(layout, name())));
        columns.add(() -> Mixes.pad(layout, oneOf(List.of(0, 0, 4, 16))));
        if (random.nextInt(3) == 0) {
            columns.add(() -> stamps.add(layout.stamp(name())));
        }
        Collections.shuffle(columns, random);
        columns.forEach(Runnable::run);

        List<Mix.Shape> shapes = new ArrayList<>();
        while (shapes.size() < SHAPES) {
            Address address = oneOf(addresses);
            shapes.add(new Mix.Shape(
                    100 / SHAPES, address, use(address, shapes.isEmpty()).where(filter())));
        }
        return new Mix(layout, random.nextInt(5) == 0 ? 200 : Schedule.MAX_REQUEST_ROWS, gauges.get(0), shapes);
    }

    private void addKey(int kind) {
        addresses.addAll(
                switch (kind) {
                    case 0 ->
                        Keys.Ids.add(layout, name(), 1L << random.nextInt(45), random.nextInt(1, 5000))
                                .all();
                    case 1 -> Keys.Ids.inSerial(layout, name()).all();
                    case 2 -> Keys.Ids.inTable(layout, name(), name()).all();
                    case 3 -> {
                        Keys.Paths paths = Keys.Paths.add(layout, name(), word(random.nextInt(1, 90)));
                        identities.add(paths.text());
                        yield paths.all();
                    }
                    case 4 ->
                        Keys.Hosts.add(layout, name(), word(random.nextInt(2, 50)))
                                .all();
                    case 5 ->
                        Keys.Plane.add(
                                        layout,
                                        name(),
                                        name(),
                                        random.nextInt(-180, 180),
                                        random.nextInt(-90, 90),
                                        oneOf(List.of(0.002, 0.05, 10.0)))
                                .all();
                    default -> Keys.Levels.add(layout, name(), name(), name()).all();
                });
    }

    /** One shape must be on accepted_at, for the passing queries. An alarm that joins would have a further column. */
    private Use use(Address address, boolean first) {
        Gauge gauge = oneOf(gauges);
        List<Use> uses = new ArrayList<>(List.of(
                Use.alert(gauge, oneOf(identities)),
                Use.alert(gauge, oneOf(identities), oneOf(categories).text()),
                Use.mean(gauge),
                Use.summary(gauge),
                Use.watch(gauge),
                Use.breakdown(gauge, oneOf(categories)),
                Use.histogram(gauge),
                Use.leaders(gauge, oneOf(identities)),
                Use.outliers(gauge, oneOf(identities)),
                Use.ladder(gauge, random.nextInt(1, 6)),
                Use.bill(gauge)));
        if (!address.joins()) {
            uses.add(Use.alarm(gauge, oneOf(identities)));
        }
        if (!first) {
            stamps.forEach(stamp -> uses.addAll(Collections.nCopies(3, Use.measured(gauge, stamp))));
        }
        return oneOf(uses);
    }

    private Filters.Filter filter() {
        return oneOf(List.of(
                Filters.NONE,
                Filters.NONE,
                Filters.above(oneOf(gauges), 0.5),
                Filters.bands(oneOf(gauges), oneOf(gauges)),
                Filters.weightedSum(oneOf(gauges), oneOf(gauges)),
                Filters.highOrMissing(oneOf(gauges), oneOf(gauges)),
                Filters.except(oneOf(categories))));
    }

    private double nullShare() {
        return oneOf(List.of(0.0, 0.0, 0.01, 0.3));
    }

    private String name() {
        return word(random.nextInt(2, 12)) + "_" + names++;
    }

    private String word(int length) {
        return random.ints(length, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining());
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
