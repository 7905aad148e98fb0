package dev.millrace.engine.fold;

import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.Overflow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.group.KeySample;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link MegaGraph}. */
public final class MergedPlans implements MegaGraph {
    private static final long LONGEST_WAIT_MS = 2000;
    private static final int SAMPLE_GAP = 64;
    private static final long LEAST_BLAMED_FOR_A_ROW = 3;

    /** As {@link LoggedRows#skipped}: all of a block's rows but one in each gap. */
    private static final int[] UNSAMPLED_ROWS = IntStream.range(0, ColumnBatch.MAX_ROWS / SAMPLE_GAP)
            .flatMap(gap -> IntStream.of(gap * SAMPLE_GAP + 1, (gap + 1) * SAMPLE_GAP))
            .toArray();

    private final int partitions;
    private final RuleChange rules = new RuleChange();
    private final RowBlocks blocks = new RowBlocks(rules);
    final FoldWorkspace work;

    /** By stream and version of its schema. */
    private final Long2ObjectOpenHashMap<StreamGraph> streams = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<SharedFold.Member> queries = new Long2ObjectOpenHashMap<>();
    private final Map<FoldIdentity, SharedFold> folds = new Object2ObjectOpenHashMap<>();
    private final NavigableSet<SharedFold.Member> ending =
            new TreeSet<>(Comparator.comparingLong((SharedFold.Member member) -> member.endsAt)
                    .thenComparingLong(member -> member.query.id()));

    /** For each lane, the sizes of its last partials. */
    private final Map<Lane, int[]> partialSizes = new EnumMap<>(Lane.class);

    /** The folds that had a query start, take over or end inside an epoch, by when. */
    private final NavigableMap<Long, List<SharedFold>> changes = new TreeMap<>();

    /** The folds that may have to leave the index or come back, by when. */
    private final NavigableMap<Long, List<SharedFold>> turningPoints = new TreeMap<>();

    /** The index is right for rows that were accepted at this time. */
    private long indexedAt = Long.MIN_VALUE;

    /** The scratch space holds its text, or did until it ended. */
    private long lastBatchBytes;

    private long learntBytes;
    private @Nullable Slicer slicer;
    private boolean slicerIsStale;

    public MergedPlans(int partitions, SweepRules sweepRules) {
        work = new FoldWorkspace(sweepRules);
        this.partitions = partitions;
    }

    @Override
    public void changeRulesAt(Edition edition, long time) {
        rules.setTime(edition, time);
    }

    @Override
    public void add(RegisteredQuery query) {
        learntBytes += query.encodedPlan().length;
        QueryPlan plan = query.plan();
        FoldShape shape = FoldShape.inGraph(plan);
        FoldIdentity identity = new FoldIdentity(query, plan, shape);
        SharedFold fold = folds.get(identity);
        if (fold == null) {
            fold = streams.computeIfAbsent(keyOf(query), key -> new StreamGraph(query.schemaVersion(), blocks, work))
                    .add(identity, plan, shape);
            folds.put(identity, fold);
            work.overwork.onNewFold();
        }
        SharedFold.Member member = fold.join(query);
        Invariants.check(queries.put(query.id(), member) == null, "a query is added once");
        noteChange(member, query.startsAt());
        setMatching(fold, true);
        slicerIsStale = true;
    }

    @Override
    public void end(long queryId, long endsAt) {
        SharedFold.Member member = queries.get(queryId);
        if (member != null && endsAt < member.endsAt) {
            ending.remove(member);
            member.fold.end(member, endsAt);
            ending.add(member);
            noteChange(member, endsAt);
            turnAt(endsAt, member.fold);
            setMatching(member.fold, !member.fold.hasEndedBy(indexedAt));
        }
    }

    @Override
    public void takeOver(long queryId, long time) {
        Optional.ofNullable(queries.get(queryId)).ifPresent(member -> noteChange(member, time));
    }

    @Override
    public void forgetEndedBy(long noneBefore) {
        // Their partials may have been dropped, and so never be finished.
        sweep(sweep -> sweep.latest < noneBefore - LONGEST_WAIT_MS);
        work.sweeps.releaseUnusedSince(noneBefore - LONGEST_WAIT_MS);
        long time = work.sweeps.earliestOr(noneBefore);
        while (!ending.isEmpty() && ending.first().endsAt <= time) {
            SharedFold.Member member = Objects.requireNonNull(ending.pollFirst());
            queries.remove(member.query.id());
            if (!member.fold.leave(member)) {
                folds.remove(member.fold.identity);
                if (!streams.get(keyOf(member.query)).remove(member.fold)) {
                    streams.remove(keyOf(member.query));
                }
            }
        }
        // An open partial may still have to move on from an earlier instant of this epoch.
        changes.headMap(Lane.WHOLE_SECONDS.epochStart(time), true).clear();
        // Batches are no earlier from now on, so the index is brought this far.
        indexAt(Math.max(indexedAt, time));
        turningPoints.headMap(time, true).clear();
        work.spares.dropUnusedSince(time);
    }

