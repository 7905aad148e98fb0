package dev.millrace.cluster.results;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import java.util.Iterator;
import java.util.Map;

/** Carries out the PURGE statements on one store, a segment at a time, so that its reads and saves go on. */
final class Purger {
    private final ShardId shard;
    private final ClusterView view;
    private final ResultStore store;
    private final ResultArchive archive;
    private long doneAt;
    private boolean running;

    Purger(ShardId shard, ClusterView view, ResultStore store, ResultArchive archive) {
        this.shard = shard;
        this.view = view;
        this.store = store;
        this.archive = archive;
    }

    /** Call it now and then, once the store is loaded. A purge that found no room is tried again. */
    void review() {
        long at = view.purges().latestAt();
        if (running || at <= doneAt) {
            return;
        }
        running = true;
        store.useDisk(() -> Map.entry(archive.purgedAt(), archive.manifest().segments()), found -> {
            Map<Long, Long> due = view.purges().after(found.getKey());
            due.keySet().removeIf(queryId -> !isOurs(queryId));
            if (due.isEmpty()) {
                finish(at);
            } else {
                purge(found.getValue().iterator(), due, at, true);
            }
        });
    }

    private boolean isOurs(long queryId) {
        QueryInfo query = view.catalog().query(queryId);
        return query != null && view.shardMap().hasHad(shard, query);
    }

    private void purge(Iterator<Manifest.Segment> segments, Map<Long, Long> due, long at, boolean allSoFar) {
        if (store.isDiscarded()) {
            return;
        }
        if (segments.hasNext()) {
            long id = segments.next().id();
            store.useDisk(() -> archive.purge(id, due), done -> purge(segments, due, at, allSoFar && done));
        } else if (allSoFar) {
            store.changeDisk(() -> archive.onPurged(at), () -> finish(at));
        } else {
            running = false;
        }
    }

    private void finish(long at) {
        doneAt = at;
        running = false;
    }
}
