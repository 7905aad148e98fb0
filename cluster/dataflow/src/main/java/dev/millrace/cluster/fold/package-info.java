/** Runs the match, fold and combine steps for whichever batches come to this node, and sends the partials on. */
package dev.millrace.cluster.fold;