    @Override
    public void limitTo(FoldLimits limits) {
        work.limits = limits;
        blocks.limitTo(limits.bytes());
    }

    @Override
    public void rememberTextsIn(long bytes) {
        blocks.texts.allow(bytes / 3);
        work.evaluator.memos.allow(bytes - bytes / 3);
    }

    @Override
    public void pauseWith(LongConsumer action) {
        work.effort.pauseWith(action);
    }

    @Override
    public Fold open(Lane lane, long epochEnd, List<KeyRange> slices) {
        boolean whole = slices.equals(List.of(KeyRange.ALL));
        Invariants.check(whole || partitions == 1, "only a graph of one partition is sliced");
        return new OpenFold(lane, epochEnd, slices, whole ? null : slicer(), this);
    }

    @Override
    public Pass begin(LoggedRows batch, Tables tables, List<Fold> into) {
        List<OpenFold> open = new ArrayList<>(into.size());
        into.forEach(fold -> open.add((OpenFold) fold));
        sweep(sweep -> sweep.streamId == batch.streamId() && !sweep.goesTo(open));
        if (shareAnyOverflow(open)) {
            return units -> true;
        }
        open.forEach(fold -> fold.moveTo(batch.acceptedAt(), changes));
        return begin(
                batch,
                tables,
                open,
                bytesIn(open),
                rowsRead -> giveUp(open, batch.acceptedAt(), rowsRead, () -> survey(batch, tables, open)),
                () -> sweepIfFull(open));
    }

    @Override
    public List<Bytes> keyBounds(LoggedRows batch, Tables tables, Lane lane, KeyRange range, int parts) {
        Slicer slicer = slicer();
        KeySample sample = new KeySample(range);
        if (slicer != null) {
            Destination survey = new Destination() {
                @Override
                public Lane lane() {
                    return lane;
                }

                @Override
                public void add(Template template, RowBlock block, int[] rows, int[] slots, int count) {
                    slicer.forEachKey(
                            template,
                            block,
                            rows,
                            count,
                            KeySample.LONGEST_BOUND,
                            work,
                            (at, key) -> sample.offer(key));
                }

                @Override
                public void addFaults(Template template, int slot, long faults) {}
            };
            begin(batch, tables, List.of(survey), 0, rowsRead -> {}, () -> true).advance(Long.MAX_VALUE);
        }
        return sample.bounds(parts);
    }

    @Override
    public long work() {
        return work.effort.work();
    }

    @Override
    public long learntBytes() {
        return learntBytes;
    }

    @Override
    public long retainedBytes() {
        return work.spares.bytes()
                + work.sweeps.retainedBytes()
                + work.bufferBytes()
                + work.evaluator.memos.retainedBytes()
                + blocks.bytes()
                + lastBatchBytes;
    }

    @Override
    public void releaseScratch() {
        sweep(any -> true);
        work.sweeps.releaseUnusedSince(Long.MAX_VALUE);
        work.spares.dropUnusedSince(Long.MAX_VALUE);
        work.shrink();
        work.forgetText();
        blocks.clear();
        work.evaluator.memos.release();
        lastBatchBytes = 0;
    }

    /** By partition, the sizes of the lane's last partials, for the caller to update. */
    int[] lastSizesIn(Lane lane) {
        return partialSizes.computeIfAbsent(lane, absent -> new int[partitions]);
    }

    /** Adds the rows that wait in these sweeps to their partials, or gives those up. Not during a block. */
    void sweep(Predicate<Sweep> isDue) {
        for (Sweep sweep : work.sweeps.waiting(isDue)) {
            List<OpenFold> open = sweep.into.values().stream()
                    .filter(fold -> fold.overflow() == null)
                    .toList();
            work.effort.allow(WorkAllowance.MOST_FOR_A_BROAD_BATCH, 2 * work.limits.bytes(), () -> false);
            work.effort.hold(bytesIn(open));
            if (!open.isEmpty()) {
                sweep.run(changes);
            }
            if (work.effort.roomBytes() < 0) {
                giveUp(open, sweep.latest, sweep.rows.count, List::of);
            } else if (work.effort.isSpent()) {
                // Its costly folds are on their way to the index, which will find who is to blame.
                Overflow overflow = new Overflow(Overflow.Cause.WORK, sweep.rows.count, List.of(), List.of());
                open.forEach(fold -> fold.giveUp(overflow));
            }
            sweep.clear();
        }
    }

