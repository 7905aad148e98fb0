# What is open for 0.7.0

[The known issues](../docs/known-issues.md) list each open bug that has a marked test. This is the rest of the work, and the order of all of it.

## Wrong answers and missed pages

| Order | Bugs |
|---|---|
| First | XQ1, whose fix is `experiments/logged-episodes.patch`. It also mends three faults of episodes' labels that have no marked test. XJ8 [can have no exact fix](bugs/0.7.0-xj8-a-cut-point-is-two-rows.md) |
| Then | JD2, JD3, XZ11, XZ13, XZ14, XZ15, XV6, XQ4 to XQ7, XU6 and N3 |
| Last | XV7, XQ8, XZ16, W61, W65 and W97 |

- An alarm over `HAVING SUM(kw) > MAX(rating)` is probably still held back in its first window. If one request removes a `HAVING` and replaces the alarm over it, hidden rows may pass for empty windows until the takeover. Neither was run.
- Seeds 26 and 96 with `--delays` each leave a window unmarked. They look like JD3 and JD2, and were not traced.
- Two sinks of one alarm doubled its alert once, when a shelf ended.
- At 19a44665, `MeasuredPatternsTest.underFaults[6]` gave a pattern `late` notices with too low counts, such as 13 for 33. That seed passes on later commits, which may only take another course.
- Seeds 690002, 690006, 690015, 690021, 690105, 690106 and 690204 of the promise checker are unexplained.

## Stops and delay

- **Y2.** A node's loss or return still makes the full storm on measured time over 20 s late, and can make rows late. [A hold should trail](bugs/0.7.0-y2-a-restart-makes-a-busy-cluster-late.md#what-is-open) the slowest awaited producer, and not stand still. The rule of recovery fails for a few large queries on the data's watermark, and once on arrival time after all nodes were killed.
- [Rejoining](surges-and-rejoining.md#what-is-left) leaves out alarms, patterns and readers of results. An upgraded cluster with 64 forks was never seen to heal.
- [The bound on a stream](forks-that-lose-ground.md) whose forks lose ground makes rows late on measured time, and a load that never fits goes round a cycle of about 55 s.
- [The storm's targets](#the-storms-targets), of which none is met whole.
- XY8, XF10, XF11, XL1, XM3, XU5 and XU9. An alarm on records that shares its fold with an alert is still taken whole.
- Each node still notes a stall for each of its streams (B9). With 10,000 on full cores, a cluster was not ready 30 s after eight pauses. No marked test shows that.
- The long stall of every rolling upgrade has no test, nor have the marks of a rack's partition.
- L51, whose [one attempt](bugs/0.7.0-l51-voters-vouch-for-a-folder.md) was unsafe. H13 and N21 were not begun.
- A live query in a fork that is fatal to learn must be [dropped](dropping-a-query-that-cannot-be-learnt.md) before its stream's next record.
- `status` does not name a node whose certificate has expired.
- Python's `append` takes a list, and the whole producer then fails.
- Remembered points keep a sixth of the heap outside every share. [The audit of memory](what-grows-with-input.md) did not cover sinks, reducers, alarms, tables or clients.

## The storm's targets

| Target | Now | What stands in the way |
|---|---|---|
| Measured time on 4 cores at 2M/s, and a leader's restart within 1 s | 4.1 to 4.8 cores. The restart makes results over 20 s late | [Waiting panes](cost-of-measured-time.md#what-stands-in-the-way), and Y2 |
| 48 machines on measured time: no late row, and within a fifth of arrival time's delay | No late row, and three fifths slower | [Busier homes, and the closing of large shards](the-storm-on-fleets.md#48-machines-on-both-kinds-of-time) |
| 20M/s for 120 s | 10M/s passes three times of three | [The disk's slow spells](lasting-storm.md) |
| Under 300 ms when offered twice as much | About 600 ms, and 17 to 28 s on measured time | [Full cores, and refusals that prolong a hold](overload-on-shared-cores.md) |
| The brief's 300 machines, from when they are ready | The storm holds 209 to 259 ms, and the calm has 325 to 367 | [A new cluster's first seconds](the-storm-on-fleets.md#300-machines-again) |
| 1,008 nodes with no marks and no change of leader | 3 changes in 4 minutes, and 99% marked | [Real stalls on crowded hosts](the-storm-on-fleets.md#1008-nodes) |

## Checks that are owed

- [The judge](judge-of-marks.md) has not had its 500 simulated seeds and five real ones. It knows no layers, joins or timers, and has replaced no older check. Its real runs had needless marks, which are untraced.
- [Some checks are looser](runs/changed-tests-0.7.0.md#looser) than in 0.6.0, and those that 0.6.0 loosened have not been put back.
- No full promise check has run on this release, and no fault has been tried on many machines.
- Nobody but their authors has tested the shifted lanes, the paned keys, surges, rejoining, the bound on a stream, the lead's rules, the packed spells, the segments' upkeep, subscribers' homes or layered alarms. No roll from 0.6.0 has run since they came, and no test checks that level 9 keeps the old lanes.
- `SerialRun` of the simulator seems not to know that clocks which step forward make a new query's windows partial. `MeasuredSimulationTest` failed once so, at seed 6. `SinksOfManyTest.anAlarmThatIsBehind` and `RecoveryRuleTest` also depend on their seeds' course.
- Seeds 4, 25 and 6000000 each failed `Prompt` once, at commits that were not kept. That may have been the drained nodes of [the simulator's operator](runs/changed-tests-0.7.0.md#changed-in-the-work-on-speed), and was not traced.
- The last roll from 0.6.0, back and forward, had only 20,000 records a second and 1,000 queries. It kept every check, with a worst p99 of 281 ms. One at the usual 2 million, beside the whole test suite, had results 43 s late and ended when a node did not give its level.
- Pauses on measured time may cost more than in 0.6.0, and the landed log was never timed at 20 million records a second.
- Nobody has tried to break the fixes of Z5, Z6 and Z8 to Z12, of J12, U2, U5 and U7 to U10, or of F7 to F9.
- Most tests of the fixes to tables and to memory were written with the fix. Only their outside scripts were seen to fail before it.

## Code to delete

- The guesses before the divisible step, and the old trials of incomplete windows, run only at level 9.
