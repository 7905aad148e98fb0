package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Tile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A fold's panes but the newest: a {@link PaneStack} for each tile of 64 groups. */
final class History {
    static final int WARMING_STEPS = 6;
    private static final PaneStack[] NO_TILES = {};
    private static final int OWN_BYTES = 56;

    private final CellLayout layout;
    private final Sliding sliding;
    private @Nullable PaneStack[] tiles = NO_TILES;
    private long tileBytes;

    /** No pane is later. */
    private long newestTime = Long.MIN_VALUE;

    History(CellLayout layout, Sliding sliding) {
        this.layout = layout;
        this.sliding = sliding;
    }

    long retainedBytes() {
        return OWN_BYTES + tileBytes + (long) Integer.BYTES * tiles.length;
    }

    boolean isEmpty() {
        return tileBytes == 0;
    }

    boolean mayHaveRowsSince(long time) {
        return !isEmpty() && newestTime >= time;
    }

    @Nullable
    PaneStack find(int tile) {
        return tile < tiles.length ? tiles[tile] : null;
    }

    void push(int tile, long time, long slots, Tile from, GroupScratch scratch) {
        PaneStack stack = take(tile);
        stack.push(time, slots, from, scratch);
        put(tile, stack, time);
    }

    /** Merges the wanted groups' rows since a window's start into empty cells, and returns those that have any. */
    long read(int tile, long time, long wanted, Tile into, GroupScratch scratch) {
        if (find(tile) == null) {
            return 0;
        }
        PaneStack stack = take(tile);
        long found = stack.read(time, wanted, into, 0, scratch);
        put(tile, stack, newestTime);
        return found;
    }

    void tidy(long neededFrom, boolean thins, GroupScratch scratch) {
        for (int tile = 0; tile < tiles.length; tile++) {
            if (tiles[tile] != null) {
                PaneStack stack = take(tile);
                stack.dropBefore(neededFrom);
                if (thins) {
                    stack.thin(sliding::paneStart, scratch);
                }
                put(tile, stack, newestTime);
            }
        }
    }

    /** The tile's stack, which is made if need be, for a change that ends with {@link #put}. */
    PaneStack take(int tile) {
        PaneStack stack = find(tile);
        if (stack == null) {
            return new PaneStack(layout, sliding.firstSegment(tile, PaneStack.LONGEST_SEGMENT));
        }
        tileBytes -= stack.retainedBytes();
        return stack;
    }

    /** The stack has no pane after this time. */
    void put(int tile, PaneStack stack, long time) {
        if (tile >= tiles.length) {
            tiles = Arrays.copyOf(tiles, tile + 1 + tile / 2);
        }
        newestTime = Math.max(newestTime, time);
        if (stack.isEmpty()) {
            tiles[tile] = null;
        } else {
            tileBytes += stack.retainedBytes();
            // A store that changes nothing would still cost the collector a look.
            if (tiles[tile] != stack) {
                tiles[tile] = stack;
            }
        }
    }

    long newestTime() {
        return newestTime;
    }

    /** Reads something that the first tile will need, this many references away, and returns it. */
    long warm(int step) {
        PaneStack stack = step == 0 ? null : find(0);
        return stack == null || step == 1 ? tileBytes : stack.warm(step - 2);
    }
}
