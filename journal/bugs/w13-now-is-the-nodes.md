# W13: now() with no FROM was the node's clock

**How it showed.** `SELECT now()` gave the node's time, and `SELECT now() FROM q` the cluster's. It was on the first list of known bugs.

**Cause.** The time came with the lookup of what is read, and was taken before planning, for every statement.

**Fix.** The binder asks for the time only where it is used, and a statement with no `FROM` then waits for a tick. `SELECT 1` still asks the cluster nothing.

**Test.** `ProtocolTest.nowIsTheClustersTimeWithNoFromToo`.

**Cost.** `SELECT now()` takes a tick, and fails on a node that is cut off. A pool should check its connections with `SELECT 1`.
