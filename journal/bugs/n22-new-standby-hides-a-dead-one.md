# N22: a standby that starts takes a dead one of another archive out of the status (open)

**Who found it.** A model testing backups.

**How it shows.** Two standbys follow to two places. One dies, and `status` names it. The other is restarted, and `status` names no problem.

**Cause.** The voters know a run only by its kind and a random id, so a new one takes the place of any that had fallen silent.

**What was tried.** The id's first bits stood for the archive. Then a standby that was given a new place, as the manual advises at an upgrade, left a false problem for an hour, and `BackupTest` failed. It was undone.

**Test.** `FullArchiveDiskTest.norDoesTheRestartOfAnotherArchivesStandby` is marked for it.
