package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.Overflow;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A job as a worker's queue does it: it adds batches to partials, and finishes those that are full or whose epochs have ended. The loop
 * makes it, and looks at it only between steps.
 */
final class FoldTask {
    private static final List<Lane> LANES = List.of(Lane.values());
    private static final int MOST_KEY_PARTS = 64;

    record Input(BatchRef ref, LoggedRows rows, Tables tables) {}

    /**
     * @param closedThrough nothing more will come for the live epochs that end by then
     * @param sendAtBytes partials that hold this much between them are finished early
     * @param keyPartBytes the size of the parts that an overflowing batch's keys should be cut into, or 0 for no cutting
     */
    record Orders(
            Scope scope,
            boolean spare,
            long closedThrough,
            long mapChangedAt,
            FoldLimits limits,
            long sendAtBytes,
            long keyPartBytes) {}

    /** When live partials are sent, besides at their epochs' ends and when they are full. */
    enum Sending {
        /** At no other time, since the cores have no time for more partials. */
        SPARING,
        /** When they hold much work, the bulk of a large one just before the end, and the rest at the last tick before it. */
        EARLY,
        /** The same, but the bulk of a whole second goes where the tail begins that {@link Shadows} fold too. */
        SHADOWED,
        /** At no other time, and each entry node's apart. */
        AS_SHADOW
    }

    /** {@code growth} says how much larger the loads would have become by the batch's end. */
    record Outgrew(Overflow overflow, long acceptedAt, double growth, List<Bytes> keyBounds) {}

    /** Batches that will be in no partial of the lane. The shards ask for them again. */
    record Abandoned(Lane lane, long[] keys) {}

    final Orders orders;
    final List<Abandoned> abandoned = new ArrayList<>(0);

    /** What it has counted so far. */
    long work;

    @Nullable
    Outgrew outgrew;

    /** The {@link Workbench#overflows} that the loop had heard of when it handed the task over. */
    int overflowsKnown;

    /** The time of the node's newest tick when the loop handed the task over. The batches are older if the node is behind. */
    long presentTime;

    /** The tick that ends an epoch has no records in it, so a partial is whole at the tick before. */
    long tickPeriodMs;

    Sending sending = Sending.EARLY;

    /** As {@link dev.millrace.cluster.runtime.Headway#spareShare}. */
    double spareShare = 1;

    private final List<Input> inputs;
    private final Consumer<LanePartial> output;
    private final List<OpenPartial> own = new ArrayList<>(0);
    private List<OpenPartial> into = List.of();
    private MegaGraph.@Nullable Pass pass;
    private boolean sharesPartials;
    private int next;
    private long passingBytes;

    /** {@code output} is called on the queue. */
    FoldTask(List<Input> inputs, Orders orders, Consumer<LanePartial> output) {
        this.inputs = inputs;
        this.orders = orders;
        this.output = output;
    }

    /** Goes on for about so many nanoseconds of counted work. Returns whether it is done. */
    boolean advance(Workbench bench, long work) {
        MegaGraph graph = bench.graph;
        graph.limitTo(orders.limits());
        if (next == 0 && pass == null && !inputs.isEmpty() && !orders.spare()) {
            // Windows wait for these, and the batches add nothing to them.
            long through = Math.min(orders.closedThrough(), inputs.get(0).ref().acceptedAt());
            finish(bench, partial -> partial.name.dueAt() <= through);
        }
        for (long began = graph.work(); next < inputs.size(); ) {
            long before = graph.work();
            if (before - began >= work) {
                return false;
            }
            if (pass == null && wouldOverflowToo(bench, inputs.get(next))) {
                skipNext();
                continue;
            }
            if (pass == null) {
                pass = begin(bench, inputs.get(next));
            }
            boolean ended = pass.advance(work - (before - began));
            long spent = graph.work() - before;
            bench.counter.accept(Work.FOLD_UNIT, spent);
            this.work += spent;
            into.forEach(partial -> partial.work += spent);
            if (ended) {
                pass = null;
                end(bench, inputs.get(next));
            }
        }
        finish(bench, partial -> orders.spare() || partial.name.dueAt() <= orders.closedThrough());
        return true;
    }

    long inputBytes() {
        long bytes = 0;
        for (Input input : inputs) {
            bytes += input.rows().rows().length();
        }
        return bytes;
    }

    IntStream streamIds() {
        return inputs.stream().mapToInt(input -> input.ref().batch().streamId());
    }

    void forEachDueTime(LongConsumer action) {
        for (Input input : inputs) {
            for (Lane lane : LANES) {
                if (isFor(lane, input)) {
                    action.accept(nameOf(lane, input).dueAt());
                }
            }
        }
    }

    /** What it has sent or given up since the last call, and so held for a moment. */
    long takePassingBytes() {
        long bytes = passingBytes;
        passingBytes = 0;
        return bytes;
    }

    /** What its own partials hold. */
    long bytes() {
        return Workbench.bytesIn(own);
    }

    private MegaGraph.Pass begin(Workbench bench, Input input) {
        into = new ArrayList<>(2);
        sharesPartials = false;
        for (Lane lane : LANES) {
            if (isFor(lane, input)) {
                OpenPartial partial = partialFor(bench, nameOf(lane, input));
                sharesPartials |= partial.fold.bytes() > 0;
                into.add(partial);
            }
        }
        List<MegaGraph.Fold> folds = into.stream().map(partial -> partial.fold).toList();
        return bench.graph.begin(input.rows(), input.tables(), folds);
    }

