# C51: `status` said "not ready", and listed no problem

**How it showed.** The second promise check of format 5 saw it twice on starved cores, and left it unsettled. The simulator shows it with one slow node that restarts, and at the start of a healthy cluster.

**Cause.** `ready` and `problems` were worked out apart. A node that was up but had not caught up was only shown as `starting`. Shards or votes that had yet to move were not shown at all.

**Fix.** Each condition of `ready` now has a sentence. `UnreadyNodes` names a node that is up and not ready, with what its report shows: copies to fetch, or results that are 200 ms behind or more.
When a cluster is ready has not changed.

**Tests.** `ReadinessTest.aNodeThatIsTooSlowToCatchUpIsNamedAsBehind` and `aClusterThatIsNotReadyAlwaysSaysWhy`.

**Cost.** An ordinary start lists problems until it is over. The leader writes these sentences, so they are in no node's log or `problems` metric. A report does not tell the warm-up from
catching up with the log, tables or checkpoints, so one sentence names them all.
`RedundancyTest` had expected no problem just after a drain, while the cluster was not ready. It now expects this one sentence then, and none once the cluster is ready.
