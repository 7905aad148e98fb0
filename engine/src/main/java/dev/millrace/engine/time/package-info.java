/**
 * What time means to a window: gaps in the log's own clock, calendars, and the watermarks that say when a window on a
 * measured timestamp is complete. All of it is a function of the log, and none of it needs a cluster.
 */
package dev.millrace.engine.time;
