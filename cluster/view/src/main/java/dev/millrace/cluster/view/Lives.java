package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a name passes from one query to the next, and what a consumer misses there. Lives follow one another in order of id. A life's
 * {@code startsAt} only names it: a backfill starts before it was created, and perhaps before the life that it replaces.
 *
 * <p>A name's windows never overlap, so a cursor that rests where its query ended is before all of the next one's. A cursor that
 * progress has moved on meanwhile may not be.
 */
public final class Lives {
    private Lives() {}

    /** The remembered lives that follow the one with this start. If that has been forgotten, they all do. */
    public static List<QueryInfo> after(Name name, long startsAt, Catalog catalog) {
        List<QueryInfo> all = catalog.rememberedLives(name);
        int next = all.size();
        while (next > 0 && all.get(next - 1).startsAt() != startsAt) {
            next--;
        }
        return all.subList(next, all.size());
    }

    /** What a consumer that has finished the life with this start may have missed, of later lives that are forgotten too. */
    public static @Nullable Gap forgottenAfter(Name name, long startsAt, long after, Catalog catalog) {
        long through = catalog.forgottenThrough(name);
        return through > after && catalog.rememberedLives(name).stream().noneMatch(life -> life.startsAt() == startsAt)
                ? new Gap(after, through)
                : null;
    }

    /** The oldest remembered life that led to this one with no DROP between. It too has taken over if an older one is forgotten. */
    public static QueryInfo firstDefinitionOf(QueryInfo life, Catalog catalog) {
        List<QueryInfo> all = catalog.rememberedLives(life.name());
        QueryInfo first = life;
        for (int index = all.size() - 1; index >= 0 && first.registration().takesOver(); index--) {
            first = all.get(index).id() < first.id() ? all.get(index) : first;
        }
        return first;
    }

    /** It counts the records that were accepted from this time on. That is before its start only for a backfill under a name that was in use. */
    public static long countsFrom(QueryInfo life) {
        return Math.min(life.startsAt(), life.registration().startsAt());
    }

    /** Whether it counts any of the records that were accepted then. */
    public static boolean ranIn(QueryInfo life, Gap accepted) {
        return countsFrom(life) < accepted.to() && accepted.from() < life.endsAt();
    }

    /** The earliest stamp in the life's windows that end after this. */
    public static long firstStampOf(QueryInfo life, long after) {
        WindowGrid grid = WindowGrid.of(life.registration().plan());
        return Math.max(0, grid.startOf(grid.firstEndAfter(Math.max(after, life.givesEndsAfter()))));
    }

    /** The time of its CREATE. */
    public static long createdAt(QueryInfo life, ClusterView view) {
        Fork backfill = view.shardMap().fork(life.shard());
        return backfill == null ? life.startsAt() : backfill.splitAt();
    }

    /** A life that is created now gives no window that ends by this, if its name's last was this dropped one. */
    public static long takenThrough(QueryInfo dropped, ClusterView view) {
        return view.follows(Level8.A_NEW_LIFE_GOES_ON_FROM_THE_DROP)
                ? passedBy(dropped, dropped.endsAt(), view)
                : dropped.passedEnd(view);
    }

    /** The windows that were open when the life began, and that it does not give because its name's last query had passed them. */
    public static @Nullable Gap withheldBy(QueryInfo life, ClusterView view) {
        if (life.measured() == null || droppedBefore(life, view.catalog()) == null) {
            return null;
        }
        WindowGrid grid = WindowGrid.of(life.registration().plan());
        long firstEnd = grid.firstEndAfter(clockAt(life, life.startsAt(), view));
        return firstEnd > life.givesEndsAfter()
                ? null
                : new Gap(grid.startOf(firstEnd), grid.lastEndAtOrBefore(life.givesEndsAfter()));
    }

    /** The windows of the name's last query that had not closed at its DROP only because of a hold, unless this life has all their rows. */
    public static @Nullable Gap heldUpBefore(QueryInfo life, ClusterView view) {
        QueryInfo dropped = droppedBefore(life, view.catalog());
        if (dropped == null || dropped.measured() == null) {
            return null;
        }
        long time = dropped.endsAt();
        long unheld = new RootClocks.Finder(view)
                .of(dropped).all().stream()
                        .mapToLong(clock -> unheldEndAt(clock, time, view))
                        .min()
                        .orElse(0);
        WindowGrid grid = WindowGrid.of(dropped.registration().plan());
        long firstEnd = grid.firstEndAfter(passedBy(dropped, time, view));
        long lastEnd = Math.min(grid.lastEndAtOrBefore(unheld), grid.lastPartialEnd(life.completeFrom()));
        return firstEnd > lastEnd ? null : new Gap(grid.startOf(firstEnd), lastEnd);
    }

    /** How far progress may have taken the name's cursor before this life was created. It is 0 unless the life follows a DROP. */
    public static long passedBefore(QueryInfo life, ClusterView view) {
        QueryInfo dropped = droppedBefore(life, view.catalog());
        return dropped == null ? 0 : passedBy(dropped, createdAt(life, view), view);
    }

    /** What a consumer that has had nothing of the life would miss of it, by going on from these positions. */
    public static @Nullable Gap missedFrom(QueryInfo life, long after, long noticesAfter, ClusterView view) {
        long from = life.givesEndsAfter();
        long noticed = Math.min(noticesAfter, createdAt(life, view));
        if (life.registration().takesOver()) {
            return null;
        } else if (noticed > life.givesAfter() && life.hasTwin()) {
            return new Gap(from, Math.max(after, noticed) + 1);
        }
        return after > from && WindowGrid.of(life.registration().plan()).firstEndAfter(from) <= after
                ? new Gap(from, after + 1)
                : null;
    }

    private static @Nullable QueryInfo droppedBefore(QueryInfo life, Catalog catalog) {
        return life.registration().takesOver()
                ? null
                : catalog.rememberedLives(life.name()).stream()
                        .filter(each -> each.id() < life.id())
                        .reduce((earlier, later) -> later)
                        .orElse(null);
    }

    /** No progress that was given for the life's name by this time is later. */
    private static long passedBy(QueryInfo life, long time, ClusterView view) {
        return Math.max(life.givesEndsAfter(), clockAt(life, time, view));
    }

    /** Nothing keeps where a watermark on the data would have been, so in a hold it errs late. */
    private static long unheldEndAt(WindowClock clock, long time, ClusterView view) {
        if (clock instanceof WindowClock.Trailing trailing) {
            return unheldEndAt(trailing.ahead(), time, view) - trailing.ms();
        }
        return clock instanceof WindowClock.OfData data
                        && view.spells(data.streamId()).holds().clockAt(time) < time
                ? time
                : clock.unheld().endAt(time, view);
    }

    /** It errs late. A reader's clock is taken to be level with those under it. */
    private static long clockAt(QueryInfo life, long time, ClusterView view) {
        return new RootClocks.Finder(view)
                .of(life).all().stream()
                        .mapToLong(clock -> clock.latestEndAt(time, view))
                        .min()
                        .orElse(0);
    }
}
