/** The labelled files that both batches and ticks are kept in, and the scrubbing of them. */
package dev.millrace.cluster.log.segments;
