package dev.millrace.engine.window;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Outages;
import dev.millrace.engine.alarm.Surroundings;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;

/**
 * The marked windows of an alarm on {@code accepted_at}. Any key's readings may be missing from one, or mixed with those of other windows, so
 * that it has no change proves nothing. Each gives a marked result, or is told as a loss. Those that end inside one outage are told together.
 */
final class DoubtedWindows {
    private final WindowGrid grid;
    private final long startsAt;
    private final long completeFrom;
    private final int streamId;
    private final Results results;
    private final Outages outages;

    /** Each result through this time has been given. */
    private long judgedThrough;

    /** The end of the last result that it gave inside an outage, or 0. */
    private long toldThrough;

    DoubtedWindows(RegisteredQuery alarm, WindowGrid grid, Results results, Outages outages) {
        this.grid = grid;
        completeFrom = alarm.completeFrom();
        judgedThrough = startsAt = alarm.startsAt();
        streamId = alarm.streamId();
        this.results = results;
        this.outages = outages;
    }

    /** No window that ends before this has to be told. Those that end by {@code closedThrough} are over. */
    long nextEnd(long closedThrough) {
        long after =
                Math.max(Math.max(judgedThrough, closedThrough), results.rules.time(Level6.DOUBTED_WINDOWS_ARE_TOLD));
        if (after == RuleChange.NOT_YET) {
            return Alarm.NEVER;
        }
        long end = Math.max(grid.firstEndAfter(after), grid.lastEndAtOrBefore(outages.endOfGapAt(after)));
        if (isMarked(end)) {
            return end;
        }
        long from = Math.min(results.gaps.firstStartFrom(end), results.delays.firstStartFrom(streamId, end));
        return from == Long.MAX_VALUE ? Alarm.NEVER : grid.firstEndAfter(from);
    }

    boolean includes(long end) {
        return isMarked(end) && isJudged(end);
    }

    /** Whether the window, if it has no change, is left to be told with the next. */
    boolean waitsForNext(long end) {
        return grid.firstEndAfter(end) <= outages.endOfGapAt(end);
    }

    /** The end of the first window that has waited for this one, or else this one's. */
    long firstUntold(long end) {
        long previous = grid.lastEndAtOrBefore(end - 1);
        return isJudged(previous) && waitsForNext(previous)
                ? grid.firstEndAfter(Math.max(toldThrough, outages.startOfGapAt(previous)))
                : end;
    }

    void onJudged(long end) {
        judgedThrough = end;
    }

    void onTold(long end) {
        toldThrough = waitsForNext(end) ? end : 0;
    }

    boolean hasState() {
        return toldThrough > 0;
    }

    void write(ByteWriter out) {
        out.putUnsigned(toldThrough);
    }

    void read(ByteReader in) {
        toldThrough = in.getUnsigned();
    }

    private boolean isJudged(long end) {
        return grid.startOf(end) >= completeFrom
                ? results.rules.appliesToClose(Level6.DOUBTED_WINDOWS_ARE_TOLD, end)
                : end > startsAt && Surroundings.judgesPartialWindows(results.rules, end);
    }

    private boolean isMarked(long end) {
        long start = Math.max(grid.startOf(end), startsAt);
        return results.gaps.overlap(start, end) || results.delays.overlap(streamId, start, end);
    }
}
