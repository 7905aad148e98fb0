# C2: `DROP` and a restart did not get rid of a query's work

It was on the first list of known bugs.

## How it showed

A shard that was stuck in one query's step stayed so after the `DROP`, and each start ran the step again.

## The cause

Nothing could interrupt a step. And only forks were ever given up, so in a founding shard a dropped query's last work was owed for ever.

## The fix

- A step asks, as it counts work, whether the query in hand has since been stopped or split off at an earlier time, or its run has ended.
- A query that is given up before its first window owes nothing. It used to owe the epoch in which it began, which in a test on real nodes was the costly one.
- A dropped query that passes a limit is split off like any other, and its fork is given up.
- For work that no limit sees, `DroppedWork` counts on disk the starts that began a dropped query's last work and did not finish it. After three, or
  once a founding shard has stood in one step for 10 s, the node runs it no more. It is split off, and its fork stands still until it is given up.

Giving up a dropped query's work at every start would have been simpler. But then any restart within seconds of a `DROP` would lose its last windows.
Recording the step in hand as the node dies would be exact, but the JVM exits at once when it runs out of memory.

## The tests

`BoundedStepsTest` has a scene for each way. One shows that a replay which is merely interrupted still ends as usual.

## The cost

The queries that were dropped in the same few seconds as the culprit may be given up with it. The same happens if every replica is killed three times
before it has replayed them. Only windows that nobody was given are lost so, since the log has [the reach](l3-stop-takes-back-windows.md) of the rest.
