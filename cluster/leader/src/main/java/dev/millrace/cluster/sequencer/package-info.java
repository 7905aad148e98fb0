/**
 * Puts batches, definitions and changes of membership in one order. It never sees the rows of a batch.
 *
 * <p>The leader proposes what it has gathered, and every voter turns each committed proposal into the same tick.
 */
package dev.millrace.cluster.sequencer;
