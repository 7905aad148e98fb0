package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Copies one span from the other replicas. A page may take only some queries forward, so pages gather until all have moved. */
final class SpanCopy {
    /** With the size of a page, this holds one shard's copying under 50 MB/s. */
    static final long PAUSE_MS = 10;

    private static final int PAGE_BYTES = 512 << 10;

    /** What a store's copies share. */
    record Context(
            ShardId shard, ResultStore store, Loop loop, Messenger messenger, ClusterView view, long limitBytes) {}

    /** What the owner of a copy decides. */
    interface Owner {
        void onCopied();

        /** Every other replica has passed this part, and lacks it. What came before it has been stored. */
        void onMissing(Spans.Span part);

        /** No replica can give the next page just now. */
        void onDelay(Runnable tryAgain);
    }

    private final Context context;
    private final ResultStore store;
    private final ClusterView view;
    private final ReplicaReader reader;
    private final Owner owner;
    private final long to;
    private final long[] queryIds;
    private long[] afters;
    private long from;
    private List<ResultBlock> gathered = new ArrayList<>();
    private long gatheredBytes;
    private LastWindows deleted = LastWindows.NONE;

    /** The view must have reached the span's end. Only then does the catalog have every query with results in it. */
    SpanCopy(Context context, Spans.Span span, Owner owner) {
        this.context = context;
        this.owner = owner;
        store = context.store();
        view = context.view();
        reader = new ReplicaReader(context.messenger());
        from = span.from();
        to = span.to();
        List<QueryInfo> queries = view.catalog()
                .rememberedQueries()
                .filter(query -> query.shard().equals(context.shard())
                        && query.registration().startsAt() < to
                        && query.endsAt() > from)
                .toList();
        queryIds = queries.stream().mapToLong(QueryInfo::id).toArray();
        afters = queries.stream()
                .mapToLong(query -> Math.max(from, query.registration().startsAt()))
                .toArray();
    }

    void step() {
        long reached = Math.min(to, Arrays.stream(afters).min().orElse(to));
        if (from == to || store.isDiscarded() || store.savedThrough() >= to) {
            owner.onCopied();
        } else if (reached == to || (reached > from && gatheredBytes >= context.limitBytes() / 2)) {
            write(reached, this::step);
        } else {
            readPage(reached);
        }
    }

    private void readPage(long reached) {
        List<String> others = new ArrayList<>(ReplicaReader.replicasOf(context.shard(), view));
        others.remove(context.messenger().address());
        long layout = view.layoutVersion();
        reader.read(others, new ReadResults(context.shard(), queryIds, afters, PAGE_BYTES), reply -> {
            if (reply instanceof ReadReply.Page page) {
                gather(page);
            } else if (reply instanceof ReadReply.Missing missing && layout == view.layoutVersion()) {
                write(reached, () -> owner.onMissing(new Spans.Span(reached, Math.min(missing.until(), to))));
            } else {
                owner.onDelay(this::step);
            }
        });
    }

    private void gather(ReadReply.Page page) {
        afters = page.throughs();
        gathered.add(page.results());
        gatheredBytes += BlockBuilder.bytesOf(page.results());
        deleted = deleted.merge(new LastWindows(queryIds, page.lastDeleted()));
        store.addStops(page.stops());
        context.loop().schedule(PAUSE_MS, this::step);
    }

    private void write(long through, Runnable then) {
        store.write(new Spans.Span(from, through), gathered, deleted, then);
        BlockBuilder rest = new BlockBuilder();
        gathered.forEach(block -> rest.addAfter(block, through));
        gathered = new ArrayList<>(List.of(rest.build()));
        gatheredBytes = rest.bytes();
        from = through;
    }
}
