package dev.millrace.cluster.consensus;

import dev.millrace.cluster.storage.MirroredFile;
import dev.millrace.cluster.storage.SealedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a running voter's identity and snapshot again and again, since otherwise only a restart would. The log needs no
 * such care: it is mirrored too, and none of it outlives the second snapshot after it.
 */
final class RaftScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(RaftScrubber.class);
    private static final long LEAST_GAP_MS = 500;
    private static final long BYTES_PER_MS = 500;

    /** A read may come from the page cache and hide what the disk has, so the identity is also written afresh. */
    private static final long REWRITE_GAP_MS = 60_000;

    private final Voter.Host host;
    private final RaftIdentity identity;
    private final RaftStorage storage;
    private final LoopExecutor executor;
    private final Runnable takeSnapshot;
    private long rewrittenAtMs;

    RaftScrubber(
            Voter.Host host, RaftIdentity identity, RaftStorage storage, LoopExecutor executor, Runnable takeSnapshot) {
        this.host = host;
        this.identity = identity;
        this.storage = storage;
        this.executor = executor;
        this.takeSnapshot = takeSnapshot;
        rewrittenAtMs = host.environment().clock().steadyMs();
    }

    /** Goes on until the voter is closed. */
    void start() {
        scrubCharter();
        storage.scrubSnapshot(check -> executor.execute(() -> {
            if (check.health() == SealedFile.Health.CORRUPT) {
                LOG.warn("Both copies of raft/snapshot are damaged, so a new one is taken");
                takeSnapshot.run();
            }
            executor.after(LEAST_GAP_MS + check.fileBytes() / BYTES_PER_MS, this::start);
        }));
    }

    /** On the queue that a change of seat uses, so that this seat's identity never overwrites the next one's. */
    private void scrubCharter() {
        long nowMs = host.environment().clock().steadyMs();
        boolean isDue = nowMs - rewrittenAtMs >= REWRITE_GAP_MS;
        if (isDue) {
            rewrittenAtMs = nowMs;
        }
        MirroredFile file = RaftIdentity.file(host.environment().disk());
        host.diskQueue().post(() -> {
            if (isDue || !file.scrub().isIntact()) {
                file.write(RaftIdentity.CODEC.encode(identity));
            }
        });
    }
}
