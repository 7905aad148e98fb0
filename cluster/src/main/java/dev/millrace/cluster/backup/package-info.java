/**
 * A node's side of backup and restore. The command that owns the archive asks for everything, piece by piece, of the node that has it.
 * So a node never waits for an archive, and does no work for one unless it is asked.
 *
 * <p>{@code BackupService} gives the log, and the files of each {@code Unit}. {@code RestoreService} puts the same on an empty node's disk,
 * where the node finds it as it would after a restart.
 */
package dev.millrace.cluster.backup;
