/**
 * Tells clients which keys an alarm has raised.
 *
 * <p>Stored results cannot say, since a raise may be older than their retention. So a node asks a replica of the alarm's shard,
 * which answers from its state, and names the result time at which that state stands. Following the alarm after that time gives
 * every later change and no earlier one.
 */
package dev.millrace.cluster.alarms;
