package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.match.MatchSink;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.sharing.FoldShape;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The folds of one shape, in one stream and lane. */
final class Template {
    private static final int MATCH_WORK = 8;
    private static final int COLUMN_WORK = 3;

    final int id;
    final FoldShape shape;
    final Slots<SharedFold> folds = new Slots<>();
    final NewestQueries newestQueries = new NewestQueries();
    private final Lane lane;

    /** Those of {@link SpareTables} that are for this template. */
    final List<FoldTable> spares = new ArrayList<>(0);

    /** What a match costs, apart from its expressions. */
    final long workOfMatch;

    /** For each slot on a ladder, the next looser one's, or none for the loosest. */
    private final Int2IntOpenHashMap rungs = new Int2IntOpenHashMap(0);

    private int ladderVersion;

    Template(int id, Lane lane, FoldShape shape) {
        this.id = id;
        this.lane = lane;
        this.shape = shape;
        workOfMatch = MATCH_WORK + (long) COLUMN_WORK * shape.expressions().size();
    }

    boolean isOnLadder(int slot) {
        return rungs.containsKey(slot);
    }

    int looserThan(int slot) {
        return rungs.getOrDefault(slot, MatchSink.NO_SLOT);
    }

    /** Changes whenever any ladder does. */
    int ladderVersion() {
        return ladderVersion;
    }

    void putOnLadder(int slot, int looserSlot) {
        rungs.put(slot, looserSlot);
        ladderVersion++;
    }

    void takeOffLadder(int slot) {
        if (isOnLadder(slot)) {
            rungs.remove(slot);
            ladderVersion++;
        }
    }

    FoldTable newTable(KeyRange keys) {
        return lane.hasWindows() ? new GroupTable(this, keys) : new AlertTable(this, keys);
    }
}
