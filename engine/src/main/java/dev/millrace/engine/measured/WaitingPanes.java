package dev.millrace.engine.measured;

import dev.millrace.engine.FoldCost;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.BodySlices;
import dev.millrace.engine.group.PaneGroups;
import dev.millrace.engine.sharing.Cutoff;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.window.Room;
import dev.millrace.engine.window.Shard;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/** The panes of one stream that the watermark has yet to pass, for all its cohorts. */
final class WaitingPanes {
    /** @param queryIds the cohort's */
    record Saved(long[] queryIds, long[] paneEnds, List<Bytes> bodies) {}

    /** Its places in the two maps. */
    private static final int BYTES_BESIDE_A_PANE = 80;

    /** A fold with no more cohorts than this is seen to be small without adding up their costs in the inner shard. */
    private static final int FEW_KIN = 4;

    private final Map<FoldIdentity, List<Cohort>> cohortsByFold = new LinkedHashMap<>();
    private final Map<Bytes, PaneGroups.Sorter> sortersByLayout = new HashMap<>();
    private final NavigableMap<Long, List<Cohort>> byEnd = new TreeMap<>();
    private final Room room;
    private int cohortsMade;

    WaitingPanes(Room room) {
        this.room = room;
    }

    /** Each fold's. */
    Collection<List<Cohort>> cohorts() {
        return cohortsByFold.values();
    }

    /** A fold's cohorts are apart in the inner shard, and together here. */
    void addCosts(
            Shard inner,
            Long2ObjectMap<MeasuredQuery> queries,
            List<FoldCost> costs,
            long leastWork,
            long leastStateBytes) {
        Set<Cohort> large = inner.costs(leastWork / (2 * FEW_KIN), leastStateBytes / (2 * FEW_KIN)).stream()
                .flatMap(cost -> Arrays.stream(cost.queryIds()).mapToObj(queries::get))
                .filter(Objects::nonNull)
                .map(query -> query.cohort)
                .collect(Collectors.toSet());
        for (List<Cohort> kin : cohorts()) {
            if (isSmall(kin, large, leastWork / 2, leastStateBytes / 2)) {
                continue;
            }
            long[] ids = kin.stream()
                    .flatMap(cohort -> cohort.queries.stream())
                    .filter(query -> !query.shed)
                    .mapToLong(query -> query.id)
                    .toArray();
            // A cohort's queries have one fold there.
            List<FoldCost> parts = kin.stream()
                    .flatMap(cohort ->
                            cohort.queries.stream().filter(query -> !query.shed).limit(1))
                    .map(query -> inner.costOf(query.id))
                    .filter(Objects::nonNull)
                    .toList();
            FoldCost cost = new FoldCost(
                    ids,
                    kin.stream().mapToLong(cohort -> cohort.bytes).sum()
                            + parts.stream().mapToLong(FoldCost::stateBytes).sum(),
                    kin.stream().mapToLong(cohort -> cohort.work).sum()
                            + parts.stream().mapToLong(FoldCost::work).sum(),
                    parts.stream().mapToLong(FoldCost::outputBytes).sum());
            if (ids.length > 0 && cost.stateBytes() + cost.work() + cost.outputBytes() > 0) {
                costs.add(cost);
            }
        }
    }

    private static boolean isSmall(List<Cohort> kin, Set<Cohort> large, long leastWork, long leastBytes) {
        long work = 0;
        long bytes = 0;
        for (Cohort cohort : kin) {
            if (!large.isEmpty() && large.contains(cohort)) {
                return false;
            }
            work += cohort.work;
            bytes += cohort.bytes;
        }
        return kin.size() <= FEW_KIN && work < leastWork && bytes < leastBytes;
    }

    void drop(Cohort cohort) {
        cohort.panesByEnd.clear();
        cohort.newestPane = null;
        cohort.waitingGroups = 0;
        charge(cohort, -cohort.bytes);
    }

    /** Queries come in order of their starts. */
    Cohort cohortFor(RegisteredQuery query, QueryPlan plan) {
        FoldShape shape = FoldShape.of(plan);
        FoldIdentity identity = new FoldIdentity(query, plan, shape);
        List<Cohort> kin = cohortsByFold.computeIfAbsent(identity, absent -> new ArrayList<>(1));
        if (kin.isEmpty() || (kin.get(kin.size() - 1).startsAt != query.startsAt() && !shape.packsRows())) {
            CellLayout layout = shape.newLayout();
            PaneGroups.Sorter sorter =
                    sortersByLayout.computeIfAbsent(layout.description(), absent -> new PaneGroups.Sorter(layout));
            Cutoff cutoff = Cutoff.of(query, plan);
            kin.add(new Cohort(
                    cohortsMade++,
                    query.startsAt(),
                    identity,
                    kin,
                    sorter,
                    cutoff != null && cutoff.startsBetweenEndsInAZone()));
        }
        return kin.get(kin.size() - 1);
    }

