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

    public record Heard(BackupProgress progress, long firstAtMs, long atMs) {}

    private final Clock clock;
    /** By id, the one that was heard longest ago first. */
    private final Map<Long, Heard> byBackup = new LinkedHashMap<>();

    Backups(Clock clock) {
        this.clock = clock;
    }

    /** Each run of the command has a new id, so it takes the place of those of its kind that were last heard before it began, once they count as silent. */
    void hear(long backupId, BackupProgress progress) {
        Heard before = byBackup.remove(backupId);
        long firstAtMs = before == null ? clock.steadyMs() : before.firstAtMs();
        byBackup.values()
                .removeIf(other -> other.progress().follows() == progress.follows()
                        && other.progress().asOf() <= progress.asOf()
                        && other.atMs() <= firstAtMs
                        && silenceMs(other) > SILENT_AFTER_MS);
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
