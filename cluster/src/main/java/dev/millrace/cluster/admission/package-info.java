/**
 * Decides which requests to refuse when there are too many. A node watches how long work waits on it, and the leader
 * how late the shards are. Either way streams of low priority are refused first, and then the producers that send the most.
 */
package dev.millrace.cluster.admission;
