package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Delays;
import dev.millrace.engine.time.Gaps;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.Stretches;

/**
 * What a shard's alarms know of the log, beside their readings.
 *
 * @param gaps the stretches that mark a window
 */
public record Surroundings(Outages outages, Gaps gaps, Delays delays, RuleChange rules, CloseTimes closeTimes) {
    /** All that marks a result of this stream. */
    Stretches marksOf(int streamId) {
        return (start, end) -> gaps.overlap(start, end) || delays.overlap(streamId, start, end);
    }
}