    void remove(Cohort cohort) {
        drop(cohort);
        cohort.kin.remove(cohort);
        if (cohort.kin.isEmpty()) {
            cohortsByFold.remove(cohort.identity);
        }
    }

    /** Takes in the body of a partial's entry. The rows of each of its panes wait in the one that the function gives. */
    void add(Cohort cohort, Bytes body, LongUnaryOperator waitingEnd) {
        ByteReader in = PartialEntry.afterLayout(body, cohort.sorter.layout());
        cohort.waitingGroups += cohort.sorter.sort(
                in, end -> paneOf(cohort, waitingEnd.applyAsLong(end)), bytes -> charge(cohort, bytes));
    }

    long firstEnd() {
        return byEnd.isEmpty() ? Long.MAX_VALUE : byEnd.firstKey();
    }

    /** The panes that end first, as a partial of rows that have no pane among their keys. */
    Bytes takeFirst() {
        Map.Entry<Long, List<Cohort>> first = byEnd.pollFirstEntry();
        long end = first.getKey();
        ByteWriter partial = new ByteWriter();
        ByteWriter body = new ByteWriter();
        for (Cohort cohort : first.getValue()) {
            PaneGroups pane = cohort.panesByEnd.remove(end);
            if (cohort.newestEnd == end) {
                cohort.newestPane = null;
            }
            MeasuredQuery reader = cohort.readerOf(end);
            cohort.lastGroupCount = pane == null ? 0 : pane.size();
            cohort.waitingGroups -= cohort.lastGroupCount;
            charge(cohort, pane == null ? 0 : -BYTES_BESIDE_A_PANE - pane.retainedBytes());
            if (pane != null && reader != null) {
                body.truncate(0);
                pane.writeWholeBody(body);
                new PartialEntry(reader.id, 0, body.view()).write(partial);
            }
        }
        return partial.view();
    }

    List<Saved> save() {
        return cohortsByFold.values().stream()
                .flatMap(List::stream)
                .filter(cohort -> cohort.waitingGroups > 0)
                .map(WaitingPanes::save)
                .toList();
    }

    void restore(Cohort cohort, Saved saved, KeyRange keys) {
        for (int i = 0; i < saved.paneEnds.length; i++) {
            Bytes body = BodySlices.cut(saved.bodies.get(i), keys, 0);
            if (body.length() > 0) {
                ByteReader in = PartialEntry.afterLayout(body, cohort.sorter.layout());
                cohort.waitingGroups +=
                        cohort.sorter.restore(in, paneOf(cohort, saved.paneEnds[i]), bytes -> charge(cohort, bytes));
            }
        }
    }

    private static Saved save(Cohort cohort) {
        long[] ends = cohort.panesByEnd.keySet().toLongArray();
        Arrays.sort(ends);
        List<Bytes> bodies = new ArrayList<>(ends.length);
        for (long end : ends) {
            ByteWriter body = new ByteWriter();
            cohort.panesByEnd.get(end).writeWholeBody(body);
            bodies.add(body.view());
        }
        return new Saved(cohort.queries.stream().mapToLong(query -> query.id).toArray(), ends, bodies);
    }

    private PaneGroups paneOf(Cohort cohort, long end) {
        PaneGroups pane =
                cohort.newestEnd == end && cohort.newestPane != null ? cohort.newestPane : cohort.panesByEnd.get(end);
        if (pane == null) {
            pane = new PaneGroups(cohort.sorter.layout(), cohort.lastGroupCount);
            cohort.panesByEnd.put(end, pane);
            cohort.newestPane = pane;
            cohort.newestEnd = end;
            charge(cohort, BYTES_BESIDE_A_PANE + pane.retainedBytes());
            byEnd.computeIfAbsent(end, absent -> new ArrayList<>()).add(cohort);
        }
        return pane;
    }

    private void charge(Cohort cohort, long bytes) {
        cohort.bytes += bytes;
        room.addState(bytes);
    }
}
