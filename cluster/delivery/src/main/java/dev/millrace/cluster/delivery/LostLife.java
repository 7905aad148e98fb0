package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.RootClocks;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.time.WindowGrid;
import org.jspecify.annotations.Nullable;

/**
 * The stretch in which a name may have had a query that only a lost end of the log knew of. No shard can tell of that, so it is told
 * to each subscriber whose cursor may have come from there.
 */
record LostLife(long from, long to) {
    /** Null unless the cursor lies in a lost end, and the life that it leads to began later. */
    static @Nullable LostLife before(QueryInfo life, long cursor, ClusterView view) {
        if (view.losses().lostEnds() == 0) {
            return null;
        }
        // The time at which the slowest clock under it would have come to the cursor. Live data keeps to the log's.
        long place = new RootClocks.Finder(view)
                .of(life).all().stream()
                        .mapToLong(clock ->
                                clock.leader() instanceof WindowClock.OfData ? cursor : clock.placeOf(cursor, view))
                        .max()
                        .orElse(cursor);
        long lostAfter = view.losses().outsideLostEnds(place);
        if (lostAfter == place || life.startsAt() <= lostAfter) {
            return null;
        }
        long from = cursor - (place - lostAfter);
        if (cursor < life.givesEndsAfter()) {
            return new LostLife(from, life.givesEndsAfter());
        }
        // The life began behind the cursor, and the line must not pass for one of its windows.
        boolean mayBeOwn = cursor <= life.passedEnd(view);
        return mayBeOwn || WindowGrid.of(life.registration().plan()).firstEndAfter(cursor) == cursor + 1
                ? null
                : new LostLife(from, cursor + 1);
    }
}
