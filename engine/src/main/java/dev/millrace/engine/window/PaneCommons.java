package dev.millrace.engine.window;

import dev.millrace.engine.group.BodyMerger;
import dev.millrace.engine.group.Grids;
import dev.millrace.engine.group.GroupScratch;
import dev.millrace.engine.group.SharedPanes;
import dev.millrace.engine.time.WindowGrid;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.LinkedHashSet;
import java.util.Set;

/** What all the windowed folds of one shard share. */
final class PaneCommons {
    final GroupScratch scratch;
    final BodyMerger merger;
    final SharedPanes shared;
    final WindowWriter writer;

    final RolledWindows rolled;

    final Interner<Set<WindowGrid>, Grids> grids = new Interner<>();

    /**
     * By the id that its entries name, the first place of each fold with no keys that needs no word of them: all its queries are awake, and no
     * fixed limit counts them. Those entries, which are most, then go to their panes by way of no object.
     */
    final Long2IntOpenHashMap places = new Long2IntOpenHashMap(0, Hash.FAST_LOAD_FACTOR);

    final Results results;

    /** The folds that do part of their closing ahead of time. */
    final Set<KeyedState> worthPreparing = new LinkedHashSet<>();

    /** How many panes a fold with none can make before it may be past a fixed limit. */
    final int fullHeadroom;

    PaneCommons(Results results, ShardScratch all) {
        scratch = all.groups;
        merger = all.merger;
        shared = new SharedPanes(scratch, results.room::addState);
        this.results = results;
        rolled = new RolledWindows(results.room);
        places.defaultReturnValue(SharedPanes.NOWHERE);
        writer = new WindowWriter(results, all);
        fullHeadroom = Math.min(results.limits.groups(), results.limits.groupSlides());
    }

    /** Follows an advance. What is kept until the next is in no account, so it must be small. */
    void release() {
        scratch.release();
        shared.release();
        writer.release();
        rolled.clear();
    }
}
