# Simulating whole clusters

## Problem

The log, Raft, the tick tree, routing, shards and delivery were written side by side, each against fakes of the others. Their
promises hold only together, and under overlapping faults that a test on real processes meets a few times an hour.

## Decisions

These were reasoned about, and only the chosen option was built.

- **Judge only what clients see.** Checks that look inside nodes find a fault sooner, but they break with every change of design,
  and they trust the structures that they inspect. The clients write a history through `NodeApi`, and the checks read it after the
  run. The nodes' own invariants stay on, and caught three of the planted bugs first.
- **Build the reference from the acknowledgments and the log read back.** Reading back alone cannot work where retention deletes
  the log during the run. There every producer is numbered and retries until it is acknowledged, so its replies give the whole log.
- **Doubles are multiples of 2^-20, up to 2^27.** Adding them in turn rounds, so a sum that depends on order shows. The reference
  adds them as longs and rounds once, which needs no big numbers.
- **Each run draws a subset of the kinds of fault.** With all of them in every run, the cluster would be down most of the time, and a
  rare kind would seldom meet a working one.
- **The product says when the next disk may be lost.** The simulator waits for `ready` and looks no further. If that word comes
  too early, data is lost and the run fails.
- **Half of the runs end by losing a disk or a node.** This was added when a bug that had been fixed was planted again, and 600
  seeds missed it. That patch has not been run again since, so the gain is not measured.

## Bugs that it found

Seeds are not given, since every change to the cluster or the simulator changes what they mean.

| Seen as | Cause | Fix |
|---|---|---|
| A node that was declared lost stayed "down", and the cluster was never ready. About half of the 18 failures in the first 400 seeds were of this kind | The leader took the node's last report, under 750 ms old, for its return | A lost node returns only by asking to, once it has seen that it is lost or has restarted |
| `DATA_LOST` after the loss of one disk; 1 in 1,000 | Two replicas took the third's checkpoint and overwrote their own, while the results before it were on the third alone | A replica that could carry on alone copies those results before it jumps |
| `DATA_LOST` after a join and a power cut, with no disk lost; 1 in 1,000 | A new replica with a checkpoint beyond a gap in its results counted as saved, so the one that had them could be removed | A checkpoint counts only with every result before it |
| Results 2.8 s late in a healthy cluster; 1 in 1,000 | A voter on a detour had a dead parent. Raft still brought it ticks, so it never noticed, and its submissions were lost for 5 s | A tick from Raft ends the detour |
| No leader for good, after the operator's word had been acknowledged; 1 in 1,000 | Raft keeps "declared lost" in memory, and the other voters restarted before the vote had moved | The reply waits until the vote has moved |
| A node made slow refused 206 of 250 requests, and routed none away. Found by the rerouting test | With small jobs the cost estimate moved 1% a job, so the router still thought the work was quick | Long jobs weigh more. It then routed 90% of its records away, and refused 53 requests |
| An acknowledgment took 1,016 ms after a relay froze, in 22 nodes; 1 in about 4,500 | The same kind as the dead parent above, which had been fixed too narrowly. A former parent was still pushing ticks | A parent is judged only by the ticks that it sends itself |
| All three replicas of a shard were 5 s late a minute after a power cut, with 150 KB of memory a node; 1 in 4,000 | Probably this, from reading the code: live partials fill a late replica's inbox, which then drops the reruns of all but two epochs | Earlier epochs have a second budget. The seed then passed, but the change also altered its course |

## Wrong guesses

- The first `DATA_LOST`, on a single node, was the simulator's own. A fake pool ran a task at once and delivered its result later,
  so the next task of the same queue could overtake it. Real threads cannot do that. Pools now keep a queue's tasks apart.
- "One wrong clock at a time" was too loose. The leader knows clocks by readings up to 3 s old, so two that went wrong 0.7 s apart
  outvoted the third, and time ran 160 ms ahead. The faults now keep 5 s apart. The product was not changed: two large errors the
  same way within 3 s, among three voters, would move time for good.
- A node that joined after all three founders had died waited for ever, since its list named only them. The simulated operator
  now keeps that list up to date, as a real one must.
