package dev.millrace.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The rows of the storm's table of queries. */
public enum QueryKind {
    FEEDER_AVERAGE(20_000, Grid.FEEDERS_PER_REGION, "mean"),
    ALERT(10_000, Grid.FEEDERS_PER_REGION, "meter_id", "voltage"),
    FEEDER_SUMS(6_000, Grid.SUBSTATIONS_PER_REGION, "feeder_id", "total"),
    LOW_VOLTAGE(3_600, Grid.SUBSTATIONS_PER_REGION, "mean"),
    REGION_PEAKS(396, 1, "feeder_id", "readings", "peak"),
    METER_SUMS(4, 1, "meter_id", "total"),
    /** Every meter's sum, five times a second. It is no part of the mix, nor are those below. */
    METER_WATCH(0, 1, "meter_id", "total"),
    /** The same but for one meter, so that no two share any work. */
    METER_FLOOD(0, 1, "meter_id", "total"),
    /** The same work, for only the highest sum, so that the cluster is loaded and not the subscriber. */
    METER_LEADER(0, 1, "meter_id", "total"),
    /** An alert on a range of meters and a sum of columns. */
    NEW_SHAPE(0, Grid.FEEDERS_PER_REGION, "meter_id", "voltage");

    /** The kinds that the storm's mix has. */
    public static final List<QueryKind> MIXED =
            Arrays.stream(values()).filter(kind -> kind.inFullMix > 0).toList();

    /** The number of queries in the full mix. */
    public static final int FULL_MIX = 40_000;

    private final int inFullMix;
    private final int targetsPerRegion;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> columns;

    QueryKind(int inFullMix, int targetsPerRegion, String... columns) {
        this.inFullMix = inFullMix;
        this.targetsPerRegion = targetsPerRegion;
        this.columns = List.of(columns);
    }

    public int inFullMix() {
        return inFullMix;
    }

    /** How many of what this kind filters on (feeders, substations or regions) a region has. */
    public int targetsPerRegion() {
        return targetsPerRegion;
    }

    public boolean isAlert() {
        return this == ALERT || this == NEW_SHAPE;
    }

    public boolean isByMeter() {
        return this == METER_SUMS || this == METER_WATCH || this == METER_FLOOD || this == METER_LEADER;
    }

    public List<String> columns() {
        return columns;
    }

    public String label() {
        return this == ALERT ? "alerts" : name().toLowerCase(Locale.ROOT);
    }
}
