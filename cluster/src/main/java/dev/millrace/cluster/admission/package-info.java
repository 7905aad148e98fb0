/**
 * Decides which requests to refuse when there are too many. A node watches how long work waits on it, and the leader
 * how late the shards are. Either way the producers that send the most are refused first.
 */
package dev.millrace.cluster.admission;
