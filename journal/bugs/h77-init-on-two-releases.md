# H77: `init` on nodes of both releases ends the older ones

It is open.

**Found by** a model testing the upgrade.

**How it shows.** Of three empty nodes, one runs 0.4.0. `init` succeeds, the cluster begins at level 8, and that node ends with code 70. The cluster has no data yet.

**Cause.** `LevelRule.review` begins a new cluster at its first leader's level, whatever the other founders run.

**What was tried.** No fix was built. The founders would have to be asked for their builds before the first tick. That changes how every cluster starts, and so the course of every simulator seed, which was too risky at the end of the release.

**Test.** There is none, since the tests cannot run 0.4.0.
