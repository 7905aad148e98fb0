package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.match.MatchSink;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.sharing.LateEntry;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Instants;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One template's share of an open partial. A fold gets an <em>entry</em> at its first match, so the cost of a partial
 * follows the folds that matched. Each entry becomes a {@link PartialEntry}.
 *
 * <p>A row that passes several rungs of a ladder is added only to the tightest. Each entry is linked to the next looser
 * one, which takes a copy of its rows at the end.
 */
abstract class FoldTable {
    static final int NO_ENTRY = -1;

    /** The partition of an entry whose rows no query sees. Keeping them until the end saves a test for each row. */
    private static final int NOWHERE = -1;

    /** What an entry takes, in these arrays and in a partial. */
    private static final int ENTRY_BYTES = 48;

    private static final long LATE_MATCH_WORK = 8;

    final Template template;

    /** The slice that it is for, whose keys it learns from one partial to the next. */
    final KeyRange keys;

    private long bytes;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    /** That of the rows in hand. */
    private long acceptedAt;

    private int[] entryOfSlot = IntArrays.EMPTY_ARRAY;
    private int entryCount;
    private int[] slots = IntArrays.EMPTY_ARRAY;
    private int[] partitions = IntArrays.EMPTY_ARRAY;
    private long[] queryIds = LongArrays.EMPTY_ARRAY;
    private int[] looserEntries = IntArrays.EMPTY_ARRAY;
    private final IntArrayList unopened = new IntArrayList();
    private int ladderVersion;

    /** Faults of the keys, arguments or outputs go down a ladder with their rows. Those of a filter do not. */
    private long[] rowFaults = LongArrays.EMPTY_ARRAY;

    private long[] filterFaults = LongArrays.EMPTY_ARRAY;

    /** These go down a ladder too. */
    private final LateCounts late = new LateCounts();

    FoldTable(Template template, KeyRange keys) {
        this.keys = keys;
        this.template = template;
    }

    /** Comes before each partial, with the cells that its tables share. */
    void begin(CellArena cells) {}

    /** Hears that the slot's entry takes no more rows. */
    void close(int slot) {}

    /** Hears of each new entry, before its first row. */
    abstract void open(int entry, int slot);

    /** Takes in each {@code rows[i]} for the fold in {@code foldSlots[i]}. */
    abstract void accumulate(RowBlock block, int[] rows, int[] foldSlots, int count, FoldWorkspace work);

    /**
     * Writes the entry's body, which is empty if it took no rows.
     *
     * @param looserEntry takes a copy of the rows, unless it is {@link #NO_ENTRY}
     */
    abstract void drain(int entry, int looserEntry, ByteWriter out, FoldWorkspace work);

    /** About what the entry holds. It may be asked after any other call, but the table is then of no more use. */
    abstract long bytesOf(int entry, FoldWorkspace work);

    /** Forgets the rows, and keeps their room. */
    abstract void clear();

    /** What it keeps while it is empty. */
    long retainedBytes() {
        return (long) (slots.length + 8) * ENTRY_BYTES
                + (long) entryOfSlot.length * Integer.BYTES
                + late.retainedBytes();
    }

    /** Notes what the entries' rows are about to take. Returns whether they may. */
    final boolean mayHold(long rowBytes, FoldWorkspace work) {
        long now = rowBytes + (long) entryCount * ENTRY_BYTES;
        work.effort.hold(now - bytes);
        bytes = now;
        return !work.effort.isSpent();
    }

    /** Comes before any use of the table for rows that were accepted at this time. */
    final void moveTo(long time) {
        acceptedAt = time;
        int known = entryOfSlot.length;
        if (known < template.folds.limit()) {
            entryOfSlot = IntArrays.grow(entryOfSlot, template.folds.limit());
            Arrays.fill(entryOfSlot, known, entryOfSlot.length, NO_ENTRY);
        }
        if (ladderVersion != template.ladderVersion()) {
            ladderVersion = template.ladderVersion();
            closeMislinkedEntries();
        }
    }

    final void add(RowBlock block, int[] rows, int[] foldSlots, int count, FoldWorkspace work) {
        if (work.effort.isAbandoned()) {
            return;
        }
        work.effort.add(count * template.workOfMatch);
        accumulate(block, rows, foldSlots, count, work);
        work.evaluator.release();
        blameWork(foldSlots, count, work);
    }

    /** Shares the work that nobody has been charged for among these matches. */
    final void blameWork(int[] foldSlots, int count, FoldWorkspace work) {
        long uncharged = work.effort.takeUncharged();
        for (int i = 0; work.effort.isTraced() && i < count; i++) {
            work.workBlame.charge(template, foldSlots[i], uncharged / count);
        }
    }

