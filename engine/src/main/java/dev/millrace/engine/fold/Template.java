package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.sharing.FoldShape;
import java.util.ArrayList;
import java.util.List;

/** The folds of one shape, in one stream and lane. */
final class Template {
    /** An epoch's partial is often still open when the next one starts. */
    private static final int SPARE_TABLES = 2;

    final int id;
    final FoldShape shape;
    final Slots<SharedFold> folds = new Slots<>();
    private final Lane lane;
    private final List<FoldTable> spares = new ArrayList<>(0);

    Template(int id, Lane lane, FoldShape shape) {
        this.id = id;
        this.lane = lane;
        this.shape = shape;
    }

    FoldTable takeTable() {
        if (!spares.isEmpty()) {
            return spares.remove(spares.size() - 1);
        }
        return lane == Lane.ALERTS ? new AlertTable(this) : new GroupTable(this);
    }

    /** Takes back an emptied table, so that the next epoch need not grow one again. */
    void giveBack(FoldTable table) {
        if (spares.size() < SPARE_TABLES) {
            spares.add(table);
        }
    }
}
