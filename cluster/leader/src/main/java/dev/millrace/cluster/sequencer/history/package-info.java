/** What the voters keep of the past: recent ticks, and the audit record. */
package dev.millrace.cluster.sequencer.history;
