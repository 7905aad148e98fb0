package dev.millrace.bench.measure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the nodes' time went in one phase.
 *
 * @param cores by cause
 * @param ages by lane, and then by stage
 */
public record NodeAccount(Map<String, Double> cores, Map<String, Map<String, StageAges.Age>> ages) {
    /** {@code cores} is what the nodes' processes were seen to use, or 0 if they could not be seen. */
    public static NodeAccount of(List<Scrape> growths, double cores) {
        Map<String, Map<String, StageAges.Age>> ages = new HashMap<>();
        LaneDelays.LANES.forEach(lane -> ages.put(lane, StageAges.of(growths, lane)));
        return new NodeAccount(CoresByCause.of(growths, cores), ages);
    }
}
