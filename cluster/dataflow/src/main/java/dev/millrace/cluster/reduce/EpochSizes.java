package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.ticks.NodeReport.EpochSize;
import dev.millrace.cluster.view.ReducerPlan;
import dev.millrace.engine.Lane;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How many bytes of partials this node has lately made for an epoch of each lane. The leader chooses the hands by them. */
public final class EpochSizes {
    private static final long RECENT_MS = 2000;
    private static final EpochSize NONE = new EpochSize(0, 0);

    private final Map<Lane, NavigableMap<Long, EpochSize>> sizesByEnd = new EnumMap<>(Lane.class);

    public void add(LanePartial partial) {
        if (ReducerPlan.LANES.contains(partial.lane()) && !partial.isForForks()) {
            long largest = partial.pieces().stream()
                    .mapToLong(piece -> piece.bytes().length())
                    .max()
                    .orElseThrow();
            recentIn(partial.lane(), partial.epochEnd())
                    .merge(partial.epochEnd(), new EpochSize(partial.byteCount(), largest), EpochSizes::sum);
        }
    }

    /** The largest for each of {@link ReducerPlan#LANES}, or nothing if the node has not folded. */
    public List<EpochSize> largestAt(long time) {
        List<EpochSize> sizes = ReducerPlan.LANES.stream()
                .map(lane -> recentIn(lane, time).values().stream()
                        .max(Comparator.comparingLong(EpochSize::bytes))
                        .orElse(NONE))
                .toList();
        return sizes.stream().allMatch(NONE::equals) ? List.of() : sizes;
    }

    private static EpochSize sum(EpochSize one, EpochSize other) {
        return new EpochSize(one.bytes() + other.bytes(), one.largestPieceBytes() + other.largestPieceBytes());
    }

    private NavigableMap<Long, EpochSize> recentIn(Lane lane, long time) {
        NavigableMap<Long, EpochSize> recent = sizesByEnd.computeIfAbsent(lane, absent -> new TreeMap<>());
        recent.headMap(time - RECENT_MS).clear();
        return recent;
    }
}
