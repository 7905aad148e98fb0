# H77: `init` on nodes of both releases ends the older ones

**Found by** a model testing the upgrade.

**How it showed.** Of three empty nodes, one ran the older release. The cluster was founded at the newer level, and that node ended with code 70.

**Cause.** `LevelRule.review` began a new cluster at its first leader's level, whatever the other founders ran.

**Fix.** Every connection's greeting already holds its sender's level, and empty nodes greet one another before they found a cluster. `PeerNetwork` keeps the peers whose last frame came from an older build.
If there is one, a new cluster begins at the older level, and the operator finalizes as after any upgrade.

| Other options | Why not |
|---|---|
| Ask the founders for their builds before the first tick | It changes how every cluster starts, and so the course of every simulator seed. That kept the bug open in 0.5.0 |
| One flag that is never cleared | Nodes that were all upgraded before `init` would begin at the older level for no reason |
| Look at the open connections | An older node that is restarting at the first tick would be missed |

**What it leaves.** A node of the older release that first speaks after the founding is refused, as by any finalized cluster.

**Tests.** `LevelRuleTest` and `PeerNetworkTest.anOlderBuildIsKnownUntilItsNodeIsHeardWithThisOne`. The tests cannot run 0.5.0, so real nodes were tried by hand, once each:

| Nodes | Before | After |
|---|---|---|
| Two of 0.6.0, one of 0.5.0 | Level 9, and the older node ends with 70 | Level 8. After its restart with 0.6.0, `finalize` gives level 9 |
| One of 0.6.0, two of 0.5.0 | Not tried | The same |
| The older node first or second in `--join`, with `--await-init` | Not tried | The same |
| Three of 0.6.0 | Not tried | Level 9 |

**Cost.** Two comparisons for each frame.
