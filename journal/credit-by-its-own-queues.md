# Credit by a node's own queues

**It was built and not kept,** since its two trials disagree. It is `experiments/credit-by-own-queues.patch`.

## The problem

Three nodes that share their cores fell behind in an overload by more than they had to. The tool was a temporary line from each node every second, with its credit, its line, and how long requests, copies and folds took.
Unless stated, the runs are of `bench storm --nodes 3` on an AMD EPYC VM whose other cores were full of other work. No answer was wrong or missing in those that were checked.

| Seen | Cause |
|---|---|
| Offered 60M/s on 8 cores, one node had 35 MB of credit, and its folds waited 110 to 150 ms. Its neighbour had 6 MB, a line of a second, and folds of 30 ms | Slowness was excused as a hiccup if any request of the last second had met the target. One does in the trough of most seconds, so the first node's credit could grow and never shrink. A node that refuses has no such excuse |
| With 1 to 1.5 cores stolen and one idle, 4 to 7M/s got in of the 9M/s offered. Folding took 0.6 cores in all, and credit was 2 to 4 MB | Requests took 150 to 230 ms at any load, of which copies and folds were about 80. The rest was slow ticks. Credit blamed three times the CPU time under way, whether or not any of it stood in a queue |

## The change

Both parts concern only requests that prefer to wait. What credit keeps from those they spend in line, so a smaller credit helps them only where it shortens a queue.

- No more of such a request's time counts than the pace and the measured waits for its parse, its copy and its fold.
- A request ends a hiccup only if it met the target with its wait in line included.

## Figures

Runs on that VM differ several times over, so a first form of the two was switched on and off together every 5 s in one run, with 30M/s offered to 6 cores. Each row leaves out its first second. The compilers were finishing and the backlog was growing, so intake rises throughout.

| Turn | Intake, M/s | Folds' wait on each node, ms | Credit, MB |
|---|---|---|---|
| Off | 14.3 | 134, 114, 47 | 12, 8, 4 |
| On | 18.9 | 71, 83, 80 | 7, 9, 6 |
| Off | 16.2 | 152, 92, 59 | 10, 9, 7 |
| On | 17.7 | 111, 75, 87 | 8, 8, 8 |
| Off | 19.2 | 111, 118, 69 | 10, 10, 5 |
| On | 26.6 | 84, 76, 89 | 11, 12, 11 |
| Off | 23.2 | 157, 172, 56 | 12, 23, 7 |

Against the mean of its neighbours, a turn took 24%, 0% and 25% more. The longest wait for a fold was lower each time, and the nodes' shares were even. The two parts were not measured apart on real processes, but each has a test that fails without it.

One pair on a quiet VM then said the opposite. It offered 30M/s to 6 cores for 15 s, with the data in memory.

| Build | The calm's worst 5 s | The storm's worst 5 s | Lateness gained each second |
|---|---|---|---|
| Before | 1,255 ms | 9,535 ms | About 600 ms |
| After | 3,439 ms | 13,567 ms | About 870 ms |

That build had the second and third faults below. The third explains a worse first second, but not a steeper slope. Our guess is that the hiccup's excuse is worth its queue: credit that is cut in each second's burst leaves the folds dry in the trough.
The patch as it stands passes the admission tests and 20 seeds of the simulator, and has not been timed. The next step is three alternating pairs for each part by itself.

## What failed

| Tried | Outcome |
|---|---|
| Counting the lesser of the measured wait and the explained one, for growth too | Where folds were slow and cost nothing, credit grew ninefold in a round. `CreditTest` caught it. Growth now counts the whole measured wait, or what it counted before if that is less |
| Adding the age of the line's oldest request, in place of the request's own wait | A credit that grows empties the line for a moment, so every second second was still excused |
| Learning nothing in such a hiccup | A line stands at each storm's onset, so credit could not grow in its first second. That second's p99 was 779 ms, and the next one's 1,127. A quick request now always teaches |
| Counting a backlog as up to half of the load when the cores are full, so that a second worker joins sooner | Switched every 4 s at 60M/s, it showed nothing beyond the noise. The first row of the problem is from that run |
| The usual priority for the folding threads | Switched every 2 s in the run with stolen cores, whose theft hid any effect. That run was ended before its answers were checked |

## What is left

- **The scenario `overload` misses.** Its producers do not prefer to wait, so the patch does not touch it. With its pinning turned off, three nodes on 8 cores of that VM took 24M/s of 60, with a worst 5 s of 575 ms, in one run.
- **A cold, robbed cluster forked.** In the run with stolen cores, forks began in the load's second second, and took 0.4 to 0.9 cores until its end. A batch that passes 150 ms of CPU in cold code is the suspect. Two cold runs, one with that seed, did not show it again.
- **Delay could not be judged on that VM.** Threads waited for a core as long as they ran, even while two of the 8 were idle. Our guess is that Linux gives up its search for an idle core when those that share its cache are nearly all busy.
