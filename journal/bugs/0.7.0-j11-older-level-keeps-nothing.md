# J11: a cluster restored from 0.5.0's archive kept nothing from before a `DROP`

**Found by** a model following earlier testers' leads.

**Cause.** Backups were kept only from level 9, since 0.5.0's command would have deleted their objects. The restored cluster stayed at level 8, and nothing said so.

**Fix.** A cluster that this release leads is at level 9 at least, and 0.6.0's command knows of kept backups. So the rule that depended on the level is gone, with the like rule for sinks' secrets. The command refuses a cluster below level 9, whose nodes are of an older release.

**Test.** `ArchiveLevelTest.norDoesANewerOneFromAClusterWhoseReleaseWouldDeleteWhatItKeeps`.
