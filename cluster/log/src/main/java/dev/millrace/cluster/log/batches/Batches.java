package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Muster;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.Bytes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node as a holder: it takes copies, serves them, and fetches those that it lacks. */
public final class Batches implements BatchSource {
    record FetchBatch(BatchId id, long retentionMs) {}

    /** From the eighth edition. A holder answers {@code Unreachable} if the batch is longer. */
    record FetchShortBatch(FetchBatch request, int mostBytes) {}

    private final Loop loop;
    private final Clock clock;
    private final Messenger messenger;
    private final ClusterView view;
    private final BatchStore store;
    private final BatchCache cache;
    private final BatchSearch search;
    private final Muster muster;
    private final Set<BatchId> beingWritten = new HashSet<>();

    public Batches(Environment environment, Messenger messenger, ClusterView view, BatchStore store, BatchCache cache) {
        this.loop = environment.loop();
        this.clock = environment.clock();
        this.messenger = messenger;
        this.view = view;
        this.store = store;
        this.cache = cache;
        this.search = new BatchSearch(messenger, view);
        this.muster = new Muster(view::tickPeriodMs);
        messenger.on(Copy.class, this::onCopy);
        messenger.on(Copy.CopyInquiry.class, (from, inquiry) -> {
            if (!beingWritten.contains(inquiry.id())) {
                messenger.send(from, new Copy.CopyWanted(inquiry.id()));
            }
        });
        messenger.answer(FetchBatch.class, Fetched.class, (from, request, reply) -> serve(request, reply));
        messenger.answer(
                FetchShortBatch.class,
                Fetched.class,
                (from, bounded, reply) ->
                        serve(bounded.request(), fetched -> reply.accept(within(bounded.mostBytes(), fetched))));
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
        search.find(batch, fetched -> {
            // Every fork that is behind wants the same batches, and asks the same node for them.
            if (fetched instanceof Fetched.Found found) {
                cache.put(batch.id(), found.rows());
            }
            then.accept(fetched);
        });
    }

    @Override
    public void fetchIfWithin(int mostBytes, TickBatch batch, Consumer<Fetched> then) {
        Bytes rows = cache.get(batch.id());
        if (rows == null) {
            search.findIfWithin(mostBytes, batch, fetched -> loop.execute(() -> then.accept(fetched)));
        } else {
            Fetched known = within(mostBytes, new Fetched.Found(rows));
            loop.execute(() -> then.accept(known));
        }
    }

    private static Fetched within(int mostBytes, Fetched fetched) {
        return fetched instanceof Fetched.Found found && found.rows().length() > mostBytes
                ? new Fetched.Unreachable()
                : fetched;
    }

    @Override
    public void release(BatchId id) {
        cache.remove(id);
    }

    public List<String> problems() {
        return Stream.ofNullable(search.problem()).toList();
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

    /** A sync costs about the same for one copy as for three. It is not put off past the time of the round's tick. */
    private long waitForRoundMs(BatchId id) {
        long nowMs = clock.wallMs();
        muster.onBatch(id.incarnation(), nowMs);
        return muster.awaitsAny(nowMs) ? Math.min(Muster.LEAD_MS, muster.roundAt(nowMs) + 1 - nowMs) : 0;
    }

    private void onCopy(String from, Copy copy) {
        BatchId id = copy.id();
        if (beingWritten.add(id)) {
            cache.put(id, copy.rows());
            store.write(copy, waitForRoundMs(id), verdict -> {
                beingWritten.remove(id);
                messenger.send(from, new Copy.CopyReceipt(id, verdict));
            });
            if (beingWritten.contains(id) && HolderChoice.awaitsThird(view) && !from.equals(messenger.address())) {
                messenger.send(from, new Copy.CopyTaken(id));
            }
        }
    }
}
