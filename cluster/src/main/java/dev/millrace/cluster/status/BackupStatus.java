package dev.millrace.cluster.status;

import dev.millrace.cluster.control.Backups;
import java.util.ArrayList;
import java.util.List;

/** What the status says of backups and standbys. */
final class BackupStatus {
    /** A standby that has been silent for longer is taken to have been stopped on purpose. */
    private static final long MISSED_FOR_MS = 3_600_000;

    private BackupStatus() {}

    static List<ClusterStatus.Backup> list(Backups backups) {
        return backups.all().stream()
                .map(heard -> new ClusterStatus.Backup(
                        heard.progress().follows(),
                        heard.progress().asOf() == 0 ? null : heard.progress().asOf(),
                        backups.silenceMs(heard)))
                .toList();
    }

    static List<String> problems(List<ClusterStatus.Backup> backups, long now) {
        List<String> problems = new ArrayList<>();
        for (ClusterStatus.Backup backup : backups) {
            long lagMs = backup.asOf() == null ? 0 : now - backup.asOf();
            if (backup.standby() && lagMs > Backups.SILENT_AFTER_MS && backup.silentMs() < MISSED_FOR_MS) {
                problems.add("A standby's archive is " + lagMs / 1000 + " s behind, and it was last heard from "
                        + backup.silentMs() / 1000
                        + " s ago. See what 'millrace backup --follow' says, or start it again.");
            }
        }
        return problems;
    }
}
