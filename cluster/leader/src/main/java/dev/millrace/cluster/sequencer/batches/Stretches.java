package dev.millrace.cluster.sequencer.batches;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.util.Arrays;

/**
 * A few stretches of time that cover every stamp they were given. Past their limit the narrowest holes between them close, so they
 * may cover other stamps too, and never fewer.
 *
 * <p>There is one set for each series, so it is a bare array: a count, and then the first and last stamp of each stretch, in order.
 */
final class Stretches {
    static final long[] NONE = {0};

    private Stretches() {}

    static boolean cover(long[] set, long stamp) {
        int next = firstEndingFrom(set, stamp);
        return next < count(set) && set[2 * next + 1] <= stamp;
    }

    /**
     * Adds a stretch, and gives the same array if that has room.
     *
     * @param present a stamp whose hole stays open, so that stamps from wrong clocks cannot close it over what is yet to be measured
     */
    static long[] plus(long[] set, long from, long to, int limit, long present) {
        int count = count(set);
        int first = firstEndingFrom(set, from);
        if (first < count && set[2 * first + 1] <= from && to <= set[2 * first + 2]) {
            return set;
        }
        int end = first;
        while (end < count && set[2 * end + 1] <= to) {
            end++;
        }
        if (end == first && count >= limit) {
            narrow(set, limit - limit / 4, present);
            return plus(set, from, to, limit, present);
        }
        long low = end == first ? from : Math.min(from, set[2 * first + 1]);
        long high = end == first ? to : Math.max(to, set[2 * end]);
        int total = count + 1 - (end - first);
        long[] into = 2 * total < set.length ? set : Arrays.copyOf(set, 1 + 2 * Math.min(limit, 4 * total));
        if (end < count) {
            System.arraycopy(set, 2 * end + 1, into, 2 * first + 3, 2 * (count - end));
        }
        into[0] = total;
        into[2 * first + 1] = low;
        into[2 * first + 2] = high;
        return into;
    }

    /** For a limit that has fallen. */
    static long[] within(long[] set, int limit, long present) {
        if (count(set) > limit) {
            narrow(set, limit, present);
        }
        return set.length > 1 + 2 * limit ? Arrays.copyOf(set, 1 + 2 * limit) : set;
    }

    /** Where the last stretch ends, or 0 if there is none. */
    static long last(long[] set) {
        return set[2 * count(set)];
    }

    static long[] copyOf(long[] set) {
        return Arrays.copyOf(set, 1 + 2 * count(set));
    }

    /** A copy that covers nothing after this stamp, which the set must cover unless it ends before. */
    static long[] through(long[] set, long stamp) {
        int count = Math.min(count(set), firstEndingFrom(set, stamp) + 1);
        long[] cut = Arrays.copyOf(set, 1 + 2 * count);
        cut[2 * count] = Math.min(cut[2 * count], stamp);
        cut[0] = count;
        return cut;
    }

    static void write(long[] set, ByteWriter out) {
        out.putUnsigned(count(set));
        for (int at = 1; at <= 2 * count(set); at++) {
            out.putSigned(set[at] - set[at - 1]);
        }
    }

    static long[] read(ByteReader in) {
        int count = in.getCount();
        long[] set = new long[1 + 2 * count];
        set[0] = count;
        for (int at = 1; at < set.length; at++) {
            set[at] = set[at - 1] + in.getSigned();
        }
        return set;
    }

    static int count(long[] set) {
        return (int) set[0];
    }

    private static int firstEndingFrom(long[] set, long stamp) {
        int low = 0;
        int high = count(set);
        if (high == 0 || set[2 * high] < stamp) {
            return high;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (set[2 * middle + 2] < stamp) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Closes the narrowest holes, and of equal ones the earliest. */
    private static void narrow(long[] set, int target, long present) {
        int count = count(set);
        long[] widths = new long[count - 1];
        Arrays.setAll(widths, hole -> widthOf(set, hole, present));
        Arrays.sort(widths);
        long widest = widths[count - target - 1];
        int equalsToClose = 0;
        for (int hole = 0; hole < count - target; hole++) {
            equalsToClose += widths[hole] == widest ? 1 : 0;
        }
        int last = 0;
        for (int hole = 0; hole < count - 1; hole++) {
            long width = widthOf(set, hole, present);
            if (width > widest || (width == widest && equalsToClose-- <= 0)) {
                set[2 * ++last + 1] = set[2 * hole + 3];
            }
            set[2 * last + 2] = set[2 * hole + 4];
        }
        set[0] = target;
    }

    private static long widthOf(long[] set, int hole, long present) {
        long from = set[2 * hole + 2];
        long to = set[2 * hole + 3];
        return from <= present && present < to ? Long.MAX_VALUE : to / 4 - from / 4;
    }
}
