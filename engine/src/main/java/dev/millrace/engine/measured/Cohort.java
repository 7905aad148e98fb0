package dev.millrace.engine.measured;

import dev.millrace.engine.group.PaneGroups;
import dev.millrace.engine.sharing.FoldIdentity;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one fold that started together, and their waiting panes. A query sees the rows accepted since its
 * start, whatever their stamps, so those that started apart cannot share a pane.
 */
final class Cohort {
    /** To the inner shard, each cohort is a stream of its own. */
    final int number;

    final long startsAt;
    final FoldIdentity identity;

    /** All the cohorts of the fold, oldest first. */
    final List<Cohort> kin;

    final PaneGroups.Sorter sorter;
    final List<MeasuredQuery> queries = new ArrayList<>(1);
    final Long2ObjectMap<PaneGroups> panesByEnd = new Long2ObjectOpenHashMap<>(2);
    long waitingGroups;

    /** Of its waiting panes. */
    long bytes;

    /** Of merging, since the costs were last restarted. */
    long work;

    Cohort(int number, long startsAt, FoldIdentity identity, List<Cohort> kin, PaneGroups.Sorter sorter) {
        this.number = number;
        this.startsAt = startsAt;
        this.identity = identity;
        this.kin = kin;
        this.sorter = sorter;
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