    /** It is opened if need be. */
    final int entryOf(int slot) {
        return entryOfSlot[slot] != NO_ENTRY ? entryOfSlot[slot] : openEntry(slot);
    }

    final void findEntries(int[] foldSlots, int count, int[] entries, FoldWorkspace work) {
        int[] known = entryOfSlot;
        int signs = 0;
        for (int i = 0; i < count; i++) {
            entries[i] = known[foldSlots[i]];
            signs |= entries[i];
        }
        int[] positions = work.positions;
        for (int i = 0, missing = signs < 0 ? listUnopened(foldSlots, entries, count, work) : 0; i < missing; i++) {
            entries[positions[i]] = entryOf(foldSlots[positions[i]]);
        }
    }

    /** Lists in the workspace the positions at which nothing was found, and returns their number. */
    final int listUnopened(int[] foldSlots, int[] found, int count, FoldWorkspace work) {
        int missing = Pairs.listNegative(found, count, work.positions);
        prepareToOpen(foldSlots, work.positions, missing);
        return missing;
    }

    /** Fetches what opening these slots' entries will read. In a loop of their own, the cache misses overlap. */
    final void prepareToOpen(int[] foldSlots, int[] positions, int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            int slot = foldSlots[positions[i]];
            read += template.newestQueries.touch(slot) + entryOfSlot[slot];
        }
        warmed = read;
    }

    /** @param time that of the rows' {@link LateEntry.Audience} */
    final void addLate(RowBlock block, int[] rows, int[] foldSlots, int count, long time, FoldWorkspace work) {
        boolean isBounded = block.follows(Level8.LATE_STAMPS_ARE_BOUNDED);
        for (int i = 0; i < count; i++) {
            int entry = entryOf(foldSlots[i]);
            openLate(entry, time);
            long stamp = block.stampOf(rows[i]);
            late.add(entry, isBounded ? Instants.nearest(stamp) : stamp);
        }
        work.effort.add(count * LATE_MATCH_WORK);
        blameWork(foldSlots, count, work);
    }

    final void addFaults(int slot, long count) {
        int entry = entryOf(slot);
        // A family's folds all have this filter.
        (template.isExact ? filterFaults : rowFaults)[entry] += count;
    }

    /** The fold's later matches go to a new entry. */
    final void closeEntry(int slot) {
        boolean isFed = entryOfSlot[slot] != NO_ENTRY && template.isOnLadder(slot);
        closeAnyEntry(slot);
        if (isFed) {
            closeMislinkedEntries();
        }
    }

    /** Writes each entry to its partition's partial, until the effort is spent. */
    final void drainTo(ByteWriter[] partials, FoldWorkspace work) {

        // An entry is opened after the looser one that it feeds.
        for (int entry = entryCount - 1; entry >= 0 && work.effort.roomBytes() >= 0; entry--) {
            closeAnyEntry(slots[entry]);
            work.unseen.truncate(0);
            ByteWriter out = partitions[entry] == NOWHERE ? work.unseen : partials[partitions[entry]];
            int from =
                    Lengths.begin(PartialEntry.writeHead(queryIds[entry], rowFaults[entry] + filterFaults[entry], out));
            drain(entry, looserEntries[entry], out, work);
            work.effort.hold(Lengths.end(out, from));
            if (looserEntries[entry] != NO_ENTRY) {
                rowFaults[looserEntries[entry]] += rowFaults[entry];
            }
            if (late.isOpen(entry)) {
                drainLate(entry, partials);
            }
        }
    }

    /** After it has been drained, makes it as new. */
    final void reset() {
        entryCount = 0;
        late.clear();
        bytes = 0;
        clear();
    }

    /** A looser rung will have at least the groups of a tighter one. */
    final void blameBytes(Blame blame, FoldWorkspace work) {
        long[] inherited = new long[entryCount];
        for (int entry = entryCount - 1; entry >= 0; entry--) {
            long entryBytes = Math.max(inherited[entry], bytesOf(entry, work));
            blame.charge(template, slots[entry], ENTRY_BYTES + entryBytes);
            if (looserEntries[entry] != NO_ENTRY) {
                inherited[looserEntries[entry]] = Math.max(inherited[looserEntries[entry]], entryBytes);
            }
        }
    }

    /** The keys or outputs of the rows. */
    final ColumnVector[] evaluateColumns(RowBlock block, int[] rows, int[] foldSlots, int count, FoldWorkspace work) {
        ColumnVector[] columns = new ColumnVector[template.shape.columns().size()];
        for (int column = 0; column < columns.length; column++) {
            Expr expr = template.sourceOf(column);
            columns[column] = FoldShape.isOffset(expr)
                    ? block.offsetsOf(rows, count)
                    : evaluate(expr, block, rows, foldSlots, count, work);
        }
        return columns;
    }

    /** Evaluates an expression for the rows, and charges its faults to their entries. */
    final ColumnVector evaluate(Expr expr, RowBlock block, int[] rows, int[] foldSlots, int count, FoldWorkspace work) {
        return work.evaluator.evaluate(
                expr, block.batch, rows, count, (at, found) -> chargeFaults(foldSlots[at], found));
    }

    final void chargeFaults(int slot, long count) {
        int entry = entryOf(slot);
        rowFaults[entry] += count;
    }

    /** For a grouping that begins after some entries have. */
    final void tellOfEntries(Grouping grouping) {
        for (int entry = 0; entry < entryCount; entry++) {
            grouping.open(entry, slots[entry]);
            if (entryOfSlot[slots[entry]] != entry) {
                grouping.close(slots[entry]);
            }
        }
    }

    final int slotOf(int entry) {
        return slots[entry];
    }

    final int looserThan(int entry) {
        return looserEntries[entry];
    }

    /** Closes those that would feed a closed entry, or one of another rung. Looser ones come first, so one pass does. */
    private void closeMislinkedEntries() {
        for (int entry = 0; entry < entryCount; entry++) {
            int looser = template.looserThan(slots[entry]);
            boolean linked = looser == MatchSink.NO_SLOT
                    ? looserEntries[entry] == NO_ENTRY
                    : looserEntries[entry] != NO_ENTRY && looserEntries[entry] == entryOfSlot[looser];
            if (!linked && entryOfSlot[slots[entry]] == entry) {
                closeAnyEntry(slots[entry]);
            }
        }
    }

    private void drainLate(int entry, ByteWriter[] partials) {
        if (looserEntries[entry] != NO_ENTRY) {
            late.copy(entry, looserEntries[entry]);
        }
        if (partitions[entry] != NOWHERE) {
            late.of(entry, queryIds[entry]).write(partials[partitions[entry]]);
        }
    }

    /** With the looser entries that it feeds. All the rows of an entry are seen by the same queries. */
    private void openLate(int entry, long time) {
        for (int rung = entry; rung != NO_ENTRY && !late.isOpen(rung); rung = looserEntries[rung]) {
            late.open(rung, time);
        }
    }

    private void closeAnyEntry(int slot) {
        if (entryOfSlot[slot] != NO_ENTRY) {
            entryOfSlot[slot] = NO_ENTRY;
            close(slot);
        }
    }

    /** Opens the fold's entry, after those of the looser rungs that have none yet. */
    private int openEntry(int slot) {
        for (int rung = slot;
                rung != MatchSink.NO_SLOT && entryOfSlot[rung] == NO_ENTRY;
                rung = template.looserThan(rung)) {
            unopened.add(rung);
        }
        while (!unopened.isEmpty()) {
            appendEntry(unopened.popInt());
        }
        return entryOfSlot[slot];
    }

    private void appendEntry(int slot) {
        int entry = entryCount++;
        if (entry == slots.length) {
            slots = IntArrays.grow(slots, entryCount);
            partitions = Arrays.copyOf(partitions, slots.length);
            queryIds = Arrays.copyOf(queryIds, slots.length);
            looserEntries = Arrays.copyOf(looserEntries, slots.length);
            rowFaults = Arrays.copyOf(rowFaults, slots.length);
            filterFaults = Arrays.copyOf(filterFaults, slots.length);
        }
        slots[entry] = slot;
        NewestQueries newest = template.newestQueries;
        if (newest.isLiveAt(slot, acceptedAt)) {
            partitions[entry] = newest.partition(slot);
            queryIds[entry] = newest.id(slot);
        } else {
            RegisteredQuery query = template.folds.get(slot).newestLiveAt(acceptedAt);
            partitions[entry] = query == null ? NOWHERE : query.partition();
            queryIds[entry] = query == null ? 0 : query.id();
        }
        int looser = template.looserThan(slot);
        looserEntries[entry] = looser == MatchSink.NO_SLOT ? NO_ENTRY : entryOfSlot[looser];
        rowFaults[entry] = 0;
        filterFaults[entry] = 0;
        entryOfSlot[slot] = entry;
        open(entry, slot);
    }
}
