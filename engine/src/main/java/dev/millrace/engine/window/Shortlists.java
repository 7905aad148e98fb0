package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.group.GroupRecords;
import dev.millrace.engine.match.Filters;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where many queries read one window, and each HAVING begins with a bound on the same number, the groups are sorted by that number once.
 * Each later query then reads only those that are within its bounds.
 */
final class Shortlists {
    /** Sorting costs about as much as so many queries' reading of every group. */
    private static final int READERS_FOR_A_SORT = 8;

    private static final int FEWEST_GROUPS = 64;

    /** Its value and its number, in lists that have room to grow. */
    private static final int GROUP_BYTES = 16;

    /** A column of the group row, and its comparison with each of a query's first bounds. A group that fails one meets no fault in HAVING. */
    record Lead(Expr.Input column, List<Operator> comparisons) {
        /** The bounds are the columns from this position on. */
        static @Nullable Lead of(Expr having, int firstBound) {
            Expr.Input column = null;
            List<Operator> comparisons = new ArrayList<>();
            for (Expr condition : Filters.operandsOf(Operator.AND, having)) {
                if (!(condition instanceof Expr.Call call
                        && call.operator().isComparison()
                        && call.operands().get(0) instanceof Expr.Input value
                        && GroupColumns.positionOf(value.index()) < firstBound
                        && (column == null || column.equals(value))
                        && call.operands().get(1) instanceof Expr.Input bound
                        && GroupColumns.positionOf(bound.index()) == firstBound + comparisons.size()
                        && (value.type() == ColumnType.DOUBLE) == (bound.type() == ColumnType.DOUBLE))) {
                    break;
                }
                column = value;
                comparisons.add(call.operator());
            }
            return column == null ? null : new Lead(column, comparisons);
        }
    }

    /**
     * The groups that may pass one query's HAVING.
     *
     * @param overflows among the aggregates of all the window's groups
     */
    record Shortlist(int[] groups, long overflows, boolean hasAnyGroup) {}

    private record Key(
            GroupRecords groups, int arrangement, long readsFrom, long start, GroupRows rows, Expr.Input column) {}

    /** One window's groups, with the ordered value of each that has one. */
    static final class Order {
        private final LongArrayList values = new LongArrayList(0);
        private final IntArrayList groups = new IntArrayList(0);
        private int readers;
        private boolean isSorted;
        private long overflows;
        private boolean hasAnyGroup;

        void add(ColumnVector column, GroupBlock block) {
            for (int row = 0; row < block.count; row++) {
                if (!column.isNull(row)) {
                    values.add(OrderedLongs.of(column, row));
                    groups.add(block.groups[row]);
                }
            }
        }

        /** Follows the last block. */
        void sort(long overflowCount, boolean anyGroup) {
            long[] byGroup = values.toLongArray();
            int[] unsorted = groups.toIntArray();
            int[] places = new int[unsorted.length];
            Arrays.setAll(places, place -> place);
            LongArrays.radixSortIndirect(places, byGroup, false);
            for (int place = 0; place < places.length; place++) {
                values.set(place, byGroup[places[place]]);
                groups.set(place, unsorted[places[place]]);
            }
            overflows = overflowCount;
            hasAnyGroup = anyGroup;
            isSorted = true;
        }

        private Shortlist within(Lead lead, long[] bounds) {
            int from = 0;
            int to = values.size();
            for (int i = 0; i < lead.comparisons.size(); i++) {
                Operator comparison = lead.comparisons.get(i);
                if (!comparison.holdsFor(-1)) {
                    from = Math.max(from, countUpTo(bounds[i], !comparison.holdsFor(0)));
                }
                if (!comparison.holdsFor(1)) {
                    to = Math.min(to, countUpTo(bounds[i], comparison.holdsFor(0)));
                }
            }
            return new Shortlist(
                    Arrays.copyOfRange(groups.elements(), from, Math.max(from, to)), overflows, hasAnyGroup);
        }

        private int countUpTo(long bound, boolean inclusive) {
            int low = 0;
            for (int high = values.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                long value = values.getLong(middle);
                if (value < bound || (inclusive && value == bound)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    /** Of the windows that end at {@link #end}. */
    private final Map<Key, Order> orders = new HashMap<>();

    private final Room room;
    private long end;
    private long groupCount;

    // For the query in hand.
    private @Nullable Shortlist shortlist;
    private @Nullable Order wanted;

    Shortlists(Room room) {
        this.room = room;
    }

    /** Takes in hand a query whose window is about to be written. Returns how many of the groups it will read. */
    int begin(StandingQuery query, GroupRecords groups, long readsFrom) {
        Projection projection = Objects.requireNonNull(query.projection);
        Lead lead = projection.lead;
        if (lead == null || groups.size() < FEWEST_GROUPS || query.fold.scheduledCount < 2 * READERS_FOR_A_SORT) {
            return groups.size();
        } else if (end != query.nextEnd) {
            release();
            end = query.nextEnd;
        }
        Order order = orders.computeIfAbsent(
                new Key(groups, groups.arrangement(), readsFrom, query.nextStart(), projection.groupRows, lead.column),
                absent -> new Order());
        if (order.isSorted) {
            shortlist = order.within(lead, query.bounds);
            return shortlist.groups.length;
        } else if (++order.readers == READERS_FOR_A_SORT
                && GROUP_BYTES * (groupCount + groups.size()) <= room.mostSharedBytes()) {
            groupCount += groups.size();
            wanted = order;
        }
        return groups.size();
    }

    /** Null if the query in hand must read all the groups. */
    @Nullable
    Shortlist shortlist() {
        return shortlist;
    }

    /** Null unless the query in hand is to fill an order as it reads them. */
    @Nullable
    Order wanted() {
        return wanted;
    }

    /** Follows each {@link #begin}, whether or not the window was written. */
    void finish() {
        shortlist = null;
        wanted = null;
    }

    void release() {
        orders.clear();
        groupCount = 0;
    }
}
