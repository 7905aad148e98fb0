package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies one span from the other replicas. A page may take only some queries forward, so pages gather until all have moved. Where they
 * come in parts, they gather on disk. */
final class SpanCopy {
    /** With the size of a page, this holds one shard's copying under 50 MB/s. */
    static final long PAUSE_MS = 10;

    private static final int PAGE_BYTES = 512 << 10;
    private static final int GATHERED_BYTES = 4 << 20;
    private static final long PATIENCE_MS = 2_000;

    /** What a store's copies share. */
    record Context(ShardId shard, ResultStore store, Environment environment, Messenger messenger, ClusterView view) {
        Loop loop() {
            return environment.loop();
        }

        /** Those that the shard has or had, expired ones too, in order of id. There may be thousands of forks, so theirs take no search. */
        Stream<QueryInfo> queries() {
            Fork fork = view.shardMap().fork(shard);
            return fork == null
                    ? view.catalog()
                            .rememberedQueries()
                            .filter(query -> query.shard().equals(shard))
                    : Arrays.stream(fork.queryIds())
                            .mapToObj(view.catalog()::query)
                            .filter(Objects::nonNull);
        }

        List<String> otherReplicas() {
            List<String> others = new ArrayList<>(ReplicaRead.replicasOf(shard, view));
            others.remove(messenger.address());
            others.sort(Comparator.comparing(address -> !messenger.health().isPrompt(address)));
            return others;
        }
    }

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
    private final ReplicaRead.Context replicas;
    private final MemoryAccount.Share.Holding memory;
    private final Owner owner;
    private final long to;
    private final long[] queryIds;
    private final long[] starts;
    private long[] afters;
    private long[] partEnds;
    private @Nullable Spill spill;
    private long from;
    private List<ResultBlock> gathered = new ArrayList<>();

    private LastWindows deleted = LastWindows.NONE;

    /** The view must have reached the span's end. Only then does the catalog have every query with results in it. */
    SpanCopy(Context context, Spans.Span span, Owner owner) {
        this.context = context;
        this.owner = owner;
        store = context.store();
        view = context.view();
        replicas = new ReplicaRead.Context(context.environment(), context.messenger(), view, context::otherReplicas);
        memory = context.environment().memory().share(MemoryUse.RESULTS).newHolding();
        from = span.from();
        to = span.to();
        List<QueryInfo> queries = QueryInfo.withTwins(context.queries()
                .filter(query -> query.registration().startsAt() < to && query.endsAt() > from)
                .toList());
        queryIds = queries.stream().mapToLong(QueryInfo::id).toArray();
        starts = queries.stream()
                .mapToLong(query -> query.registration().startsAt())
                .toArray();
        afters = firstAfters();
        partEnds = new long[queryIds.length];
    }

    void step() {
        long reached = Math.min(to, Arrays.stream(afters).min().orElse(to));
        boolean isWorthWriting = spill == null ? gatheredBytes() >= mostBytes() : spill.lastPlace() <= reached;
        if (from == to || store.isDiscarded() || store.savedThrough() >= to) {
            letGo();
            owner.onCopied();
        } else if (reached == to || (reached > from && isWorthWriting)) {
            write(reached, this::step);
        } else if (!store.hasDiskForCopies()) {
            delayForDisk();
        } else {
            readPage(reached);
        }
    }

    private long[] firstAfters() {
        return Arrays.stream(starts).map(start -> Math.max(from, start)).toArray();
    }

    private long mostBytes() {
        return Math.min(
                GATHERED_BYTES,
                context.environment().memory().share(MemoryUse.RESULTS).limitBytes() / 16);
    }

    private long gatheredBytes() {
        return gathered.stream().mapToLong(BlockBuilder::bytesOf).sum();
    }

    private void readPage(long reached) {
        memory.resize(gatheredBytes());
        ReadResults request = new ReadResults(context.shard(), queryIds, afters, partEnds, PAGE_BYTES);
        ReplicaRead.start(replicas, request, PATIENCE_MS, reply -> {
            if (reply instanceof ReadReply.Page page) {
                fillStubs(page, 0, new BlockBuilder(), new ByteWriter());
            } else if (reply instanceof ReadReply.Missing missing) {
                write(reached, () -> {
                    memory.resize(0);
                    owner.onMissing(new Spans.Span(reached, Math.min(missing.until(), to)));
                });
            } else {
                delay();
            }
        });
    }

    /** Goes through the page from a window on, of whose rows it has some already. */
    private void fillStubs(ReadReply.Page page, int first, BlockBuilder filled, ByteWriter rows) {
        for (int next = first; next < page.results().windowCount(); next++) {
            StoredWindow window = StoredWindow.of(page.results(), next);
            if (window.isStub() && rows.size() < window.length()) {
                int stub = next;
                memory.resize(gatheredBytes() + filled.bytes() + window.length());
                ReplicaRead.start(
                        replicas, ReadRows.of(context.shard(), window, rows.size(), PAGE_BYTES), PATIENCE_MS, reply -> {
                            if (reply instanceof ReadReply.Piece piece
                                    && !store.isDiscarded()
                                    && findsRoom(() -> rows.putRaw(piece.bytes()))) {
                                context.loop()
                                        .schedule(
                                                PAUSE_MS * piece.bytes().length() / PAGE_BYTES,
                                                () -> fillStubs(page, stub, filled, rows));
                            } else {
                                delay();
                            }
                        });
                return;
            }
            if (!findsRoom(() -> (window.isStub() ? window.with(rows.view()) : window).addTo(filled))) {
                delay();
                return;
            }
            rows.truncate(0);
        }
        if (spill == null && !Arrays.equals(partEnds, page.partEnds())) {
            spill = store.spills().apply(from);
        }
        afters = page.throughs();
        partEnds = page.partEnds();
        gathered.add(filled.build());
        deleted = deleted.merge(new LastWindows(queryIds, page.lastDeleted()));
        store.addStops(page.stops());
        if (spill == null) {
            context.loop().schedule(PAUSE_MS, this::step);
        } else {
            moveGatheredTo(spill);
        }
    }

    private void moveGatheredTo(Spill target) {
        List<ResultBlock> blocks = gathered;
        gathered = new ArrayList<>();
        store.useDisk(() -> blocks.stream().allMatch(block -> target.add(block, to)), fits -> {
            if (fits) {
                context.loop().schedule(PAUSE_MS, this::step);
            } else {
                delayForDisk();
            }
        });
    }

    private static boolean findsRoom(Runnable copying) {
        return LargeArrays.tryToRun("a copy of some results", copying);
    }

    /** Deleting the spill makes room at once, but no more than it had. */
    private void delayForDisk() {
        if (spill != null) {
            store.restFromCopies();
        }
        delay();
    }

    /** The owner may never try again. */
    private void delay() {
        letGo();
        owner.onDelay(this::step);
    }

    private void letGo() {
        memory.resize(0);
        if (spill != null) {
            store.delete(spill);
            spill = null;
            afters = firstAfters();
            partEnds = new long[queryIds.length];
        }
    }

    private void write(long through, Runnable then) {
        if (spill != null) {
            store.write(new Spans.Span(from, through), spill, deleted, added -> then.run());
            spill = null;
            from = through;
            return;
        }
        store.write(new Spans.Span(from, through), gathered, deleted, added -> then.run());
        BlockBuilder rest = new BlockBuilder();
        gathered.forEach(block -> rest.addAfter(block, through));
        gathered = new ArrayList<>(List.of(rest.build()));
        from = through;
    }
}
