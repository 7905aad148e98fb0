package dev.millrace.bench.workload;

/** What a meter measures. Every value within a measure's range is a whole number of units that fits in a long. */
public enum Measure {
    KW("kw", 0.0625, 127, 56),
    VOLTAGE("voltage", 128, 255, 45);

    private final String column;
    private final double lowest;
    private final double highest;
    private final double unitsInOne;

    Measure(String column, double lowest, double highest, int fractionBits) {
        this.column = column;
        this.lowest = lowest;
        this.highest = highest;
        unitsInOne = Math.scalb(1.0, fractionBits);
    }

    public String column() {
        return column;
    }

    double clamp(double value) {
        return Math.max(lowest, Math.min(highest, value));
    }

    /** The double as a fixed-point number, with no rounding. */
    public long toUnits(double value) {
        return (long) (value * unitsInOne);
    }

    /** Scales by a power of two, and so does not round either. */
    public double fromUnits(double units) {
        return units / unitsInOne;
    }
}
