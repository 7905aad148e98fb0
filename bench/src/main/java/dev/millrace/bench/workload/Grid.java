package dev.millrace.bench.workload;

/** The utility's meters, nested evenly in feeders, substations and regions. Each level is numbered from 0. */
public final class Grid {
    public static final int REGIONS = 40;
    public static final int SUBSTATIONS_PER_REGION = 50;
    public static final int FEEDERS_PER_SUBSTATION = 5;
    public static final int METERS_PER_FEEDER = 200;

    public static final int FEEDERS_PER_REGION = SUBSTATIONS_PER_REGION * FEEDERS_PER_SUBSTATION;
    public static final int METERS_PER_SUBSTATION = FEEDERS_PER_SUBSTATION * METERS_PER_FEEDER;
    public static final int METERS_PER_REGION = FEEDERS_PER_REGION * METERS_PER_FEEDER;
    public static final int FEEDERS = REGIONS * FEEDERS_PER_REGION;

    public static final int METERS = REGIONS * METERS_PER_REGION;

    /** In place of a region, for a query that reads them all. */
    public static final int WHOLE = REGIONS;

    private Grid() {}
}
