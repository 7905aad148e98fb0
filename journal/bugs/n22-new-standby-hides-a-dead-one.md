# N22: a standby that started took a dead one of another archive out of the status

**Who found it.** A model testing backups.

**How it showed.** Two standbys followed to two places. One died, and `status` named it. The other was restarted, and `status` named no problem.

**Cause.** The voters know a run only by its kind and a random id, and a new one took the place of all that had fallen silent.

**A failed attempt.** The id's first bits stood for the archive. Then a standby that was given a new place, as the manual advises at an upgrade, left a false problem for an hour.

**Fix.** Runs that were at work at the same time are different standbys. So a new run stands for the last that ended before it began, and for those that that one stood for, but for no other. The number of standbys that are missing stays right.
If the one that was stopped first is the one that returns, `status` gives its old lag for the other's.

**Tests.** `FullArchiveDiskTest.norDoesTheRestartOfAnotherArchivesStandby`, and `standbysThatAllBeginAgainElsewhere...` for what the first attempt broke.

**Cost.** A standby that is stopped on purpose beside another is among the problems for its whole hour.
