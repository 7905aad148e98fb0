package dev.millrace.bench.workload;

import java.math.BigDecimal;
import java.util.List;

/**
 * One standing query.
 *
 * @param id unique in a run
 * @param target the feeder, substation or region that it filters on, as its kind says
 * @param threshold the constant in its WHERE or HAVING, if its kind has one
 * @param slideMs 1 for an alert, as is its size
 */
public record StormQuery(int id, QueryKind kind, int target, Measure measure, double threshold, int slideMs, int sizeMs)
        implements Query {
    @Override
    public String label() {
        return kind.label();
    }

    @Override
    public boolean isJudgedApart() {
        return kind.inFullMix() == 0;
    }

    @Override
    public List<String> columns() {
        return kind.columns();
    }

    @Override
    public int region() {
        return target / kind.targetsPerRegion();
    }

    /** The target, counted from the first of its sort in the region. */
    public int targetInRegion() {
        return target % kind.targetsPerRegion();
    }

    @Override
    public String definition(String stream) {
        return definition(stream, "accepted_at");
    }

    String definition(String stream, String clock) {
        String template = switch (kind) {
            case FEEDER_AVERAGE ->
                "SELECT AVG($measure) AS mean FROM $windows WHERE feeder_id = $target" + " GROUP BY window_end";
            case ALERT ->
                "SELECT meter_id, voltage FROM $stream WHERE feeder_id = $target" + " AND voltage < $threshold";
            case NEW_SHAPE ->
                "SELECT meter_id, voltage FROM $stream WHERE meter_id BETWEEN %d AND %d AND voltage + kw < $threshold"
                        .formatted(target * Grid.METERS_PER_FEEDER, (target + 1) * Grid.METERS_PER_FEEDER - 1);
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
            case METER_FLOOD, METER_LEADER ->
                "SELECT meter_id, SUM(kw) AS total FROM $windows WHERE region = $target" + " AND meter_id <> "
                        + (long) threshold + " GROUP BY window_end, meter_id"
                        + (kind == QueryKind.METER_LEADER ? " ORDER BY total DESC LIMIT 1" : "");
        };
        return "AS "
                + template.replace("$windows", Query.windows(stream, clock, slideMs, sizeMs))
                        .replace("$stream", stream)
                        .replace("$measure", measure.column())
                        .replace("$target", Integer.toString(target))
                        .replace("$threshold", BigDecimal.valueOf(threshold).toPlainString());
    }
}
