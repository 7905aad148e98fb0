/**
 * The Raft group that orders the cluster's ticks.
 *
 * <p>MicroRaft keeps the log, and judges appends, votes, snapshots and changes of members. This package adds three
 * things around it. Writes are synced off the loop, and whatever relies on one waits for it. A {@link
 * dev.millrace.cluster.consensus.VoteGate} distrusts every voter's disk after each start, since an old disk cannot
 * detect itself. And nodes greet each other outside Raft, to found a cluster once and to learn who holds a seat.
 */
package dev.millrace.cluster.consensus;
