package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Gaps;
import dev.millrace.engine.time.RuleChange;

/**
 * What a shard's alarms know of the log, beside their readings.
 *
 * @param gaps the stretches that mark a window
 */
public record Surroundings(Outages outages, Gaps gaps, RuleChange rules, CloseTimes closeTimes) {}
