# A warm-up that one core can finish

## The problem

On 24 one-core nodes the calm's worst 5 s was 2.6 to 3.6 s, and on two-core VMs 1.1 to 1.8 s. The first second's stall also marked half of all windows. [The earlier work](warm-up.md) had put that down to the optimising compiler's queue.

We sampled each thread's time on a core and waiting for one, took profiles that tell interpreted from compiled code, and sorted the compilers' logs into methods that were new after the first record and those that were compiled again.
Runs are `bench storm --nodes 12 --core-each --rate 5e6 --queries 20000 --producers 500 --subscribers 300 --warmup 10`, on Java 17 and 16 cores of a Xeon VM whose other 16 were busy. Each figure is one run, so only large differences mean anything.

## The causes

| Cause | How it showed | Change |
|---|---|---|
| Over eight pinned nodes had no warm-up at all | They got the profile that is meant for hundreds of nodes on one machine, which also has no thread priorities | They get what a node on a one-core host gets |
| On one core the warm-up did next to nothing | Its three nodes held elections and went without ticks for 1 to 2 s at a time. They took 1,500 to 3,000 requests in 18 s, and never got past their first 117 queries. Subscriptions, connections and faults kept coming by the clock | One node takes the first 3,000 requests. Errands come after so many requests, and fewer are in flight |
| Its subscribers logged each loss | Thousands of lines were formatted and thrown away | They ignore losses |
| It hardly ran the engine | Folds and windows had 3 to 7% of the core. In the first 3 s of real load, 23% of their time was interpreted | `EngineDrill` folds, deals, combines, merges and closes on a clock of its own |
| It had no reducers | Three nodes never need any | The throwaway nodes deal everything |
| **The quick compiler was the queue, not the optimising one** | Owners compiled about 1,400 new methods in the first 4 s, with 35 to 55% of their core | All of the above. Now there are about 150 |
| The optimising compiler took a third of the warm-up's core | It spent that on class loading and SQL, while the paths of records stayed interpreted | On one core it has the load's niceness of 10, and 15 once the node is ready |
| The warm-up went on after readiness | The core was full during registration, which took 11 s and not 6.5. The first records then met its teardown, and pauses of 55 to 90 ms for its garbage | It ends before readiness on any node |

## The runs

| Build | The calm's worst 5 s, ms | Marks |
|---|---|---|
| 0.5.0's flags, with no warm-up, at half the rate and with `stolen-time` | 2,511 | |
| The old warm-up, for about 33 s and until the first record; serial collector; only the engine optimised | 1,007 | Most windows |
| The old warm-up for 25 s; G1; everything optimised | 1,967 | Most |
| The same with a tenth of the quick compiler's thresholds, and only the engine optimised | 3,343 | Most |
| 14 s of the drill, and then 7 s of the old load | 2,303 | Most |
| **One node, then three, paced by requests, beside the drill** | **303** | **None** |
| The same on six two-core nodes | 196 | None |
| The same on three nodes with 8 cores, at 2M/s and 40,000 queries | 165 | None |

The driver shared its cores with other work in the first rows, and its own lag may be part of them.

| Change by itself | Gain |
|---|---|
| The drill | In the first 4 s, 560 new methods against about 1,400, and next to none of them the engine's. No gain in delay, since it took the time in which the way in was to warm up |
| A gentler load, on one core with only the quick compiler | 7,800 requests in 19 s, against 1,500 to 3,000 |
| One node and not three, with that load | 29,000 requests |
| Less inlining by the quick compiler, and lower thresholds for loops | 4.2 s of compiling for 13,700 methods, against 5.5 s for 12,800 |

## With twice the queries

That was not enough for 24 nodes and 40,000 queries. On a quiet 32-core VM, a shuffled calm still had 2,047 and 3,023 ms. On 12 nodes, shuffled input had 371 ms with 20,000 queries and no marks, and 1,431 ms with 40,000. We profiled the last.

| Cause | How it showed | Change |
|---|---|---|
| The client had sent the registration to a second node | The first took 11 s, and a node that only compiles looks silent. The copy went on for 10 s after the answer, on half of that node's core, and its folds were the last of the first seconds | Long statements get a copy only once a probe of their node has failed |
| The engine was not yet optimised | 60% of its time was in the quick compiler's code, and under 2% was interpreted. A full core left the optimising compiler time for 36 methods in 4 s | One or two cores may take 60 s. On one, the throwaway nodes end after 20,000 requests or 39 s, and the drill goes on until the compilers are done |
| A one-core node had one computing thread and two for its disk | Found by reading: a long statement held up folds and windows until it had compiled, and a sync of the log could wait behind a snapshot | Two, which give way to the loop, and up to eight. Not measured by itself |

| Shuffled, 40,000 queries, 12 nodes | The calm's worst 5 s, ms | The storm's | Marks | Folds and windows in the load's second second, of a core |
|---|---|---|---|---|
| 25 s of warm-up, and the copied registration | 1,431 | 1,591 | Most windows | 0.28 |
| Up to 60 s, and no copy | 413 | 361 | None | 0.14 |

