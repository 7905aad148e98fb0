package dev.millrace.engine.fold;

import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.Overflow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.RuleChange;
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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link MegaGraph}. */
public final class MergedPlans implements MegaGraph {
    private final int partitions;
    private final RuleChange rules = new RuleChange();
    private final RowBlocks blocks = new RowBlocks(rules);
    final FoldWorkspace work = new FoldWorkspace();

    /** By stream and version of its schema. */
    private final Long2ObjectOpenHashMap<StreamGraph> streams = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<SharedFold.Member> queries = new Long2ObjectOpenHashMap<>();
    private final Map<FoldIdentity, SharedFold> folds = new Object2ObjectOpenHashMap<>();
    private final NavigableSet<SharedFold.Member> ending =
            new TreeSet<>(Comparator.comparingLong((SharedFold.Member member) -> member.endsAt)
                    .thenComparingLong(member -> member.query.id()));

    /** For each lane, the sizes of its last partials. */
    private final Map<Lane, int[]> partialSizes = new EnumMap<>(Lane.class);

    /** The folds that had a query start or end inside an epoch, by when. */
    private final NavigableMap<Long, List<SharedFold>> changes = new TreeMap<>();

    /** The folds that may have to leave the index or come back, by when. */
    private final NavigableMap<Long, List<SharedFold>> turningPoints = new TreeMap<>();

    /** The index is right for rows that were accepted at this time. */
    private long indexedAt = Long.MIN_VALUE;

    /** The scratch space holds its text, or did until it ended. */
    private long lastBatchBytes;

    private @Nullable Slicer slicer;
    private boolean slicerIsStale;

    public MergedPlans(int partitions) {
        this.partitions = partitions;
    }

    @Override
    public void changeRulesAt(long time) {
        rules.setTime(time);
    }

    @Override
    public void add(RegisteredQuery query) {
        QueryPlan plan = query.plan();
        FoldShape shape = FoldShape.inGraph(plan);
        FoldIdentity identity = new FoldIdentity(query, plan.filter(), shape);
        SharedFold fold = folds.get(identity);
        if (fold == null) {
            fold = streams.computeIfAbsent(keyOf(query), key -> new StreamGraph(query.schemaVersion(), blocks))
                    .add(identity, plan.filter(), shape);
            folds.put(identity, fold);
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
    public void forgetEndedBy(long time) {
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
    public Fold open(Lane lane, long epochEnd, List<KeyRange> slices) {
        boolean whole = slices.equals(List.of(KeyRange.ALL));
        Invariants.check(whole || partitions == 1, "only a graph of one partition is sliced");
        return new OpenFold(lane, epochEnd, slices, whole ? null : slicer(), this);
    }

    @Override
    public Pass begin(LoggedRows batch, Tables tables, List<Fold> into) {
        List<OpenFold> open = new ArrayList<>(into.size());
        long bytes = 0;
        for (Fold fold : into) {
            ((OpenFold) fold).moveTo(batch.acceptedAt(), changes);
            open.add((OpenFold) fold);
            bytes += fold.bytes();
        }
        return begin(batch, tables, open, bytes, rowsRead -> giveUp(open, batch.acceptedAt(), rowsRead));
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
                public void addFaults(Template template, int slot, long acceptedAt, long faults) {}
            };
            begin(batch, tables, List.of(survey), 0, rowsRead -> {}).advance(Long.MAX_VALUE);
        }
        return sample.bounds(parts);
    }

    @Override
    public long work() {
        return work.effort.work();
    }

    @Override
    public long retainedBytes() {
        return work.spares.bytes() + work.bufferBytes() + blocks.bytes() + lastBatchBytes;
    }

    /** By partition, the sizes of the lane's last partials, for the caller to update. */
    int[] lastSizesIn(Lane lane) {
        return partialSizes.computeIfAbsent(lane, absent -> new int[partitions]);
    }

    /** Ends folds whose effort is spent, and finds who is to blame. */
    void giveUp(List<OpenFold> open, long acceptedAt, long rowsRead) {
        Overflow overflow;
        if (work.limits.cancelled().getAsBoolean()) {
            overflow = new Overflow(Overflow.Cause.CANCELLED, rowsRead, List.of());
        } else if (rowsRead == 0 || work.effort.roomBytes() < 0) {
            Blame bytes = new Blame();
            open.forEach(fold -> fold.blameBytes(bytes));
            // Those that had yet to take their rows, and would have read as much text as that, would be the next round.
            bytes.raiseTo(work.workBlame, rowsRead == 0 ? Long.MAX_VALUE : work.limits.bytes() / 4);
            overflow = new Overflow(Overflow.Cause.BYTES, rowsRead, loadsOf(bytes.beyond(0), acceptedAt));
        } else {
            long tolerated = Math.max(work.allowance.earnedInDebt() / 2, WorkAllowance.BURST / 16);
            overflow =
                    new Overflow(Overflow.Cause.WORK, rowsRead, loadsOf(work.workBlame.beyond(tolerated), acceptedAt));
        }
        open.forEach(fold -> fold.giveUp(overflow));
        work.allowance.forgive();
        work.workBlame.clear();
        work.shrink();
        blocks.clear();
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
            LoggedRows batch, Tables tables, List<? extends Destination> into, long bytes, LongConsumer onSpent) {
        indexAt(batch.acceptedAt());
        lastBatchBytes = batch.rows().length();
        work.effort.begin(bytes, work.limits.bytes(), work.limits.cancelled());
        work.allowance.onBatch(batch.acceptedAt());
        List<StreamGraph> versions = new ArrayList<>(1);
        // Any query on a later version started after the batch.
        for (int version = 0; version <= batch.schema().version(); version++) {
            StreamGraph stream = streams.get(keyOf(batch.streamId(), version));
            if (stream != null) {
                versions.add(stream);
            }
        }
        return new BatchPass(batch, tables, into, versions, work, onSpent);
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
