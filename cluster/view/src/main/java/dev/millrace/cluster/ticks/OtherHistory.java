package dev.millrace.cluster.ticks;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** Why a node stops when its log is not the cluster's. */
public final class OtherHistory {
    private OtherHistory() {}

    /** Its next start sets aside whatever the log names as lost. */
    public static MillraceException ofView(long time) {
        return new MillraceException(
                ErrorCode.DATA_LOST,
                "this node has followed the log up to " + time
                        + ", but the voters have lost its end and gone on without it."
                        + " Start it again.");
    }

    public static MillraceException ofDisk(long time) {
        return new MillraceException(
                ErrorCode.DATA_LOST,
                "this data folder holds the log up to " + time + ", but the voters have lost its end and gone on"
                        + " without it, so acknowledged records may be gone. Restore every folder from a backup,"
                        + " or start this node with an empty folder to accept that.");
    }

    static IllegalStateException ofSequencer(long index) {
        return new IllegalStateException("This voter has made another tick " + index + " than the leader did, and has"
                + " neither saved nor served it. That is a bug: keep a copy of this folder. If the other voters are"
                + " running, start this node with an empty one");
    }
}
