# Y2: a restart makes a busy cluster late on measured time (open, in D3)

**Found by** a model that ran the storm on 0.6.0 with faults.

**How it showed.** Three nodes on 8 cores took 2 million records a second on measured time. After the leader's restart, results were 25 to 44 s late, and up to a fifth of the records were late.

## The timeline

`experiments/storm_timeline.py` printed each node's work by the second. This run was of commit 9f02878b5, with three nodes on five cores of a shared machine, 20,000 queries and 2.2 million records a second. They used 4.3 cores before the fault.

| Second | The returning node's cores | The other two's | What happened |
|---|---|---|---|
| 0 | | 3.7 | The leader is killed. The hold lasts a second, and the backlog is taken in the next |
| 1 to 4 | | 4.6 to 3.4 | All is well, with two nodes |
| 5 to 12 | 1.7 to 2.6, once it answers | 2.5 to 3.4 | It has started again. It takes no record, and has no shard running. The others' backlogs reach 0.3 to 0.9 s, and there is a short hold |
| 13 to 20 | 1.6 to 2.5 | 2.7 to 3.2 | Intake swings between 1.5 and 2.8 million. A hold begins, and no window closes. Four requests are refused |
| 21 | 2.9 | 1.0 | The load ends |
| 21 to 37 | 3 to 4, until its warm-up ends | 0.5 | The hold goes on, on idle cores |
| 38 | | | 25 s of windows close at once |

## The causes

1. **Measured time cost twice what arrival time does,** so the cluster had no room. That was lessened apart, by lanes that end where such windows close.
2. **The returning node's warm-up took 40% of the shared cores for 25 s.** It runs at a low priority, which was taken to be enough. But each node is a session of its own, and Linux's autogroups divide the cores evenly among sessions before any priority counts. Containers on one host are divided likewise.
3. **A hold stops the watermark altogether,** for as long as any producer is about a second behind. So acks that take a second make results 20 s late, and then the hold runs out, and the rows that are still behind are late.
4. **The load's end adds 15 s.** After a stall, a steady producer is awaited until it is on time again, has said that it has finished, or has been silent for 15 s. The storm's producers said nothing, so a stall in the load's last seconds added that to the worst delay.
5. **A hold's end is a burst.** In an overload with no fault, state grew from 37 to 230 MB a node in 22 s. Windows took 1.5 to 1.8 cores while none closed, against about 1.1 before. Closing them then took all the cores for 3 s, and every request was refused.

## Wrong guesses

| Guess | What was measured |
|---|---|
| The cold node is given requests | It entered none until it was ready |
| Reruns double the folding | In the run above, 0.35 million rows in all. In four later ones the return cost 0.9 to 4 million, within 4 s. A returning replica does take checkpoints, and asks only for the epoch in which it joined. A cold node can still be asked for a rerun |
| Late results slow the intake through credit | Shards were at most 0.4 s behind. The folds' own queues were the wait |
| The proofs of progress made a fault dearer | Not on arrival time. See below |

## The change to the warm-up

A node measures what other processes take of the cores that it shares. If that is over 40%, it begins no warm-up until its first tick, since only then does it know whether records flow. If they do, and the cores are over 85% full, the warm-up ends for good.
A node with cores of its own, and a cluster that takes no records, warm up as before.

**What it costs.** Such a node is ready after about 15 s and not 27, and takes its first requests in cold code. Its compilers and its catching up still take about two cores.

On five shared cores, with 15,000 or 18,000 queries, 400 producers and 2 million records a second, three runs then had no late row. Their worst seconds were 811 to 935 ms after the kill, and 651 to 819 after the return.
They had the cheaper measured time too, so the change's own gain is not known.

## The full storm still collapses

These are of commit cf0aa4493 on a quiet 32-core VM, with `bench storm --nodes 3 --warmup 20 --seconds 40 --time measured --fault kill --fault-role leader` and 8 cores for the nodes. The pairs ran side by side. No result was wrong or missing.

| Records a second | The warm-up | The worst 5 s, ms | Records late | Acks stalled from the kill, ms |
|---|---|---|---|---|
| 2 million, alone | Gives way | 47,615 | 30 million | 36,328 |
| 2 million | Gives way; does not | 39,167; 27,647 | 25; 28 million | 30,388; 37,124 |
| 4 million | Gives way; does not | 31,231; 38,911 | 22; 53 million | 25,877; 31,158 |

**The collapse now begins at the kill, and not at the return.** On 9f02878b5 a kill stalled acks for about a second, in shorter storms. So this may be a regression since then. It has not been traced, and it is where to begin.

