/** Runs the match and fold steps for whichever batches come to this node, and sends the partials on. */
package dev.millrace.cluster.fold;
