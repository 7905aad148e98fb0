# A promise check of 0.6.0: races, one route for partials, and the new engine

A model that wrote none of these changes read each as it landed, and then tried it on real processes. The machine had two to thirty times as much work as cores, so it judged answers and not delays.

## Reaching the new code

Races stop when the cores are full, and most begin at 8 or 12 nodes. On this machine an ordinary build would have run none of them. So most runs used a **forced** build, with only its thresholds changed:
nodes think that they have CPU to spare nearly always, three nodes count as spacious, the tree's fan-out is 3, every partial goes through reducers, stripes begin at 0.6 MB a second, and two folds are enough for a sweep.

Three first tries reached less than they seemed to:

- The lead never left a robbed host, since the outside check has a stream with a delay of 1 s, which turns that off. With 1.5 s it changed 16 times in 100 s.
- No batch had a shadow, since each local node thought that it had one core. `status` showed that.
- The SQL generator's filters never had the shape that subtotals need, so those got a generator of their own.

## The runs

| Check | Commit, and seed | Nodes and faults | Result |
|---|---|---|---|
| The outside check | 38f75442, 670101 and 670102 | 3. Kills, old and damaged disks; cut links and stolen time | Kept |
| The same, forced | 8a2f4bf3, 670105 and 670106. d27bca7b, 670107 | 5. Stolen time beside pauses and kills, and one-way cuts | Kept |
| The same, forced | 8fad9934, 670108. f7c38316, 670109 | 5. The same, lossy links, overlapping faults, and a lost disk as all restart | Kept |
| Power cuts, with that load and judge | 38f75442, 670103 | 3, each on an ext4 image that is shut down unflushed. 4 cuts | Nothing lost or changed. **P25 failed once**, see below |
| The same | d99250be, 670104 | 7 cuts, with the witness that is lengthened in place | Kept |
| The Java client, forced | d99250be, 8a2f4bf3, 62eaaaf5 and ce1e44bf | 3 to 7. Stolen time, pauses, kills, and a roll from 0.5.0 | Each of 10 million rows is in the log once and in its producer's order. Twelve subscriptions had just the windows, `lost` lines, late notices and ends that a single node gave afterwards |
| A table of 100,000 rows, joined as it changes | f7c38316 | 3. A roll from 0.5.0, one node back and forward, a lost disk, and a kill of all | Every node's rows and 34,570 joins equal the model's |
| `python3 -m promises roll`, 200,000 records a second | f8e39f86, 619713 | 3 | 1,326,330 windows right. **`no_long_stall` failed**, at 83 s. The driver ran at the idle priority and was itself 83 s behind, so this says nothing of the delay |
| The same, 20,000 records a second and 1,000 queries | ce1e44bf, 253143 | 3 | All six kept. The worst second's p99 was 663 ms |
| `python3 -m promises local --secure`, forced | ce1e44bf, 670110 | 3, with TLS and tokens. A stall and an old disk | Records, results and access were kept. **Four checks failed**, see below |

In run 670110, requests that the checker timed at 1 to 3.4 s had windows with no mark, on both clocks, and `progress` came in bunches. The checker ran at the idle priority, on four cores that two clusters shared, and it times a request from
before it connects. Gaps of 0 ms between progress lines show that it stood still itself, so the delay may have been its own. That is not proven, and the seed stays open.

The same seed was then run on ordinary builds, with no other cluster of the check's own. It failed on both.

| Commit | Failed |
|---|---|
| ce1e44bf | `slow_requests_mark_their_windows`, for a request of just over 1 s. `only_gaps_mark_windows`, `losses_have_a_cause` and `other_notices_have_a_cause`, after a `delayed` notice of over 20 s |
| 38f75442, before the new routing | `only_gaps_mark_windows` and `losses_have_a_cause` |

`promises/checks/timing.py` has not changed since 0.5.0. It wants a mark for a slow request at any node, where 0.6.0 owes one only at a node that serves the stream. That may explain the missing marks, and 0.6.0's marks for
backlogs may explain the needless ones. Neither was traced, and the missing marks showed only on the new routing. No run had a lost record or a wrong value. [Both were traced later](../bugs/marks-in-the-secure-promise-run.md), and the routing had no part in what was found.

In run 670103, `INCREASE` gave a `lost` line for the second that ends just where a hold's watermark stood, and that hold ran to its bound. A step that ends at a window's end is that window's, so the line is right by the manual.
The judge takes the window to exclude its end. It was left as it is.

## SQL against an earlier build

Random queries came in families that differ only in constants, over rows with NULLs, extreme numbers and text whose case is hard to fold. Each line of `run` was compared with that of 38f75442, byte for byte.
That build differed from 0.5.0, on three seeds, only in alarms on partial windows, as [B4](../bugs/b4-new-alarm-is-blind.md) meant it to.

| Aimed at | Commit | Seeds, and queries | Result |
|---|---|---|---|
| The sweep | d27bca7b, also forced | 12, about 19,500 | The same |
| The filter index | f8e39f86 | 11, about 13,000 | The same |
| Its regular expressions, searches and functions of numbers, from a grammar | f8e39f86 | 6, 7,715 | The same |
| Subtotals, in batches of up to 9,000 rows | ce1e44bf | 15, 4,590 | The same |
| Counts of faults in `status` | d27bca7b, forced, and f8e39f86 | 2, 881 | The same, for the 59 that had any |
| A live cluster with faults, while queries come and go | 38f75442, with a roll. Forced: d27bca7b, 8fad9934 and f8e39f86 | 4, 1,056 | 36,344 windows equal `run` over the log |
| CSV files with odd records | 057c1104 | 20 files | The same rows and the same errors |

A new alarm's unmarked raises in partial windows, over random layers, were compared with the whole windows. Of 846, all held but one alarm's, on `a - b <= 1`. That is the manual's stated assumption that sums grow by one factor.

## Found

| Fault | Fixed |
|---|---|
| [A node with a slow sync behind it did not say that it was cut off](../bugs/slow-syncs-hide-a-cut-off.md) | Yes |
| [The Python client dropped a forked child's rows, and repeated a first late notice](../bugs/python-client-forks-and-first-notice.md) | Yes |

## Not checked

More than 7 nodes, so a tree of relays, reducers and second feeds ran only forced. Delay. An hour's run, or full windows. Patterns and sinks on the new route. The new warm-up, which was off throughout.
The simulator got too little CPU for a sweep of new seeds. 2670001 and 2670002 pass at ce1e44bf, and the one failure that it showed is in [the untraced seeds](../bugs/untraced-seeds.md).
