package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LateSource;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import java.util.stream.Stream;

/**
 * Where a name's late notices begin. With no {@code notices_after}, that is where {@code after} closed. But a row that is late for one
 * window is left out of all of its windows, and of those above them. So of the earlier notices, it has those that concern a window to come.
 * Those may be of any age: a stamp can be far ahead of the watermark, and a row that a pattern lacks can change any later match.
 *
 * @param readAfter no notice whose {@code at} is at or before this is wanted
 * @param soundAfter a row with a sound stamp that a window to come would have held was left out after this
 * @param allAfter each notice after this is wanted
 * @param earliestStamp an earlier one is wanted if it reaches past this
 */
record NoticeStart(long readAfter, long soundAfter, long allAfter, long earliestStamp) {
    static NoticeStart after(long at) {
        return new NoticeStart(at, at, at, 0);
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
        long stamp = Lives.firstStampOf(life, start.after());
        boolean isReader = view.catalog().isReader(life);
        stamp = isReader ? stamp : Math.min(stamp, earliestStampOfHeirs(start, closedAt, view));
        // A replacement that reads the stream itself began afresh, so of the rows before that, only those stamped far
        // ahead concern it.
        long first = Math.min(
                closedAt,
                isReader || !life.registration().doubt().isOnward()
                        ? Lives.firstDefinitionOf(life, view.catalog()).givesAfter()
                        : life.startsAt());
        long firstSound = isReader ? first : Math.min(closedAt, life.startsAt());
        long soundAfter = closedAt;
        for (LateSource source : LateSource.of(life, view)) {
            long reached = Math.max(start.after(), source.clock().endAt(closedAt, view));
            soundAfter = Math.max(firstSound, source.soundAfter(stamp, soundAfter, reached, view));
        }
        // An alarm on records has no window that an earlier row could be missing from.
        return new NoticeStart(
                life.measured() != null || isReader ? Math.min(first, firstSound) : soundAfter,
                soundAfter,
                closedAt,
                stamp);
    }

    /** A replacement that was already gathering may have longer windows, and leaves it to the definition before it to tell what they lack. */
    private static long earliestStampOfHeirs(Start start, long closedAt, ClusterView view) {
        return Stream.concat(
                        start.lives().stream().skip(1),
                        Stream.ofNullable(
                                view.catalog().understudy(start.lives().get(0).name())))
                .filter(heir -> heir.isReplacement() && heir.measured() != null && heir.startsAt() < closedAt)
                .mapToLong(heir -> Math.max(heir.completeFrom(), Lives.firstStampOf(heir, start.after())))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The life's twins are read from after this place. It is 0 if its first notice is wanted, which may have rows from before it began. */
    long placeIn(QueryInfo life) {
        // A life that ended inside a second has its last window before that second's notice.
        long second = Twin.windowStart(readAfter);
        return second < NameNotices.firstSecondOf(life) ? 0 : second;
    }

    boolean wants(long at, LateRows rows) {
        return at > allAfter || (at > readAfter && rows.to() > earliestStamp);
    }
}
