package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Schedule;
import dev.millrace.bench.workload.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Six hundred people who write the rules of one stream. Each keeps to one way of naming sites, a few further conditions, one select list
 * and one window, all drawn from what the mix offers. The sites and the levels are each query's own.
 */
final class Authors {
    /** A piece of a query. What it draws from {@code habit} is its author's choice, and what it draws from {@code at} is the query's. */
    interface Phrase<T> {
        T write(RandomGenerator habit, Place at);
    }

    private static final int SECOND = 1000;
    private static final int MINUTE = 60 * SECOND;
    private static final int HOUR = 60 * MINUTE;
    private static final int MOST_ROWS_A_SECOND = 5;

    /** The most groups that any of the keys has. */
    private static final int MOST_GROUPS = 10;

    private static final List<Frame> FRAMES = List.of(
            new Frame(SECOND, SECOND),
            new Frame(SECOND, 10 * SECOND),
            new Frame(SECOND, MINUTE),
            new Frame(2 * SECOND, 30 * SECOND),
            new Frame(5 * SECOND, 5 * SECOND),
            new Frame(5 * SECOND, 5 * MINUTE),
            new Frame(10 * SECOND, 10 * SECOND),
            new Frame(10 * SECOND, HOUR),
            new Frame(15 * SECOND, 15 * MINUTE),
            new Frame(MINUTE, MINUTE),
            new Frame(MINUTE, 6 * HOUR),
            Frame.soFar(5 * SECOND, HOUR),
            Frame.soFar(10 * SECOND, 24 * HOUR));

    /** The reference reads each value again for every window that holds it, so these have fewer slides in a run. */
    private static final List<Frame> FRAMES_OF_STATISTICS = List.of(
            new Frame(SECOND, SECOND),
            new Frame(SECOND, 5 * SECOND),
            new Frame(5 * SECOND, 5 * SECOND),
            new Frame(5 * SECOND, MINUTE),
            new Frame(10 * SECOND, 10 * SECOND),
            new Frame(10 * SECOND, 5 * MINUTE),
            new Frame(MINUTE, HOUR));

    final List<Phrase<Cond>> addresses = new ArrayList<>();

    /** Those that read the table. */
    final List<Phrase<Cond>> joinedAddresses = new ArrayList<>();

    /** Each passes a good share of the records. */
    final List<Phrase<Cond>> conditions = new ArrayList<>();

    /** What is added up, beside the gauges. None is under 1/128, unless it is 0. */
    final List<Phrase<Num>> amounts = new ArrayList<>();

    /** What is grouped by, or shown in an alert. */
    final List<Phrase<Term>> keys = new ArrayList<>();

    final List<Gauge> gauges = new ArrayList<>();

    private final long seed;
    private final Layout layout;
    private final Num member;
    private final @Nullable Num stamp;

    /** {@code stamp} is the stream's measured time, if it has one. */
    Authors(long seed, Layout layout, Num member, @Nullable Num stamp) {
        this.seed = seed;
        this.layout = layout;
        this.member = member;
        this.stamp = stamp;
    }