- A power cut that waits for the next disk call can land up to 50 ms after the faults "end". Once the cluster was called ready
  just before it, and the recovery was judged as healthy time. The run now lets that blow land first.
- Slow subscribers were at first counted in the delay of a healthy cluster, although the API lets them fall behind.

## Known and not checked

A name is created again only if its results do not expire. `ExpiredLivesTest` covers cursors in an earlier life that has expired.

## Long runs

| Commit | Seeds | Failed |
|---|---|---|
| 03f31b0, with milder faults and no lone faults | 6,000 | none |
| 785fe9a | about 4,500, then stopped | 2: the former parent, and the power cut that landed late |
| 832ca7f | 4,000, then stopped | 1: the full inbox |
| 9886fca | 10,000 | 10: `Prompt` 4, `Converges` 2, `BarelyFlinches` 2, `NeverSilentlyStale` 1, an invariant 1 |
| 250aa6b | 10,000 | 8: the same, without `Converges` |
| 08da592 | 10,000 | 10: `Prompt` 4, `BarelyFlinches` 3, `Saved` 1, `Final` 1, an invariant 1 |
| 58d7872 | 10,000 | 6: `Saved` 2, `Prompt` 2, `Final` 1, an invariant 1 |

Those four ran seeds 1 to 10,000, with the same checks and faults. No run of 10,000 has been clean. They led to these fixes:

| Seen as | Cause | Fix |
|---|---|---|
| Two nodes never came back after a power cut | Both were former voters, and their `--join` lists named only each other | A node with no view also asks the voters that its disk names |
| No leader after one node of three was lost | The status said ready just after a cancelled drain, when Raft had already removed that voter | Ready needs Raft and the view to agree on the voters |
| A heavy query's window was over 1 s late after a lone fault | Its lane opened just then, and the new replicas waited 2 s for a checkpoint from the silent one | A lane that has just opened starts from nothing at once |

### What failed at 58d7872

| Seeds | Seen as | Cause |
|---|---|---|
| 833, 9585, 5763 | An acknowledged record is lost and its offset is given out again. In 5763 an invariant stops a node | `raft/charter` is corrupted on a running voter, and the cluster stays ready because it is read only at a start. A second voter's disk is then emptied or made old. When the first restarts, it erases its Raft log. Two damaged disks are more than the contract covers, but the operator had no way to know of the first |
| 4685, 9414 | A window is 301 or 402 ms late | Both come within 2 s of a power cut on every node, just after the status says ready. 08da592 made ready stricter, though not for heavy lanes, and did not end these. Not traced further |
| 2557 | A 410 for a cursor that has no results after it | The query had been dropped and had expired. Probably a node's view jumped over both, and it then assumes that results were deleted |

Seed 9583 failed until 250aa6b and has passed since only because its course changed. A lone voter's clock jumped 2.2 s ahead while two
nodes were joining, and time followed it. The simulator counts machines, not voters, when it decides how wrong a clock may be.

### Four more runs of seeds 1 to 10,000

Those causes were mended ([more-than-one-loss.md](more-than-one-loss.md)). 4685 and 9414 were not about readiness: a former parent sent a
healthy node a whole view one tick ahead, and it dropped its open partials. With that ignored, both passed on the same course.
Tables, alarms and reserves entered the simulator between these runs.

| Commit | Failed |
|---|---|
| c2f40ee | 12 |
| Just before 06d2d97 | 32, most of those examined from the new tables |
| Just before b687786 | none |
| a652864 | 2 |

| Seen as | Cause | Fix |
|---|---|---|
| Results lost with one disk | A replica of a new heavy lane jumped without them, since it had no checkpoint, though it could have started from nothing | That counts as able to carry on alone |
| Every checkpoint of a shard gone with one disk | One review cut the log on a replica's word, and removed that replica | The two are never decided together |
| No leader, with one of three declared lost | After a restart, a third voter's promotion looked uncommitted, and was withheld from a log that had it | The leader first asks whether it has |
| Heavy windows 400 ms late after a restart | Reports from the first moments marked the shard behind | It must stay late for 800 ms |
| Heavy shards seconds late | Each rerun from before the cut waited 500 ms for a table that had forgotten it | They do not wait |
| Committed ticks lost with one old disk (9982 at a652864) | A voter that was declared lost had returned, but the word lived for 60 s, and waived the gate when that voter next went down | Hearing from the voter ends the word |

