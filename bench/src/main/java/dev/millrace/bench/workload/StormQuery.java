package dev.millrace.bench.workload;

import java.math.BigDecimal;

/**
 * One standing query.
 *
 * @param id unique in a run
 * @param target the feeder, substation or region that it filters on, as its kind says
 * @param threshold the constant in its WHERE or HAVING, if its kind has one
 * @param slideMs 1 for an alert, as is its size
 */
public record StormQuery(
        int id, QueryKind kind, int target, Measure measure, double threshold, int slideMs, int sizeMs) {
    public int region() {
        return target / kind.targetsPerRegion();
    }

    /** The target, counted from the first of its sort in the region. */
    public int targetInRegion() {
        return target % kind.targetsPerRegion();
    }

    public String select(String stream) {
        String template = switch (kind) {
            case FEEDER_AVERAGE ->
                "SELECT AVG($measure) AS mean FROM $windows WHERE feeder_id = $target" + " GROUP BY window_end";
            case ALERT ->
                "SELECT meter_id, voltage FROM $stream WHERE feeder_id = $target" + " AND voltage < $threshold";
            case FEEDER_SUMS ->
                "SELECT feeder_id, SUM(kw) AS total FROM $windows"
                        + " WHERE substation_id = $target GROUP BY window_end, feeder_id";
            case LOW_VOLTAGE ->
                "SELECT AVG(voltage) AS mean FROM $windows WHERE substation_id = $target"
                        + " GROUP BY window_end HAVING AVG(voltage) < $threshold";
            case REGION_PEAKS ->
                "SELECT feeder_id, COUNT(*) AS readings, MAX(kw) AS peak FROM $windows"
                        + " WHERE region = $target AND kw > $threshold GROUP BY window_end, feeder_id";
            case METER_SUMS ->
                "SELECT meter_id, SUM(kw) AS total FROM $windows WHERE region = $target"
                        + " GROUP BY window_end, meter_id HAVING SUM(kw) > $threshold";
            case METER_WATCH ->
                "SELECT meter_id, SUM(kw) AS total FROM $windows WHERE region = $target"
                        + " GROUP BY window_end, meter_id";
            case METER_FLOOD ->
                "SELECT meter_id, SUM(kw) AS total FROM $windows WHERE region = $target" + " AND meter_id <> "
                        + (long) threshold + " GROUP BY window_end, meter_id";
        };
        return template.replace("$windows", windows())
                .replace("$stream", stream)
                .replace("$measure", measure.column())
                .replace("$target", Integer.toString(target))
                .replace("$threshold", BigDecimal.valueOf(threshold).toPlainString());
    }

    private String windows() {
        return slideMs == sizeMs
                ? "TUMBLE($stream, accepted_at, " + interval(sizeMs) + ")"
                : "HOP($stream, accepted_at, " + interval(slideMs) + ", " + interval(sizeMs) + ")";
    }

    private static String interval(int ms) {
        return "INTERVAL '" + BigDecimal.valueOf(ms, 3).stripTrailingZeros().toPlainString() + "' SECOND";
    }
}
