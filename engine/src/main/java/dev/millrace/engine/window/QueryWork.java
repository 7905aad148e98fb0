package dev.millrace.engine.window;

import dev.millrace.engine.FoldCost;
import dev.millrace.engine.Outgrowth;
import dev.millrace.engine.expression.BrokenOff;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.TextBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The one way in which a shard does work for a query: closing its windows, feeding its alarm, or carrying out an order. That work
 * draws on one {@link Effort}. Past the limits it is broken off, and the {@link Room} has the query shed at its next check.
 */
public final class QueryWork {
    /** However many queries are costly, a step ends: each time that it has done so many queries' most, the limit falls to a quarter. */
    private static final int QUERIES_AT_THE_LIMIT = 4;

    /** What is left then still suits any query that is not costly. */
    private static final int MOST_HALVINGS = 8;

    private static final long NONE = -1;

    final Effort effort = new Effort();
    private final Room room;
    private final List<Outgrowth> brokenOff = new ArrayList<>();
    private long mostWork = Long.MAX_VALUE;
    private LongPredicate cancelled = queryId -> false;
    private long step;

    /** In the step under way. Work that overshot its limit counts only as far as that. */
    private long doneWork;

    /** An id and not the query, since storing a reference costs a fence. */
    private long idInHand = NONE;

    private @Nullable StandingAlarm alarmInHand;
    private long began;
    private long allowed;
    private boolean isGiving;

    QueryWork(Room room) {
        this.room = room;
        effort.allow(Long.MAX_VALUE, Long.MAX_VALUE, this::isCancelled);
        effort.breakOffWhen(this::isOvergrown);
    }

    /** See {@link dev.millrace.engine.WindowShard#limitWork}. */
    public void limitTo(long units, LongPredicate cancels) {
        mostWork = units;
        cancelled = cancels;
    }

    /** The queries that were broken off since the last call. The caller sheds them. */
    public List<Outgrowth> takeBrokenOff() {
        List<Outgrowth> taken = List.copyOf(brokenOff);
        brokenOff.clear();
        return taken;
    }

    boolean hasBrokenOff() {
        return !brokenOff.isEmpty();
    }

    /** The alarm in hand is about to give its changes, so they count as output from here on. */
    void beginGiving() {
        isGiving = true;
    }

    void endStep() {
        step++;
        doneWork = 0;
    }

    /** Returns whether the work was done. If not, {@code tidy} has put right what the query shares with others. */
    boolean attempt(StandingQuery query, Runnable work, Runnable tidy) {
        if (idInHand != NONE) {
            work.run();
            return true;
        }
        if (query.brokenOff) {
            return false;
        }
        begin(query);
        try {
            work.run();
        } catch (BrokenOff spent) {
            query.brokenOff = true;
            tidy.run();
        }
        end(query);
        return !query.brokenOff;
    }

    /** The query has not been broken off. The caller marks it if it is, and then calls {@link #end}. */
    void begin(StandingQuery query) {
        query.stepWork = query.step == step ? query.stepWork : 0;
        query.step = step;
        began = effort.work();
        allowed = Math.max(0, limitNow() - query.stepWork);
        effort.allowAgain(allowed, mostPassingBytes());
        idInHand = query.id;
        alarmInHand = query.alarm;
        isGiving = false;
    }

    void end(StandingQuery query) {
        idInHand = NONE;
        alarmInHand = null;
        doneWork += Math.min(allowed, effort.work() - began);
        query.stepWork += effort.work() - began;
        query.fold.effort += effort.work() - began;
        if (query.brokenOff) {
            brokenOff.add(outgrowthOf(query));
        }
    }

    private Outgrowth outgrowthOf(StandingQuery query) {
        long keptBytes = query.alarm == null ? 0 : query.alarm.retainedBytes();
        long passingBytes = effort.isOverworked() || keptBytes > mostKeptBytes() ? 0 : mostPassingBytes();
        double overwork = effort.isOverworked() ? (double) query.stepWork / mostWork : 0;
        return new Outgrowth(new FoldCost(new long[] {query.id}, keptBytes, 0, passingBytes), List.of(), overwork);
    }

    private long limitNow() {
        long rounds = doneWork < mostWork ? 0 : doneWork / mostWork / QUERIES_AT_THE_LIMIT;
        return mostWork >> Math.min(MOST_HALVINGS, 2 * rounds);
    }

    private boolean isCancelled() {
        return idInHand != NONE && cancelled.test(idInHand);
    }

    private boolean isOvergrown() {
        return alarmInHand != null && alarmInHand.retainedBytes() > mostKeptBytes();
    }

    /** An alarm's changes are among what it keeps until they are given. */
    private long mostKeptBytes() {
        return Math.min(room.mostStateBytes(), Long.MAX_VALUE / 2) + (isGiving ? mostPassingBytes() : 0);
    }

    /** For texts that are made on the way to a result, and for what rows are sorted by. */
    private long mostPassingBytes() {
        return 2 * Math.max(TextBlocks.BYTES, Math.min(room.mostOutputBytes(), Integer.MAX_VALUE / 4));
    }
}
