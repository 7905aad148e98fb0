# The storm in the simulator

## The problem

Every question of scale needed dozens of machines, and their answers differed by run. The simulator could run 300 nodes, but a task cost the same whatever it held, and the loop cost nothing.

## The decision

`simulator/storm` runs the benchmark's workload on real nodes, and charges virtual time for counted work. `docs/simulator.md` has the model.

| Choice | Instead of | Why |
|---|---|---|
| Nodes count their work through `Clock.count` | Charging the thread's real CPU time | Real time does not replay, and would bill the simulator's own collector to a node |
| Threads share cores exactly, in `TimeShare` | Stretching a task by the load at its start | A long close that began on an idle node would never be slowed by the folds that follow it |
| Transfers share a card in the same way | One queue for each card | A small frame would wait behind megabytes on other connections, which TCP does not make it do |
| Synced bytes go to a real file | Keeping them in the heap | 300 nodes write three copies of 660 million records |
| The client's choice of node is modelled | Running the Java client | It is bound to Netty and the real clock. `Hedging` and `Turns` are shared, and the rest must be kept in step with it |
| The benchmark's ledger, reference and verdict | A check of counts | The same numbers mean the same, and every value is checked |

All of it is off in a seed's run. Seeds 1 to 10 gave the same fingerprints before and after.

## Calibration

| Nanoseconds, by `--calibrate` | A body's byte | Fold unit | Byte written | Merged | Closed | Checkpoint |
|---|---|---|---|---|---|---|
| 5 nodes, 40,000 queries, which the table follows | 0.23 | 0.96 | 3.46 | 4.98 | 0.94 | 2.92 |
| 100 nodes, 2,000 queries | 0.14 | 1.10 | 1.90 | 2.06 | 0.50 | 5.75 |

So with 2,000 queries, a merged byte is charged over twice what it takes. That stands in for the full mix in part, but there are also fewer bytes.

Before any slowdown, three nodes at 2M/s used 1.8 cores, where real ones use 3.7. Hence the default of 2. It was then tried at a rate to which it was not fitted, 10M/s.
The model gave 6.6 cores and 415 ms. Six real runs of 0.3.0 used 5.6 to 6.3 cores, and gave 287 to 2,559 ms.

## The first figures

Seed 1, the defaults, and 0.5M records a second for each node. The 300 nodes had 2 s of calm and 4 s of storm. No answer was wrong or missing. Delays are p99s in ms.

| Nodes | Hot | Cold | Alerts | Acks | Each second | 429s | Busiest node in a second: cores, MB/s in | Marked windows |
|---|---|---|---|---|---|---|---|---|
| 24 | 89 | 85 | 89 | 31 | 89, 71, 75, 84, 83 | 0 | 1.2, 52 | 0 |
| 24, shuffled | 69 | 76 | 65 | 32 | 76, 63, 65, 67, 63 | 0 | 2.0, 74 | 0 |
| 100 | 243 | 421 | 201 | 33 | 423, 273, 248, 261, 243 | 0 | 1.4, 97 | 0 |
| 100, shuffled | 179 | 159 | 181 | 77 | 192, 81, 74, 143, 81 | 0 | 2.1, 151 | 0 |
| 300 | 888 | 2,013 | 868 | 332 | 1,535, 2,015, 1,703, 1,903 | 657 | 2.1, 320 | 5,900 |
| 300, shuffled | 393 | 385 | 394 | 87 | 403, 88, 89, 365 | 160 | 2.2, 166 | 5,749 |

- **Plain, the wall is one thread.** At 300 nodes about 230 fold, and the busiest replicas take over 200 MB/s, while the mean node uses 0.14 of a core. Reruns then grew to 238 million records in a second, which is more than were accepted.
- **At 300 nodes the onset is refused, and marks follow.** Nearly all 429s came in the storm's first second.
- **A paused leader costs 471 ms** on 24 nodes, with `--fault 1900:pause:leader:2000`, and marks 6,049 windows. Try one fault a run: windows are not held while a stream is still marked, which probably flatters a second fault.
- **A new, nearly idle cluster can mark windows with no fault.** Within 2 s of being ready, groups of about 16 nodes went unheard by the leader for up to 390 ms, which counts as a stall. That suggests changes of relay, but the cause was not traced.
  It was first blamed on registering the queries, but the silences came with no statement too. `--nodes 100 --rate 10 --producers 40 --subscribers 1 --seconds 1 --settle 0 --cpu-slowdown 1` shows it. By default the cluster stands idle for 5 s first.
