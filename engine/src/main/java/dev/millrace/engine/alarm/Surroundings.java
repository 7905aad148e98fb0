package dev.millrace.engine.alarm;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Delays;
import dev.millrace.engine.time.Gaps;
import dev.millrace.engine.time.MissedStamps;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.Stretches;
import dev.millrace.engine.time.WeakMarks;
import dev.millrace.engine.time.rules.Level9;

/**
 * What a shard's alarms know of the log, beside their readings.
 *
 * @param gaps the stretches that mark a window
 */
public record Surroundings(
        Outages outages,
        Gaps gaps,
        Delays delays,
        WeakMarks weakMarks,
        MissedStamps missed,
        RuleChange rules,
        CloseTimes closeTimes) {
    public static boolean judgesPartialWindows(RuleChange rules, long end) {
        return rules.appliesToClose(Level9.PARTIAL_WINDOWS_ARE_JUDGED, end);
    }

    Stretches gapsOf(long queryId) {
        return (start, end) -> gaps.of(queryId).overlap(start, end) || missed.overlap(queryId, start, end);
    }

    /** All that marks a result of this query. */
    public Stretches marksOf(RegisteredQuery query) {
        Stretches own = gapsOf(query.id());
        Stretches delayed = delaysOf(query);
        int streamId = query.streamId();
        long startsAt = query.startsAt();
        return (start, end) -> own.overlap(start, end)
                || delayed.overlap(start, end)
                || weakMarks.overlap(streamId, Math.max(start, startsAt), end)
                || missed.outlastsStart(query.id(), start, end);
    }

    Stretches delaysOf(RegisteredQuery query) {
        int streamId = query.streamId();
        return (start, end) -> delays.overlap(streamId, start, end);
    }
}
