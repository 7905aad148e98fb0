package dev.millrace.cluster.control;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Takes out of the catalog what has been dropped and is of no more use, so that nothing is used up for good. */
final class CatalogSweep {
    /** Every node's loop does them in one go, and 40,000 held up the whole cluster for half a second. */
    private static final int MOST_AT_ONCE = 1000;

    /** While what has been dropped takes less, it stays, so that a repeat of its DROP is answered. */
    private static final long TOLERATED_DROPPED_BYTES = 4 << 20;

    private static final int TOLERATED_DROPPED_STREAMS = 1000;

    private final ClusterView view;

    /** The cut at which a search last found nothing. */
    private long searchedAt;

    /** Streams that were unused at that time. Until the log is cut there, a shard may replay their records. */
    private Set<Integer> unused = Set.of();

    private long unusedAt;

    CatalogSweep(ClusterView view) {
        this.view = view;
    }

    void review(Consumer<Decision> decide) {
        long[] expired = view.catalog().dueToExpireBy(view.cut().time(), this::isNeeded, MOST_AT_ONCE);
        if (expired.length == 0 && searchedAt != view.cut().time()) {
            expired = purged();
            searchedAt = expired.length == 0 ? view.cut().time() : 0;
        }
        if (expired.length > 0) {
            decide.accept(new Decision.Make(new Change.QueriesExpired(expired)));
        }
        if (view.cut().time() >= unusedAt && hasManyDropped()) {
            Set<Integer> stillUnused = view.catalog().unusedStreams();
            stillUnused.removeIf(id -> view.sourceLosses().reachKeptResults(id, view.catalog()));
            int[] due = unused.stream()
                    .filter(stillUnused::remove)
                    .mapToInt(Integer::intValue)
                    .toArray();
            unused = stillUnused;
            unusedAt = view.time();
            if (due.length > 0) {
                decide.accept(new Decision.Make(new Change.StreamsForgotten(due)));
            }
        }
    }

    /** Readers may have yet to take the last windows of a query that has been replaced. */
    private boolean isNeeded(QueryInfo dropped) {
        return view.twinRetentions().keepsFromExpiry(dropped)
                || isBackfilling(dropped)
                || (dropped.ending() == QueryInfo.Ending.REPLACED
                        && dropped.clock().endAt(dropped.endsAt(), view)
                                > view.derived().readThrough(dropped, view.catalog()));
    }

    /** Its shard may be far behind the cut. A name's later lives would take it with them. */
    private boolean isBackfilling(QueryInfo query) {
        return !view.backfills().all().isEmpty()
                && Stream.concat(Stream.of(query), view.catalog().lives(query.name()).stream())
                        .anyMatch(life ->
                                life.id() <= query.id() && view.backfills().of(life.shard()) != null);
    }

    private boolean hasManyDropped() {
        Catalog catalog = view.catalog();
        return catalog.droppedBytes() > TOLERATED_DROPPED_BYTES
                || catalog.streams().size() - catalog.liveStreams().size() > TOLERATED_DROPPED_STREAMS;
    }

    /** A PURGE covers a name's earlier lives too, and those come first. */
    private long[] purged() {
        Catalog catalog = view.catalog();
        if (catalog.droppedBytes() <= TOLERATED_DROPPED_BYTES) {
            return new long[0];
        }
        return view.purges().after(0).entrySet().stream()
                .filter(purge -> purge.getValue() <= view.cut().time())
                .map(purge -> catalog.query(purge.getKey()))
                .filter(Objects::nonNull)
                .filter(query -> !catalog.hasExpired(query)
                        && query.ending() != QueryInfo.Ending.MOVED
                        && query.endsAt() <= view.purges().through(query.id())
                        && !view.twinRetentions().isNeededAbove(query)
                        && !isBackfilling(query))
                .limit(MOST_AT_ONCE)
                .mapToLong(QueryInfo::id)
                .toArray();
    }
}
