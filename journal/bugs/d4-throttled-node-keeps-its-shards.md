# D4: a throttled node kept its shards

**How it showed.** An independent tester of the core let one node of five run for 20 ms in every 200, as under a CPU quota. With no producer on it, it still had its shards after 120 s. No result was wrong.

**Cause.** A node times itself with a timer that it sets while it is running. That timer was 2 ms, so it fired within the same turn, and never met a pause.

**Fix.** The four samples now use timers of 23, 47, 71 and 97 ms. `AwkwardNodesTest.aNodeThatRunsATenthOfTheTimeLosesItsShards` fails without that.

**Cost.** A sample is up to 95 ms older.
