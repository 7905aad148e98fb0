/** The log's time, which follows the voters' clocks and never goes back. */
package dev.millrace.cluster.sequencer.clock;
