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

    /** Each run of the command has a new id. So it takes the place of others of its kind that were last heard before it began, once they count as silent. */
    void hear(long backupId, BackupProgress progress) {
        Heard before = byBackup.remove(backupId);
        long beganAtMs = before == null ? clock.steadyMs() : before.firstAtMs();
        List<Heard> earlier = byBackup.values().stream()
                .filter(other -> other.progress().follows() == progress.follows()
                        && other.progress().asOf() <= progress.asOf()
                        && other.atMs() <= beganAtMs)
                .toList();
        long firstAtMs = beganAtMs;
        if (progress.follows()) {
            firstAtMs = succeed(earlier, beganAtMs);
        } else {
            earlier.stream().filter(this::isSilent).forEach(byBackup.values()::remove);
        }
        byBackup.put(backupId, new Heard(progress, firstAtMs, clock.steadyMs()));
        if (byBackup.size() > MOST) {
            byBackup.values()
                    .remove(Collections.min(
                            byBackup.values(),
                            Comparator.comparing(each -> each.progress().follows())));
        }
    }

    /** Runs that overlapped were different standbys. So one stands for the last to end, then for the last to end before that began, and so on. Gives when the first of them began. */
    private long succeed(List<Heard> earlier, long beganAtMs) {
        long firstAtMs = beganAtMs;
        for (int place = earlier.size() - 1; place >= 0 && isSilent(earlier.get(place)); place--) {
            Heard run = earlier.get(place);
            if (run.atMs() <= firstAtMs) {
                byBackup.values().remove(run);
                firstAtMs = run.firstAtMs();
            }
        }
        return firstAtMs;
    }

    private boolean isSilent(Heard backup) {
        return silenceMs(backup) > SILENT_AFTER_MS;
    }

    public List<Heard> all() {
        return List.copyOf(byBackup.values());
    }

    public long silenceMs(Heard backup) {
        return clock.steadyMs() - backup.atMs();
    }
}
