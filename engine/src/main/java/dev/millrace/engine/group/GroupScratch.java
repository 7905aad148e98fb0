package dev.millrace.engine.group;

import dev.millrace.engine.ScratchOverflow;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.PackedCells;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.LongSupplier;

/** The scratch space that all the groups of one thread share. */
public final class GroupScratch {
    private static final int MOST_IDLE_BYTES = 1 << 18;

    final PackedCells packer = new PackedCells();
    ByteWriter packed = new ByteWriter();
    final int[] panes = new int[Tile.SLOTS];
    final long[] slotsInPanes = new long[Tile.SLOTS];
    final int[] oneCell = new int[1];
    final IntArrayList numbers = new IntArrayList();

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    /** For the totals of a window that are read once. */
    final Suffix suffix = new Suffix();

    final FineRun fineRun = new FineRun();

    private final Cells spare = new Cells(0);
    private final int[] fromCells = new int[Tile.SLOTS];
    private final int[] intoCells = new int[Tile.SLOTS];

    private final LongSupplier mostBytes;

    /** See {@link dev.millrace.engine.WindowShard#limitScratch}. */
    public GroupScratch(LongSupplier mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** For what has so far been made of a stack's panes. Only a multiple of them is refused, so whatever was held once can be again. */
    void checkGrowth(long bytes, PaneStack source) {
        if (bytes > mostBytes.getAsLong() && bytes > 2 * source.retainedBytes()) {
            throw new ScratchOverflow();
        }
    }

    /** Lets go of what long texts have left in it. */
    public void release() {
        spare.detachAll();
        suffix.detachAll();
        if (suffix.retainedBytes() > MOST_IDLE_BYTES) {
            suffix.resize(0);
        }
        if (packed.view().array().length > MOST_IDLE_BYTES) {
            packed = new ByteWriter();
        }
    }

    /** A tile to unpack into. It lasts until the next call. */
    Tile spareTile(CellLayout layout) {
        if (spare.capacity() < Tile.SLOTS * layout.wordCount()) {
            spare.resize(Tile.SLOTS * layout.wordCount());
        }
        spare.detachAll();
        return Tile.of(spare, 0, layout);
    }

    void merge(CellLayout layout, Tile from, long slots, Tile into) {
        if (slots != 0) {
            int count = 0;
            for (long left = slots; left != 0; left &= left - 1) {
                int slot = Long.numberOfTrailingZeros(left);
                fromCells[count] = from.cellOf(slot);
                intoCells[count++] = into.cellOf(slot);
            }
            layout.merge(from.cells(), fromCells, intoCells, count, into.cells());
        }
    }

    /** The bytes last until the next call. */
    Bytes pack(Tile from, long slots) {
        packed.truncate(0);
        packer.pack(from, slots, packed);
        return packed.view();
    }

    /** For bytes that may lack the slack after them. */
    void unpack(Bytes cells, long slots, Tile into) {
        packed.truncate(0);
        packer.unpack(packed.putRaw(cells).putLong(0).view().array(), 0, slots, slots, into);
    }
}
