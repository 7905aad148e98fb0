/**
 * The one way that a missing partial is made again, whether a message was lost, a node died, a fold was given up or a replica is behind.
 * A replica's {@link dev.millrace.cluster.reruns.Chaser} says what is overdue, {@link dev.millrace.cluster.reruns.RerunRequests} asks a
 * holder, and that node's {@link dev.millrace.cluster.reruns.RerunService} folds it once for all who ask.
 */
package dev.millrace.cluster.reruns;