    private void end(Workbench bench, Input input) {
        Overflow overflow = into.isEmpty() ? null : into.get(0).fold.overflow();
        if (overflow != null) {
            onOverflow(bench, input, overflow);
            return;
        }
        for (OpenPartial partial : into) {
            partial.covered.add(input.ref().key());
            partial.firstAcceptedAt =
                    Math.min(partial.firstAcceptedAt, input.ref().acceptedAt());
            if (input.tables().lacksRows()) {
                partial.lost.add(input.ref().key());
            }
        }
        next++;
        boolean full = Workbench.bytesIn(open(bench)) >= orders.sendAtBytes();
        finish(bench, partial -> full || (!orders.spare() && goesEarly(bench, partial, input)));
    }

    /** Once the epoch is over, results wait for the rest of it, and another partial would only add to the work. */
    private boolean goesEarly(Workbench bench, OpenPartial partial, Input input) {
        long leftMs = partial.name.dueAt() - Math.max(presentTime, input.ref().acceptedAt() + 1);
        return (sending == Sending.EARLY || sending == Sending.SHADOWED)
                && leftMs > 0
                && ((next == inputs.size()
                                && !hasTail(partial.lane)
                                && isAwaited(partial)
                                && (bench.takeTurnToGoAhead(partial, leftMs) || leftMs <= tickPeriodMs))
                        || bench.isWorthSending(partial, leftMs, spareShare));
    }

    /** It is not if its epoch ends so long before any windows close that it will be there in good time. */
    private static boolean isAwaited(OpenPartial partial) {
        return partial.lane.closingAfter(partial.epochEnd - 1) - partial.epochEnd <= Shadows.TAIL_MS;
    }

    private boolean hasTail(Lane lane) {
        return sending == Sending.SHADOWED && lane.hasSeconds();
    }

    private OpenPartial.Name nameOf(Lane lane, Input input) {
        long acceptedAt = input.ref().acceptedAt();
        long end = lane.epochEnd(acceptedAt);
        long tailStart = Shadows.tailStart(lane, acceptedAt);
        return new OpenPartial.Name(
                lane,
                end,
                hasTail(lane) && acceptedAt < tailStart ? Math.min(tailStart, end) : end,
                sending == Sending.AS_SHADOW ? input.ref().entryNode() : OpenPartial.ANY_NODE);
    }

    /** A batch is blamed only for bytes that are its own, so one that shared its partials is first tried alone. */
    private void onOverflow(Workbench bench, Input input, Overflow overflow) {
        open(bench).removeAll(into);
        into.forEach(this::abandon);
        passingBytes += orders.limits().bytes();
        boolean onlyBytes = overflow.cause() == Overflow.Cause.BYTES;
        if (onlyBytes && sharesPartials) {
            return;
        }
        double growth = Math.max(1, (double) input.ref().batch().rowCount() / overflow.rowsRead());
        List<Bytes> bounds = List.of();
        if (onlyBytes && orders.keyPartBytes() > 0 && overflow.loads().size() == 1) {
            double parts = Math.min(MOST_KEY_PARTS, 1 + growth * orders.limits().bytes() / orders.keyPartBytes());
            bounds = bench.graph.keyBounds(
                    Objects.requireNonNull(input.rows()),
                    input.tables(),
                    into.get(0).lane,
                    orders.scope().slices().get(0),
                    Math.max(2, (int) parts));
        }
        outgrew = new Outgrew(overflow, input.ref().acceptedAt(), growth, bounds);
        bench.overflows++;
        bench.overflowedStreamId = input.ref().batch().streamId();
        while (next < inputs.size()) {
            skipNext();
        }
    }

    /** It was in hand already, so it would meet the same queries, and keep the split's reruns waiting meanwhile. */
    private boolean wouldOverflowToo(Workbench bench, Input input) {
        return bench.overflows > overflowsKnown && input.ref().batch().streamId() == bench.overflowedStreamId;
    }

    private void skipNext() {
        Input skipped = inputs.get(next++);
        LANES.stream()
                .filter(lane -> isFor(lane, skipped))
                .forEach(lane -> abandoned.add(
                        new Abandoned(lane, new long[] {skipped.ref().key()})));
    }

    private void finish(Workbench bench, Predicate<OpenPartial> due) {
        List<OpenPartial> open = open(bench);
        for (int at = 0; at < open.size(); ) {
            OpenPartial partial = open.get(at);
            if (!due.test(partial)) {
                at++;
                continue;
            }
            open.remove(at);
            LanePartial finished = partial.finish(orders.scope(), orders.spare(), orders.mapChangedAt());
            if (finished == null) {
                abandon(partial);
                outgrew = new Outgrew(
                        Objects.requireNonNull(partial.fold.overflow()), partial.epochEnd - 1, 1, List.of());
            } else {
                passingBytes += finished.byteCount();
                bench.counter.accept(Work.FINISHED_BYTE, finished.byteCount());
                bench.onFinished(finished);
                output.accept(finished);
            }
        }
    }

    private void abandon(OpenPartial partial) {
        abandoned.add(new Abandoned(partial.lane, partial.covered.toLongArray()));
    }

    private boolean isFor(Lane lane, Input input) {
        return orders.scope().includes(lane) && input.ref().batch().concerns(lane);
    }

    private OpenPartial partialFor(Workbench bench, OpenPartial.Name name) {
        List<OpenPartial> open = open(bench);
        int place = 0;
        for (OpenPartial partial : open) {
            if (partial.name.equals(name)) {
                return partial;
            }
            place += partial.name.goesBefore(name) ? 1 : 0;
        }
        MegaGraph.Fold fold =
                bench.graph.open(name.lane(), name.epochEnd(), orders.scope().slices());
        open.add(place, new OpenPartial(name, fold));
        return open.get(place);
    }

    private List<OpenPartial> open(Workbench bench) {
        return orders.spare() ? own : bench.live;
    }
}