    static <T> T oneOf(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    static Phrase<Cond> phraseOf(Address address) {
        return (habit, at) -> address.pick().apply(at);
    }

    Mix mix() {
        List<Mix.Shape> shapes = List.of(
                shape(30, "totals", false, (habit, at) -> totals(habit, at, FRAMES)),
                shape(14, "groups", false, this::groups),
                shape(8, "leaders", false, this::leaders),
                shape(14, "statistics", false, this::statistics),
                shape(16, "alert", false, this::alert),
                shape(4, "alarm", false, this::alarm),
                shape(4, "window_alarm", false, this::windowAlarm),
                shape(10, "joined", true, (habit, at) -> totals(habit, at, FRAMES)));
        return new Mix(layout, Schedule.MAX_REQUEST_ROWS, gauges.get(0), shapes);
    }

    private Mix.Shape shape(int percent, String label, boolean joins, Phrase<Output> output) {
        long salt = Seeds.at(seed, label.hashCode());
        Address address =
                new Address("any", joins, at -> write(joins ? joinedAddresses : addresses, at.habits(salt), at));
        Filters.Filter filter = (picked, at) -> {
            Cond all = narrow(picked, at.habits(salt), at);
            return label.equals("alert") ? all.and(at.exceeds(gauge(at.habits(salt)), Use.RARE)) : all;
        };
        Function<Place, Output> written = at -> output.write(at.habits(salt), at);
        return new Mix.Shape(percent, address, new Use(label, filter, written));
    }

    /** Some people name the sites last. */
    private Cond narrow(Cond address, RandomGenerator habit, Place at) {
        Cond all = address;
        for (int count = oneOf(habit, List.of(0, 0, 1, 1, 1, 2)); count > 0; count--) {
            Cond condition = write(conditions, habit, at);
            all = habit.nextInt(4) == 0 ? condition.and(all) : all.and(condition);
        }
        return all;
    }

    private Output.Windows totals(RandomGenerator habit, Place at, List<Frame> frames) {
        Frame frame = oneOf(habit, frames);
        Aggregate[] aggregates = Stream.generate(() -> aggregate(habit, at))
                .limit(habit.nextInt(1, 4))
                .toArray(Aggregate[]::new);
        return new Output.Windows(stamp != null && habit.nextInt(4) == 0 ? frame.on(stamp) : frame, aggregates);
    }

    private Output groups(RandomGenerator habit, Place at) {
        List<Frame> slowEnough = FRAMES.stream()
                .filter(frame -> MOST_GROUPS * SECOND <= MOST_ROWS_A_SECOND * frame.slideMs())
                .toList();
        return totals(habit, at, slowEnough).by(write(keys, habit, at));
    }

    private Output leaders(RandomGenerator habit, Place at) {
        Gauge gauge = gauge(habit);
        Output.Windows peaks =
                new Output.Windows(oneOf(habit, FRAMES), Aggregate.of(Aggregate.Kind.MAX, gauge.value())).by(member);
        return peaks.over(gauge.exceededBy(at.random.nextDouble(0.01, 0.2))).highest(habit.nextInt(1, 6));
    }

    private Output statistics(RandomGenerator habit, Place at) {
        Frame frame = oneOf(habit, FRAMES_OF_STATISTICS);
        Gauge gauge = gauge(habit);
        Num value = gauge.value();
        Output.Windows counted = new Output.Windows(frame, Aggregate.count(null));
        return switch (habit.nextInt(9)) {
            case 0 -> new Output.Windows(frame).with(Statistic.median(value));
            case 1 -> counted.with(Statistic.continuous(oneOf(habit, List.of(0.9, 0.95, 0.99)), value));
            case 2 ->
                new Output.Windows(frame)
                        .with(Statistic.discrete(0.95, value))
                        .over(gauge.exceededBy(at.random.nextDouble(0.02, 0.08)));
            case 3 -> counted.with(Statistic.median(value), Statistic.continuous(0.99, value));
            case 4 -> counted.with(Statistic.distinct(member));
            case 5 ->
                new Output.Windows(frame, Aggregate.of(Aggregate.Kind.AVG, value)).with(Statistic.deviation(value));
            case 6 -> counted.with(Statistic.variance(value));
            case 7 -> new Output.Windows(frame).with(Statistic.first(value, stamp), Statistic.last(value, stamp));
            default ->
                new Output.Windows(frame, Aggregate.of(Aggregate.Kind.MAX, value))
                        .with(Statistic.atGreatest(member, value));
        };
    }

    private Output alert(RandomGenerator habit, Place at) {
        return new Output.Alert(List.of(member, write(keys, habit, at), write(amounts, habit, at)));
    }

    private Output alarm(RandomGenerator habit, Place at) {
        return Use.alarm(gauge(habit), member).output().apply(at);
    }

    private Output windowAlarm(RandomGenerator habit, Place at) {
        Gauge gauge = gauge(habit);
        int sizeMs = oneOf(habit, List.of(SECOND, 5 * SECOND, 10 * SECOND));
        return new Output.WindowAlarm(
                new Frame(sizeMs, sizeMs),
                member,
                gauge.value(),
                Filters.level(gauge, at, Use.RARE / 2, Use.RARE),
                Filters.level(gauge, at, 0.3, 0.6));
    }

    private Aggregate aggregate(RandomGenerator habit, Place at) {
        Aggregate.Kind kind = oneOf(habit, List.of(Aggregate.Kind.values()));
        return switch (habit.nextInt(8)) {
            case 0 -> Aggregate.count(null);
            case 1 -> Aggregate.count(write(conditions, habit, at));
            case 2 -> new Aggregate(kind, gauge(habit).value(), write(conditions, habit, at));
            case 3, 4 -> Aggregate.of(kind, write(amounts, habit, at));
            default -> Aggregate.of(kind, gauge(habit).value());
        };
    }

    private Gauge gauge(RandomGenerator habit) {
        return oneOf(habit, gauges);
    }

    private static <T> T write(List<Phrase<T>> phrases, RandomGenerator habit, Place at) {
        return oneOf(habit, phrases).write(habit, at);
    }
}
