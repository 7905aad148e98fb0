package dev.millrace.engine.window;

import dev.millrace.engine.group.BodyMerger;
import dev.millrace.engine.group.Grids;
import dev.millrace.engine.group.GroupScratch;
import dev.millrace.engine.group.SharedTiles;
import dev.millrace.engine.time.WindowGrid;
import java.util.LinkedHashSet;
import java.util.Set;

/** What all the windowed folds of one shard share. */
final class PaneCommons {
    final GroupScratch scratch;
    final BodyMerger merger = new BodyMerger();
    final SharedTiles tiles;
    final WindowWriter writer;
    final Interner<Set<WindowGrid>, Grids> grids = new Interner<>();

    /** The folds that do part of their closing ahead of time. */
    final Set<KeyedState> worthPreparing = new LinkedHashSet<>();

    /** How many panes a fold with none can make before it may be past a fixed limit. */
    final int fullHeadroom;

    PaneCommons(Results results) {
        scratch = new GroupScratch(results.room::mostScratchBytes);
        tiles = new SharedTiles(scratch, results.room::addState);
        writer = new WindowWriter(results);
        fullHeadroom = Math.min(results.limits.groups(), results.limits.groupSlides());
    }

    /** Follows an advance. What is kept until the next is in no account, so it must be small. */
    void release() {
        scratch.release();
        tiles.release();
        writer.release();
    }
}
