package dev.millrace.engine.differential;

import dev.millrace.engine.differential.RandomExpressions.Kind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws queries that often have a filter, keys or aggregates in common, so that the engine shares their work. */
final class RandomQueries {
    private record Typed(Sql sql, Kind kind) {}

    private record Fold(Sql filter, List<Typed> keys, List<Typed> aggregates) {}

    /** Pairs of a slide and a size: on and off the engine's grid, with sizes that are no multiple or leave gaps. */
    private static final long[][] WINDOWS = {
        {200, 200}, {1000, 1000}, {200, 1000}, {400, 1000}, {1000, 3000}, {600, 200}, {250, 250}, {130, 450}, {300, 70}
    };

    private final SplittableRandom random;
    private final RandomExpressions overRecords;
    private final List<Fold> folds = new ArrayList<>();
    private final long from;
    private final long until;

    RandomQueries(SplittableRandom random, long from, long until) {
        this.random = random;
        this.from = from;
        this.until = until;
        overRecords = new RandomExpressions(random, RandomRecords.LEAVES);
    }

    Query draw() {
        long startsAt = random.nextBoolean() ? from : random.nextLong(from, until);
        long endsAt = random.nextInt(4) == 0 ? random.nextLong(startsAt, until) + 1 : Long.MAX_VALUE;
        if (random.nextInt(3) == 0) {
            Sql select = Sql.differing(
                    "SELECT accepted_at, ? FROM records WHERE ?",
                    "SELECT accepted_at + 1, accepted_at, ? FROM seen WHERE ? ORDER BY position",
                    outputs(overRecords, List.of()),
                    fold().filter);
            return new Query(select, 1, 1, startsAt, endsAt);
        }
        long[] window = WINDOWS[random.nextInt(WINDOWS.length)];
        return new Query(windowed(fold(), window[0], window[1]), window[0], window[1], startsAt, endsAt);
    }

    private Sql windowed(Fold fold, long slideMs, long sizeMs) {
        Map<Kind, List<Sql>> leaves = new EnumMap<>(Kind.class);
        List<Sql> shown = new ArrayList<>(List.of(Sql.same("window_start")));
        for (Typed leaf :
                Stream.concat(fold.keys.stream(), fold.aggregates.stream()).toList()) {
            leaves.computeIfAbsent(leaf.kind, kind -> new ArrayList<>()).add(leaf.sql);
            shown.add(leaf.sql);
        }
        RandomExpressions overGroups = new RandomExpressions(random, leaves);
        Sql having = switch (random.nextInt(4)) {
            case 0 -> overGroups.indexable();
            case 1 -> overGroups.draw(Kind.BOOLEAN, 2);
            default -> Sql.same("TRUE");
        };
        List<Sql> keys = new ArrayList<>(List.of(Sql.same("window_end")));
        fold.keys.forEach(key -> keys.add(key.sql));
        String source = "HOP(records, accepted_at, INTERVAL '%d ms', INTERVAL '%d ms')".formatted(slideMs, sizeMs);
        Sql groupBy = Sql.list(keys);
        return Sql.differing(
                "SELECT ? FROM " + source + " WHERE ? GROUP BY ? HAVING ?",
                "SELECT window_end, ? FROM windowed WHERE ? GROUP BY ? HAVING ? ORDER BY ?",
                outputs(overGroups, shown),
                fold.filter,
                groupBy,
                having,
                groupBy);
    }

    private Sql outputs(RandomExpressions expressions, List<Sql> first) {
        List<Sql> outputs = new ArrayList<>(first);
        outputs.addAll(some(1, 3, () -> expressions.draw(expressions.anyKind(), random.nextInt(5))));
        return Sql.list(IntStream.range(0, outputs.size())
                .mapToObj(i -> Sql.of("? AS c" + i, outputs.get(i)))
                .toList());
    }

    private Fold fold() {
        Fold fresh = new Fold(filter(), some(0, 3, this::key), some(0, 4, this::aggregate));
        Fold old = folds.isEmpty() ? fresh : folds.get(random.nextInt(folds.size()));
        folds.add(
                switch (random.nextInt(6)) {
                    case 0, 1 -> old;
                    case 2 -> new Fold(fresh.filter, old.keys, old.aggregates);
                    case 3 -> new Fold(old.filter, old.keys, fresh.aggregates);
                    default -> fresh;
                });
        return folds.get(folds.size() - 1);
    }

    private Sql filter() {
        return switch (random.nextInt(6)) {
            case 0 -> Sql.same("TRUE");
            case 1 -> overRecords.draw(Kind.BOOLEAN, 3);
            case 2 -> Sql.of("? AND ?", overRecords.indexable(), overRecords.indexable());
            case 3 -> Sql.of("? OR ?", overRecords.indexable(), overRecords.indexable());
            case 4 -> Sql.of("? AND ?", overRecords.indexable(), overRecords.draw(Kind.BOOLEAN, 2));
            default -> overRecords.indexable();
        };
    }

    /** The COALESCE keeps a constant key from being read as a position in the SELECT list. */
    private Typed key() {
        Kind kind = overRecords.anyKind();
        return new Typed(
                random.nextInt(3) > 0 ? overRecords.leaf(kind) : Sql.of("COALESCE(?, NULL)", overRecords.draw(kind, 2)),
                kind);
    }

    private Typed aggregate() {
        int choice = random.nextInt(8);
        Kind kind = choice < 4 ? overRecords.numberKind() : overRecords.anyKind();
        Sql argument = random.nextInt(3) > 0 ? overRecords.leaf(kind) : overRecords.draw(kind, 2);
        return switch (choice) {
            case 0, 1 -> new Typed(Sql.differing("SUM(?)", "sum_exact(?)", argument), kind);
            case 2, 3 -> new Typed(Sql.differing("AVG(?)", "avg_exact(?)", argument), Kind.DOUBLE);
            case 4 -> new Typed(Sql.of("MIN(?)", argument), kind);
            case 5 -> new Typed(Sql.of("MAX(?)", argument), kind);
            case 6 -> new Typed(Sql.of("COUNT(?)", argument), Kind.INTEGER);
            default -> new Typed(Sql.same("COUNT(*)"), Kind.INTEGER);
        };
    }

    private <T> List<T> some(int least, int most, Supplier<T> item) {
        return Stream.generate(item).limit(random.nextInt(least, most + 1)).toList();
    }
}
