/**
 * Keeps every table on every node, in step with the ticks, so that any node can fold any batch.
 *
 * <p>A table's changes are batches of the log, or for SQL part of a tick. Each {@code TableReplica} applies them in order
 * and saves the table now and then. The log is cut only as far as several nodes have saved, so a node with an old or empty
 * disk starts from another's copy. A batch is not folded until the tables that it joins have reached its tick.
 */
package dev.millrace.cluster.tables;
