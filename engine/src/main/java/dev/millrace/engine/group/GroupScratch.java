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
    final IntArrayList numbers = new IntArrayList();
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
        packed = packed.view().array().length > MOST_IDLE_BYTES ? new ByteWriter() : packed;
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
        from.list(slots, fromCells);
        layout.merge(from.cells(), fromCells, intoCells, into.list(slots, intoCells), into.cells());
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
