# The cost of measured time

## The problem

The storm at 2M records a second took 3.1 cores on arrival time and 6.3 on measured time, with a watermark 1.4 s behind the clock. On 48 machines,
a row of the sum by meter took 1,850 ns to fold against 160, and the fleet collapsed. The aim was 4 cores. **It is not met:** the runs took 4.05 to 4.79.

## Where the time goes

These are `bench storm --nodes 3 --cpus 0-7 --warmup 20 --rate 2e6 --seconds 20` on a quiet 32-core machine, at seeds 71001 to 71003. The two builds took turns, and the
newer has the rest of 0.7.0's changes too. No window was wrong or missing, and none was marked.

| Cores in the storm | 0.6.0, measured | Now, measured | 0.6.0, arrival | Now, arrival |
|---|---|---|---|---|
| Folding | 1.13, 1.06, 1.16 | 0.52, 0.45, 0.55 | 0.33 | 0.33, 0.32 |
| Windows | 2.02, 1.95, 2.02 | 0.89, 0.80, 0.96 | 0.35 | 0.33, 0.33 |
| The collector | 0.28, 0.27, 0.28 | 0.21, 0.18, 0.22 | 0.02 | 0.03, 0.02 |
| Ticks | 0.66, 0.53, 0.53 | 0.59, 0.54, 0.71 | 0.44 | 0.43, 0.43 |
| All | 6.42, 5.93, 6.31 | 4.46, 4.05, 4.79 | 3.10 | 3.09, 3.03 |
| The worst 5 s, p99 in ms | 361, 241, 293 | 196, 167, 202 | 81 | 77, 76 |
| Passed the verdict | 1 of 3 | 3 of 3 | 1 of 1 | 2 of 2 |

With the first three changes below, 300 two-core machines passed the verdict on measured time at 2M to 10M records a second, in one run on warm nodes.

## The least cost

An epoch of arrival time has one pane. One of measured time has at least two, since rows are stamped before they are accepted. So twice as many groups
are written and merged, and each is merged once more when its pane is released. Folding itself need cost no more. That is about 0.4 cores above arrival time.

## The causes, and what each change gained

`EngineBenchmark storm-2M` with `-Ddelay=1400 -Dpartials=3`, on a busy machine. Each figure is a single run, in ns a record. The first three rows ran side by side with arrival time.

| Change | All | Fold | Finish | Merge | Windows |
|---|---|---|---|---|---|
| Before | 784 | 497 | 100 | 148 | 35 |
| One epoch a second | 645 | 496 | 52 | 58 | 35 |
| A sheet for each pane | 281 | 162 | 30 | 51 | 34 |
| Arrival time | 202 | 144 | 15 | 17 | 21 |
| A second epoch at the whole second, against one beside it | 348, 288 | 191, 165 | 42, 32 | 75, 53 | 36, 34 |

1. **The lane.** A lane's epochs had to end where windows close, so a delay of 1.4 s meant five epochs a second, and an odd one an epoch for each tick. There are now 19 *shifted* lanes, 50 ms
   apart, which open on demand from level 10. A window whose delay lies between two keeps its true place, and is handed over up to 49 ms later.
2. **The pane as a key.** It turned a fold with no key into a hash of sparse values, and a dense key into two hashes. `PanedKeys` gives each of the few live panes the grouping that arrival time has, and hashes only the rest.
   Partials keep their format. With rows up to 1.2 s out of order, folding went from 575 to 251 ns.
3. **Subtotals** were off on measured time. They now have a group for each slice of time. Only a test of counted work shows their gain alone.
4. **Waiting panes** grew their hash tables from nothing each second, and looked keys up one by one. They now expect the last pane's size, and fetch in runs. Merging went from 95 to 79 ns, and from 189 to 111 for a million groups.
5. **Results waited for rows that they did not need.** A shifted lane now puts those entries off until its other epoch. That saves no work, and was not timed alone.

`TimeBenchmark` was not tuned to. Its rows are up to 1.5 s out of order, and one in a hundred is late. These are single runs side by side, in ns a record.

| Kind | Before | After |
|---|---|---|
| `arrival` | 26 | 28 |
| `clock` | 114 | 75 |
| `data` | 196 | 101 |
| `clock-zone` | 113 | 31 |

## Options that were dropped

| Option | Result | Why not |
|---|---|---|
| One shifted epoch a second | About 12% cheaper for the engine | Holds end at whole seconds, so their windows would wait up to 950 ms more. Ending holds at the shifted edge instead makes every hold that covers it cost a whole second. Notices needed two steps in an epoch |
| Keep a pane's bodies as they came, and merge only on release | Merging 93 to 74 ns, and closing 44 to 62. On real nodes the shards' samples fell by 17% | It moves work to where results wait, and made a checkpoint 14 MB in place of 5. The trial also gave 14 wrong windows, probably by calling the sorter from its own callback |
| Pack the panes that a hold keeps open | They took under half the room in a test | A backlog unpacks them all at once, which the bound on a hold's memory cannot foresee. Keeping new groups beside the packed ones would avoid that, and was not built |

The wrong guess was that the lane was most of the cost. In the engine it was under a third of the excess, and the pane's key was over half.

## What stands in the way

- Windows still take 0.5 cores more than on arrival time, and the collector 0.2. Each small entry takes several cache misses on its way to a pane that was allocated for it, and is then written out and merged again.
  The next step is flat, reused cells for the waiting panes of folds with no keys.
- Queries of one fold that started apart have their own waiting panes and windows. The benchmark's state is 56 MB against 31.
- Windows on a watermark that follows the data, and alarms on windows, keep their lanes. They gain only from changes 2 to 4.
- Ticks take 0.1 to 0.3 cores more. A profile shows the leader's checks for held-up producers, which were not touched.
- Older panes are not merged ahead of a close, as they are on arrival time.
