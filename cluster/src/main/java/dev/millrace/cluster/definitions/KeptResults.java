package dev.millrace.cluster.definitions;

import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.ticks.LayerWait;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The windows of a query that can be read as one table: those of its newest definition, and of the name's earlier ones
 * with the same columns. The bounds are window ends.
 *
 * @param lives those that count, oldest first. The last may have been dropped
 * @param nameBeginsAfter no query of this name, even one that has expired, gave a window at or before this
 * @param beginsAfter neither they nor the expired definitions that they replaced gave a window at or before this
 * @param keptAfter windows at or before this may have been purged, or be past their retention
 * @param through no later window had closed by {@code time}
 * @param time the log's time
 * @param leftOut why the name's kept windows that end by {@code beginsAfter} are not among them
 * @param firstCursor where a subscription to all that is kept under the name begins, whatever its columns
 * @param stop the newest life's, if that holds {@code through} back
 */
public record KeptResults(
        List<QueryInfo> lives,
        long nameBeginsAfter,
        long beginsAfter,
        long keptAfter,
        long through,
        long time,
        LeftOut leftOut,
        long firstCursor,
        ResultLine.@Nullable Stopped stop) {
    public enum LeftOut {
        NONE,
        OTHER_COLUMNS,
        DROPPED_QUERY
    }

    public QueryInfo query() {
        return lives.get(lives.size() - 1);
    }

    /** Answers as of a fresh tick. Call it on the loop. */
    public static void find(Name name, Ticks ticks, Delivery delivery, CompletableFuture<KeptResults> reply) {
        ticks.answerAfterFreshTick(
                () -> new LayerWait(ticks, ticks.view().catalog().lives(name))
                        .orFail(() -> answer(name, ticks.view(), delivery, reply), reply::completeExceptionally),
                reply::completeExceptionally);
    }

    private static void answer(Name name, ClusterView view, Delivery delivery, CompletableFuture<KeptResults> reply) {
        List<QueryInfo> lives = view.catalog().lives(name);
        if (lives.isEmpty()) {
            reply.completeExceptionally(unknown(name, view.catalog()));
            return;
        }
        KeptResults kept = of(lives, view);
        if (kept.query().clock() instanceof WindowClock.OfData) {
            // The view keeps such a watermark's past only thinly, so it may not know of every end that has expired.
            delivery.passDeleted(name, kept.firstCursor, cursor -> reply.complete(kept.from(cursor)));
        } else {
            reply.complete(kept);
        }
    }

    private KeptResults from(long cursor) {
        return new KeptResults(
                lives, nameBeginsAfter, beginsAfter, Math.max(keptAfter, cursor), through, time, leftOut, cursor, stop);
    }

    private static KeptResults of(List<QueryInfo> lives, ClusterView view) {
        QueryInfo newest = lives.get(lives.size() - 1);
        int first = lives.size() - 1;
        while (first > 0
                && goesOn(lives.get(first - 1), lives.get(first), view)
                && haveSameColumns(lives.get(first - 1), newest)) {
            first--;
        }
        QueryInfo oldest = Lives.firstDefinitionOf(lives.get(0), view.catalog());
        long oldestAfter = oldest.registration().takesOver() ? 0 : oldest.givesEndsAfter();
        long beginsAfter =
                Math.max(0, first == 0 ? oldestAfter : lives.get(first).givesEndsAfter());
        long goneOfThese = goneThrough(lives.subList(first, lives.size()), view);
        long keptAfter = Math.max(lives.get(first).givesEndsAfter(), goneOfThese);
        Change.QueryStopped stopped =
                view.catalog().isReader(newest) ? view.catalog().stop(newest.id()) : null;
        long gone = Math.max(lives.get(0).givesEndsAfter(), goneThrough(lives, view));
        return new KeptResults(
                lives.subList(first, lives.size()),
                nameBeginsAfter(newest.name(), view.catalog()),
                beginsAfter,
                keptAfter,
                newest.clock().endAt(lastClosing(newest, view.time()), view),
                view.time(),
                first == 0
                        ? LeftOut.NONE
                        : haveSameColumns(lives.get(first - 1), newest) ? LeftOut.DROPPED_QUERY : LeftOut.OTHER_COLUMNS,
                gone > oldestAfter ? gone : 0,
                stopped == null
                        ? null
                        : new ResultLine.Stopped(newest, stopped.stop().message()));
    }

    private static long nameBeginsAfter(Name name, Catalog catalog) {
        return catalog.forgottenThrough(name) > 0
                ? 0
                : catalog.rememberedLives(name).stream()
                        .mapToLong(life -> Math.max(0, life.givesEndsAfter()))
                        .min()
                        .orElse(0);
    }

    /** The last window end that may have been purged, or be past its retention. */
    private static long goneThrough(List<QueryInfo> lives, ClusterView view) {
        long gone = 0;
        for (QueryInfo life : lives) {
            gone = Math.max(gone, view.purges().throughEnd(life, view));
            long expired = Math.min(view.resultRetentions().expiredThrough(life), life.endsAt());
            if (expired > life.givesAfter()) {
                gone = Math.max(gone, life.clock().endAt(expired, view));
            }
        }
        return gone;
    }

    /** Unless they follow the data, windows close only at an epoch's end, so a reader need not wait for the open one. */
    private static long lastClosing(QueryInfo life, long now) {
        long time = Math.min(now, life.endsAt());

        // The life before it may have had shorter epochs.
        return Math.max(life.lastClosing(time), Math.min(time, life.givesAfter()));
    }

    /** One that was stopped would fail the read, and a clock that has yet to pass the dropped one's could not prove it whole. */
    private static boolean goesOn(QueryInfo life, QueryInfo next, ClusterView view) {
        return life.ending() != QueryInfo.Ending.DROPPED
                || (view.catalog().stop(life.id()) == null && hasPassed(life, next, view));
    }

    /** Each life that follows one on the data may begin a millisecond further past the watermark, where no window was given. */
    private static boolean hasPassed(QueryInfo life, QueryInfo next, ClusterView view) {
        long reached = next.clock().endAt(Math.min(view.time(), next.endsAt()), view);
        long aheadMs = next.givesEndsAfter() - reached;
        return aheadMs <= 0
                || (life.clock() instanceof WindowClock.OfData
                        && (life.clock().equals(next.clock())
                                || (aheadMs
                                                <= view.catalog()
                                                        .rememberedLives(life.name())
                                                        .size()
                                        && life.clock().endAt(life.endsAt(), view) <= reached)));
    }

    private static boolean haveSameColumns(QueryInfo one, QueryInfo other) {
        return one.columnNames().equals(other.columnNames())
                && one.registration()
                        .wholePlan()
                        .resultTypes()
                        .equals(other.registration().wholePlan().resultTypes());
    }

    private static MillraceException unknown(Name name, Catalog catalog) {
        String hint = catalog.stream(name) == null ? "" : "; a stream is read through a query on it";
        return new MillraceException(ErrorCode.UNKNOWN_QUERY, "there is no query named " + name.written() + hint);
    }
}
