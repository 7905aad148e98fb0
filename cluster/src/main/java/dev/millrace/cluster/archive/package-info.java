/**
 * The archive, and the commands' side of backup and restore. None of it runs in a node, and its calls block.
 *
 * <p>An archive holds what a node's disk would that had every batch, shard and table: the log through one tick, its <em>end</em>, and a copy
 * of each unit that is no older than the cut at that tick, and no newer than the tick. The {@code Archiver} moves the end only to a tick for
 * which that is so. The {@code Restorer} deals all of it out to empty nodes, which then recover as after a power cut.
 *
 * <pre>manifest -> an index of entries -> a piece of the log, or of a file</pre>
 *
 * <p>Each arrow is a {@code Blob}, and carries the checksum of what it points to. Blobs never change, and replacing the manifest is the only
 * commit.
 */
package dev.millrace.cluster.archive;
