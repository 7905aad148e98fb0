package dev.millrace.bench.mix;

import java.util.List;

/** Conditions on what a record measured, which follow a query's address. Each has constants of the query's own. */
final class Filters {
    interface Filter {
        Cond narrow(Cond address, Place at);
    }

    static final Filter NONE = (address, at) -> address;

    private Filters() {}

    static Filter above(Gauge gauge, double share) {
        return (address, at) -> address.and(at.exceeds(gauge, share));
    }

    /** A range on each gauge. */
    static Filter bands(Gauge... gauges) {
        return (address, at) -> {
            Cond all = address;
            for (Gauge gauge : gauges) {
                all = all.and(gauge.value().between(level(gauge, at, 0.8, 1), level(gauge, at, 0, 0.2)));
            }
            return all;
        };
    }

    static Filter weightedSum(Gauge first, Gauge second) {
        return (address, at) -> {
            Num weight = Num.of(at.random.nextDouble(0.5, 2) * first.highest() / second.highest());
            return address.and(first.value().plus(second.value().times(weight)).above(level(first, at, 0.3, 0.7)));
        };
    }

    static Filter highOrMissing(Gauge first, Gauge second) {
        return (address, at) -> address.and(first.value()
                .above(level(first, at, 0.2, 0.6))
                .or(second.value().isNull())
                .or(second.value().orElse(Num.of(0)).above(level(second, at, 0.1, 0.3))));
    }

    static Filter except(Category category) {
        return (address, at) -> address.and(
                category.text().among(List.of(category.any(at), "test")).not());
    }

    /** A level that between these shares of values exceed. */
    static Num level(Gauge gauge, Place at, double leastShare, double mostShare) {
        return Num.of(gauge.exceededBy(at.random.nextDouble(leastShare, mostShare)));
    }
}
