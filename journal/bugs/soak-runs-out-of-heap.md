# Queries over long values ran every node out of heap

## How it showed

The promise check ran `python3 -m promises soak --seed 4711` on three nodes of 1 GiB. After about five minutes all three ended with `OutOfMemoryError`, and two did
again 40 s after their restart. It was in `long_text_4711_0_30`, with 21 queries over values of 15 MiB. That broke P39, P40, P41 and P43.

It came back with three users who all ran `long_text` with 21 queries, mostly over 15 MiB, and waited 10 or 25 s before their `DROP`. Five nodes died in four minutes: two
in the same second, and others again after their restart.

## The cause

Little was outside the account. In six dumps 455 to 573 MB were live, and `windows` was within its share. But 14 to 22 arrays of 15 to 67 MB lay in 350 to 520 MB of
regions, and G1 on Java 17 never moves those. No free stretch was left for the next one. Each time it was a fork's step that asked: for a checkpoint's buffer, or for
a longer array of keys. Replicas take the same steps, so they die together, and again when they replay them.

Reading that code showed a second cause, which needs no crowd. A pane's cell holds the total of its own and all later panes, so one long `MAX(text)` is copied into up to 63
others in one go, between two looks at the shard's room. Regrouping a tile does the same for every pane of the window.

## The fix

No estimate can tell where the heap is free, so work that makes large arrays and can be done again now outlives their failure. See `LargeArrays`.

| Work | When it finds no room |
|---|---|
| Any work on a shard's windows, checkpoints and restores too | The engine is discarded, and the replica rests and starts again. `FailedSteps` has the largest fold split off, and in the end stopped |
| A fork's fold | The worker is discarded, and the batches are asked for again |
| Encoding or receiving a message | It is lost, as any may be |
| Reading or fetching a checkpoint, or copying results | It is tried again. It never counts as missing |

Nodes therefore run without `-XX:+ExitOnOutOfMemoryError`. Any other such error still ends them with code 3, and `HeapFailures` finds those that Netty or a connection would only log.
One that is thrown in a callback of a future that nobody reads would go unseen, as a bug there would.

Copies into panes are counted as they are made, and fail the step once they pass a fork's largest state. A buffer of over 16 MiB no longer doubles, and a fetched checkpoint gets its whole array at once.

## Wrong guesses, and what was left

- That giving up the dropped queries set it off. The episode alone never ended a node. It needs forks that get their turns before the `DROP`, and a neighbour.
- That a share was far past its limit. `folds` said 436 MB of 61 in one run, but most of that was only set aside.
- Another collector would cover every array. But the ones that compact them pause for too long or [cost too much](../jvm-profiles.md).
- Checkpoints and keys in pieces would make failures rarer, and change much of the engine. Partials and results would remain.

## The tests

`FullHeapTest` and `FrameCodingTest` run out of a real heap, in a JVM of their own. `NodeProcessTest` has the exit. The three users then ran for five minutes: three steps
found no room and were taken again, and no node died. Nor did any in [30 minutes of the soak](soak-bystanders-are-late.md), where one step was taken again.
No folders were kept from a cluster in the old loop, and later attempts to make some ended no node, so a start on such folders has not been tried.

## The cost

A failed array costs the node two full collections, of 100 to 300 ms each on 1 GiB, and its shard a replay from the checkpoint.
