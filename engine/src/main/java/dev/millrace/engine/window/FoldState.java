package dev.millrace.engine.window;

import dev.millrace.engine.FoldCost;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/** What a shard keeps of one fold's rows, for all the queries that share it. */
abstract class FoldState {
    /** So much {@link Effort} weighs as a unit of its work. */
    private static final int EFFORT_IN_A_UNIT = 512;

    final FoldIdentity identity;

    /** In order of start, and then of id. */
    final List<StandingQuery> queries = new ArrayList<>(1);

    /** The list's size, which is two cache misses away. */
    int queryCount;

    /** How many of the queries are on the schedule. With none, the fold keeps no rows. */
    int scheduledCount;

    /** Every query that sees rows of this time has been scheduled. */
    long wokenFor = Long.MIN_VALUE;

    /** Of its rows and its alarms' keys, as the {@link Room} has them. */
    long stateBytes;

    private long rowBytes;
    private boolean lacksRows;

    /** Since the costs were last restarted. */
    long work;

    long outputBytes;
    long effort;

    FoldState(FoldIdentity identity) {
        this.identity = identity;
    }

    /** Follows anything that may have changed what it keeps of its rows. */
    final void recount(Room room) {
        long change = retainedBytes() - rowBytes;
        if (change != 0) {
            rowBytes += change;
            charge(change, room);
        }
    }

    final void charge(long bytes, Room room) {
        stateBytes += bytes;
        room.addState(bytes);
    }

    /** Whether it may take more rows, and hold so many more bytes. If not, it is given up once the window in hand has closed. */
    final boolean hasRoomFor(long bytes, Room room) {
        lacksRows |= stateBytes + bytes > room.mostStateBytes();
        return !lacksRows;
    }

    /** Shedding a costly query may have made room again, but the others must not go on without the rows that they were denied. */
    final void giveUpIfItLacksRows(Room room) {
        if (lacksRows) {
            long excess = queries.stream().allMatch(query -> query.shed) ? 0 : room.mostStateBytes() + 1 - stateBytes;
            charge(excess, room);
            room.check();
            charge(-excess, room);
            lacksRows = false;
        }
    }

    final long allWork() {
        return work + effort / EFFORT_IN_A_UNIT;
    }

    final boolean hasCost() {
        return allStateBytes() + allWork() + outputBytes > 0;
    }

    final FoldCost cost() {
        long[] ids = queries.stream()
                .filter(query -> !query.shed)
                .mapToLong(query -> query.id)
                .toArray();
        return new FoldCost(ids, allStateBytes(), allWork(), outputBytes);
    }

    final void restartCost() {
        work = 0;
        effort = 0;
        outputBytes = 0;
    }

    /** Of the rows that it keeps by itself. */
    abstract long retainedBytes();

    /** With its share of what it keeps together with other folds. */
    long allStateBytes() {
        return stateBytes;
    }

    /** Whether a checkpoint must {@link #write} it. */
    boolean hasState() {
        return scheduledCount > 0;
    }

    /** A query has come, stopped or gone. */
    void onQueriesChanged() {}

    /** One of its queries has left the schedule. */
    void onQueryIdle() {}

    void sampleKeys(KeyBounds into) {}

    /**
     * Takes in the body of an entry whose rows count from this time.
     *
     * @param named the newest query that sees them
     * @return whether it needs {@link #endEpoch}
     */
    abstract boolean merge(Bytes body, long time, StandingQuery named);

    /** Stops each query whose oldest open window is already past a limit, rather than hold it. */
    void endEpoch(Results results, boolean hasFixedLimits) {}

    /**
     * Gives the query's oldest open window, which ends now.
     *
     * @return whether the query should stay on the schedule
     */
    abstract boolean closeWindow(StandingQuery query, Results results);

    /** Reads something that a merge will need, this many references beyond the fold. See {@link QueryRun}. */
    long warmForMerge(int step) {
        return 0;
    }

    /** The same for closing a window. */
    long warmForClose(int step) {
        return 0;
    }

    abstract void clear();

    /** Called between epochs. */
    abstract void write(ByteWriter out);

    abstract void read(Bytes state, KeyRange keys);
}
