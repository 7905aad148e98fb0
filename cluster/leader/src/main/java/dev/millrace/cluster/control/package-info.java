/**
 * What the leader concludes from the nodes' reports: who is up or degraded, the pace, the voters, where shards go, and how far
 * the log may be cut.
 *
 * <p>None of it is replicated, and a new leader starts afresh. A conclusion counts only once a tick has recorded it.
 */
package dev.millrace.cluster.control;
