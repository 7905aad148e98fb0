package dev.millrace.engine.measured;

import dev.millrace.engine.group.PaneGroups;
import dev.millrace.engine.sharing.Cutoff;
import dev.millrace.engine.sharing.FoldIdentity;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one fold that started together, and their waiting panes. A query sees the rows accepted since its
 * start, whatever their stamps, so those that started apart cannot share a pane. Patterns can, since their rows say when they were accepted.
 */
final class Cohort {
    static final int WARMING_STEPS = 4;

    /** To the inner shard, each cohort is a stream of its own. */
    final int number;

    final long startsAt;
    final FoldIdentity identity;

    /** All the cohorts of the fold, oldest first. */
    final List<Cohort> kin;

    final PaneGroups.Sorter sorter;

    /** See {@link Cutoff#startsBetweenEndsInAZone}. */
    final boolean startsBetweenEnds;

    final List<MeasuredQuery> queries = new ArrayList<>(1);
    final Long2ObjectMap<PaneGroups> panesByEnd = new Long2ObjectOpenHashMap<>(2);
    long waitingGroups;

    /** Of the pane that the watermark last passed. */
    int lastGroupCount;

    /** The pane that was last made, while it waits, and its end. Most rows go to it. */
    @Nullable
    PaneGroups newestPane;

    long newestEnd;

    /** Of its waiting panes. */
    long bytes;

    /** Of merging, since the costs were last restarted. */
    long work;

    Cohort(
            int number,
            long startsAt,
            FoldIdentity identity,
            List<Cohort> kin,
            PaneGroups.Sorter sorter,
            boolean startsBetweenEnds) {
        this.startsBetweenEnds = startsBetweenEnds;
        this.number = number;
        this.startsAt = startsAt;
        this.identity = identity;
        this.kin = kin;
        this.sorter = sorter;
    }

    /** Reads something that the next rows will need, this many references away, and returns it. */
    long warm(int step) {
        PaneGroups pane = newestPane;
        return switch (step) {
            case 1 -> bytes + work;
            case 2 -> (long) kin.size() + queries.size() + panesByEnd.size() + (pane == null ? 0 : pane.size());
            default ->
                kin.get(0).number
                        + queries.get(0).id
                        + (panesByEnd.containsKey(newestEnd) ? 1 : 0)
                        + (pane == null ? 0 : pane.capacity());
        };
    }

    /** A query that may yet give a window which holds this pane. */
    @Nullable
    MeasuredQuery readerOf(long paneEnd) {
        for (MeasuredQuery query : queries) {
            if (paneEnd <= query.lastEnd) {
                return query;
            }
        }
        return null;
    }
}
