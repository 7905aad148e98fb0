package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One tile's panes, from which any number of windows are read. A window always ends now, so it is the merge of a suffix. That needs no
 * subtraction, and keeps nothing for any one query.
 *
 * <pre>
 *                upper:   [ B ]       [ C ]
 *      [ a a a a ]    [ b b b b ]  [ c c c ]    x y z
 *       segments, oldest first                  the back
 * </pre>
 *
 * <p>The newest panes, the <em>back</em>, are as they came, and their total is this object's own cells. When a window starts among them
 * they are <em>flipped</em> into a <em>segment</em>, in which each cell covers its own pane and all the later ones. A pane has cells only
 * for its own groups, so a read takes each group's first. A segment that follows another is also one pane of an <em>upper</em> stack, and
 * is then named by that pane's time. With one size of window there is no upper stack, and a slide costs a group four merges.
 */
final class PaneStack extends PaneLog {
    /** So that neither a flip nor the search for a group's first cell takes long. */
    static final int LONGEST_SEGMENT = 64;

    /** The name of a segment that is in no upper stack. It is the oldest. */
    static final long ALONE = Long.MIN_VALUE;

    /** Of flipped panes, which are the only ones that can be joined. */
    private static final int LEAST_THINNED = LONGEST_SEGMENT / 2;

    /** About a tile of ordinary cells. */
    static final int MOST_WARMED_WORDS = 512;

    private final CellLayout layout;
    private @Nullable PaneStack upper;
    private int backSize;

    /** The back's total has these slots, and the rows from this time on. Some of its panes may have been dropped since. */
    private long backSlots;

    private long backStart;
    private int flipsAt;
    private int thinsAt = LEAST_THINNED;

    /** Tiles flip at different slides if their first segments differ in length. */
    PaneStack(CellLayout layout, int firstSegment) {
        this.layout = layout;
        flipsAt = firstSegment;
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + (upper == null ? 0 : upper.retainedBytes());
    }

    boolean isEmpty() {
        return size() == 0 && upper == null;
    }

    /** Adds a pane that is later than all the others. */
    void push(long time, long slots, Tile from, GroupScratch scratch) {
        if (backSize++ == 0) {
            backStart = time;
            clearBack();
        }
        append(time, ALONE, slots, scratch.pack(from, slots));
        backSlots |= slots;
        scratch.merge(layout, from, slots, backTotal());
        if (backSize >= flipsAt) {
            flip(scratch);
        }
    }

    /**
     * Merges the wanted groups' rows since a window's start into their cells.
     *
     * @param filled the cells that are not empty
     * @return those that are not empty now
     */
    long read(long time, long wanted, Tile into, long filled, GroupScratch scratch) {
        if (backSize > 0 && backStart < time && timeOf(size() - 1) >= time) {
            flip(scratch);
        }
        long found = filled;
        int first = firstSince(time);
        if (first < size() - backSize && segmentOf(first) < time) {
            found = readFirstCells(first, size() - backSize, wanted, into, found, scratch);
        }
        if (upper != null) {
            found = upper.read(time, wanted, into, found, scratch);
        }
        if (backSize > 0 && backStart >= time) {
            scratch.merge(layout, backTotal(), backSlots & wanted, into);
            found |= backSlots & wanted;
        }
        return found;
    }

    void dropBefore(long time) {
        dropOldest(firstSince(time));
        backSize = Math.min(backSize, size());
        if (upper != null) {
            upper.dropBefore(time);
            dropUpperIfEmpty(upper);
        }
    }

    boolean isDueThinning() {
        return size() - backSize >= thinsAt || (upper != null && upper.isDueThinning());
    }

    /**
     * Now and then joins the panes between which no window starts any more. Without this, a long window would keep a pane for every
     * slide of a short one that shares its groups.
     *
     * @param paneStart the latest start of an open window at or before a given time
     */
    void thin(LongUnaryOperator paneStart, GroupScratch scratch) {
        if (size() - backSize >= thinsAt) {
            PaneLog kept = new PaneLog();
            for (int pane = 0; pane < size(); ) {
                pane = keepNext(pane, paneStart, kept, scratch);
            }
            replaceWith(kept);
            thinsAt = Math.max(LEAST_THINNED, 2 * size());
        }
        if (upper != null) {
            upper.thin(paneStart, scratch);
        }
    }