**Not mended:** in 4947 at a652864, both copies of a voter's charter rotted, it crashed 11 ms later, and another disk was emptied. The cluster
stopped and said why, as it should after two lost disks, but the simulator expects it to mend. The last fix above came after that run,
and 10,000 seeds have not been run on it.

`jump-without-results` needed a disk lost within moments of two replicas' jumps. A fault now aims at that, and the bug is caught in 22 seeds.

One check changed. A task that began during "no idle time" could run on for seconds after the faults ended, and was judged as healthy time.
The calm now begins once such tasks have ended.

### Rings in the tick tree

At f3f4a27, 2 of seeds 1 to 10,000 failed, both on `Prompt`. They looked unrelated, but a trace of every message showed one cause.

While ticks were stopped or slow, nodes went down their lists of parents, past the voters to the `--join` addresses, and came to follow each
other in a ring. A former parent pushes for up to 1.5 s more, so ticks still entered the ring, each member was served by its own parent, and
the cluster said that it was ready. When that push ended, the ring starved in a healthy cluster. Its members went further down their lists,
where they found each other and drained nodes, and waited twice as long at each step.

| Seed | Seen as | The ring | Without ticks | Worst window with the fix |
|---|---|---|---|---|
| 1332 | An alert 356 ms late | n6 and n8, fed by n5, with n7, n9 and n10 below them | The entry node n9, for 488 ms and then again | 16 ms |
| 4778 | A heavy lane's window 760 ms late | n5, n9 and n8, fed by n11, with n12 and n13 below them | The subscriber's node n12, for 1,079 ms | 1 ms |

The fix: when a stand-in that had been serving falls silent, the node asks its natural parent once, and only then goes on down the list. To
keep each seed's course, it was put on f3f4a27 and switched on only when the calm began. The messages were the same until the ring starved,
and then the starved nodes asked the leader. Both seeds also pass with the fix on from the start.

**Not mended:** a ring can still form, and its members then go without ticks for one wait of about 160 ms. A depth in each run of ticks would
expose a ring before it starves. That was not built, since it changes the wire format to save a wait that is within the promise.
At 2c43a8e, which has the fix, all of seeds 1 to 10,000 pass.

### After shards began to split

At fcb022b, 22 of seeds 1 to 2,400 failed. At f1d9017, 11 of seeds 1 to 5,000 do. A seed's course changes with the code, so one that passes
after a fix proves little, and the count of each kind is the evidence.

| Seen as | Cause | Fix |
|---|---|---|
| `Saved`, once in about 9,000 runs: every copy of a fork's results lost | A node with an empty disk was ready without its forks, so the next disk was emptied too soon | It waits for its established forks. `ForkTest` fails without that |
| `Accounted`, folds: half of all failures | A graph kept a row block for each version of a schema, up to 4 MB whatever its budget | Blocks keep within the budget. Most runs that were never level went too |
| `Accounted`, subscribers | 100 that never read each took their few kB before any was 500 ms late | Those that have waited longest are shed once the share is far overdrawn |
| `BarelyFlinches` | A request that was passed to a frozen node waited 1.5 s | It is given up after 600 ms of silence |
| `Converges`, with under 1 MB planned | Forks took turns one at a time, a tick each | They may pull 32 kB between them. It mended two of three such seeds, and no real heap is that small |
| An ordinary query lost its last windows to a DROP | Its fork was 2 s late from a fault | Lateness counts only while founding shards keep up, and must last 8 s |
| Time at half speed under a new leader | It looked for a right clock within 60 ms of a tick that was 100 ms stale | A witness may be up to 1 s ahead |
| `EvenlyStamped` | Time that was lost between two ticks was not marked | It is, past 200 ms. This came after the run of 5,000 |

