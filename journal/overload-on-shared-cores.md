# Three nodes offered twice what they hold

The aim was that three nodes on 8 cores take 90% of their best rate, refuse the rest, and keep results under 300 ms. **It was not reached, and no rule was changed.** D1 stays open. This says where the time goes, and what was tried.

The runs are of `bench storm --scenario overload --no-core-each --nodes 3`, with 8 cores for the nodes, 12 s of calm and 12 s of storm. Each figure is one run. Two runs shared a 32-core AMD EPYC VM at a time, which made it slow: even the calms
missed 300 ms, and the compilers still took 0.6 to 1.1 cores in the storms. The best rate that passes on that machine was not measured. No answer was wrong or missing.

## Where the time goes

| In ms, with today's rule | The storm, 60M/s, folders in memory | `varied`, 10,000 queries, 5M/s |
|---|---|---|
| Accepted | 19.0M/s | 1.4M/s |
| The worst 5 s | 587 | 627 |
| A second's slowest request is accepted, at the median | 233 | 229 |
| ...of which the driver's own lag, at p99 | 249 | 17 |
| A whole second's window is decoded, at the median | 192 | 205 |
| ...of which the tick; the last partial; closing; delivery | 9; 73; 90; 20 | 13; 79; 95; 18 |
| A second's longest wait in line | 27 to 34 | 50 to 52 |
| A request from its credit to its fold, on average | 96 to 99 | 142 to 149 |
| ...of which its copy; its fold | 21 to 26; 40 to 44 | 14 to 15; 70 to 72 |
| Cores: all; folding; requests; windows and delivery | 7.5; 1.8; 0.9; 1.2 | 7.6; 2.4; 1.0; 1.8 |

- No queue grows, and results are about half a second late and not seconds. The cores are 94% busy, so every step waits for its turn, and the slowest request of a second and that second's close add up.
- Rows are the smaller part of the load. Folding is a quarter to a third of the cores, and the rest follows the numbers of requests, queries and subscribers.
- Only one request in seven to five is refused, since the large ones go first. The refused ones have been read all the same.
- In the storm each node had 4 MB under way, which is the floor of what hurried requests may book for the four cores that it counts. So the rule by CPU time did not bind at all. In `varied` the credit bound, at 2 to 3 MB.
- On measured time a refusal begins a hold, and the benchmark counts a hold in full. Offered 20M/s, results were 17 to 28 s late. No rule of admission can change that while producers are refused.

## What was tried

A looser rule let hurried requests book 40 ms of the cores, in place of a tick's period and 10 ms, and wait 80 ms longer before refusals began.

| Three nodes | Today: accepted; worst 5 s | Looser |
|---|---|---|
| The storm, 60M/s | 19.0M/s; 587 ms | 23.8M/s; 1,767 ms, with the driver 907 ms behind |
| `varied`, 5M/s | 1.4M/s; 627 ms | 1.3M/s; 687 ms |

One node on two cores of a busy VM, with 25,000 queries and 16M/s offered, shows the trade more clearly. Each row is one run on the same warm node.

| Hurried requests may book | Accepted | The worst 5 s |
|---|---|---|
| 20 ms, as today | 8.3M/s | 224 ms |
| 40 ms | 11.4M/s | 357 ms |
| All their credit | 12.1M/s | 855 ms |

| Also tried | Outcome |
|---|---|
| 80 ms more patience while the cores are booked, and no line at all once refusals have begun | On one node the longest wait in line fell from 38 to 12 ms. Together they fail four tests in `OverloadTest`, `PriorityTest` and `RoutedIngestTest`. An overload's first window was 193 ms late, where 150 is the limit. Dropped |
| `experiments/booking-in-overload.patch`: at least 30 ms may be booked, slow folds shrink that only while requests are being refused, and they may then shrink it to one core's floor | It was switched on and off every 6 s in two runs on one node. It took 8% and 12% more. The median second's p99 was about 10 ms better in one run and 25 ms worse in the other. It passes the admission tests, and was not kept, since it was never run on three nodes, where the floor matters |

## What is left

The next step is that patch on three nodes, alone on a quiet machine and after a calm of 60 s, against the best rate that passes there. If the floor is the cause, it will take fewer rows and be more prompt.
If it is still late, rows are not what fills the cores, and the cure is cheaper requests and closes.

On fleets whose kernels and tunnels take half of each machine, producers that prefer to wait have seen acks of 2 to 3 s with no refusal. That was not traced.
