package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The backups that this voter has heard from since it started, for the status. */
public final class Backups {
    /** One that is at work is heard every few seconds. */
    public static final long SILENT_AFTER_MS = 15_000;

    private static final int MOST = 16;
    private static final long ARCHIVE_BITS = -1L << 48;

    public record Heard(BackupProgress progress, long firstAtMs, long atMs) {}

    private final Clock clock;
    /** By id, the one that was heard longest ago first. */
    private final Map<Long, Heard> byBackup = new LinkedHashMap<>();

    Backups(Clock clock) {
        this.clock = clock;
    }

    /** The id for a run on the archive that an earlier one wrote. Its first bits are that one's, and so stand for the archive. */
    public static long idAfter(long earlierId, long random) {
        return (earlierId & ARCHIVE_BITS) | (random & ~ARCHIVE_BITS);
    }

    /**
     * Each run of the command has a new id, so it takes the place of those of its kind that were last heard before it began, once they count
     * as silent. A standby does so only for its own archive.
     */
    void hear(long backupId, BackupProgress progress) {
        Heard before = byBackup.remove(backupId);
        long firstAtMs = before == null ? clock.steadyMs() : before.firstAtMs();
        byBackup.entrySet().removeIf(each -> {
            Heard other = each.getValue();
            return other.progress().follows() == progress.follows()
                    && (!progress.follows() || ((each.getKey() ^ backupId) & ARCHIVE_BITS) == 0)
                    && other.progress().asOf() <= progress.asOf()
                    && other.atMs() <= firstAtMs
                    && silenceMs(other) > SILENT_AFTER_MS;
        });
        byBackup.put(backupId, new Heard(progress, firstAtMs, clock.steadyMs()));
        if (byBackup.size() > MOST) {
            byBackup.values()
                    .remove(Collections.min(
                            byBackup.values(),
                            Comparator.comparing(each -> each.progress().follows())));
        }
    }

    public List<Heard> all() {
        return List.copyOf(byBackup.values());
    }

    public long silenceMs(Heard backup) {
        return clock.steadyMs() - backup.atMs();
    }
}
