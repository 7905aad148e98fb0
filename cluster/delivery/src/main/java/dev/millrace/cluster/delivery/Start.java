package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.RootClocks;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * A cursor, resolved against the catalog.
 *
 * @param lives those that the cursor has not passed, or else the newest; oldest first
 */
record Start(Cursor cursor, List<QueryInfo> lives, long after, boolean fromNow) {
    /** Throws {@link MillraceException} if a cursor is wrong. */
    static List<Start> resolve(List<Cursor> cursors, ClusterView view) {
        if (cursors.isEmpty()) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "\"queries\" must name at least one query");
        }
        Set<String> keys = new HashSet<>();
        List<Start> starts = new ArrayList<>();
        for (Cursor cursor : cursors) {
            Start start = resolve(cursor, view);
            if (!keys.add(start.lives().get(0).name().key())) {
                throw new MillraceException(ErrorCode.BAD_REQUEST, "query " + cursor.name() + " is named twice");
            }
            starts.add(start);
        }
        return starts;
    }

    private static Start resolve(Cursor cursor, ClusterView view) {
        List<QueryInfo> all = view.catalog().findLives(cursor.name());
        if (all.isEmpty()) {
            throw new MillraceException(ErrorCode.UNKNOWN_QUERY, "there is no query named " + cursor.name());
        }
        List<QueryInfo> lives = all.stream().filter(Start::givesResults).toList();
        if (lives.isEmpty() || (cursor.after() == null && !givesResults(all.get(all.size() - 1)))) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, cursor.name() + ": " + QueryPlan.Latest.GIVES_NO_RESULTS);
        }
        QueryInfo newest = lives.get(lives.size() - 1);
        if (cursor.after() == null) {
            // The name may have come from a quicker clock, whose windows are no part of now.
            return new Start(
                    cursor,
                    List.of(newest),
                    Math.max(newest.givesEndsAfter(), newest.clock().endAt(view.time(), view)),
                    true);
        }
        long after = cursor.after();
        if (after < 0) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "\"after\" of query " + cursor.name() + " is negative");
        }
        List<QueryInfo> fromOwn =
                lives.stream().dropWhile(life -> !isOf(cursor, life)).toList();
        lives = fromOwn.isEmpty()
                ? livesByTime(cursor, after, all, view).stream()
                        .filter(Start::givesResults)
                        .toList()
                : fromOwn;
        int first = 0;
        while (first < lives.size() - 1 && hasPassed(cursor, after, lives.get(first), lives.get(first + 1), view)) {
            first++;
        }
        return new Start(cursor, lives.subList(first, lives.size()), after, false);
    }

    /** A subscription passes over the other lives. */
    static boolean givesResults(QueryInfo life) {
        return !life.registration().keepsLatestRows();
    }

    static boolean isOf(Cursor cursor, QueryInfo life) {
        return Objects.equals(cursor.life(), life.startsAt());
    }

    /** For a cursor that names none of the kept lives: those, and any expired one that its time may be in. */
    private static List<QueryInfo> livesByTime(Cursor cursor, long after, List<QueryInfo> kept, ClusterView view) {
        List<QueryInfo> lives = kept;
        if (after > 0) {
            checkNotOfLaterClock(cursor.name(), after, lives, view);
            lives = withExpired(lives, after, view.catalog());
        } else {
            long firstId = Lives.firstDefinitionOf(kept.get(0), view.catalog()).id();
            lives = view.catalog().rememberedLives(kept.get(0).name()).stream()
                    .dropWhile(life -> life.id() < firstId)
                    .toList();
        }
        QueryInfo oldest = lives.get(0);
        if ((after > 0 || oldest.registration().takesOver())
                && after < Math.min(view.catalog().forgottenThrough(oldest.name()), oldest.givesEndsAfter())) {
            throw new MillraceException(
                    ErrorCode.PAST_RETENTION,
                    "results after " + after
                            + (oldest.registration().takesOver()
                                    ? " of an earlier definition of "
                                    : " of a dropped query named ")
                            + cursor.name()
                            + ", if it had any, are past its retention, and were deleted; the name's next query starts at "
                            + oldest.givesEndsAfter());
        }
        return lives;
    }

    /** A cursor that is ahead of the name's clock, and may come from an expired query on another, would skip windows unseen. */
    private static void checkNotOfLaterClock(String name, long after, List<QueryInfo> kept, ClusterView view) {
        QueryInfo oldest = kept.get(0);
        if (oldest.measured() == null) {
            return;
        }
        List<QueryInfo> remembered = view.catalog().rememberedLives(oldest.name());
        boolean hadOtherClock = view.catalog().forgottenThrough(oldest.name()) > 0
                || remembered.subList(0, remembered.size() - kept.size()).stream()
                        .anyMatch(life -> !life.clock().equals(oldest.clock()));
        RootClocks.Finder roots = new RootClocks.Finder(view);
        if (hadOtherClock
                && kept.stream()
                        .allMatch(life -> after
                                > Math.max(life.passedEnd(view), roots.of(life).endAt(view.time(), view)))) {
            throw onEarlierClock(name);
        }
    }

    private static MillraceException onEarlierClock(String name) {
        return new MillraceException(
                ErrorCode.NAME_IN_USE, name + " now names a query on an earlier clock; subscribe to it from its start");
    }

    /** Back to the life that the cursor is in. A name may have been used again on an earlier clock, and a cursor cannot be in both. */
    private static List<QueryInfo> withExpired(List<QueryInfo> kept, long after, Catalog catalog) {
        List<QueryInfo> lives = catalog.rememberedLives(kept.get(0).name());
        int first = lives.size() - kept.size();
        while (first > 0
                && (after < lives.get(first).givesEndsAfter()
                        || lives.get(first).measured() == null)
                && (lives.get(first).clock().mayFollow(lives.get(first - 1).clock())
                        || catalog.stream(lives.get(first).registration().streamId())
                                .schema()
                                .isDerived())) {
            first--;
        }
        return lives.subList(first, lives.size());
    }

    /** A watermark on the data may stand still for good, so a cursor that is level with it belongs to the later life, unless it names the earlier. */
    private static boolean hasPassed(Cursor cursor, long after, QueryInfo life, QueryInfo next, ClusterView view) {
        if (isOf(cursor, life) && life.measured() != null && life.ending() == QueryInfo.Ending.DROPPED) {
            return after > next.givesEndsAfter();
        }
        if (life.clock() instanceof WindowClock.OfData) {
            return after >= next.givesEndsAfter();
        }
        // A life that ended in a hold left to the next the windows that were waiting.
        return life.endsAt() < life.clock().placeOf(after, view)
                || (life.measured() != null && after > next.givesEndsAfter());
    }
}
