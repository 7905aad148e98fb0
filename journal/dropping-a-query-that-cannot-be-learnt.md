# Dropping a query that cannot be learnt

**The problem.** [F1](bugs/0.7.0-f1-exceptions-end-every-node.md) and [F2](bugs/0.7.0-f2-nested-condition-hangs.md) showed a hole in "`DROP` always works". The remedies for a harmful query all act on shards.
But every founding graph learnt every query in the catalog at each start, even one that was dropped long ago or had been split off. And a node that ends within a second of its start never logs the `DROP`.

**The design.** It adds no message and no change to the log.

1. A graph does not learn a query that ended by the cut, and a fork's does not learn one that left before it began. That also shortens ordinary starts.
2. `FailedStarts` counts in a file the starts that did not get through their learning. The fourth in a row is wary, and folds nothing for 10 s once it has joined.
3. In a wary start, `DroppedWork` takes every dropped query that still owes work for a suspect at once, and splits it off at its shard's floor.
4. The founding graphs then pass over those queries. The rare batch from before that floor is folded apart, by a graph that has them, so no partial ever lacks a query.
5. Starts stay wary until the cut has passed them. The file keeps that time, and a later start learns nothing while its view is from before it. The first design lacked this, and its next start read the `CREATE` again and ended.

The fork then has its usual trials, and is given up. If its windows may have been given, that takes `accept-loss`, as for any stuck fork.

| Also considered | Against it |
|---|---|
| Catch what learning throws, and learn the query plainly | It does nothing for a hang, another thread may meet the full heap first, and it would hide bugs from the tests |
| Note each query on disk before it is learnt | A sync for each of 200,000 queries |
| Learn a query only when its first batch comes | The first batch after a burst would wait for all of it, which is what learning ahead avoids |
| Stop the query without a `DROP` | Starts fail for many reasons, and the node does not know which query is to blame |

**What is left.** A live query that is already in a fork is learnt with its first batch, which may be after the count has been cleared. Its `DROP` must then get in before a record on its stream does.

**Test.** `UnlearnableQueryTest`, in which any node ends that learns a large plan.

**Cost.** One small synced file at each start but the first. A node that is stopped three times in a row before it has joined waits 10 s at its next start, while others fold its batches.
