package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.Bytes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node as a holder: it takes copies, serves them, and fetches those that it lacks. */
final class Batches implements BatchSource {
    private static final long FETCH_TIMEOUT_MS = 700;

    /** A large batch gets this much longer to arrive. */
    private static final int ROWS_PER_EXTRA_MS = 200;

    record FetchBatch(BatchId id, long retentionMs) {}

    private final Loop loop;
    private final Messenger messenger;
    private final ClusterView view;
    private final BatchStore store;
    private final BatchCache cache;

    /** Those that let the last fetch time out. They are asked last. */
    private final Set<String> silent = new HashSet<>();

    Batches(Loop loop, Messenger messenger, ClusterView view, BatchStore store, BatchCache cache) {
        this.loop = loop;
        this.messenger = messenger;
        this.view = view;
        this.store = store;
        this.cache = cache;
        messenger.on(Copy.class, this::onCopy);
        messenger.answer(FetchBatch.class, Fetched.class, (from, request, reply) -> serve(request, reply));
    }

    @Override
    public @Nullable Bytes cached(BatchId id) {
        return cache.get(id);
    }

    @Override
    public List<Member> holdersOf(TickBatch batch) {
        return Placement.holdersOf(batch, view);
    }

    @Override
    public void fetch(TickBatch batch, Consumer<Fetched> then) {
        Bytes rows = cache.get(batch.id());
        if (rows != null) {
            loop.execute(() -> then.accept(new Fetched.Found(rows)));
            return;
        }
        List<Member> sources = Placement.sourcesOf(batch, view);
        sources.sort(Comparator.comparing((Member member) -> !member.address().equals(messenger.address()))
                .thenComparing(member -> !member.up())
                .thenComparing(member -> silent.contains(member.address())));
        askInTurn(batch, sources.iterator(), new Fetched.Gone(), then);
    }

    private void askInTurn(TickBatch batch, Iterator<Member> sources, Fetched ifNoneHasIt, Consumer<Fetched> then) {
        if (!sources.hasNext()) {
            then.accept(ifNoneHasIt);
            return;
        }
        String source = sources.next().address();
        messenger.ask(
                source,
                new FetchBatch(
                        batch.id(), view.catalog().stream(batch.streamId()).retentionMs()),
                Fetched.class,
                FETCH_TIMEOUT_MS + batch.rowCount() / ROWS_PER_EXTRA_MS,
                reply -> {
                    silent.remove(source);
                    if (reply instanceof Fetched.Found) {
                        then.accept(reply);
                    } else {
                        askInTurn(batch, sources, reply instanceof Fetched.Gone ? ifNoneHasIt : reply, then);
                    }
                },
                () -> {
                    silent.add(source);
                    askInTurn(batch, sources, new Fetched.Unreachable(), then);
                });
    }

    /** Here {@code Gone} speaks for this node alone. */
    private void serve(FetchBatch request, Consumer<Fetched> reply) {
        Bytes inMemory = cache.get(request.id());
        if (inMemory != null) {
            reply.accept(new Fetched.Found(inMemory));
        } else if (store.isBusyReading()) {
            reply.accept(new Fetched.Unreachable());
        } else {
            store.read(
                    request.id(),
                    request.retentionMs(),
                    rows -> reply.accept(rows == null ? new Fetched.Gone() : new Fetched.Found(rows)));
        }
    }

    private void onCopy(String from, Copy copy) {
        silent.remove(from);
        cache.put(copy.id(), copy.rows());
        store.write(copy, verdict -> messenger.send(from, new Copy.CopyReceipt(copy.id(), verdict)));
    }
}