Counting the account by caller found both overdrafts in one run each.

Two checks changed. `EvenlyStamped` took an alarm's line for a window, though after a hold its mark comes from earlier ones. `Final` excused a
stop for disk for ever after one disk was filled, and never when all were small. It now excuses one during either fault, and for 10 s after.

**Not mended:** the seeds in `docs/simulator.md`. In 337 stamps were 2.3 s behind after nodes had started with wrong clocks. In 1293 the node
was slow as well as cut off. The others were not traced. A newborn fork does not count towards readiness, since it rests on its parent's checkpoints.

## The seeds at the end of the redesign

At f1d9017, 4,989 of seeds 1 to 5,000 passed. None of the other 11 shows a wrong value, lost data or a node that threw.

| Check | Seeds | What happens |
|---|---|---|
| `EvenlyStamped` | 626, 1944, 2880, 3636, 4751 | Time slips by 0.25 to 2.1 s in an unmarked window. A later commit marks time that is lost between two ticks |
| `Converges` | 337, 4327 | The status does not become ready and level within 60 s |
| `Accounted` | 585, 941 | Windows take 1.8 times their share of a heap of a few MiB |
| `NeverSilentlyStale` | 1293 | A subscription stays open for 4.1 s on a slow node that is cut off |
| `Prompt` | 4855 | A window is 679 ms late |

At cda5560, 9,999 of 10,000 passed. Only the first kind above was mended in between, and a commit changes a seed's course, so the others may remain.
After the change to `Budget`, 8,750 of those seeds were run again, and again only 6106 failed.

## Seeds that failed in release 0.3.0's last runs

| Seed | Check | Cause |
|---|---|---|
| 770164 at ff47c21c | `Converges` | [C40](bugs/c40-reader-sent-away.md), mended |
| 351 at ff47c21c | `Final` | [C41](bugs/c41-stops-by-stale-sizes.md), mended |
| 770091 at ff47c21c | `NeverSilentlyStale` | [C43](bugs/c43-window-stands-in-a-partition.md), open |
| 315 at ff47c21c, 482 at 4049e60b | `Prompt` | A fork was still working off its backlog when the calm began |
| 880445, just after C40's fix | `Stacked` | On a heap of 1 MB, a subquery's window of 38 KiB passed the 2.5% that another query may read. The query stopped and said so, which the check does not allow |

A fork may catch up before it is judged, but the simulator waits only until it passes the moment at which the cluster was ready. By then it is behind by as long as that took: 2.2 s in 315, and 4.3 s in 482,
which plan on 372 and 146 kB. In 315 it went at eight times real time, and half a second later its windows took 26 to 61 ms. In 482 it was still gaining when the load ended.
The check was left as it is, so such a seed can fail again.

## Seeds until each planted bug was caught

The counts are from several commits, and change with the code.

| Patch | Seeds until caught | Caught by |
|---|---|---|
| `close-on-timeout` | 1 | `Final` |
| `cut-log-early` | 1 | `Converges` |
| `stale-subscribe` | 1 | `Seen` |
| `skip-raft-sync` | 2 | `Converges` |
| `skip-results-sync` | 2 | `Saved` |
| `leak-merged-partial` | 1 | `Converges` |
| `publish-given-up` | 6 | `Final` |
| `shed-before-edge` | 6 | `Final` |
| `outrun-newborn` | 46 | `Converges` |
| `ignore-full-room` | 162 | `Accounted` |
| `forget-producers` | 4 | A node's invariant: offsets have no gaps |
| `skip-batch-sync` | 6 | `Converges` |
| `trust-own-clock` | 6 | `NeverSilentlyStale` |
| `accept-overlap` | 12 | `Final` |
| `delete-records-early` | 14 | `Converges` |
| `jump-without-results` | 22 | `Saved` |
| `silent-cut-off` | 82 | `NeverSilentlyStale` |
| `drop-vote-gate` | 102 | A node's invariant: the leader's log takes an entry |
| `one-copy` | 170 | `Converges` |
| `abandon-dropped` | 6 | `Final` |
| `overfill-cache` | 34 | `Accounted` |
