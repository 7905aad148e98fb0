# E72: after a loss, a look-up of latest rows said nothing

**Found by** an independent tester of the clients, as a suspicion. The simulator showed it after `accept-loss` and after a restore: an acknowledged key was missing, and the answer had no mark.

**Cause.** Losses are told in windows, and a query with `DISTINCT ON` has none. Nothing set its answer's `gap`.

**Fix.** The replica marks its answer if the log has named a loss for the query's shard, or a lost end, since the query was created. For a query that has been in a fork, any loss counts. `SELECT` gives a notice.
The view keeps those losses for good, so nothing new is stored.

**Dropped.** Ending the mark after a while, or once a key has a newer record: a lost record may have been its key's last, or have had the greatest time.

**Test.** `LatestAfterLossTest`. Its two losses fail without the fix.

**Cost.** The notice stays until the query is created again. It also comes if the lost records were another stream's, or if a loss only [could not be ruled out](l9-old-disk-beside-a-lost-one.md).
