# L20: `Ready` and `drained` ignored forks' copies

**How it showed.** An independent tester of the operator's tools retired three of 14 nodes, one at a time, each only after `status` said `Ready`. A forked query had 661 MiB of results. `Ready` came within 2 s each
time, while the new replica had 9 to 119 MiB. After the third node, delivered windows were on no running node.

**Cause.** The cluster's readiness looked at the founding shards' placement, and at each node's own word. A node that has caught up leaves out a fork that is brought to it, so that it does not flap.

**Fix.** The leader counts each established fork's working replicas that have a checkpoint (`ForkCopies`). While one is short, the cluster is not ready, no node is `drained`, and a problem says so.

**Test.** `ForkCopiesTest`, for a lost node and for a drained one. Each found two copies without the fix.

**Cost.** `Ready` and `drained` wait for forks' results to be copied. `ready` is also false for a moment when a new fork has two copies and not yet the third.
