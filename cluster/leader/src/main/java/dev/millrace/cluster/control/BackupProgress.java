package dev.millrace.cluster.control;

/**
 * What a backup says of itself.
 *
 * @param follows whether it is a standby
 * @param asOf its archive has every record that was accepted before this, or 0 until it is first whole
 */
public record BackupProgress(boolean follows, long asOf) {
    public static final BackupProgress NONE = new BackupProgress(false, 0);
}
