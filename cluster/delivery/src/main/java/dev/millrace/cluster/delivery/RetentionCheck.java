package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.MillraceException;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * A 410 must come before the reply's head, so a user's cursors that are old enough to have lost something are tried first. A name's next query may have a
 * shorter retention. What it has lost is no reason to refuse a cursor that has the earlier one's results to come, so that is told when it is reached.
 */
final class RetentionCheck {
    private static final int SEEKING_PAGE_BYTES = 1 << 18;

    /**
     * @param readThrough the shard must be read this far, since it may not have deleted what was purged, or since a result is sought
     * @param seeks whether one result is enough, and spares the name's later lives
     */
    private record Doubt(ShardId shard, QueryInfo life, Bookmark cursor, long readThrough, boolean seeks) {}

    private final ClusterView view;
    private final StoredReader reader;
    private final Runnable then;
    private final Consumer<MillraceException> otherwise;

    /** Each is of one shard, in rising order of id. */
    private final Deque<List<Doubt>> reads = new ArrayDeque<>();

    /** By name, the lives to try if the earlier ones turn out to have no result. */
    private final Map<String, Start> deferred = new LinkedHashMap<>();

    RetentionCheck(ClusterView view, StoredReader reader, Runnable then, Consumer<MillraceException> otherwise) {
        this.view = view;
        this.reader = reader;
        this.then = then;
        this.otherwise = otherwise;
    }

    /** Refuses if a cursor would come to a deleted result before a kept one. */
    void checkNext(List<Start> starts) {
        check(starts, this::countInOrder);
    }

    /** Refuses if any result after a cursor has been deleted. */
    void checkAll(List<Start> starts) {
        check(starts, start -> start.lives().size());
    }

    private void check(List<Start> starts, ToIntFunction<Start> countToTry) {
        Map<ShardId, List<Doubt>> byShard = new LinkedHashMap<>();
        for (Start start : starts) {
            List<QueryInfo> lives = start.lives();
            int count = countToTry.applyAsInt(start);
            boolean seeks = count < lives.size() && !isOwedAnEnd(start);
            if (seeks) {
                deferred.put(
                        lives.get(0).name().key(),
                        new Start(start.cursor(), lives.subList(count, lives.size()), start.after(), start.fromNow()));
            }
            for (QueryInfo life : lives.subList(0, count)) {
                Bookmark bookmark = Bookmark.of(life, start.after(), view);
                if (!seeks && !mayHaveLost(life, bookmark)) {
                    continue;
                }
                for (Stay stay : view.shardMap().stays(life)) {
                    Bookmark cursor = new Bookmark(Math.max(bookmark.place(), stay.after()), bookmark.end());
                    long last = Math.min(stay.through(), lastPlace(life));
                    if (cursor.place() < last && StoredReader.hasRetiredWith(stay, life, cursor, view)) {
                        otherwise.accept(StoredReader.pastRetention(
                                life, bookmark.end(), view.catalog().lastEnds().in(stay.shard(), life.id())));
                        return;
                    } else if (cursor.place() < last && !stay.retired()) {
                        long through = seeks ? last : Math.min(view.purges().through(life.id()), last);
                        byShard.computeIfAbsent(stay.shard(), shard -> new ArrayList<>())
                                .add(new Doubt(stay.shard(), life, cursor, through, seeks));
                    }
                }
            }
        }
        byShard.values().forEach(doubts -> doubts.sort(Comparator.comparingLong(doubt -> doubt.life.id())));
        reads.addAll(byShard.values());
        readNext();
    }

    /** How many lives come before the first that may have lost results sooner than the one before it. */
    private int countInOrder(Start start) {
        List<QueryInfo> lives = start.lives();
        for (int next = 1; next < lives.size(); next++) {
            QueryInfo life = lives.get(next);
            if (life.retentionMs() < lives.get(next - 1).retentionMs()
                    && mayHaveLost(life, Bookmark.of(life, start.after(), view))) {
                return next;
            }
        }
        return lives.size();
    }

    /** The line that tells of its own query's DROP is as good as a result. */
    private static boolean isOwedAnEnd(Start start) {
        QueryInfo first = start.lives().get(0);
        return Start.isOf(start.cursor(), first) && first.ending() == QueryInfo.Ending.DROPPED;
    }

    private boolean mayHaveLost(QueryInfo life, Bookmark bookmark) {
        long expired = Math.min(
                view.resultRetentions().expiredThrough(life), view.cut().time());
        return bookmark.place() < Math.min(Math.max(expired, view.purges().through(life.id())), life.endsAt());
    }

    private long lastPlace(QueryInfo life) {
        Change.QueryStopped stopped = view.catalog().stop(life.id());
        return stopped == null
                ? life.endsAt()
                : Math.min(life.endsAt(), stopped.stop().at() - 1);
    }

    private void readNext() {
        List<Doubt> doubts = reads.poll();
        if (doubts == null && deferred.isEmpty()) {
            then.run();
            return;
        } else if (doubts == null) {
            List<Start> later = List.copyOf(deferred.values());
            deferred.clear();
            checkNext(later);
            return;
        }
        reader.read(
                doubts.get(0).shard,
                doubts.stream().map(Doubt::life).toList(),
                doubts.stream().map(Doubt::cursor).toList(),
                doubts.stream().anyMatch(Doubt::seeks) ? SEEKING_PAGE_BYTES : 1,
                true,
                () -> true,
                page -> onPage(doubts, page),
                otherwise);
    }

    private void onPage(List<Doubt> doubts, ReadReply.Page page) {
        Long2LongMap lastEnds = new Long2LongOpenHashMap();
        ResultBlock block = page.results();
        for (int window = 0; window < block.windowCount(); window++) {
            lastEnds.mergeLong(
                    block.queryIds()[window], StoredWindow.of(block, window).end(), Math::max);
        }
        List<Doubt> left = new ArrayList<>();
        for (int query = 0; query < doubts.size(); query++) {
            Doubt doubt = doubts.get(query);
            if (doubt.seeks && lastEnds.get(doubt.life.id()) > doubt.cursor.end()) {
                deferred.remove(doubt.life.name().key());
            } else if (page.throughs()[query] < doubt.readThrough) {
                left.add(new Doubt(
                        doubt.shard,
                        doubt.life,
                        new Bookmark(page.throughs()[query], doubt.cursor.end()).afterPart(page.partEnds()[query]),
                        doubt.readThrough,
                        doubt.seeks));
            }
        }
        if (!left.isEmpty()) {
            reads.addFirst(left);
        }
        readNext();
    }
}
