package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/**
 * A fold's groups in a checkpoint. Panes are saved as they lie in memory.
 *
 * <pre>
 * groups  a mark; their count; the newest pane's time; the time of the history's newest; a tile for each 64
 * tile    each key behind its length; the slots that the newest pane fills, and any packed cells; whether there is a stack, and the stack
 * </pre>
 */
public final class SavedGroups {
    /** A checkpoint of release 0.1.0 begins with a key's length instead, which is never this. */
    private static final long TILED = Integer.MAX_VALUE;

    private final SlidingGroups groups;
    private final CellLayout layout;
    private final KeyRange range;
    private final GroupScratch scratch;
    private final HistoryBuilder builder;

    private SavedGroups(SlidingGroups groups, KeyRange range, GroupScratch scratch) {
        this.groups = groups;
        this.range = range;
        this.scratch = scratch;
        layout = groups.layout;
        builder = new HistoryBuilder(groups, scratch);
    }

    public static void write(SlidingGroups groups, ByteWriter out, GroupScratch scratch) {
        out.putUnsigned(TILED)
                .putUnsigned(groups.size())
                .putSigned(groups.paneTime)
                .putSigned(groups.stackedTime);
        byte[] keyScratch = new byte[Long.BYTES];
        for (int tile = 0; tile < groups.tileCount(); tile++) {
            for (int group = tile * Tile.SLOTS; group < Math.min(groups.size(), (tile + 1) * Tile.SLOTS); group++) {
                out.putBytes(groups.key(group, keyScratch));
            }
            out.putUnsigned(groups.filled[tile]);
            if (groups.filled[tile] != 0) {
                out.putBytes(scratch.pack(groups.tile(tile), groups.filled[tile]));
            }
            PaneStack stack = groups.findStack(tile);
            out.putByte(stack == null ? 0 : 1);
            if (stack != null) {
                stack.write(out, scratch);
            }
        }
    }

    /** Takes up those of the saved groups that are in the range. There are none before. */
    public static void read(Bytes saved, KeyRange range, SlidingGroups into, GroupScratch scratch) {
        SavedGroups reader = new SavedGroups(into, range, scratch);
        ByteReader in = new ByteReader(saved);
        if (in.remaining() > 0 && in.getUnsigned() == TILED) {
            reader.readTiles(in);
        } else {
            for (in = new ByteReader(saved); in.remaining() > 0; ) {
                reader.readGroupOfFirstRelease(in);
            }
        }
        reader.builder.finish();
        into.coverAllTiles();
        into.findSorted();
    }

    private void readTiles(ByteReader in) {
        int count = in.getCount();
        groups.paneTime = in.getSigned();
        long historyTime = in.getSigned();
        int[] numbers = new int[Tile.SLOTS];
        for (int first = 0; first < count; first += Tile.SLOTS) {
            long kept = 0;
            for (int slot = 0; slot < Math.min(Tile.SLOTS, count - first); slot++) {
                Bytes key = in.getBytes();
                if (range.contains(key)) {
                    numbers[slot] = groups.find(key);
                    kept |= 1L << slot;
                }
            }
            readNewestPane(in, kept, numbers);
            PaneStack stack = in.getByte() == 0 ? null : PaneStack.read(in, layout, scratch);
            if (stack != null && groups.size() == Math.min(count, first + Tile.SLOTS)) {
                groups.putStack(first / Tile.SLOTS, stack, historyTime);
            } else if (stack != null && kept != 0) {
                builder.addAll(stack, kept, slot -> numbers[slot]);
            }
        }
    }

    private void readNewestPane(ByteReader in, long kept, int[] numbers) {
        groups.coverAllTiles();
        long filled = in.getUnsigned();
        Tile saved = scratch.spareTile(layout);
        if (filled != 0) {
            scratch.unpack(in.getBytes(), filled, saved);
        }
        for (long left = filled & kept; left != 0; left &= left - 1) {
            int slot = Long.numberOfTrailingZeros(left);
            saved.cells().copy(saved.cellOf(slot), groups, groups.cellOf(numbers[slot]), layout.wordCount());
            groups.filled[numbers[slot] / Tile.SLOTS] |= 1L << numbers[slot];
        }
    }

    /**
     * That is its key; its newest pane's time and cell; the count of its older panes; the age and <em>reach</em> of each; and their cells.
     * A cell covers so many panes as its reach, from its own on.
     */
    private void readGroupOfFirstRelease(ByteReader in) {
        Bytes key = in.getBytes();
        long newestTime = in.getUnsigned();
        Totals newest = new Totals(layout, 1);
        layout.mergeWritten(in, newest.cells, 1, newest);
        int count = in.getCount();
        long[] times = new long[count + 1];
        int[] reaches = new int[count];
        for (int pane = 0; pane < count; pane++) {
            times[pane] = newestTime - in.getUnsigned();
            reaches[pane] = (int) in.getUnsigned();
        }
        times[count] = newestTime;
        Totals suffixes = new Totals(layout, count + 1);
        layout.mergeWritten(in, suffixes.cells, count, suffixes);
        newest.copy(0, suffixes, suffixes.cells[count], layout.wordCount());
        Merges merges = new Merges();
        for (int pane = count - 1; pane >= 0; pane--) {
            merges.add(suffixes.cells[pane + reaches[pane]], suffixes.cells[pane]);
        }
        merges.run(layout, suffixes, suffixes);
        for (int pane = 0; pane <= count && range.contains(key); pane++) {
            // A newest pane that had been moved to the older ones left an empty cell with the same time.
            if (pane == 0 || times[pane] > times[pane - 1]) {
                builder.add(groups.find(key), times[pane], suffixes, suffixes.cells[pane]);
            }
        }
    }
}
