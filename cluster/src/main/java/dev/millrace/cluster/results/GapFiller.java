package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.ResultBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the spans that a store lacks from the other replicas, oldest first, one page at a time. */
final class GapFiller {
    private static final Logger LOG = LoggerFactory.getLogger(GapFiller.class);
    private static final int PAGE_BYTES = 512 << 10;
    /** With the size of a page, this holds one shard's copying under 50 MB/s. */
    private static final long PAUSE_MS = 10;

    private static final long RETRY_MS = 250;

    private final ShardId shard;
    private final ResultStore store;
    private final Loop loop;
    private final Messenger messenger;
    private final ClusterView view;
    private final ReplicaReader reader;
    private final long limitBytes;
    private boolean awake;

    GapFiller(ShardId shard, ResultStore store, Loop loop, Messenger messenger, ClusterView view, long limitBytes) {
        this.shard = shard;
        this.store = store;
        this.loop = loop;
        this.messenger = messenger;
        this.view = view;
        this.limitBytes = limitBytes;
        reader = new ReplicaReader(messenger);
    }

    /** Call it whenever there may be a new gap. */
    void wake() {
        if (!awake && store.firstGap() != null) {
            awake = true;
            loop.schedule(PAUSE_MS, this::fillNextGap);
        }
    }

    private void fillNextGap() {
        Spans.Span gap = store.firstGap();
        if (gap == null) {
            awake = false;
        } else if (view.time() < gap.to()) {
            // Only then does the catalog have every query with results in the gap.
            loop.schedule(RETRY_MS, this::fillNextGap);
        } else {
            new Copy(gap).step();
        }
    }

    /** One gap. A page may take only some queries forward, so pages gather until all have moved. */
    private final class Copy {
        private final long to;
        private final long[] queryIds;
        private long[] afters;
        private long from;
        private List<ResultBlock> gathered = new ArrayList<>();
        private long gatheredBytes;
        private LastWindows deleted = LastWindows.NONE;

        Copy(Spans.Span gap) {
            from = gap.from();
            to = gap.to();
            List<QueryInfo> queries = view.catalog().queries().stream()
                    .filter(query -> query.shard().equals(shard) && query.startsAt() < to && query.endsAt() > from)
                    .toList();
            queryIds = queries.stream().mapToLong(QueryInfo::id).toArray();
            afters = queries.stream()
                    .mapToLong(query -> Math.max(from, query.startsAt()))
                    .toArray();
        }

        void step() {
            long reached = reached();
            if (from == to || store.firstGap() == null) {
                fillNextGap();
            } else if (reached == to || (reached > from && gatheredBytes >= limitBytes / 2)) {
                write(reached, this::step);
            } else {
                List<String> others = new ArrayList<>(ReplicaReader.replicasOf(shard, view));
                others.remove(messenger.address());
                long layout = view.layoutVersion();
                reader.read(others, new ReadResults(shard, queryIds, afters, PAGE_BYTES), reply -> {
                    if (reply instanceof ReadReply.Page page) {
                        gather(page);
                    } else if (reply instanceof ReadReply.Missing missing && layout == view.layoutVersion()) {
                        giveUp(new Spans.Span(reached, Math.min(missing.until(), to)));
                    } else {
                        loop.schedule(RETRY_MS, this::step);
                    }
                });
            }
        }

        private long reached() {
            return Math.min(to, Arrays.stream(afters).min().orElse(to));
        }

        private void gather(ReadReply.Page page) {
            afters = page.throughs();
            gathered.add(page.results());
            gatheredBytes += BlockBuilder.bytesOf(page.results());
            deleted = deleted.merge(new LastWindows(queryIds, page.lastDeleted()));
            store.addStops(page.stops());
            loop.schedule(PAUSE_MS, this::step);
        }

        private void write(long through, Runnable then) {
            store.write(new Spans.Span(from, through), gathered, deleted, then);
            BlockBuilder rest = new BlockBuilder();
            gathered.forEach(block -> rest.addAfter(block, through));
            gathered = new ArrayList<>(List.of(rest.build()));
            gatheredBytes = rest.bytes();
            from = through;
        }

        private void giveUp(Spans.Span lost) {
            LOG.error("No replica of {} has the results from {} to {}", shard, lost.from(), lost.to());
            store.giveUpOn(lost);
            write(lost.from(), GapFiller.this::fillNextGap);
        }
    }
}
