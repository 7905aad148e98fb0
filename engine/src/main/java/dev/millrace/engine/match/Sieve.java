package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * A leaf's bounds in miniature, so that a row is tested against each entry in a few instructions on memory that is read in order.
 *
 * <p>Each of up to four dimensions is a <em>lane</em>, in which keys get <em>codes</em> of seven bits that keep their order. An entry
 * has two runs of codes in each lane: outside the first a row surely fails, and inside the second it surely passes. One subtraction
 * of longs tests all eight. Only a row that falls in between needs the exact {@link Bounds}.
 *
 * <pre>
 * for each lane    its dimension and whether that holds doubles; the number at the first step; the steps in a unit
 * for each entry   its runs' first codes; their lengths
 * </pre>
 */
final class Sieve {
    private static final int LANES = 4;
    private static final int LANE_WORDS = 3;
    private static final int HEADER = LANES * LANE_WORDS;
    private static final long NO_LANE = -1;

    /** Code 0 is for NULL and the faults, and no key has the last. */
    private static final int CODES = 128;

    private static final int STEPS = CODES - 6;
    private static final int NO_KEY = CODES - 1;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int HIGH_BITS_OF_FOUR = 0x80808080;

    private static final class Lane {
        int uses;
        double least = Double.POSITIVE_INFINITY;
        double most = Double.NEGATIVE_INFINITY;
    }

    private Sieve() {}

    /** The judge's cell is the leaf's. */
    static long[] of(int[] leaf, Terms terms, Dimensions dimensions, CellJudge judge) {
        int from = leaf[Leaves.FAULTS_END];
        long[] sieve = new long[HEADER + 2 * (leaf[Leaves.END] - from)];
        chooseLanes(leaf, terms, dimensions, judge, sieve);
        for (int position = from; position < leaf[Leaves.END]; position++) {
            int word = HEADER + 2 * (position - from);
            sieve[word + 1] = -1;
            int term = Entries.term(leaf[position]);
            long[] box = terms.boxes[term];
            boolean mayBeSure = true;
            for (int at = 0; at < terms.boundsEnd(leaf[position]); at = Box.next(box, at)) {
                if (judge.judge(box, at) != Verdict.ALWAYS) {
                    mayBeSure &= narrow(sieve, word, box, at, judge.cell);
                }
            }
            if (!mayBeSure) {
                setRun(sieve, word, LANES, NO_KEY, 0);
            }
        }
        return sieve;
    }

    /** A row's codes, once for each of the two runs. */
    static long probe(long[] sieve, int row, BlockKeys block) {
        long codes = 0;
        boolean hasNull = false;
        for (int lane = 0; lane < LANES && sieve[lane * LANE_WORDS] != NO_LANE; lane++) {
            long code = codeOf(sieve, lane, block.keys((int) (sieve[lane * LANE_WORDS] >> 1))[row]);
            hasNull |= code == 0;
            codes |= code << (Byte.SIZE * lane);
        }
        return codes | (codes << Integer.SIZE) | (hasNull ? 0 : HIGH_BITS);
    }

    /**
     * Adds a row's pairs with some of a leaf's entries, for which there is room. Those that it surely passes lose their flag.
     *
     * @return what their tests will cost
     */
    static int sift(long[] sieve, long probe, int[] leaf, int from, int to, int row, Pairs into) {
        int[] entries = into.ids;
        int start = into.count;
        int count = start;
        long codes = probe | HIGH_BITS;
        // A run that wraps round holds NULL's code, whether or not NULL passes.
        int clearable = probe < 0 ? Entries.BOUNDS : 0;
        for (int at = from, word = HEADER + 2 * (from - leaf[Leaves.FAULTS_END]); at < to; at++, word += 2) {
            long misses = ~(sieve[word + 1] - ((codes - sieve[word]) & ~HIGH_BITS));
            entries[count] = leaf[at] & ~(isZero((int) (misses >>> Integer.SIZE)) & clearable);
            count += isZero((int) misses);
        }
        int cost = 0;
        for (int i = start; i < count; i++) {
            into.rows[i] = row;
            cost += Entries.cost(entries[i]);
        }
        into.count = count;
        return cost;
    }

    /** 1 if no lane's high bit is set, else 0. */
    private static int isZero(int misses) {
        return (((misses & HIGH_BITS_OF_FOUR) >>> 1) - 1) >>> 31;
    }

