package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.match.MatchSink;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.sharing.FoldShape;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The folds of one shape, in one stream and lane. */
final class Template {
    /** An epoch's partial is often still open when the next one starts. */
    private static final int SPARE_TABLES = 2;

    final int id;
    final FoldShape shape;
    final Slots<SharedFold> folds = new Slots<>();
    final NewestQueries newestQueries = new NewestQueries();
    private final Lane lane;
    private final List<FoldTable> spares = new ArrayList<>(0);

    /** For each slot on a ladder, the next looser one's, or none for the loosest. */
    private final Int2IntOpenHashMap rungs = new Int2IntOpenHashMap(0);

    private int ladderVersion;

    Template(int id, Lane lane, FoldShape shape) {
        this.id = id;
        this.lane = lane;
        this.shape = shape;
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

    FoldTable takeTable() {
        if (!spares.isEmpty()) {
            return spares.remove(spares.size() - 1);
        }
        return lane.hasWindows() ? new GroupTable(this) : new AlertTable(this);
    }

    /** Takes back an emptied table, so that the next epoch need not grow one again. */
    void giveBack(FoldTable table) {
        if (spares.size() < SPARE_TABLES) {
            spares.add(table);
        }
    }
}
