package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One kind of state, for up to 64 aggregates of folds that have no keys. Each aggregate is a group here, so they all slide as one vector,
 * and reaching their panes costs each a sixty-fourth. The panes are fine enough for the windows of every owner.
 */
final class SharedTile extends SlidingGroups {
    /** The fold in each slot, and what the panes must know of them together. */
    private static final class Owners implements Sliding {
        final @Nullable Sliding[] bySlot;
        final long seed;

        @Nullable
        Grids grids;

        Owners(int slots, long seed) {
            bySlot = new Sliding[slots];
            this.seed = seed;
        }

        @Override
        public Grids grids() {
            if (grids == null) {
                Grids widest = new Grids(Set.of());
                for (Sliding owner : bySlot) {
                    widest = owner == null ? widest : union(widest, owner.grids());
                }
                grids = widest;
            }
            return grids;
        }

        @Override
        public long queryStartBy(long time) {
            long latest = Long.MIN_VALUE;
            for (Sliding owner : bySlot) {
                latest = owner == null ? latest : Math.max(latest, owner.queryStartBy(time));
            }
            return latest;
        }

        @Override
        public long seed() {
            return seed;
        }

        private static Grids union(Grids one, Grids other) {
            if (one.equals(other) || other.all().containsAll(one.all())) {
                return other;
            }
            Set<WindowGrid> both = new HashSet<>(one.all());
            return both.addAll(other.all()) ? new Grids(both) : one;
        }
    }

    private static final int BYTES_BESIDE = 160;

    final TilePool.Kind kind;
    private final Owners owners;

    private long owned;

    /** The free slots that may still have rows of their last owners. */
    private long stale;

    /** How many slots belong to folds that have rows in an open window. */
    private int busyCount;

    /** The newest pane takes the rows from before this time. */
    private long openUntil = NEVER;

    /** The end of the windows that were last read. */
    private long readAt = NEVER;

    /** What {@link TilePool} has counted for it. */
    long countedBytes;

    final int number;

    /** By slot, the {@linkplain SharedPanes place} of its fold's next state. */
    final int[] nextPlaces;

    SharedTile(int number, TilePool.Kind kind, CellLayout layout, long seed) {
        this(number, kind, layout, new Owners(kind.isShared() ? Tile.SLOTS : 1, seed));
    }

    private SharedTile(int number, TilePool.Kind kind, CellLayout layout, Owners owners) {
        super(layout, owners);
        this.number = number;
        this.kind = kind;
        nextPlaces = new int[owners.bySlot.length];
        this.owners = owners;
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + BYTES_BESIDE + 2L * Integer.BYTES * nextPlaces.length;
    }

    boolean isFull() {
        return Long.bitCount(owned) == owners.bySlot.length;
    }

    /** Of its counted bytes. The first owner takes what is left over. */
    long shareOf(int slot) {
        int count = Long.bitCount(owned);
        return countedBytes / count + (slot == Long.numberOfTrailingZeros(owned) ? countedBytes % count : 0);
    }

    boolean hasOwners() {
        return owned != 0;
    }

    /** Gives the fold a slot with no rows. It is not full. */
    int join(Sliding owner, GroupScratch scratch) {
        int slot = Long.numberOfTrailingZeros(~owned);
        if (slot == size()) {
            ByteWriter key = new ByteWriter();
            GroupKeys.putNumber(slot, key);
            find(key.view());
        }
        if ((stale >>> slot & 1) != 0) {
            erase(stale, scratch);
        }
        own(slot, owner);
        return slot;
    }

    /** With the rows that the slot has. */
    void own(int slot, Sliding owner) {
        owners.bySlot[slot] = owner;
        owned |= 1L << slot;
        stale &= ~owned;
        forgetGrids();
    }

    /** The slot's rows stay until they are too old, or the slot is needed. */
    void leave(int slot) {
        owners.bySlot[slot] = null;
        owned &= ~(1L << slot);
        stale |= 1L << slot;
        forgetGrids();
    }

    /** Takes up a saved tile, none of whose slots has an owner yet. */
    void read(Bytes saved, GroupScratch scratch) {
        SavedGroups.read(saved, KeyRange.ALL, this, scratch);
        stale = slotsIn(0);
    }

    /** Follows a change to the grids of an owner. */
    void forgetGrids() {
        owners.grids = null;
        openUntil = NEVER;
    }

    void onBusy() {
        busyCount++;
    }

    /** With no busy slot, no window would come to drop the panes. */
    void onIdle(GroupScratch scratch) {
        if (--busyCount == 0) {
            dropStacks();
            erase(slotsIn(0), scratch);
        }
    }

    /** Gets ready for rows, as {@link #moveTo} does. Returns false if it was ready already. */
    boolean open(long time, long queryStart, GroupScratch scratch) {
        if (time < openUntil && paneTime >= queryStart) {
            return false;
        }
        Grids.Edges edges = owners.grids().at(time);
        moveTo(edges, queryStart, scratch);
        openUntil = edges.paneEnd();
        readAt = NEVER;
        return true;
    }

    /** Merges one written state. Returns whether the slot had no rows in this pane. */
    boolean merge(int slot, ByteReader in, GroupScratch scratch) {
        boolean begins = (filled[0] >>> slot & 1) == 0;
        filled[0] |= 1L << slot;
        scratch.oneCell[0] = cellOf(slot);
        layout.mergeWritten(in, scratch.oneCell, 1, this);
        return begins;
    }

    /** The totals of every slot in this window, if an earlier reader has left them. */
    @Nullable
    Suffix findWindow(long start, long end) {
        return readAt == end ? findSuffix(start) : null;
    }

    /** One slot's window that ends now. A start that is {@code usual} is that of other slots' windows too, so all are slid at once. */
    WindowGroups window(int slot, long start, long end, boolean usual, boolean thins, GroupScratch scratch) {
        if (readAt != end) {
            readAt = end;
            openUntil = NEVER;
            forgetSuffixes();
            tidy(end, thins, scratch);
        }
        return since(start, usual && hasRoomForSuffix(start), 1L << slot, scratch);
    }

    /** Reads the slot's cell, and returns something of it. */
    long warm(int slot) {
        return codeOf(slot) + words[(slot + 1) * stride - 1] + filled[0];
    }

    @Override
    boolean mayRenumber() {
        return false;
    }

    private void erase(long slots, GroupScratch scratch) {
        tile(0).clear(filled[0] & slots);
        filled[0] &= ~slots;
        if (findStack(0) != null) {
            PaneStack stack = takeStack(0);
            stack.erase(slots, scratch);
            putStack(0, stack, stackedTime);
        }
        dropSuffixes();
        stale = 0;
    }
}
