package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.AskLastWindows;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.Twin;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Answers reads of a {@link ResultStore}, from memory where it can, and else from the disk. */
public final class StoreReads {
    private static final int QUEUED_READS = 256;

    private final ResultStore store;
    private final RecentResults recent;
    private final ResultArchive archive;
    private final WorkQueue io;
    private final ClusterView view;

    StoreReads(ResultStore store, RecentResults recent, ResultArchive archive, WorkQueue io, ClusterView view) {
        this.store = store;
        this.recent = recent;
        this.archive = archive;
        this.io = io;
        this.view = view;
    }

    /** {@code stuck} says that this replica will compute nothing more, so that what it lacks is missing for good. */
    public void read(ReadResults request, List<Skim> skims, boolean stuck, Consumer<ReadReply> then) {
        long start = request.start();
        if (start >= recent.from() && start < recent.to() && store.isLoaded()) {
            then.accept(withStops(request, recent.read(request)));
        } else if (io.size() >= QUEUED_READS || (store.isLoaded() && start >= store.head() && !stuck)) {
            then.accept(new ReadReply.NotNow());
        } else {
            boolean stillToCompute = start >= recent.to() && !stuck;
            long inMemoryFrom = start < recent.to() ? recent.from() : Long.MAX_VALUE;
            store.useDisk(() -> archive.read(request, skims), reply -> {
                if (reply instanceof ReadReply.Missing missing) {
                    long until = Math.min(missing.until(), inMemoryFrom);
                    then.accept(
                            stillToCompute || until <= start ? new ReadReply.NotNow() : new ReadReply.Missing(until));
                } else if (reply instanceof ReadReply.Page page) {
                    markForgotten(request, page.lastDeleted());
                    then.accept(withStops(request, page));
                }
            });
        }
    }

    public void answer(AskLastWindows request, Consumer<AskLastWindows.Reply> then) {
        List<QueryInfo> queries = Arrays.stream(request.queryIds())
                .mapToObj(view.catalog()::query)
                .filter(Objects::nonNull)
                .toList();
        if (!store.isLoaded() || queries.size() < request.queryIds().length) {
            then.accept(AskLastWindows.Reply.UNKNOWN);
            return;
        }
        Set<Long> classesMs = queries.stream()
                .map(query -> Long.highestOneBit(query.retentionMs()))
                .collect(Collectors.toSet());
        // A twin's retention changes as its query's readers come and go.
        boolean mayHaveChanged = Arrays.stream(request.queryIds())
                .anyMatch(id -> Twin.isTwin(id)
                        || view.resultRetentions().lengthenedMs().containsKey(id));
        store.useDisk(() -> archive.answer(request, classMs -> mayHaveChanged || classesMs.contains(classMs)), then);
    }

    public void read(ReadRows request, Consumer<ReadReply> then) {
        if (request.place() > recent.from() && request.place() <= recent.to()) {
            then.accept(recent.read(request));
        } else if (io.size() >= QUEUED_READS || (store.isLoaded() && request.place() > store.head())) {
            then.accept(new ReadReply.NotNow());
        } else {
            store.useDisk(() -> archive.read(request), then);
        }
    }

    /** Nothing is known any more of what a forgotten query gave, so all of it counts as deleted. */
    private void markForgotten(ReadResults request, long[] lastDeleted) {
        for (int query = 0; query < lastDeleted.length; query++) {
            // A cursor is never before its query's start, so a view that has passed it has seen the query.
            if (view.time() > request.afters()[query] && view.catalog().query(request.queryIds()[query]) == null) {
                lastDeleted[query] = view.time();
            }
        }
    }

    private ReadReply.Page withStops(ReadResults request, ReadReply.Page page) {
        List<QueryStop> wanted = store.stopsOf(queryId -> request.indexOf(queryId) >= 0);
        return new ReadReply.Page(
                page.results(), page.throughs(), page.partEnds(), page.lastDeleted(), wanted, store.knownAt());
    }
}
