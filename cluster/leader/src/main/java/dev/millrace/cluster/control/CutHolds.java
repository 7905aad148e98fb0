package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import java.util.Map;
import java.util.TreeMap;

/**
 * The times from which backups need the log, because their copies of shards and tables reach no further. Only a voter's memory has them. A
 * backup that is not waited for must copy those again, and loses nothing.
 */
public final class CutHolds {
    public static final long NONE = Long.MAX_VALUE;

    private static final long LEASE_MS = 10_000;
    private static final int MOST_HOLDS = 64;

    public record HoldCut(long backupId, long time, BackupProgress progress) {}

    private record Lease(long time, long endsAtMs) {}

    private final Clock clock;
    private final Map<Long, Lease> byBackup = new TreeMap<>();

    CutHolds(Clock clock, Messenger messenger, Backups backups) {
        this.clock = clock;
        messenger.on(HoldCut.class, (from, hold) -> {
            backups.hear(hold.backupId(), hold.progress());
            byBackup.remove(hold.backupId());
            forgetLapsed();
            if (hold.time() != NONE && byBackup.size() < MOST_HOLDS) {
                byBackup.put(hold.backupId(), new Lease(hold.time(), clock.steadyMs() + LEASE_MS));
            }
        });
    }

    /** How far the log may be cut. Like a replica, a backup is not waited for once it holds the cut before {@code awaitedFrom}. */
    long allowedThrough(long cutTime, long awaitedFrom) {
        forgetLapsed();
        return byBackup.values().stream()
                .mapToLong(lease -> Math.max(lease.time(), cutTime))
                .filter(time -> time >= awaitedFrom)
                .reduce(NONE, Math::min);
    }

    private void forgetLapsed() {
        byBackup.values().removeIf(lease -> lease.endsAtMs() < clock.steadyMs());
    }
}