    /** Forgets all the rows of these slots. */
    void erase(long slots, GroupScratch scratch) {
        PaneLog kept = new PaneLog();
        int back = size() - backSize;
        for (int pane = 0; pane < size(); pane++) {
            long others = slotsOf(pane) & ~slots;
            if (others != 0) {
                Tile cells = scratch.spareTile(layout);
                unpack(pane, others, cells, scratch);
                kept.append(timeOf(pane), segmentOf(pane), others, scratch.pack(cells, others));
            } else if (pane >= back) {
                backSize--;
            }
        }
        replaceWith(kept);
        backTotal().clear(backSlots & slots);
        backSlots &= ~slots;
        if (upper != null) {
            upper.erase(slots, scratch);
            dropUpperIfEmpty(upper);
        }
    }

    /** For each pane's time, at any level, the slots that have rows in it. */
    void listPanes(Long2LongMap slotsByTime) {
        for (int pane = 0; pane < size(); pane++) {
            slotsByTime.mergeLong(timeOf(pane), slotsOf(pane), (one, other) -> one | other);
        }
        if (upper != null) {
            upper.listPanes(slotsByTime);
        }
    }

    /** Reads something that a push or a read will need, this many references away, and returns it. */
    long warm(int step) {
        long read = step == 0
                ? backStart + size()
                : step == 1
                        ? warmEnds(0) + warmWords(0, Math.min(capacity(), MOST_WARMED_WORDS))
                        : step == 2 ? warmEnds(1) : 0;
        return step > 0 && upper != null ? read + upper.warm(step - 1) : read;
    }

    void write(ByteWriter out, GroupScratch scratch) {
        out.putUnsigned(size()).putUnsigned(backSize).putUnsigned(flipsAt);
        for (int pane = 0; pane < size(); pane++) {
            out.putSigned(timeOf(pane) - (pane == 0 ? 0 : timeOf(pane - 1)));
            out.putUnsigned(segmentOf(pane) == ALONE ? 0 : 1 + timeOf(pane) - segmentOf(pane));
            out.putUnsigned(slotsOf(pane)).putBytes(bytesOf(pane));
        }
        if (backSize > 0) {
            out.putSigned(backStart).putUnsigned(backSlots).putBytes(scratch.pack(backTotal(), backSlots));
        }
        out.putByte(upper == null ? 0 : 1);
        if (upper != null) {
            upper.write(out, scratch);
        }
    }

    static PaneStack read(ByteReader in, CellLayout layout, GroupScratch scratch) {
        int size = in.getCount();
        int backSize = (int) in.getUnsigned();
        PaneStack stack = new PaneStack(layout, (int) in.getUnsigned());
        for (long time = 0; stack.size() < size; ) {
            time += in.getSigned();
            long age = in.getUnsigned();
            stack.append(time, age == 0 ? ALONE : time + 1 - age, in.getUnsigned(), in.getBytes());
        }
        stack.backSize = backSize;
        if (backSize > 0) {
            stack.backStart = in.getSigned();
            stack.backSlots = in.getUnsigned();
            scratch.unpack(in.getBytes(), stack.backSlots, stack.backTotal());
        }
        stack.upper = in.getByte() == 0 ? null : read(in, layout, scratch);
        return stack;
    }

    private void dropUpperIfEmpty(PaneStack present) {
        if (present.isEmpty()) {
            upper = null;
        }
    }

    private Tile backTotal() {
        int needed = (Long.SIZE - Long.numberOfLeadingZeros(backSlots)) * layout.wordCount();
        if (needed > capacity()) {
            resize(needed);
        }
        return Tile.of(this, 0, layout);
    }

    private void clearBack() {
        clear(0, capacity());
        backSlots = 0;
    }

