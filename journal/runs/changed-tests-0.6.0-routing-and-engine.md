# Changed tests of 0.6.0: routing and the engine

This is an independent reading by a model, which wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| `CombiningTreeTest` | Deleted with the tree | Nothing is lost. It tested only the tree's shape, and `RerunsTest` still has many folders' alerts |
| `CollectingTest` | Hands from different runs are now joined, where they were refused | A new rule, asserted as exactly. It rests on a group's hand following from its key alone, which `DealingTest` and `RandomRun` now check by joining hands of different runs |
| `DealingTest`, `RandomRun` | They use the product's own dealing, and take one hand from another run | Stricter. The second run has dice of its own, so old seeds keep their course |
| `ReducersTest` | Reducers turn on by bytes and not by the number of folders. It waits 14 s for them to go, not 13 | As strict. Both sides of the new rule are asserted, and the plan must now be wholly direct. The fault cases and their limits are the same, and five are new |
| `HandCountsTest` | Rewritten for a way for each shard | The old figures belonged to the old rule, so the two cannot be compared. It is judged [below](#a-second-reading) |
| `LostEndTest`, the survivor that was behind | It sends until the survivor is 5 records behind, where it sent 60 | As strict. It sets up what the test assumed, and no assertion changed |
| `PredicateIndexTest` | Its loop takes two sizes, and a second test uses smaller ones | As strict. The first keeps its sizes and seeds |
| `ThrowawayClusterTest` | It counts sends where it counted rounds | As strict. The bound is the same number of rounds |
| `RegularScannerTest` | It goes through the parser's own choice of the scanner | As strict |
| Two planted bugs, and about ten tests' constructors | Refitted to new signatures | As strict. Each patch plants the same bug |

## Tables, sinks and refusals that changed with them

| Test | Change | Verdict |
|---|---|---|
| `FullHeapTest.aTableThatFindsNoMemoryToGrow...` | It leaves 25 MiB free, not 60 | As strict. The load must not fit, and in pages it did. The assertions are the same |
| `LiftedLimitsTest`, the aggregate over rows | It expects a refusal, where it wanted no change | The marked case is closed by refusing the alarm, and not by answering it rightly. The refusal is asserted, and `MeaningSqlTest` has the two ways round it |
| `MeaningSqlTest`, `quarter LEFT JOIN hour` | It is told of, and no longer refused | As strict. The join the other way round, which loses rows, is still refused |
| The client's `WitnessTest` | The first witness is 0, not none | As strict |
| MQTT's `DeliveryTest` | It checks each burst, on four kinds of broker | Stricter. It also bounds the repeats by what was told |
| `HeldRaisesTest` | It lost its mark, and has a second case | Stricter |
| `HeldStateTest.norDoesOneStopAnIncrease` | It lost its mark, runs for 40 s and not 10, and counts the rows that were taken | Stricter. A query has longer in which to stop, and refusing the backlog for good would now fail |

## A second reading

This is an independent reading by another model, which wrote none of these changes and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `BacklogsTest`, seven tests of windows by arrival | It wants marks on windows of over 8 rows, not over 10. They must hold 52 extra rows, where there had to be four of them | Stricter on marks, and on the backlog's size, for which 12 extra rows were enough. It is a little **looser** in that the backlog need not spread over four windows. It was changed after [a failure, which was traced](../bugs/a-count-of-swollen-windows.md) |
| `LauncherHeapTest`, the one-core node | It wants G1, and a `NewSize` of at most a fifth of the heap, where it wanted an exact `MaxNewSize` | **Looser**. It bounds the young generation's least size, so nothing bounds its greatest. G1's defaults pass, and so it shows little but the choice of collector. The old sizes went with the serial collector. The launcher's own `-Xmn` is not reached, since each case gives `-Xmx` |
| `HandCountsTest` | Rewritten for a way for each shard | As strict for the new rule. All five cases remain, with exact counts and the same 9 and 10 s, and two are new. One is a little **looser**: `thereAreNone...` wanted a wholly empty plan, and now checks only the lane of whole seconds, so needless reducers in another lane would pass it |
| `promises/outside/judge.py`, an alarm's partial window | It demands the `lost` line that it allowed | Stricter. It adds a check, under the condition that already allowed the line, and a plant. Any `lost` line that covers the window's last millisecond will do |
| `promises/outside/judge.py` and `cluster.py`, the faults | There are cut links and stolen time | Stricter. Six more faults must keep to the 5 s of P36. `lossy`, `stolen-kill` and `stolen-pause` are new, and are not held to it |
| `RegularScannerTest` | It goes through the parser's own choice of the scanner, and has three more tests | Stricter. The product now makes the check for padding that the test made. The old seeds and the bounds on how many bodies are scanned are the same |
| `ReducersTest`, shadows on one core | It wants no shadows at first, and stalls a host before the pause | **Looser** than its first form, of this same round, as the product now is: the first pause on a calm cluster of one-core nodes need not be hidden. After the stalls, the 50 ms and the lack of reruns are asserted as before |
| `PipeliningTest` | Its fake node passes over a connection that begins with `GET /v1/ready` | A little **looser**: a needless probe would now pass. No assertion changed, and the connections that carry records are checked as before |
| The simulator's `WitnessTest` | It reads the loss from a verdict, and has a case for another cluster's witness | Stricter |
| `VerdictTest`, `CrowdingLoadsTest`, `SimulatedStormTest`, `RandomFilters` | They have more cases | Stricter. The old ones are unchanged |
| `CompilerWatchTest`, `PlacementControllerTest`, `NodeProcessTest`, `TokenGateTest`, `CheckpointFileTest`, `IndexRig`, the server's `FakeNode` | They follow new signatures, or were rearranged | As strict. No assertion changed |