Two later runs of 7c0757d7, with 8 cores for the nodes on a shared machine, did not collapse at the kill: it stalled acks for 1.5 and 0.3 s. Both were 23 to 26 s late after the return, with no late row.
In the second, the returning node took 3 to 5 of the 8 cores for 8 s before it took a record, about 2 of them in its compilers. The others then answered late, a hold began, and intake fell to a third while requests waited for credit. The hold outlasted the load.

The same command then ran alternately with 0.6.0, alone on a quiet VM. All six runs failed, and no result was wrong or missing. The VM waited 118 s for its host in 0.6.0's first run, and under 1 s in the others.

| Build | Seeds | The worst 5 s, ms | Acks stalled from the kill, ms | Records late |
|---|---|---|---|---|
| 0.6.0 | 317130; 625058; 935620 | 70,143; 26,495; 42,239 | 83,907; 680; 28,237 | 78M; none; 14M |
| d94c37d9 | 227088; 468660; 469192 | 29,951; 26,367; 25,855 | 24,061; 19,894; 17,300 | 17M; 1,774; 2,791 |

So recovery is no better than it was. 0.6.0 can stall from the kill too, so a regression is neither shown nor ruled out.

## What a fault costs beside 0.6.0

Three storms ran side by side on a quiet 32-core VM, each with three nodes on 8 cores and 2 million records a second, which made all of them slow. The releases ran alternately. The figure is the worst second's p99, in ms.

| Fault | 0.6.0 | 9f02878b5 |
|---|---|---|
| Arrival time: the leader is killed, and returns | 1,135; 1,167 | 843; 795 |
| Arrival time: six pauses of the busiest node | 383 to 979 | 335 to 1,615 |
| Measured time: the leader is killed, three times | 983 to 2,127 | 903 to 1,351 |
| It returns | 26,111 to 28,927 | 26,879 to 27,647 |
| Measured time, 20,000 queries: the worst 5 s of two runs with three pauses | 19,071; 3,903 | 24,575; 10,687 |

The last row may be a real loss. Acks stalled for up to 3.9 s against 1.6, and the nodes used 6.1 and 6.7 cores against 5.9 and 6.0. It was not traced, and two runs cannot settle it.

## The rule of recovery

`python3 -m promises recovery` and `RecoveryRuleTest` disturb a cluster that is 60% busy. Each fault lasts 8 s, and 54 s are allowed after it. A surge is five times the load for 30 s, and 240 s are allowed.
These are the seconds until results were current. A star says that rows were late, which the rule allows.

| The simulator, seed 1 | The leader is killed | One is paused | All are paused | All are killed | A surge |
|---|---|---|---|---|---|
| Arrival time, many queries | 0 | 0 | 1 | 8 | 10 |
| Arrival time, few | 0 | 0 | 5 | 20 | 32 |
| The clock's watermark, many | 0 | 0 | 10 | 32* | 18* |
| The clock's watermark, few | 0 | 0 | 16 | 37 | 15 |
| The data's watermark, many | 0 | 0 | 10 | 15 | 39* |
| The data's watermark, few | 0 | 0 | 29 | **Still 8 s behind after 54** | Not reached |

The last row's four queries share one shard. We think that this shard, and not the cores, is its limit, but did not trace it. In the simulator a row also costs about four times as much when the watermark follows the data.

Three real nodes shared three cores of a busy machine with the checker, on commit bd9905ecb. Each row is one run of one round, with 20 or 40 s of rest and not five minutes.

| Real processes | The leader is killed | One is paused | All are paused | All are killed | A surge |
|---|---|---|---|---|---|
| Arrival time, many queries | 0 | 1 | 27 | **Still 10 s behind after 114** | Not run |
| The clock's watermark, many | 10 | 1 | 22* | 37* | 31* |
| The data's watermark, many | 0 | 1 | 16 | 41* | 40* |
| The data's watermark, few | 8 | 4 | 35 | **100*** | Not run |

No query stopped, every row counted once, and the CPU came back within a fifth. In the first row the checker's own gateways may have been the limit. Few queries on arrival time and on the clock's watermark were not run, nor ten disturbances in a row.

## What is open

**A hold should trail the slowest awaited producer, and not stand still.** At 60% of the cores, a stall of 8 s leaves a backlog that takes 12 s more, so the hold is at its bound although every producer gains all the while. Trailing would keep few windows open, spread their closing, and make no row late.
It was not built. A hold is `{from, until}`, and its clock jumps to the present at its end. That shape is public, and the engine's alarms, the storm's reference and the checkers all compute the watermark from it.

**Tests.** `NeighboursTest` has the measure. That the warm-up obeys it has been seen only in the storm, since it depends on real cores. `RecoveryRuleTest` has the rule, and its one failing case is marked D3.
