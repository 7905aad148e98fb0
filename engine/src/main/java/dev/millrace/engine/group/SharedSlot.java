package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where a fold with no keys keeps one of its states, and the first of a chain of those. A fold with no states has one slot, which only says
 * when it had rows. The methods act on the whole chain.
 */
public final class SharedSlot {
    /** Stands where {@link SavedGroups} has its own mark. */
    private static final long SHARED = Integer.MAX_VALUE - 1;

    private final SharedTile tile;
    private final int slot;
    private @Nullable SharedSlot next;

    private SharedSlot(SharedTile tile, int slot, SharedTiles tiles) {
        this.tile = tile;
        this.slot = slot;
        tiles.onOwnersChanged(tile);
    }

    /** Slots with no rows. They are in tiles of their own unless the fold {@code mayShare}. */
    public static SharedSlot take(CellLayout layout, Sliding owner, boolean mayShare, SharedTiles tiles) {
        return chain(layout, owner, mayShare, kind -> {
            SharedTile tile = tiles.withRoom(kind, owner.seed());
            return new SharedSlot(tile, tile.join(owner, tiles.scratch), tiles);
        });
    }

    /** Whether {@link #write} wrote it. Before release 0.4.0, such a fold saved groups of its own. */
    public static boolean wrote(Bytes saved) {
        return saved.length() > 0 && new ByteReader(saved).getUnsigned() == SHARED;
    }

    /** Takes the slots that {@link #write} named. */
    public static SharedSlot read(
            ByteReader in, CellLayout layout, Sliding owner, boolean mayShare, SharedTiles tiles) {
        in.getUnsigned();
        return chain(layout, owner, mayShare, kind -> {
            long place = in.getUnsigned();
            SharedTile tile = tiles.restored((int) (place / Tile.SLOTS), kind, owner.seed());
            tile.own((int) (place % Tile.SLOTS), owner);
            return new SharedSlot(tile, (int) (place % Tile.SLOTS), tiles);
        });
    }

    /** Gives new slots the rows of some {@link SavedGroups}. */
    public void fillFrom(Bytes saved, CellLayout layout, Sliding owner, SharedTiles tiles) {
        SlidingGroups own = new SlidingGroups(layout, owner);
        SavedGroups.read(saved, KeyRange.ALL, own, tiles.scratch);
        own.passTo(new Grids.Edges(Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE), tiles.scratch);
        PaneStack stack = own.findStack(0);
        if (stack != null) {
            HistoryBuilder.forEachSuffix(stack, layout, 1, tiles.scratch, (only, time, from, cell) -> {
                int at = cell;
                for (SharedSlot state = this; state != null; state = state.next) {
                    tiles.builderOf(state.tile).add(state.slot, time, from, at);
                    at += state.tile.wordCount();
                }
            });
        }
        for (SharedSlot state = this; state != null; state = state.next) {
            if (state.tile.isFull()) {
                tiles.finishBuilding(state.tile);
            }
        }
    }

    /** Follows {@link SharedTiles#write}. */
    public void write(ByteWriter out) {
        out.putUnsigned(SHARED);
        for (SharedSlot state = this; state != null; state = state.next) {
            out.putUnsigned((long) state.tile.number * Tile.SLOTS + state.slot);
        }
    }

    /** They are idle. */
    public void giveBack(SharedTiles tiles) {
        for (SharedSlot state = this; state != null; state = state.next) {
            state.tile.leave(state.slot);
            tiles.onOwnersChanged(state.tile);
        }
    }

    /** Follows a change to the fold's grids. */
    public void forgetGrids() {
        for (SharedSlot state = this; state != null; state = state.next) {
            state.tile.forgetGrids();
        }
    }

    /** Comes before the first rows, and again after each {@link #onIdle}. */
    public void onBusy() {
        for (SharedSlot state = this; state != null; state = state.next) {
            state.tile.onBusy();
        }
    }

    /** No window of the fold needs any of its rows so far. */
    public void onIdle(SharedTiles tiles) {
        for (SharedSlot state = this; state != null; state = state.next) {
            state.tile.onIdle(tiles.scratch);
            tiles.recount(state.tile);
        }
    }

    /**
     * Merges a written cell, as {@link SlidingGroups#moveTo} would place it.
     *
     * @return whether the fold had no rows in that pane
     */
    public boolean merge(ByteReader cell, long time, long queryStart, SharedTiles tiles) {
        boolean begins = false;
        for (SharedSlot state = this; state != null; state = state.next) {
            begins |= state.tile.merge(state.slot, cell, time, queryStart, tiles.scratch);
            tiles.recount(state.tile);
        }
        return begins;
    }

    /**
     * The window that ends now. It lasts until the next is asked for.
     *
     * @param usual whether other folds' windows have this start too
     * @param thins see {@link SlidingGroups#tidy}
     */
    public WindowGroups window(long start, long end, boolean usual, boolean thins, SharedTiles tiles) {
        Suffix total = tiles.total;
        int at = 0;
        for (SharedSlot state = this; state != null; state = state.next) {
            int words = state.tile.wordCount();
            if (at + words > total.capacity()) {
                total.resize(2 * (at + words));
            }
            state.tile.closeAt(end, thins, tiles.scratch);
            WindowGroups all = state.tile.since(state.slot, start, usual, tiles.scratch);
            all.totals().copy(all.cellOf(state.slot), total, at, words);
            total.filled[0] = all.oneIfHasRows(state.slot);
            tiles.recount(state.tile);
            at += words;
        }
        return new WindowGroups(tiles.onlyGroup, total, 0, at, total.filled);
    }

    /** As {@link SlidingGroups#countSince}. */
    public SlidingGroups.Counts countSince(long time, long start, long slideMs) {
        return tile.countSince(time, start, slideMs, 1L << slot);
    }

    /** The fold's share of its tiles. */
    public long bytes() {
        long bytes = 0;
        for (SharedSlot state = this; state != null; state = state.next) {
            bytes += state.tile.shareOf(state.slot);
        }
        return bytes;
    }

    /** Reads what a merge will need, this many references away, and returns something of it. */
    public long warm(int step) {
        return step == 0 ? slot : tile.warm(slot) + (next == null ? 0 : next.slot);
    }

    private static SharedSlot chain(
            CellLayout layout, Sliding owner, boolean mayShare, Function<SharedTiles.Kind, SharedSlot> place) {
        Bytes states = layout.description();
        List<SharedSlot> slots = new ArrayList<>();
        for (int state = 0; state < Math.max(1, states.length()); state++) {
            Bytes one = states.length() == 0 ? states : states.slice(state, 1);
            // Texts can be of any size, and whoever has long ones must be the one to answer for them.
            boolean isText = states.length() > 0 && layout.kindOf(state).isText();
            slots.add(place.apply(new SharedTiles.Kind(one, owner.grids().all(), mayShare && !isText)));
            if (state > 0) {
                slots.get(state - 1).next = slots.get(state);
            }
        }
        return slots.get(0);
    }
}
