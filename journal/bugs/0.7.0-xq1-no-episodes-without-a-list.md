# XQ1: behind a receiver that refuses to list its alerts, a later outage pages nobody

It is what is left of [Q1](0.7.0-q1-second-outage-pages-nobody.md). **Found by** a model reading the caveats of the manual.

**Cause.** A sink that has just begun on a node learns its alerts' [episodes](../episodes.md) from the receiver's list. With no list, a new label would double each alert that is firing, so it sends none.

**A fix that is built, and not merged.** `experiments/logged-episodes.patch` keeps the episodes in the log while a node has no list, and the next node goes on from there.

| Way | Why not |
|---|---|
| Name episodes all the same, from the node's memory alone | A key that clears while its sink changes its node would fire until it lapses, for 7.5 minutes. 0.6.0 resolves it at once |
| Take turns among a few labels, and resolve them all | A node with no memory may pick the last one again, and page nobody |
| Keep the plain alert, and fire a second one for `min_firing` | The second is resolved while the key is still raised |
| Log only what changes, and let the view keep the rest | Built. It avoids what ruled out the sink's notes, which go whole into each move |

- A post waits until its new or ended episodes are logged. If an end were logged after its post, the next node could keep the name of a resolved alert, and page nobody.
- The exception is a key that one post both resolves and fires, whose episode changes only once the post is taken. At first it changed sooner, and random runs showed a retry that resolved the new episode and left the old one firing.
- An episode that goes on is logged again once a minute, so entries expire by themselves. Each has its node's time, so a node that was paused overwrites nothing newer.
- An alert for which its node has no room is never resolved, and lapses. One seed showed alerts resolved with no label, probably for that reason.

With it this bug's test passes, as do three new ones, `EpisodesTest`, `PagingTest`, `SinksTest` and `SinksOfManyTest`, and on real nodes `SinksOnAClusterTest` and `PagingOnAClusterTest`.

**Why it is not merged.** The simulator's receivers give no list, so the patch shifts every seed that has a sink to Alertmanager. Seeds 6000001 to 6000009 pass. Seed 6000000, of the quick set, then fails `Prompt` with a window that is 441 ms late, 3.7 s after its cluster is ready.
That was not traced, and the quick set's other 60 seeds with sinks were not run. Those are the steps that are left.

**What it showed besides.** Most tests of sinks run with no list, and so with no labels. With labels they found three faults that a receiver with a list may meet today, and the patch mends those too.

- A post that is tried for over 4.5 minutes gets another label at each try, and so another `Idempotency-Key`.
- Labels are not counted in a post's length, so one of 256 KiB had 317.
- A post that both resolves and fires a key changes its node's memory before it is taken, as above.

`SinksOfManyTest.anAlarmThatIsBehind...` also failed. Its fault makes tasks wait 100 s on average, and a wait that was under way seems to have used up 115 s of the 120 s that follow. So any shift of its course could fail it. The patch counts those 120 s from the alarm's own result.

**Test.** `EpisodesTest.eachOutagePagesThoughTheReceiverRefusesToListItsAlerts`, which is expected to fail.