    private void flip(GroupScratch scratch) {
        int first = size() - backSize;
        Tile total = backTotal();
        clearBack();
        IntArrayList ends = scratch.numbers;
        ends.clear();
        ends.add(0);
        scratch.packed.truncate(0);
        for (int pane = first; pane < size(); pane++) {
            scratch.warmed += warmCells(pane);
        }
        for (int pane = size() - 1; pane >= first; pane--) {
            backSlots = gather(pane, slotsOf(pane), total, backSlots, scratch);
            scratch.packer.pack(total, slotsOf(pane), scratch.packed);
            ends.add(scratch.packed.size());
            scratch.checkGrowth(scratch.packed.size(), this);
        }
        long[] timesAndSlots = new long[2 * backSize];
        for (int pane = 0; pane < backSize; pane++) {
            timesAndSlots[2 * pane] = timeOf(first + pane);
            timesAndSlots[2 * pane + 1] = slotsOf(first + pane);
        }
        long segment = first > 0 || upper != null ? timeOf(first) : ALONE;
        truncate(first);
        for (int pane = 0; pane < backSize; pane++) {
            int from = ends.getInt(backSize - 1 - pane);
            Bytes cells = scratch.packed.view().slice(from, ends.getInt(backSize - pane) - from);
            append(timesAndSlots[2 * pane], segment, timesAndSlots[2 * pane + 1], cells);
        }
        backSize = 0;
        flipsAt = LONGEST_SEGMENT;
        if (segment != ALONE) {
            upper = upper == null ? new PaneStack(layout, LONGEST_SEGMENT) : upper;
            upper.push(segment, backSlots, total, scratch);
        }
    }

    /** Takes each wanted group's first cell among these panes, as far as they are of one segment. */
    private long readFirstCells(int first, int end, long wanted, Tile into, long filled, GroupScratch scratch) {
        int count = 0;
        long missing = wanted;
        long segment = segmentOf(first);
        // All the panes are found first, so that their cache misses overlap.
        for (int pane = first; missing != 0 && pane < end && segmentOf(pane) == segment; pane++) {
            long slots = slotsOf(pane) & missing;
            scratch.panes[count] = pane;
            scratch.slotsInPanes[count] = slots;
            count += (int) ((slots | -slots) >>> (Long.SIZE - 1));
            missing &= ~slots;
        }
        for (int i = 1; i < count; i++) {
            scratch.warmed += warmCells(scratch.panes[i]);
        }
        long found = filled;
        for (int i = 0; i < count; i++) {
            found = gather(scratch.panes[i], scratch.slotsInPanes[i], into, found, scratch);
        }
        return found;
    }

    /** Merges some of a pane's cells into a tile, and returns the tile's cells that are then not empty. */
    private long gather(int pane, long slots, Tile into, long filled, GroupScratch scratch) {
        if ((slots & filled) == 0) {
            unpack(pane, slots, into, scratch);
        } else {
            Tile spare = scratch.spareTile(layout);
            unpack(pane, slots, spare, scratch);
            scratch.merge(layout, spare, slots, into);
        }
        return filled | slots;
    }

    /** Keeps this pane, joined with those after it at which no window starts. Returns the next. */
    private int keepNext(int pane, LongUnaryOperator paneStart, PaneLog kept, GroupScratch scratch) {
        int back = size() - backSize;
        int end = pane + 1;
        while (end < back
                && segmentOf(end) == segmentOf(pane)
                && paneStart.applyAsLong(timeOf(end)) <= timeOf(end - 1)) {
            end++;
        }
        boolean isUpperPane = timeOf(pane) == segmentOf(pane) && (end == back || segmentOf(end) != segmentOf(pane));
        if (!isUpperPane && end == pane + 1) {
            kept.append(timeOf(pane), segmentOf(pane), slotsOf(pane), bytesOf(pane));
        } else if (!isUpperPane) {
            Tile joined = scratch.spareTile(layout);
            long slots = readFirstCells(pane, end, -1, joined, 0, scratch);
            kept.append(timeOf(pane), segmentOf(pane), slots, scratch.pack(joined, slots));
        }
        return end;
    }
}
