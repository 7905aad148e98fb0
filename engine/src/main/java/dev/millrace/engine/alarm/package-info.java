/**
 * Alarms: a state for each key, of which only the changes are results.
 *
 * <p>An alarm is a rule over the rows of an ordinary query, its <em>source</em>. Those rows are its <em>readings</em>. The
 * source is matched, folded and windowed like any query, and the shard hands its rows to an {@link
 * dev.millrace.engine.alarm.Alarm} instead of giving them out.
 */
package dev.millrace.engine.alarm;
