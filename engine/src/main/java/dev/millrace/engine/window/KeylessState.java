package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.SharedPanes;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/** A windowed fold with no keys. Its states lie among those of other such folds, and slide with them. */
final class KeylessState extends PaneState {
    private static final long UNLISTED = -1;

    private final boolean mayShare;

    /** Its first in the {@link SharedPanes}. */
    private int place = SharedPanes.NOWHERE;

    /** The id under which it is among the {@link PaneCommons#places}. */
    private long listedAs = UNLISTED;

    /** It has had rows since it was last cleared. */
    private boolean isBusy;

    /** A fold whose panes may come after other folds' later ones must not share. */
    KeylessState(FoldIdentity identity, CellLayout layout, PaneCommons commons, boolean mayShare) {
        super(identity, layout, commons);
        this.mayShare = mayShare;
    }

    @Override
    int mergeGroups(ByteReader body, long time, StandingQuery named) {
        makeBusy();
        if (scheduledCount == queryCount && !commons.results.hasFixedLimits(time)) {
            unlist();
            listedAs = named.id;
            commons.places.put(listedAs, place);
        }
        return commons.shared.merge(place, body, time, cutFor(named)) ? 1 : 0;
    }

    @Override
    SlidingGroups.Counts countSince(long time, long start, long slideMs) {
        makeBusy();
        return commons.shared.countSince(place, time, start, slideMs);
    }

    @Override
    long retainedBytes() {
        return 0;
    }

    @Override
    long allStateBytes() {
        return stateBytes + commons.shared.bytesOf(place);
    }

    /** A window with no rows makes the query idle. */
    @Override
    boolean closeWindow(StandingQuery query, Results results) {
        makeBusy();
        long start = readsFrom(query);
        WindowGroups window = commons.shared.window(
                place, start, query.nextEnd, start == query.nextStart(), !results.hasFixedLimits(query.nextEnd));
        return query.isRehearsing() || (commons.writer.begin(query, 1) && commons.writer.write(query, window, null));
    }

    @Override
    void onQueriesChanged() {
        super.onQueriesChanged();
        unlist();
        if (isBusy) {
            commons.shared.forgetGrids(place);
        } else {
            commons.shared.giveBack(place);
            place = SharedPanes.NOWHERE;
            firstRowTime = Long.MAX_VALUE;
        }
    }

    @Override
    void onQueryIdle() {
        unlist();
    }

    /** It keeps its places, since a fold with few rows is idle again and again. */
    @Override
    void clear() {
        if (isBusy) {
            commons.shared.onIdle(place);
            isBusy = false;
        }
    }

    @Override
    void write(ByteWriter out) {
        Invariants.check(isBusy, "a fold that is saved has had rows");
        commons.shared.write(place, out);
        out.putSigned(firstRowTime);
    }

    @Override
    void readPanes(Bytes state, KeyRange keys) {
        if (SharedPanes.arePlaces(state)) {
            ByteReader in = new ByteReader(state);
            place = commons.shared.read(in, layout, this, mayShare);
            firstRowTime = in.getSigned();
            makeBusy();
        } else {
            makeBusy();
            commons.shared.fill(place, state, layout, this);
        }
    }

    private void unlist() {
        if (listedAs != UNLISTED) {
            commons.places.remove(listedAs);
            listedAs = UNLISTED;
        }
    }

    private void makeBusy() {
        if (!isBusy) {
            place = place == SharedPanes.NOWHERE ? commons.shared.take(layout, this, mayShare) : place;
            commons.shared.onBusy(place);
            isBusy = true;
        }
    }
}
