# Cheap queries were forked with the heavy ones

A model testing overload found it. Eight grouping queries on a stream were split off, and took its `COUNT(*)` and a plain alert with them. No query was left to slow ingest, so the alert fell behind by nearly a second each second.

When most of a stream's folds were blamed for a slow batch, `MergedPlans` blamed all the rest too, whatever they cost. It now adds only those that stand out by the documented rule. `FoldLimitsTest` shows it.
A stream whose cheap queries turn out to be too much as well needs one more round to shed them.

## The count still left

That kept the alert, but the `COUNT(*)` was still forked, and then fell behind with no refusal. A query stood out if it did a sixteenth of the work, which among a few queries nearly all do. Once the heavy ones had left, the count did all of it.

**Fix.** `Blame` now has a floor too. A fold that costs under 20 units a row never stands out. Reading a row costs 10, a plain total 16, and the groupings of that case about 30. So a fork would nearly double the work of such a fold.
The floor is a choice between those figures, and is not exact. Such a query stays in its founding shard, and holds credit back in an overload.

**Test.** `FoldLimitsTest.plainTotalsStayBesideHeavyFoldsAndAfterThoseHaveLeft`, which failed before. Two older tests there used a plain `SUM` as their costly query, and now use one with two aggregates.

**The first fix hid costly queries.** The floor also decided whether a load was broad. A model testing it found that one block of cheap rows then forgave a costly query's debt, so that it was never split off. The floor now decides only who leaves.

**Cost.** A batch of plain totals that takes over 150 ms is still given up once. Nobody is blamed, and it is folded again with no limit of time.
