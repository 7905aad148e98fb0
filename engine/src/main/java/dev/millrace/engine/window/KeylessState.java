package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.SharedSlot;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A windowed fold with no keys. Its states lie among those of other such folds, and slide with them. */
final class KeylessState extends PaneState {
    private final boolean mayShare;
    private @Nullable SharedSlot slots;

    /** It has had rows since it was last cleared. */
    private boolean isBusy;

    /** A fold whose panes may come after other folds' later ones must not share. */
    KeylessState(FoldIdentity identity, CellLayout layout, PaneCommons commons, boolean mayShare) {
        super(identity, layout, commons);
        this.mayShare = mayShare;
    }

    @Override
    int mergeGroups(ByteReader body, long time, long queryStart) {
        // Its one key, which is empty.
        body.getBytes();
        return busySlots().merge(body, time, queryStart, commons.tiles) ? 1 : 0;
    }

    @Override
    SlidingGroups.Counts countSince(long time, long start, long slideMs) {
        return busySlots().countSince(time, start, slideMs);
    }

    @Override
    long retainedBytes() {
        return 0;
    }

    @Override
    long allStateBytes() {
        return stateBytes + (slots == null ? 0 : slots.bytes());
    }

    /** A window with no rows makes the query idle. */
    @Override
    boolean closeWindow(StandingQuery query, Results results) {
        long start = readsFrom(query);
        WindowGroups window = busySlots()
                .window(
                        start,
                        query.nextEnd,
                        start == query.nextStart(),
                        !results.hasFixedLimits(query.nextEnd),
                        commons.tiles);
        return query.isRehearsing() || (commons.writer.begin(query, 1) && commons.writer.write(query, window, null));
    }

    @Override
    void onQueriesChanged() {
        super.onQueriesChanged();
        if (slots != null && isBusy) {
            slots.forgetGrids();
        } else if (slots != null) {
            slots.giveBack(commons.tiles);
            slots = null;
            firstRowTime = Long.MAX_VALUE;
        }
    }

    /** It keeps its slots, since a fold with few rows is idle again and again. */
    @Override
    void clear() {
        if (slots != null && isBusy) {
            slots.onIdle(commons.tiles);
            isBusy = false;
        }
    }

    @Override
    long warmForMerge(int step) {
        return slots == null ? 0 : slots.warm(step);
    }

    @Override
    long warmForClose(int step) {
        return slots == null || step > 0 ? 0 : slots.warm(step);
    }

    @Override
    void write(ByteWriter out) {
        Objects.requireNonNull(slots).write(out);
        out.putSigned(firstRowTime);
    }

    @Override
    void readPanes(Bytes state, KeyRange keys) {
        if (SharedSlot.wrote(state)) {
            ByteReader in = new ByteReader(state);
            slots = SharedSlot.read(in, layout, this, mayShare, commons.tiles);
            firstRowTime = in.getSigned();
            busySlots();
        } else {
            busySlots().fillFrom(state, layout, this, commons.tiles);
        }
    }

    private SharedSlot busySlots() {
        if (slots == null) {
            slots = SharedSlot.take(layout, this, mayShare, commons.tiles);
        }
        if (!isBusy) {
            isBusy = true;
            slots.onBusy();
        }
        return slots;
    }
}
