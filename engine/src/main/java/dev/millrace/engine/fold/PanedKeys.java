package dev.millrace.engine.fold;

import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.time.Panes;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a fold on measured time, of which the first is the end of the row's pane. It is given the row's stamp in place of that.
 *
 * <p>Live rows fall in a few panes. Each of those has a <em>sheet</em>: the grouping that the other keys would have on {@code accepted_at}.
 * The rows of any further panes are <em>strays</em>, which are hashed by all their keys. No pane has both.
 *
 * <p>A group's number is its number in its sheet, above that of the sheet.
 */
final class PanedKeys implements Grouping {
    private static final int SHEET_BITS = 3;
    private static final int STRAYS = (1 << SHEET_BITS) - 1;

    /** So many go to the first panes that come. The rest are kept for the panes after those, which time will bring. */
    private static final int FIRST_SHEETS = 4;

    /** What a workspace lends. */
    static final class Scratch {
        /** The positions of the matches that have no cell yet. */
        private final int[] left = new int[Pairs.CAPACITY];

        private final int[] takenPositions = new int[Pairs.CAPACITY];
        private final Pairs taken = new Pairs();
        private final int[] cells = new int[Pairs.CAPACITY];
        private final ColumnVector paneEnds = new ColumnVector(ColumnType.BIGINT, Pairs.CAPACITY);
    }

    private static final class Sheet {
        final Grouping grouping;
        long start;
        long end;

        Sheet(Grouping grouping) {
            this.grouping = grouping;
        }
    }

    private final GroupTable table;
    private final Panes panes;
    private final List<Expr> ownKeys;

    /** They last from one partial to the next, and the first so many are in use. */
    private final List<Sheet> sheets = new ArrayList<>(2);

    private int sheetCount;
    private @Nullable HashedKeys strays;

    /** By a sheet's number, its grouping if that is in use. */
    private final Grouping[] inUse = new Grouping[STRAYS + 1];

    private final IntArrayList listed = new IntArrayList(0);
    private final ByteWriter ownKey = new ByteWriter(0);

    /** The number of the sheet that last took most of the rows in hand. */
    private int likeliest;

    /** No row so far is in a later pane. */
    private long latestEnd;

    PanedKeys(List<Expr> keys, Panes panes, GroupTable table) {
        this.table = table;
        this.panes = panes;
        ownKeys = keys.subList(1, keys.size());
    }

    @Override
    public void open(int entry, int slot) {
        for (int number = nextInUse(-1); number <= STRAYS; number = nextInUse(number)) {
            inUse[number].open(entry, slot);
        }
    }

    @Override
    public void close(int slot) {
        for (int number = nextInUse(-1); number <= STRAYS; number = nextInUse(number)) {
            inUse[number].close(slot);
        }
    }

    @Override
    public void assign(ColumnVector[] keys, int[] rows, int[] slots, int count, int[] cells, FoldWorkspace work) {
        long[] stamps = keys[0].longs;
        ColumnVector[] own = Arrays.copyOfRange(keys, 1, keys.length);
        if (sheetCount > 0 && areAllIn(sheets.get(likeliest), stamps, rows, count)) {
            inUse[likeliest].assign(own, rows, slots, count, cells, work);
            return;
        }
        Scratch scratch = work.paned();
        System.arraycopy(work.everyRow, 0, scratch.left, 0, count);
        int leftCount = count;
        for (int tried = 0, first = likeliest; leftCount > 0; tried++) {
            if (tried == sheetCount && !tryToAddSheet(latestOf(stamps, rows, scratch.left, leftCount))) {
                assignStrays(keys, rows, slots, leftCount, cells, work);
                return;
            }
            int number = tried == 0 ? first : tried <= first ? tried - 1 : tried;
            int takenCount = take(sheets.get(number), stamps, rows, leftCount, scratch);
            assignTaken(inUse[number], own, rows, slots, takenCount, cells, work);
            leftCount -= takenCount;
            likeliest = 2 * takenCount > count ? number : likeliest;
        }
    }

    @Override
    public void list(int entry, IntArrayList groups) {
        for (int number = nextInUse(-1); number <= STRAYS; number = nextInUse(number)) {
            listed.clear();
            inUse[number].list(entry, listed);
            for (int i = 0; i < listed.size(); i++) {
                groups.add(listed.getInt(i) << SHEET_BITS | number);
            }
        }
    }

    @Override
    public int cellOf(int entry, int group) {
        return inUse[group & STRAYS].cellOf(entry, group >> SHEET_BITS);
    }

    @Override
    public int sameKeysIn(int otherEntry, int entry, int group) {
        return inUse[group & STRAYS].sameKeysIn(otherEntry, entry, group >> SHEET_BITS);
    }

    @Override
    public void writeKey(int entry, int group, ByteWriter out) {
        int number = group & STRAYS;
        if (number == STRAYS) {
            inUse[STRAYS].writeKey(entry, group >> SHEET_BITS, out);
            return;
        }
        long end = sheets.get(number).end;
        ownKey.truncate(0);
        inUse[number].writeKey(entry, group >> SHEET_BITS, ownKey);
        ByteReader written = new ByteReader(ownKey.view());
        int length = written.getCount();
        GroupKeys.putNumber(end, out.putUnsigned(GroupKeys.lengthOfNumber(end) + length));
        out.putRaw(written.getRaw(length));
    }

