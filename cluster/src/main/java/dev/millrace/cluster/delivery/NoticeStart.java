package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LateSource;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import dev.millrace.engine.time.WindowGrid;

/**
 * Where a name's late notices begin. With no {@code notices_after}, that is where {@code after} closed. But a row that is late for one
 * window is left out of all of its windows, and of those above them. So of the earlier notices, it has those that concern a window to come.
 *
 * @param readAfter no notice whose {@code at} is at or before this is wanted
 * @param allAfter each notice after this is
 * @param earliestStamp a notice between the two is wanted if it reaches past this
 */
record NoticeStart(long readAfter, long allAfter, long earliestStamp) {
    static NoticeStart after(long at) {
        return new NoticeStart(at, at, 0);
    }

    static NoticeStart of(Start start, ClusterView view) {
        Long given = start.cursor().noticesAfter();
        if (given != null) {
            return after(given);
        }
        QueryInfo life = start.lives().get(0);
        if (!start.fromNow()
                && start.after() <= life.givesEndsAfter()
                && !life.registration().takesOver()) {
            return after(life.givesAfter());
        }
        long closedAt = start.fromNow() || start.cursor().raised()
                ? view.time()
                : Math.min(
                        view.time(),
                        Bookmark.of(life, Math.max(0, start.after() - 1), view).place());
        WindowGrid grid = WindowGrid.of(life.registration().plan());
        long stamp = Math.max(0, grid.startOf(grid.firstEndAfter(Math.max(start.after(), life.givesEndsAfter()))));
        long readAfter = closedAt;
        for (LateSource source : LateSource.of(life, view)) {
            // No row from that stamp on is late before the first window that holds it has closed.
            long end = source.twin().id() == Twin.idOf(life.id())
                    ? grid.firstEndAfter(stamp) - 1
                    : source.earliestStampFor(stamp);
            readAfter = Math.min(readAfter, source.clock().placeOf(end, view));
        }
        return new NoticeStart(Math.max(readAfter, Math.min(closedAt, life.startsAt())), closedAt, stamp);
    }

    boolean wants(long at, LateRows rows) {
        return at > allAfter || (at > readAfter && rows.to() > earliestStamp);
    }
}