    /** Returns whether the batch in hand can go on. */
    private boolean sweepIfFull(List<OpenFold> open) {
        if (work.sweeps.waiting(Sweep::isFull).isEmpty()) {
            return true;
        }
        work.overwork.excuse(() -> sweep(Sweep::isFull));
        work.effort.hold(bytesIn(open) - work.effort.heldBytes());
        return !shareAnyOverflow(open);
    }

    /** A sweep may have given one up. A batch's folds all take it, or none does. */
    private static boolean shareAnyOverflow(List<OpenFold> open) {
        for (OpenFold fold : open) {
            Overflow overflow = fold.overflow();
            if (overflow != null) {
                open.forEach(each -> each.giveUp(overflow));
                return true;
            }
        }
        return false;
    }

    private static long bytesIn(List<OpenFold> open) {
        return open.stream().mapToLong(OpenFold::bytes).sum();
    }

    /** Ends folds whose effort is spent, and finds who is to blame. {@code costly} names more, and spoils the scratch space. */
    void giveUp(List<OpenFold> open, long acceptedAt, long rowsRead, Supplier<List<Blame.Share>> costly) {
        Overflow.Cause cause = Overflow.Cause.CANCELLED;
        List<Blame.Share> blamed = List.of();
        List<Blame.Share> strainers = work.overwork.takeStrainers();
        boolean cancelled = work.limits.cancelled().getAsBoolean();
        if (!cancelled && (rowsRead == 0 || work.effort.roomBytes() < 0)) {
            Blame bytes = new Blame();
            open.forEach(fold -> fold.blameBytes(bytes));
            cause = Overflow.Cause.BYTES;
            blamed = bytes.beyond(0);
        } else if (!cancelled && !work.effort.isSpent()) {
            cause = Overflow.Cause.TIME;
            blamed = strainers;
        } else if (!cancelled) {
            cause = Overflow.Cause.WORK;
            work.overwork.spareTheCheap(work.overwork.workForARow(), Math.max(rowsRead, work.limits.rows()));
            blamed = work.workBlame.beyond(
                    Math.max(work.overwork.allowance.earnedInDebt() / 2, WorkAllowance.BURST / 16));
        }
        List<Blame.Share> next = work.limits.boundsWork() && !cancelled ? costly.get() : List.of();
        blamed = blamed.isEmpty() ? next : blamed;
        Overflow overflow = new Overflow(cause, rowsRead, loadsOf(blamed, acceptedAt), loadsOf(next, acceptedAt));
        open.forEach(fold -> fold.giveUp(overflow));
        work.overwork.allowance.forgive();
        work.workBlame.clear();
        work.shrink();
        blocks.clear();
    }

    /**
     * An overflow shows only the folds whose turn came before it, and each further round would hold up their lane again. So a few rows
     * are taken through all of them, to find those without which the batch would be light work.
     */
    private List<Blame.Share> survey(LoggedRows batch, Tables tables, List<OpenFold> open) {
        double slowness = work.overwork.slowness();
        LoggedRows sample = new LoggedRows(
                batch.streamId(),
                batch.schema(),
                batch.acceptedAt(),
                0,
                batch.rows(),
                UNSAMPLED_ROWS,
                batch.watermark());
        List<OpenFold> scratch = open.stream()
                .map(fold -> ((OpenFold) open(fold.lane(), fold.lane().epochEnd(batch.acceptedAt()))).asScratch())
                .toList();
        work.effort.begin(0, work.limits.bytes(), work.limits.cancelled());
        work.forgetText();
        work.overwork.allowance.withdraw();
        work.workBlame.clear();
        for (StreamGraph version : versionsFor(batch)) {
            work.rowsRead = 0;
            var unused = version.begin(sample, tables, scratch, work).getAsBoolean();
        }
        work.forgetText();
        long rows = Math.max(work.rowsRead, work.limits.rows());
        long sampled = 1 + (work.rowsRead - 1) / SAMPLE_GAP;
        long tolerated = (long) (WorkAllowance.comfortableFor(rows) / slowness * sampled / Math.max(1, rows));
        work.overwork.spareTheCheap((1.0 + work.workBlame.total()) / sampled, rows);
        // One that few rows match can seem costly by chance.
        work.workBlame.forgetBelow(LEAST_BLAMED_FOR_A_ROW * sampled);
        List<Blame.Share> costly = work.workBlame.total() > tolerated ? work.workBlame.beyond(tolerated) : List.of();
        return work.overwork.isOverdue() ? withTheRestIfMost(costly, batch.streamId(), open) : costly;
    }

