package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;

/**
 * The panes of all of a shard's folds that have no keys. Each state of such a fold has a <em>place</em>: a slot of a {@link SharedTile}.
 * A fold's places form a chain, and the methods here take its first. A fold with no states has one place, which only says when it had rows.
 */
public final class SharedPanes {
    public static final int NOWHERE = -1;

    /** Stands where {@link SavedGroups} has its own mark. */
    private static final long SHARED = Integer.MAX_VALUE - 1;

    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(Tile.SLOTS);

    private final GroupScratch scratch;
    private final TilePool tiles;

    /** The one group of a window that is being given, and its states side by side. */
    private final Groups onlyGroup = new Groups(new CellLayout(List.of()));

    private final Cells total = new Cells(0);
    private final WindowGroups window = new WindowGroups(onlyGroup, total, 0, 0, new long[1]);

    /** The action hears by how many bytes they grow or shrink. */
    public SharedPanes(GroupScratch scratch, LongConsumer onGrowth) {
        this.scratch = scratch;
        tiles = new TilePool(scratch, onGrowth);
        onlyGroup.fill(Bytes.EMPTY);
    }

    public boolean isEmpty() {
        return tiles.isEmpty();
    }

    /** Lets go of what long texts have left in it. */
    public void release() {
        total.detachAll();
    }

    /** Places with no rows. They are in tiles of their own unless the fold {@code mayShare}. */
    public int take(CellLayout layout, Sliding owner, boolean mayShare) {
        return chain(layout, owner, mayShare, kind -> {
            SharedTile tile = tiles.withRoom(kind, owner.seed());
            return tile.number << SLOT_BITS | tile.join(owner, scratch);
        });
    }

    /** They are idle. */
    public void giveBack(int first) {
        for (int place = first; place != NOWHERE; ) {
            SharedTile tile = tileOf(place);
            tile.leave(slotOf(place));
            place = next(place);
            tiles.onOwnersChanged(tile);
        }
    }

    /** Follows a change to the fold's grids. */
    public void forgetGrids(int first) {
        forEachTile(first, SharedTile::forgetGrids);
    }

    /** Comes before the fold's first rows, and again after each {@link #onIdle}. */
    public void onBusy(int first) {
        forEachTile(first, SharedTile::onBusy);
    }

    /** No window of the fold needs any of its rows so far. */
    public void onIdle(int first) {
        forEachTile(first, tile -> {
            tile.onIdle(scratch);
            tiles.recount(tile);
        });
    }

    /**
     * Merges a body from just after its layout, as {@link SlidingGroups#moveTo} would place it.
     *
     * @return whether the fold had no rows in that pane
     */
    public boolean merge(int first, ByteReader body, long time, long queryStart) {
        // Its one key, which is empty.
        body.getBytes();
        boolean begins = false;
        for (int place = first; place != NOWHERE; ) {
            SharedTile tile = tileOf(place);
            boolean hasMoved = tile.open(time, queryStart, scratch);
            begins |= tile.merge(slotOf(place), body, scratch);
            if (hasMoved || tile.hasAttachments()) {
                tiles.recount(tile);
            }
            place = tile.nextPlaces[slotOf(place)];
        }
        return begins;
    }

    /**
     * The fold's window that ends now. It lasts until the next is asked for.
     *
     * @param usual whether other folds' windows have this start too
     * @param thins see {@link SlidingGroups#tidy}
     */
    public WindowGroups window(int first, long start, long end, boolean usual, boolean thins) {
        for (int place = first, at = 0; place != NOWHERE; ) {
            SharedTile tile = tileOf(place);
            int slot = slotOf(place);
            int words = tile.wordCount();
            if (at + words > total.capacity()) {
                total.resize(2 * (at + words));
            }
            Suffix ready = tile.findWindow(start, end);
            if (ready != null) {
                ready.copy(slot * words, total, at, words);
                window.filled()[0] = ready.filled[0] >>> slot & 1;
            } else {
                WindowGroups all = tile.window(slot, start, end, usual, thins, scratch);
                all.totals().copy(all.cellOf(slot), total, at, words);
                window.filled()[0] = all.oneIfHasRows(slot);
                tiles.recount(tile);
            }
            at += words;
            place = tile.nextPlaces[slot];
        }
        return window;
    }

    /** As {@link SlidingGroups#countSince}. */
    public SlidingGroups.Counts countSince(int first, long time, long start, long slideMs) {
        return tileOf(first).countSince(time, start, slideMs, 1L << slotOf(first));
    }

