package dev.millrace.cluster.runtime;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** The memory of a reply whose parts are still being fetched. Once it is whole, the protocol that sends it accounts for it. */
public final class GatheredReply {
    /** A reply that holds no more is never refused. */
    public static final long SMALL_BYTES = 256 << 10;

    private static final long RETRY_AFTER_MS = 1000;

    private final MemoryAccount.Share share;
    private final MemoryAccount.Share.Holding held;

    public GatheredReply(MemoryAccount account) {
        share = account.share(MemoryUse.REPLIES);
        held = share.newHolding();
    }

    public static MillraceException noRoom() {
        return new MillraceException(ErrorCode.OVERLOADED, "this node is sending too much at once", RETRY_AFTER_MS);
    }

    /** False if other replies fill the share, so that this one must be given up. */
    public boolean tryAdd(long bytes) {
        held.resize(held.bytes() + bytes);
        return held.bytes() <= SMALL_BYTES || share.usedBytes() - held.bytes() <= share.limitBytes();
    }

    public void release() {
        held.resize(0);
    }
}
