package dev.millrace.bench.measure;

import dev.millrace.bench.workload.Query;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One phase's result delays in their two parts, by the lane that a query's slide puts it in. For one thread. */
public final class LaneDelays {
    /** As nodes name them. */
    public static final List<String> LANES =
            List.of("alerts", "short_panes", "tenth_seconds", "long_panes", "quarter_seconds", "whole_seconds");

    /** The driver's and the nodes', in order. */
    public static final List<String> STAGES = Stream.of(
                    List.of("accepted"), StageAges.STAGES, List.of("decoded", "total"))
            .flatMap(List::stream)
            .toList();

    private record Parts(Histogram accepted, Histogram decoded, Histogram total) {
        Parts() {
            this(new Histogram(2), new Histogram(2), new Histogram(2));
        }
    }

    private final Map<String, Parts> byLane = new HashMap<>();

    /** {@code latenessMs} runs from due time to accepted_at, and {@code waitMs} from the window's end to its decoding. */
    void add(Query query, long latenessMs, long waitMs) {
        Parts parts = of(laneOf(query.slideMs()));
        parts.accepted.recordValue(latenessMs);
        parts.decoded.recordValue(waitMs);
        parts.total.recordValue(latenessMs + waitMs);
    }

    void addAll(LaneDelays other) {
        other.byLane.forEach((lane, theirs) -> {
            of(lane).accepted.add(theirs.accepted);
            of(lane).decoded.add(theirs.decoded);
            of(lane).total.add(theirs.total);
        });
    }

    /** A lane's stages in order, with the nodes' between the driver's. Empty if neither saw anything in it. */
    public Map<String, StageAges.Age> around(String lane, Map<String, StageAges.Age> onNodes) {
        Parts parts = byLane.get(lane);
        if (parts == null) {
            // Every lane has ticks, even with no query.
            return onNodes.containsKey("published") ? onNodes : Map.of();
        }
        Map<String, StageAges.Age> stages = new LinkedHashMap<>();
        stages.put("accepted", StageAges.Age.of(Percentiles.of(parts.accepted)));
        stages.putAll(onNodes);
        stages.put("decoded", StageAges.Age.of(Percentiles.of(parts.decoded)));
        stages.put("total", StageAges.Age.of(Percentiles.of(parts.total)));
        return stages;
    }

    private Parts of(String lane) {
        return byLane.computeIfAbsent(lane, unused -> new Parts());
    }

    private static String laneOf(int slideMs) {
        if (slideMs == Query.INSTANT_MS) {
            return "alerts";
        }
        if (slideMs % 250 == 0) {
            return slideMs % 1000 == 0 ? "whole_seconds" : "quarter_seconds";
        }
        return slideMs % 200 == 0 ? "long_panes" : slideMs % 100 == 0 ? "tenth_seconds" : "short_panes";
    }
}