    private static void chooseLanes(int[] leaf, Terms terms, Dimensions dimensions, CellJudge judge, long[] sieve) {
        Int2ObjectLinkedOpenHashMap<Lane> lanes = new Int2ObjectLinkedOpenHashMap<>(LANES);
        for (int position = leaf[Leaves.FAULTS_END]; position < leaf[Leaves.END]; position++) {
            long[] box = terms.boxes[Entries.term(leaf[position])];
            for (int at = 0; at < terms.boundsEnd(leaf[position]); at = Box.next(box, at)) {
                if (judge.judge(box, at) != Verdict.ALWAYS) {
                    Dimension dimension = dimensions.get(Box.dimension(box, at));
                    include(box, at, dimension, judge.cell, lanes.computeIfAbsent(dimension.id, id -> new Lane()));
                }
            }
        }
        int[] ids = lanes.keySet().toIntArray();
        IntArrays.mergeSort(ids, (one, other) -> lanes.get(other).uses - lanes.get(one).uses);
        Arrays.fill(sieve, 0, HEADER, NO_LANE);
        for (int place = 0; place < Math.min(LANES, ids.length); place++) {
            Lane lane = lanes.get(ids[place]);
            double scale = STEPS / (lane.most - lane.least);
            sieve[place * LANE_WORDS] = 2L * ids[place] + (dimensions.get(ids[place]).holdsDoubles ? 1 : 0);
            sieve[place * LANE_WORDS + 1] = Double.doubleToRawLongBits(lane.least <= lane.most ? lane.least : 0);
            sieve[place * LANE_WORDS + 2] =
                    Double.doubleToRawLongBits(scale > 0 ? Math.min(scale, Double.MAX_VALUE) : 1);
        }
    }

    /** Stretches a lane over a constraint's ends in the cell. */
    private static void include(long[] box, int at, Dimension dimension, Cell cell, Lane lane) {
        lane.uses++;
        for (int end = at + 1; end < Box.next(box, at); end++) {
            long key = box[end];
            if (key > Keys.LOWEST
                    && key < Keys.HIGHEST
                    && key >= cell.low(dimension.id)
                    && key <= cell.high(dimension.id)) {
                lane.least = Math.min(lane.least, Keys.toNumber(key, dimension.holdsDoubles));
                lane.most = Math.max(lane.most, Keys.toNumber(key, dimension.holdsDoubles));
            }
        }
    }

    /** Sets an entry's runs for one constraint, and returns whether any code surely passes it. */
    private static boolean narrow(long[] sieve, int word, long[] box, int at, Cell cell) {
        int dimension = Box.dimension(box, at);
        int lane = 0;
        while (lane < LANES && sieve[lane * LANE_WORDS] >> 1 != dimension) {
            lane++;
        }
        if (lane == LANES) {
            return false;
        }
        boolean wraps = Box.pairCount(box, at) == 2;
        long low = box[Box.next(box, at) - 2];
        long high = box[at + 2];
        low = !wraps && low <= cell.low(dimension) ? Math.min(low, Keys.LOWEST) : low;
        high = !wraps && high >= cell.high(dimension) ? Keys.HIGHEST : high;
        int first = codeOf(sieve, lane, low);
        int last = codeOf(sieve, lane, high);
        int turn = wraps ? CODES : 0;
        setRun(sieve, word, lane, first, Math.min(CODES - 1, last + turn - first));
        first += low > Keys.LOWEST && codeOf(sieve, lane, low - 1) == first ? 1 : 0;
        last -= high < Keys.HIGHEST && codeOf(sieve, lane, high + 1) == last ? 1 : 0;
        if (last + turn < first) {
            return false;
        }
        setRun(sieve, word, LANES + lane, first, Math.min(CODES - 1, last + turn - first));
        return true;
    }

    private static void setRun(long[] sieve, int word, int place, long first, long length) {
        int shift = Byte.SIZE * place;
        long others = ~((CODES - 1L) << shift);
        sieve[word] = (sieve[word] & others) | (first << shift);
        sieve[word + 1] = (sieve[word + 1] & others) | (length << shift);
    }

    /** Each step of the arithmetic keeps order, whatever it rounds. */
    private static int codeOf(long[] sieve, int lane, long key) {
        int at = lane * LANE_WORDS;
        double number = Keys.toNumber(key, (sieve[at] & 1) != 0);
        double steps = (number - Double.longBitsToDouble(sieve[at + 1])) * Double.longBitsToDouble(sieve[at + 2]);
        return key < Keys.LOWEST ? 0 : Math.max(1, Math.min(NO_KEY - 1, (int) (steps + 2.5)));
    }
}
