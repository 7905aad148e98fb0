package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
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
import java.util.PriorityQueue;
import java.util.TreeMap;

/** The {@link MegaGraph}. */
public final class MergedPlans implements MegaGraph {
    private final int partitions;
    private final RuleChange rules = new RuleChange();
    private final FoldWorkspace work = new FoldWorkspace();

    /** By stream and version of its schema. */
    private final Long2ObjectOpenHashMap<StreamGraph> streams = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<SharedFold.Member> queries = new Long2ObjectOpenHashMap<>();
    private final Map<FoldIdentity, SharedFold> folds = new Object2ObjectOpenHashMap<>();
    private final PriorityQueue<SharedFold.Member> ending =
            new PriorityQueue<>(Comparator.comparingLong(member -> member.endsAt));

    /** For each lane, the sizes of its last partials. */
    private final Map<Lane, int[]> partialSizes = new EnumMap<>(Lane.class);

    /** The folds that had a query start or end inside an epoch, by when. */
    private final NavigableMap<Long, List<SharedFold>> changes = new TreeMap<>();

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
            fold = streams.computeIfAbsent(keyOf(query), key -> new StreamGraph(query.schemaVersion(), rules))
                    .add(identity, plan.filter(), shape);
            folds.put(identity, fold);
        }
        SharedFold.Member member = fold.join(query);
        Invariants.check(queries.put(query.id(), member) == null, "a query is added once");
        noteChange(member, query.startsAt());
    }

    @Override
    public void end(long queryId, long endsAt) {
        SharedFold.Member member = queries.remove(queryId);
        if (member != null) {
            member.fold.end(member, endsAt);
            ending.add(member);
            noteChange(member, endsAt);
        }
    }

    @Override
    public void forgetEndedBy(long time) {
        while (!ending.isEmpty() && ending.element().endsAt <= time) {
            SharedFold.Member member = ending.remove();
            if (!member.fold.leave(member)) {
                folds.remove(member.fold.identity);
                if (!streams.get(keyOf(member.query)).remove(member.fold)) {
                    streams.remove(keyOf(member.query));
                }
            }
        }
        // An open partial may still have to move on from an earlier instant of this epoch.
        changes.headMap(Lane.WHOLE_SECONDS.epochStart(time), true).clear();
    }

    @Override
    public Fold open(Lane lane, long epochEnd) {
        return new OpenFold(lane, epochEnd, partialSizes.computeIfAbsent(lane, absent -> new int[partitions]), work);
    }

    @Override
    public void fold(LoggedRows batch, Tables tables, List<Fold> into) {
        // Any query on a later version started after the batch.
        for (int version = 0; version <= batch.schema().version(); version++) {
            StreamGraph stream = streams.get(keyOf(batch.streamId(), version));
            if (stream != null) {
                fold(batch, tables, stream, into);
            }
        }
    }

    private void fold(LoggedRows batch, Tables tables, StreamGraph stream, List<Fold> into) {
        List<OpenFold> open = new ArrayList<>(into.size());
        for (Fold fold : into) {
            ((OpenFold) fold).moveTo(batch.acceptedAt(), changes);
            open.add((OpenFold) fold);
        }
        stream.fold(batch, tables, open, work);
    }

    @Override
    public Bytes combine(Lane lane, List<Bytes> partials) {
        return Combiner.combine(lane, partials);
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