    /** The fold's share of its tiles. */
    public long bytesOf(int first) {
        long bytes = 0;
        for (int place = first; place != NOWHERE; place = next(place)) {
            bytes += tileOf(place).shareOf(slotOf(place));
        }
        return bytes;
    }

    /** Reads what merges into these folds will need, a state of each at a time. Any may be {@link #NOWHERE}. It spoils the array. */
    public void warm(int[] places, int count) {
        long read = 0;
        for (int left = count; left > 0; ) {
            int found = 0;
            for (int i = 0; i < left; i++) {
                places[found] = places[i];
                found += places[i] == NOWHERE ? 0 : 1;
            }
            left = found;
            for (int i = 0; i < left; i++) {
                read += tileOf(places[i]).size() + tileOf(places[i]).countedBytes;
            }
            for (int i = 0; i < left; i++) {
                read += tileOf(places[i]).warm(slotOf(places[i]));
                places[i] = next(places[i]);
            }
        }
        scratch.warmed = read;
    }

    /** The tiles. */
    public void write(ByteWriter out) {
        tiles.write(out);
    }

    /** One fold's places. */
    public void write(int first, ByteWriter out) {
        out.putUnsigned(SHARED);
        for (int place = first; place != NOWHERE; place = next(place)) {
            out.putUnsigned(place);
        }
    }

    /** Takes the written tiles, before their folds are read. */
    public void beginRestore(Bytes written) {
        tiles.beginRestore(written);
    }

    /** Whether a fold's saved state is its places. Before release 0.4.0 it was {@link SavedGroups}. */
    public static boolean arePlaces(Bytes saved) {
        return saved.length() > 0 && new ByteReader(saved).getUnsigned() == SHARED;
    }

    /** Places with the rows of those that were written. */
    public int read(ByteReader in, CellLayout layout, Sliding owner, boolean mayShare) {
        in.getUnsigned();
        return chain(layout, owner, mayShare, kind -> {
            int written = (int) in.getUnsigned();
            SharedTile tile = tiles.restored(written >> SLOT_BITS, kind, owner.seed());
            tile.own(slotOf(written), owner);
            return tile.number << SLOT_BITS | slotOf(written);
        });
    }

    /** Gives new places the rows of some {@link SavedGroups}. */
    public void fill(int first, Bytes saved, CellLayout layout, Sliding owner) {
        SlidingGroups own = new SlidingGroups(layout, owner);
        SavedGroups.read(saved, KeyRange.ALL, own, scratch);
        own.passTo(
                new Grids.Edges(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE),
                scratch);
        PaneStack stack = own.findStack(0);
        if (stack != null) {
            HistoryBuilder.forEachSuffix(stack, layout, 1, scratch, (only, time, from, cell) -> {
                for (int place = first, at = cell; place != NOWHERE; place = next(place)) {
                    tiles.builderOf(tileOf(place)).add(slotOf(place), time, from, at);
                    at += tileOf(place).wordCount();
                }
            });
        }
        forEachTile(first, tile -> {
            if (tile.isFull()) {
                tiles.finishBuilding(tile);
            }
        });
    }

    public void endRestore() {
        tiles.endRestore();
    }

    private int chain(CellLayout layout, Sliding owner, boolean mayShare, ToIntFunction<TilePool.Kind> placeFor) {
        Bytes states = layout.description();
        int first = NOWHERE;
        int last = NOWHERE;
        for (int state = 0; state < Math.max(1, states.length()); state++) {
            Bytes one = states.length() == 0 ? states : states.slice(state, 1);
            // Texts can be of any size, and whoever has long ones must be the one to answer for them.
            boolean isText = states.length() > 0 && layout.kindOf(state).isText();
            int place = placeFor.applyAsInt(new TilePool.Kind(one, owner.grids().all(), mayShare && !isText));
            tiles.onOwnersChanged(tileOf(place));
            tileOf(place).nextPlaces[slotOf(place)] = NOWHERE;
            if (last == NOWHERE) {
                first = place;
            } else {
                tileOf(last).nextPlaces[slotOf(last)] = place;
            }
            last = place;
        }
        return first;
    }

    private void forEachTile(int first, Consumer<SharedTile> action) {
        for (int place = first; place != NOWHERE; place = next(place)) {
            action.accept(tileOf(place));
        }
    }

    private SharedTile tileOf(int place) {
        return tiles.get(place >> SLOT_BITS);
    }

    private static int slotOf(int place) {
        return place & (Tile.SLOTS - 1);
    }

    private int next(int place) {
        return tileOf(place).nextPlaces[slotOf(place)];
    }
}
