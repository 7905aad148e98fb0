# J3: with 16 backups kept, the one from before the newest mistake was thrown away

**Found by** a model testing the operator's tools.

**How it showed.** After 16 purges by a job, a stream was dropped. `--as-of last-deletion` restored an older backup, with none of the stream's later records.

**Cause.** The later of the two closest backups went, whatever it was kept for. A mistake always comes sooner after a job's run than the next run does.

**Fix.** Only repeats of the very same deletion are thinned, and never their first or latest. See [what an archive keeps](../what-an-archive-keeps.md).

**Tests.** `KeptStatesTest.aJobThatPurgesPushesOutNoOtherBackup` and `manyDeletionsDoNotPushOutTheFirstOrTheLastAndAllGoAfterADay`.
