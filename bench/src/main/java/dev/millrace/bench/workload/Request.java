package dev.millrace.bench.workload;

/**
 * One ingest request. Unless the load is shuffled, all its readings are from its producer's region.
 *
 * @param number with the producer, decides the readings
 * @param dueMs when it is to be sent, counted from the start of the load
 * @param calmRows readings spread evenly over the meters
 * @param stormRows readings that follow them, skewed to a few feeders
 */
public record Request(int producer, long number, long dueMs, int calmRows, int stormRows) {
    public int rows() {
        return calmRows + stormRows;
    }

    public int region() {
        return Schedule.regionOf(producer);
    }
}