Both had the two computing threads, and a profiler. The other two changes were not measured apart, and main had moved between the runs. Each of these nodes has twice the windows that one of 24 has.

In the second run half of the nodes skipped the drill's last part. Beside the load one compilation can outlast the 2 s over which the compilers are judged, so they had looked idle. That part now judges them afresh.
Registration's pauses were 85 to 118 ms with 200 MiB young, so pinned nodes now have the 100 MiB of a one-core host.
With both changes all nodes were ready after 54 to 58 s, and the longest young pause was 79 ms, for 0.19 cores of collecting against 0.11. **The delays did not gain**: 455 ms in the calm and 333 in the storm, with no marks.
What is left is the first three seconds, whose last folds end at 150 to 200 ms. One node's loop also stood still for 159 ms at the start, which no collection explains. Next we would profile that loop while the subscriptions begin.

Building the index on the first rows was no cause here: the first 3 s had much the same profile as the 5th to the 9th.

## What the first seconds still pay for

These are from one profiled run of 11 one-core nodes, with 40,000 queries and 920,000 shuffled records a second in the calm. The host stole about a fifth of the time, so its delays say nothing. The samples add up to about three quarters of a full core, so the figures are low by that much.

| ms a second, a node | Seconds 0 to 2 | Seconds 8 to 10 |
|---|---|---|
| The loop | 220 | 178 |
| HTTP | 102 | 77 |
| Folds and windows | 109 | 88 |
| The optimising compiler | 250 | 310 |

No single thing is the cause. One node threw away 13 optimised methods in those three seconds, and 1% of a core went to the interpreter. The first folds took about 55 ms more in all, which includes building the index.
Three nodes had a young pause of 35 ms at the first second's end, against the usual 10. The rest is code that the quick compiler made: as much of the loop's time as optimised code had, and more of HTTP's.

So the first seconds cost a quarter more, on a core where a second's end already has over 100 ms of work to share with the loop. We therefore [moved the bulk of that work](fewer-messages-at-a-seconds-end.md#the-bulk-on-one-core) ahead of the end.
**Whether the verdict now passes is not known.** Of eight runs on 24 nodes, seven were on a host that withheld 480 to 2,600 core-seconds, and were seconds late throughout. None had a wrong or missing window.

The eighth lost 95 core-seconds. It was `stolen-time` at 5M/s, with shadows on from the start, which one-core nodes do not have by default. Its storm's worst 5 s was 275 ms, and it failed on its first two seconds of load (731 and 587) and on their marks.
In its four worst seconds of storm, the last fold had ended by 37 ms, and the hot shard had its last partial at 91 to 174. The trace does not show dealing or reducers, and that is where to look next.

## Wrong guesses

- **That the optimising compiler's own CPU delays the first results.** It takes half of the core for the first 20 s of the run that had 303 ms, and the loop waits no longer for it. But the code that it has yet to reach is slower: the loop's by 30%, and the engine's by two or three times. On a core that is full, that does delay them.
- **That lower thresholds would stretch a small load.** At 20 calls and not 200, the quick compiler took 11 s of the warm-up, and as many methods were still new afterwards. A method costs about as much to compile as to interpret 200 times, so only loops got lower ones.
- **That a longer wait had shown the warm-up to be enough.** The compilers were idle because the throwaway nodes had stalled. The warm-up now ends early only after 20,000 requests.

## One set of flags

A one-core host had the serial collector, and the optimising compiler only for the engine. Pinned nodes had a third set. All now have G1 and the flags of any other node.
G1's young pauses were 15 to 30 ms and the serial collector's 20 to 25, at 0.07 and 0.08 cores for twelve nodes. But the serial one must sooner or later stop for a whole collection, which took 120 to 150 ms with only 20 MB alive.
With everything optimised, the loop and the HTTP thread took 0.24 of a core against 0.28, 25 s into the load.

## What it costs

A node of one or two cores is ready after up to 60 s and not 10, and a pinned one had no wait at all. A process cannot take its niceness back without privileges, so a one-core node that is overloaded from its first second optimises slowly.

## Not built

| Idea | Why not |
|---|---|
| A slowed clock for the throwaway nodes | The client's timers would still fire. One node first was simpler, and enough |
| The simulator as the load | At best twice as much work for a second of CPU, and the product would have to ship it |
| Folding made-up rows through the real queries once they are registered | The benchmark leaves 2 s for it, a user may leave none, and the first rows' own work was not the cause |
| Ending a copy's compilation when its client has gone | It would cover other clients too. A reply's cancellation does not reach the loop today |
| Compiling a list of methods ahead | Java 17 allows that only through its testing interface |
| The warm-up's classes in the class-data archive | About 1,300 classes and lambdas would load sooner, which is perhaps 2 s of one core. Each build's first run would take 5 s longer |
