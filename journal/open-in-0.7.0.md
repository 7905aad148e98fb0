# What is open for 0.7.0

[The known issues](../docs/known-issues.md) list each open bug that has a marked test. This is the rest of the work, and the order of all of it.

## Wrong answers and missed pages

| Order | Bugs |
|---|---|
| First | XV2, XV4 and XV5: alarms that never clear, or that raise against a lifted limit |
| Then | JD2, JD3, XZ11, XZ13, XZ14, XZ15, XJ8, XV6, XQ1, XQ4 to XQ7, XU6 and N3 |
| Last | XV7, XQ8, XZ16, W61, W65 and W97 |

- An alarm over a query that takes `SUM(kw)` and `MAX(rating)` by a table's name is probably still held back in its first window. That was not run.
- Two sinks of one alarm doubled its alert once, when a shelf ended.
- At 19a44665, `MeasuredPatternsTest.underFaults[6]` gave a pattern `late` notices with too low counts, such as 13 for 33. That seed passes on later commits, which may only take another course.
- Seeds 690002, 690006, 690015, 690021, 690105, 690106 and 690204 of the promise checker are unexplained.

## Stops and delay

- XY1, Y2 and the storm's targets: queries on measured time fall behind. [The divisible step](divisible-steps.md#what-is-left) lists what it leaves, and it makes a fast load of history shed into forks sooner.
- XY4, XY8, XF10, XF11, XL1, XM3, XU5 and XU9.
- Y7, the changes of lead on 1,008 nodes, has no test. Nor has the long stall of every rolling upgrade, or the marks of a rack's partition.
- L51, whose [one attempt](bugs/0.7.0-l51-voters-vouch-for-a-folder.md) was unsafe. B9, H13 and N21 were not begun.
- A live query in a fork that is fatal to learn must be [dropped](dropping-a-query-that-cannot-be-learnt.md) before its stream's next record.
- `status` does not name a node whose certificate has expired.
- Python's `append` takes a list, and the whole producer then fails.
- Remembered points keep a sixth of the heap outside every share. [The audit of memory](what-grows-with-input.md) did not cover sinks, reducers, alarms, tables or clients.

## Checks that are owed

- [The judge](judge-of-marks.md) has not had its 500 simulated seeds and five real ones. It knows no layers, joins or timers, and has replaced no older check. Its real runs had needless marks, which are untraced.
- [Some checks are looser](runs/changed-tests-0.7.0.md#looser) than in 0.6.0, and those that 0.6.0 loosened have not been put back.
- No full promise check has run on this release, and nothing has run on many machines.
- The last roll from 0.6.0, back and forward, had only 20,000 records a second and 1,000 queries. It kept every check, with a worst p99 of 281 ms. One at the usual 2 million, beside the whole test suite, had results 43 s late and ended when a node did not give its level.
- The cost of a killed or frozen node to the storm has not been measured since the proofs of progress. Nor has the storm on arrival time at 20 million records a second.
- Nobody has tried to break the fixes of Z5, Z6 and Z8 to Z12, of J12, U2, U5 and U7 to U10, or of F7 to F9.
- Most tests of the fixes to tables and to memory were written with the fix. Only their outside scripts were seen to fail before it.

## Code to delete

- The guesses before the divisible step, and the old trials of incomplete windows, run only at level 9.
- The refusals of statements below level 9 can no longer be reached.
