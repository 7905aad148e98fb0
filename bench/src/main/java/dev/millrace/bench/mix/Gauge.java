package dev.millrace.bench.mix;

/** A measured column with two decimals, from 1 to {@code highest}, whose low values are the more common. */
record Gauge(Num value, double highest) {
    static Gauge add(Layout layout, String name, double highest, double nullShare) {
        Layout.Draw draw = (slot, member, chance) ->
                chance < nullShare ? Double.NaN : quantile(highest, (chance - nullShare) / (1 - nullShare));
        return new Gauge(layout.decimal(name, 2, draw), highest);
    }

    /** The level that this share of values exceed. */
    double exceededBy(double share) {
        return quantile(highest, 1 - share);
    }

    private static double quantile(double highest, double share) {
        return 1 + (highest - 1) * share * share;
    }
}
