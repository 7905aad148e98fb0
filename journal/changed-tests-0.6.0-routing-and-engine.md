# Changed tests of 0.6.0: routing and the engine

This is an independent reading by a model, which wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| `CombiningTreeTest` | Deleted with the tree | Nothing is lost. It tested only the tree's shape, and `RerunsTest` still has many folders' alerts |
| `CollectingTest` | Hands from different runs are now joined, where they were refused | A new rule, asserted as exactly. It rests on a group's hand following from its key alone, which `DealingTest` and `RandomRun` now check by joining hands of different runs |
| `DealingTest`, `RandomRun` | They use the product's own dealing, and take one hand from another run | Stricter. The second run has dice of its own, so old seeds keep their course |
| `ReducersTest` | Reducers turn on by bytes and not by the number of folders. It waits 14 s for them to go, not 13 | As strict. Both sides of the new rule are asserted, and the plan must now be wholly direct. The fault cases and their limits are the same, and five are new |
| `HandCountsTest` | Rewritten for a way for each shard | The old figures belonged to the old rule, so the two cannot be compared. Not judged |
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
