/**
 * The way in for statements. The node that receives SQL compiles it off its loop, and hands the sequencer only checked
 * definitions, so a large request never holds up the ticks while it is parsed.
 */
package dev.millrace.cluster.definitions;
