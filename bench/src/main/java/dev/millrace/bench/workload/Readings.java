package dev.millrace.bench.workload;

import dev.millrace.records.ColumnBatch;

/** A reusable block of readings. The arrays are open because inner loops read them directly. */
public final class Readings {
    public static final int CAPACITY = ColumnBatch.MAX_ROWS;

    public final int[] region = new int[CAPACITY];

    /** Counted from the region's first meter. */
    public final int[] meter = new int[CAPACITY];

    public final double[] kw = new double[CAPACITY];
    public final double[] voltage = new double[CAPACITY];
    /** The random bits that each was made from. */
    public final long[] bits = new long[CAPACITY];

    public int count;
}