    @Override
    public int hashedCount() {
        int count = 0;
        for (int number = nextInUse(-1); number <= STRAYS; number = nextInUse(number)) {
            count += inUse[number].hashedCount();
        }
        return count;
    }

    @Override
    public long retainedBytes() {
        long bytes =
                (long) Integer.BYTES * listed.elements().length + ownKey.view().array().length;
        for (Sheet sheet : sheets) {
            bytes += sheet.grouping.retainedBytes();
        }
        return bytes + (strays == null ? 0 : strays.retainedBytes());
    }

    /** One sheet that was not needed is kept, since a partial may end just before its next pane begins. */
    @Override
    public void clear() {
        for (int number = nextInUse(-1); number <= STRAYS; number = nextInUse(number)) {
            inUse[number].clear();
        }
        sheets.subList(Math.min(sheets.size(), sheetCount + 1), sheets.size()).clear();
        strays = inUse[STRAYS] == null ? null : strays;
        Arrays.fill(inUse, null);
        sheetCount = 0;
        likeliest = 0;
        latestEnd = 0;
    }

    /** The number after this one, or more than {@link #STRAYS} if there is none. */
    private int nextInUse(int number) {
        return number + 1 < sheetCount ? number + 1 : number < STRAYS && inUse[STRAYS] != null ? STRAYS : STRAYS + 1;
    }

    private boolean tryToAddSheet(long stamp) {
        if (sheetCount == STRAYS || (sheetCount >= FIRST_SHEETS && stamp < latestEnd)) {
            return false;
        }
        if (sheetCount == sheets.size()) {
            sheets.add(new Sheet(Grouping.of(ownKeys, table)));
        }
        Sheet sheet = sheets.get(sheetCount);
        sheet.start = panes.startOf(stamp);
        sheet.end = panes.endOf(stamp);
        latestEnd = Math.max(latestEnd, sheet.end);
        begin(sheetCount++, sheet.grouping);
        return true;
    }

    private void begin(int number, Grouping grouping) {
        inUse[number] = grouping;
        table.tellOfEntries(grouping);
    }

    private void assignStrays(
            ColumnVector[] keys, int[] rows, int[] slots, int count, int[] cells, FoldWorkspace work) {
        if (inUse[STRAYS] == null) {
            strays = strays == null ? new HashedKeys(keys.length, table) : strays;
            begin(STRAYS, strays);
        }
        Scratch scratch = work.paned();
        for (int i = 0; i < count; i++) {
            int row = rows[scratch.left[i]];
            scratch.paneEnds.longs[row] = panes.endOf(keys[0].longs[row]);
        }
        System.arraycopy(scratch.left, 0, scratch.takenPositions, 0, count);
        ColumnVector[] withEnds = keys.clone();
        withEnds[0] = scratch.paneEnds;
        assignTaken(inUse[STRAYS], withEnds, rows, slots, count, cells, work);
    }

    private static void assignTaken(
            Grouping grouping,
            ColumnVector[] keys,
            int[] rows,
            int[] slots,
            int count,
            int[] cells,
            FoldWorkspace work) {
        Scratch scratch = work.paned();
        int[] positions = scratch.takenPositions;
        for (int i = 0; i < count; i++) {
            scratch.taken.rows[i] = rows[positions[i]];
            scratch.taken.ids[i] = slots[positions[i]];
        }
        grouping.assign(keys, scratch.taken.rows, scratch.taken.ids, count, scratch.cells, work);
        for (int i = 0; i < count; i++) {
            cells[positions[i]] = scratch.cells[i];
        }
    }

    /** Moves those of the matches that are left and are in the sheet's pane to the taken ones, and returns their number. */
    private static int take(Sheet sheet, long[] stamps, int[] rows, int leftCount, Scratch scratch) {
        long start = sheet.start;
        long last = sheet.end - 1;
        int takenCount = 0;
        for (int i = 0; i < leftCount; i++) {
            int position = scratch.left[i];
            long stamp = stamps[rows[position]];
            scratch.takenPositions[takenCount] = position;
            scratch.left[i - takenCount] = position;
            takenCount += (int) (~((stamp - start) | (last - stamp)) >>> 63);
        }
        return takenCount;
    }

    private static boolean areAllIn(Sheet sheet, long[] stamps, int[] rows, int count) {
        long start = sheet.start;
        long last = sheet.end - 1;
        long signs = 0;
        for (int i = 0; i < count && signs >= 0; i++) {
            signs = (stamps[rows[i]] - start) | (last - stamps[rows[i]]);
        }
        return signs >= 0;
    }

    private static long latestOf(long[] stamps, int[] rows, int[] positions, int count) {
        long latest = 0;
        for (int i = 0; i < count; i++) {
            latest = Math.max(latest, stamps[rows[positions[i]]]);
        }
        return latest;
    }
}
