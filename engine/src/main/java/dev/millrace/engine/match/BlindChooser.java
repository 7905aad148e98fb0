package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how to split a leaf that no row has visited. It takes only what is safe whatever the rows will be: a dimension on which many
 * terms keep out of each other's way, so that no row can pass more than a few of them.
 */
final class BlindChooser {
    /** Fewer sampled terms than this may keep apart by chance. */
    private static final int FEWEST_SAMPLED = 4;

    /** At most one pair in so many may meet. */
    private static final int PAIRS_FOR_A_MEETING = 8;

    /** One constraint of a box. */
    private static final class Constraint {
        final long[] box;
        final int at;

        Constraint(long[] box, int at) {
            this.box = box;
            this.at = at;
        }
    }

    private final Terms terms;
    private final Dimensions dimensions;
    private final CellJudge judge;

    BlindChooser(Terms terms, Dimensions dimensions, CellJudge judge) {
        this.terms = terms;
        this.dimensions = dimensions;
        this.judge = judge;
    }

    /** Null if there is no such dimension. The judge's cell is the leaf's. */
    SplitChooser.@Nullable Split choose(Sample sample) {
        Int2ObjectLinkedOpenHashMap<List<Constraint>> byDimension = new Int2ObjectLinkedOpenHashMap<>();
        for (int term : sample.terms()) {
            long[] box = terms.boxes[term];
            judge.forEachOpenConstraint(
                    term,
                    at -> byDimension
                            .computeIfAbsent(Box.dimension(box, at), id -> new ArrayList<>())
                            .add(new Constraint(box, at)));
        }
        SplitChooser.Split best = null;
        double bestWorth = 0;
        for (Int2ObjectMap.Entry<List<Constraint>> entry : byDimension.int2ObjectEntrySet()) {
            Dimension dimension = dimensions.get(entry.getIntKey());
            List<Constraint> constraints = entry.getValue();
            double worth = constraints.size() < FEWEST_SAMPLED
                    ? 0
                    : constraints.size() * (1 - PAIRS_FOR_A_MEETING * meetingShare(dimension, constraints));
            if (worth > bestWorth) {
                best = splitOn(dimension, constraints);
                bestWorth = worth;
            }
        }
        return best;
    }

    private SplitChooser.Split splitOn(Dimension dimension, List<Constraint> constraints) {
        LongArrayList ends = new LongArrayList();
        int lookups = 0;
        for (Constraint each : constraints) {
            if (dimension.hasParts || Box.isPoints(each.box, each.at)) {
                lookups++;
            } else {
                judge.cell.addRanges(each.box, each.at, new LongArrayList(), ends);
            }
        }
        Arrays.sort(ends.elements(), 0, ends.size());
        boolean isLookup = 2 * lookups > constraints.size();
        return new SplitChooser.Split(dimension, isLookup, isLookup ? 0 : ends.getLong(ends.size() / 2), false, false);
    }

    private static double meetingShare(Dimension dimension, List<Constraint> constraints) {
        int meetings = 0;
        int count = constraints.size();
        int neighbours = Math.min(count - 1, 2 * PAIRS_FOR_A_MEETING);
        for (int i = 0; i < count; i++) {
            for (int step = 1; step <= neighbours; step++) {
                Constraint other = constraints.get((i + step * (count - 1) / neighbours) % count);
                meetings += meet(dimension, constraints.get(i), other) ? 1 : 0;
            }
        }
        return (double) meetings / count / neighbours;
    }

    private static boolean meet(Dimension dimension, Constraint one, Constraint other) {
        if (dimension.hasParts) {
            return Box.part(one.box, one.at) == Box.part(other.box, other.at);
        }
        for (int pair = one.at + 1; pair < Box.next(one.box, one.at); pair += 2) {
            if (Box.judge(other.box, other.at, one.box[pair], one.box[pair + 1]) != Verdict.NEVER) {
                return true;
            }
        }
        return false;
    }
}
