package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import java.util.concurrent.atomic.AtomicLong;

/** The memory and disk that all of a node's stores share. It is used on the loop. */
public final class ResultRoom {
    private final MemoryAccount.Share share;
    private final MemoryAccount.Share.Holding held;
    private final DiskAccount disk;
    private final AtomicLong spillFiles = new AtomicLong();

    public ResultRoom(Environment environment) {
        share = environment.memory().share(MemoryUse.RESULTS);
        held = share.newHolding();
        disk = environment.diskAccount();
        Spill.deleteAll(environment.disk());
    }

    /** Negative to give back. */
    void hold(long bytes) {
        held.resize(held.bytes() + bytes);
    }

    /** Safe from any thread. */
    long newSpillFileId() {
        return spillFiles.getAndIncrement();
    }

    long heldBytes() {
        return held.bytes();
    }

    /** Results have half of the share for sure, whatever checkpoints take. */
    boolean isCrowded() {
        return held.bytes() > share.limitBytes() / 2;
    }

    boolean isFull() {
        return isCrowded() && share.isFull();
    }

    /** Whether so many bytes of one shard's results can be saved. */
    boolean maySave(long bytes) {
        return bytes == 0
                || hasDiskFor(DiskUse.RESULTS)
                || (bytes <= DiskAccount.FEW_BYTES && disk.hasRoom(DiskUse.FEW_RESULTS, bytes));
    }

    boolean hasDiskFor(DiskUse use) {
        return disk.hasRoom(use, held.bytes());
    }
}