    /** Where most of a stream's folds must go or have gone, other streams should not wait for another round to show whether the rest may stay. So all go that stand out. */
    private List<Blame.Share> withTheRestIfMost(List<Blame.Share> costly, int streamId, List<OpenFold> open) {
        Set<Lane> lanes = open.stream().map(OpenFold::lane).collect(Collectors.toSet());
        Set<SharedFold> named = costly.stream().map(Blame.Share::fold).collect(Collectors.toSet());
        List<SharedFold> all = folds.values().stream()
                .filter(fold -> fold.identity.example().streamId() == streamId
                        && lanes.contains(fold.identity.example().lane()))
                .toList();
        long rest = all.stream()
                .filter(fold -> fold.isMatching && !named.contains(fold))
                .count();
        return 2 * rest < all.size() ? work.workBlame.beyond(0) : costly;
    }

    /** A fold whose queries all began after the rows is not to blame. It is left out of the index until then. */
    private List<Overflow.Load> loadsOf(List<Blame.Share> shares, long acceptedAt) {
        List<Overflow.Load> loads = new ArrayList<>();
        boolean leftOut = false;
        for (Blame.Share share : shares) {
            List<RegisteredQuery> members = share.fold().queriesFrom(acceptedAt);
            if (members.isEmpty()) {
                continue;
            }
            RegisteredQuery oldest = members.get(0);
            if (oldest.startsAt() > Math.max(acceptedAt, indexedAt)) {
                setMatching(share.fold(), false);
                turnAt(oldest.startsAt(), share.fold());
                leftOut = true;
            }
            long[] ids = members.stream().mapToLong(RegisteredQuery::id).toArray();
            loads.add(new Overflow.Load(oldest.lane(), oldest.partition(), ids, share.amount()));
        }
        return leftOut ? List.of() : loads;
    }

    private Pass begin(
            LoggedRows batch,
            Tables tables,
            List<? extends Destination> into,
            long bytes,
            LongConsumer onSpent,
            BooleanSupplier afterBlock) {
        indexAt(batch.acceptedAt());
        lastBatchBytes = batch.rows().length();
        work.effort.begin(bytes, work.limits.bytes(), work.limits.cancelled());
        work.overwork.onBatch(work.limits, batch.acceptedAt());
        return new BatchPass(batch, tables, into, versionsFor(batch), work, onSpent, afterBlock);
    }

    private List<StreamGraph> versionsFor(LoggedRows batch) {
        List<StreamGraph> versions = new ArrayList<>(1);
        // Any query on a later version started after the batch.
        for (int version = 0; version <= batch.schema().version(); version++) {
            StreamGraph stream = streams.get(keyOf(batch.streamId(), version));
            if (stream != null) {
                versions.add(stream);
            }
        }
        return versions;
    }

    /** A query that has ended costs later rows nothing, and is still there for earlier rows that are run again. */
    private void indexAt(long time) {
        if (time != indexedAt && !turningPoints.isEmpty()) {
            turningPoints
                    .subMap(Math.min(time, indexedAt), false, Math.max(time, indexedAt), true)
                    .values()
                    .forEach(turning -> turning.forEach(fold -> setMatching(fold, !fold.hasEndedBy(time))));
        }
        indexedAt = time;
    }

    private void turnAt(long time, SharedFold fold) {
        turningPoints.computeIfAbsent(time, absent -> new ArrayList<>()).add(fold);
    }

    private void setMatching(SharedFold fold, boolean matching) {
        if (fold.isMatching != matching) {
            streams.get(keyOf(fold.identity.example())).setMatching(fold, matching);
        }
    }

    /** Null unless all the queries have their keys in the same columns. */
    private @Nullable Slicer slicer() {
        if (slicerIsStale) {
            List<Optional<Slicer.KeyColumns>> kinds = queries.values().stream()
                    .map(member -> Optional.ofNullable(Slicer.KeyColumns.of(member.query.wholePlan())))
                    .distinct()
                    .toList();
            slicer = kinds.size() == 1 ? kinds.get(0).map(Slicer::new).orElse(null) : null;
            slicerIsStale = false;
        }
        return slicer;
    }

    private static long keyOf(RegisteredQuery query) {
        return keyOf(query.streamId(), query.schemaVersion());
    }

    private static long keyOf(int streamId, int schemaVersion) {
        return (long) schemaVersion << Integer.SIZE | streamId;
    }

    private void noteChange(SharedFold.Member member, long time) {
        if (member.query.lane().epochStart(time) != time) {
            changes.computeIfAbsent(time, absent -> new ArrayList<>()).add(member.fold);
        }
    }
}
