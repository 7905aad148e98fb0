# Being late makes no forks, and forks go back

## The problem

One node held 2,000 small rules on measured time with about 40% of four cores. After one pause of 8 s it had 32 to 64 forks, and fell behind for good ([Y1](bugs/0.7.0-y1-forks-on-measured-time-never-rejoin.md)).
The report blamed the state that piles up in a hold. That was a guess from reading, and so was ours. A line printed at each shed showed four other causes.

| Seen | Cause |
|---|---|
| Each founding shard shed 90 folds with 7 MB of state, against a limit of 107 MB | Groups that a window reads count as output. The ten windows that close at a hold's end were held to the limit for one |
| Three seconds later, 34 more folds with 2.6 MB | A step may add a third of the state and 8 MB. A backlog adds more, and the costliest folds went, though each had only 80 kB |
| Every request made four forks | Even for 400 kB in all |
| 68 late forks used a core, and their reruns read 4.6 million rows a second in all | Nearly all of that core folded live batches, whose partials the forks dropped. A family forgot within 10 s that its fork was behind, and in a crowd it is asked less often. Those passes also filled the memory that reruns wait for |

## Not splitting

| Option | Verdict |
|---|---|
| Founding shards take parts, and leave rows in the log | Not built. State was not the first cause. Eight shards would each read the backlog, while other streams wait for them |
| Cut the hold first | It makes rows late to save CPU. The cut for a room that is really full stays |
| Multiply a step's limits by the seconds that it catches up on | Built (`view.Surge`, `shards.Surges`). Alone it was not enough: the hold was cut, the state fell, and its regrowth shed 32 forks outside any hold |
| Shed a small fold for growth only at the limit of memory | Built, as folding already did. With the last, three stalls left 6 forks, made when the room was nearly full, and the CPU as it was |
| Let founding shards spill a surge's results | Built and taken out. A spill must know its queries' retentions in advance, so 9 tests got no windows. It would also have synced files on a founding shard's thread. The results may take 1% of the heap instead |

A surge's height comes from the ticks: a hold's length so far, or how far a watermark outran both the clock and its own last move. So round stamps, which move it seldom and far, make none. The controller allows only for holds,
since data that goes on running fast is a lasting cost. Small loads now share a fork while it stays under half of its budget.

The price is that a shard's other queries wait once for up to 32 seconds' work, and that a query which turns costly in a hold leaves later.

## Rejoining

| Option | Verdict |
|---|---|
| Merge a fork's checkpoint into the founding shard's | Not built. It would take alarms too. But the founding shard would wait for the fork, and a late fork must first catch up, which is what it cannot do |
| An understudy, as on arrival time | Built. `CREATE OR REPLACE` on measured time already had the handover, and notices were already joined by the second |

An understudy lacks the rows that were stamped ahead before it began. So its first window starts past `max_ahead`, or past the newest believed stamp (`view.MeasuredMove`). A replacement may give up rows from a wrong clock in the end,
but a move must change nothing. So none begins while an unbelieved stamp, a mark or a loss reaches further. A replay that has had a loss thus stays in its forks, as it did in 2 of 10 seeds.

A late fork's queries rejoin too, if there are several and none is large. No report has the cost of folding, so one that is split off again as it rejoins gets no second try while it is late. The first version asked for 2 s of calm
after the split, which forks that stood before that point never showed.

## One pass

Four to sixteen forks that each cost under 20 units a row share their live pass (`fold.Convoys`). The graph keeps its partitions apart, so no format or rule changed. A convoy blames nobody: after an overflow its members fold alone again.
In `SharedPassTest` eight forks count less than twice the work of one. Its gain on real processes was not measured. With its thresholds opened wide, 30 seeds of the simulator formed 207 convoys, and passed.

Reruns are not shared. Forks take turns for memory and drift apart by many seconds, and a convoy's pass for one fork would cost about four of its own.

## On real processes

One node with a heap of 2 GiB on four cores of a busy machine, 2,000 rules, and pauses of 8 s.

| Run | Outcome |
|---|---|
| Three pauses at 1.9 to 2.4 million rows a second, on the clock, three times | No fork. Results were current at the first look, 20 s after, eight times, and after 37 s once. The node used 40 to 44% of the cores before, and 33 to 44% after the last |
| Ten pauses 30 s apart at 2.4 million, on the data, once | No fork and no late row. It used 2.0 cores before, and 1.7 to 2.1 after each of the first eight. After the ninth it was still working off a backlog, on 3.3. Results were current 16 s after the tenth |
| 0.6.0 with 32 forks after one pause, then upgraded, once | Results were current 440 s after `finalize`, having been up to 390 s behind, on 1.7 cores against 1.8 before the pause. An unplanned stall near the end made 7 forks for want of room |

## What is left

- Alarms, patterns, sequences and readers of results never rejoin. That needs a merge of checkpoints.
- A hold keeps the watermark at its start until the whole backlog has landed. At these loads that can fill the room, so the hold is cut, and 5 to 25 million rows came late in each pause of the first row above. One that trailed the slowest producer would need far less.
- A late crowd reads its backlog at only 15 to 65 million rows a second in all, with cores to spare. The likely causes are the turns, of which only three run at once until a fork has had about five, and the share of memory for folds, which was often at its limit.
- A storm on arrival time still splits by the groups that it reads. Those queries rejoin as before.
