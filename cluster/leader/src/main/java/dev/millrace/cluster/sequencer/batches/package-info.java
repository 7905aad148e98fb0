/** Whether a batch is accepted: producers' numbers, conditions, and what is remembered of points. */
package dev.millrace.cluster.sequencer.batches;
